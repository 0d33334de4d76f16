package dev.shunter.cluster;

import java.nio.file.Path;

/**
 * PEM files for mutual TLS between members. A member's certificate must name it. Any certificate
 * that the authority signed is accepted as an operator's, so the authority must serve this cluster
 * alone.
 *
 * @param keyFile an unencrypted PKCS #8 private key
 */
public record TlsFiles(Path certificateFile, Path keyFile, Path authorityFile) {}
