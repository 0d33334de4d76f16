package dev.shunter.cluster.runtime;

import dev.shunter.cluster.protocol.StoredClaims;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.storage.DurableFiles;
import dev.shunter.cluster.storage.Frames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes a node's {@link StoredClaims}. */
final class ClaimFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClaimFile.class);
  private static final Codec<StoredClaims> CODEC = new Codec<>(StoredClaims.class);

  private ClaimFile() {}

  /** A missing or damaged file is like an old disk: the node's witnesses supply the claims. */
  static StoredClaims readClaims(Path file) throws IOException {
    if (Files.notExists(file)) {
      return StoredClaims.EMPTY;
    }
    byte[] payload = Frames.readFrame(ByteBuffer.wrap(Files.readAllBytes(file)));
    if (payload == null) {
      LOGGER.error("{} fails its checksum; recovering its claims from the other members", file);
      return StoredClaims.EMPTY;
    }
    return CODEC.decode(payload);
  }

  static void writeClaims(Path file, StoredClaims claims) throws IOException {
    DurableFiles.writeFile(file, Frames.createFrame(CODEC.encode(claims)));
  }
}
