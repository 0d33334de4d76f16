package dev.shunter.cluster.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/** Finds the user at the other end of a loopback connection, in Linux's tables of sockets. */
final class SocketOwners {
  private static final Path IPV4_TABLE = Path.of("/proc/net/tcp");
  private static final Path IPV6_TABLE = Path.of("/proc/net/tcp6");
  private static final int ATTEMPT_COUNT = 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private SocketOwners() {}

  /**
   * Returns the id of the user whose socket at {@code remote} is connected to {@code local}.
   * Blocks.
   */
  static long findPeerUserId(InetSocketAddress local, InetSocketAddress remote) throws IOException {
    // The peer may not have accepted yet, and a table that changes during a read can omit a row.
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      OptionalLong userId =
          Files.exists(IPV6_TABLE) ? searchTable(IPV6_TABLE, local, remote) : OptionalLong.empty();
      userId = userId.isPresent() ? userId : searchTable(IPV4_TABLE, local, remote);
      if (userId.isPresent()) {
        return userId.getAsLong();
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
    throw new IOException("no local process holds the socket " + remote);
  }

  private static OptionalLong searchTable(
      Path table, InetSocketAddress local, InetSocketAddress remote) throws IOException {
    for (String line : Files.readAllLines(table)) {
      String[] fields = line.strip().split(" +", -1);
      // A socket that no process holds has the inode 0, and is listed under root.
      if (fields[0].endsWith(":")
          && !fields[9].equals("0")
          && parseAddress(fields[1]).equals(remote)
          && parseAddress(fields[2]).equals(local)) {
        return OptionalLong.of(Long.parseLong(fields[7]));
      }
    }
    return OptionalLong.empty();
  }

  /** Parses {@code ADDRESS:PORT}, whose address consists of 32-bit words in native byte order. */
  private static InetSocketAddress parseAddress(String text) throws IOException {
    int colonIndex = text.indexOf(':');
    ByteBuffer address = ByteBuffer.allocate(colonIndex / 2).order(ByteOrder.nativeOrder());
    for (int index = 0; index < colonIndex; index += 8) {
      address.putInt(HexFormat.fromHexDigits(text, index, index + 8));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(address.array()),
        HexFormat.fromHexDigits(text, colonIndex + 1, text.length()));
  }
}
