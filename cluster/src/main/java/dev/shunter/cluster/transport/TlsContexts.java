package dev.shunter.cluster.transport;

import dev.shunter.cluster.TlsFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;

/**
 * Both roles of mutual TLS. {@link MemberCertificates} checks names, which need not be host names.
 */
record TlsContexts(SslContext server, SslContext client) {
  private static final String PROTOCOL = "TLSv1.3";

  static TlsContexts load(TlsFiles files) throws IOException {
    File certificate = files.certificateFile().toFile();
    File key = files.keyFile().toFile();
    File authority = files.authorityFile().toFile();
    try {
      return new TlsContexts(
          SslContextBuilder.forServer(certificate, key)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build(),
          SslContextBuilder.forClient()
              .keyManager(certificate, key)
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null)
              .protocols(PROTOCOL)
              .build());
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot load cluster.tls: " + e.getMessage(), e);
    }
  }
}
