package dev.shunter.cluster.storage;

import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Tells operators' commands the loopback port of a node that has no configured members. */
public record OperatorPortFile(ClusterOptions options) {
  /** Returns the node's address with {@code port}; 0 lets the listener choose one. */
  public Member createAddress(int port) {
    return new Member(options.nodeName(), "127.0.0.1", port);
  }

  public void writePort(int port) throws IOException {
    Files.writeString(getPath(), Integer.toString(port));
  }

  public Member readAddress() throws IOException {
    try {
      return createAddress(Integer.parseInt(Files.readString(getPath())));
    } catch (NoSuchFileException | NumberFormatException e) {
      throw new IOException(
          "node %s is not running on this machine: %s has no port"
              .formatted(options.nodeName(), getPath()),
          e);
    }
  }

  public void deleteFile() throws IOException {
    Files.deleteIfExists(getPath());
  }

  private Path getPath() {
    return options.dataDirectory().resolve("operator-port");
  }
}
