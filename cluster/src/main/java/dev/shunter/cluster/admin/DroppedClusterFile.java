package dev.shunter.cluster.admin;

import dev.shunter.cluster.admin.RecoveryService.MoveRequest;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.storage.DurableFiles;
import dev.shunter.cluster.storage.Frames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Stores the request with which "cluster keep" has moved this node out of a dropped cluster. */
final class DroppedClusterFile {
  private static final Codec<MoveRequest> CODEC = new Codec<>(MoveRequest.class);

  private final Path file;

  DroppedClusterFile(Path file) {
    this.file = file;
  }

  /** Returns null if the file is missing or damaged. */
  @Nullable MoveRequest readMove() throws IOException {
    return Files.exists(file)
            && Frames.readFrame(ByteBuffer.wrap(Files.readAllBytes(file))) instanceof byte[] payload
        ? CODEC.decode(payload)
        : null;
  }

  /** Null deletes the file. */
  void writeMove(@Nullable MoveRequest move) throws IOException {
    if (move != null) {
      DurableFiles.writeFile(file, Frames.createFrame(CODEC.encode(move)));
    } else if (Files.deleteIfExists(file)) {
      DurableFiles.syncPath(file.resolveSibling("."));
    }
  }
}
