package dev.shunter.sandbox.process;

import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves ranges of free loopback ports within {@code $SHUNTER_PORT_RANGE}, or else below the
 * kernel's ephemeral range.
 *
 * <p>Ports are divided into blocks. A process reserves a block by listening on its lock port until
 * it exits, so concurrent runs never share a block, even while a killed server's port is unused.
 * The lock ports precede the blocks, so overlapping ranges of concurrent runs must be equal.
 */
public final class PortAllocator {
  private static final String RANGE_VARIABLE = "SHUNTER_PORT_RANGE";
  private static final Pattern RANGE_PATTERN = Pattern.compile("([1-9]\\d{0,4})-(\\d{1,5})");
  private static final int DEFAULT_FIRST_PORT = 10_000;
  private static final int DEFAULT_LAST_PORT = 31_779;
  private static final int MAXIMUM_PORT = 65_535;
  private static final int BLOCK_SIZE = 32;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RELEASE_POLL_INTERVAL = Duration.ofMillis(20);
  private static final List<ServerSocket> RESERVATIONS = new CopyOnWriteArrayList<>();
  private static @Nullable PortAllocator processAllocator;

  private final String range;
  private final int firstLockPort;
  private final int totalBlockCount;

  /** The unallocated ports of the latest reservation, from nextPort up to but excluding endPort. */
  private int nextPort;

  private int endPort;

  PortAllocator(String range) {
    Matcher matcher = RANGE_PATTERN.matcher(range);
    if (!matcher.matches()) {
      throw createRangeError(range);
    }
    this.range = range;
    firstLockPort = Integer.parseInt(matcher.group(1));
    int lastPort = Integer.parseInt(matcher.group(2));
    totalBlockCount = (lastPort - firstLockPort + 1) / (BLOCK_SIZE + 1);
    if (lastPort > MAXIMUM_PORT || totalBlockCount < 1) {
      throw createRangeError(range);
    }
  }

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static synchronized int allocateRange(int portCount) {
    if (processAllocator == null) {
      String range = System.getenv(RANGE_VARIABLE);
      processAllocator =
          new PortAllocator(range == null || range.isEmpty() ? computeDefaultRange() : range);
    }
    return processAllocator.allocatePorts(portCount);
  }

  int allocatePorts(int portCount) {
    while (nextPort + portCount > endPort
        || !IntStream.range(nextPort, nextPort + portCount)
            .allMatch(port -> isFree(HostAssignment.LOOPBACK_HOST, port))) {
      reserveBlocks(portCount);
    }
    nextPort += portCount;
    return nextPort - portCount;
  }

  /** Waits for the sockets of an exiting process, which the kernel closes last. */
  public static void waitUntilFree(String host, List<Integer> ports) {
    long deadlineNanos = System.nanoTime() + RELEASE_TIMEOUT.toNanos();
    for (int port : ports) {
      while (!isFree(host, port)) {
        if (System.nanoTime() > deadlineNanos) {
          throw new SandboxException("another process listens on " + host + ":" + port);
        }
        Tasks.runStep("wait for port " + port, () -> Thread.sleep(RELEASE_POLL_INTERVAL));
      }
    }
  }

  public static boolean isFree(String host, int port) {
    try (ServerSocket _ = bindPort(host, port)) {
      return true;
    } catch (IOException exception) {
      return false;
    }
  }

  /** An outgoing connection could take a port in the ephemeral range while its server is down. */
  private static String computeDefaultRange() {
    int lastPort = DEFAULT_LAST_PORT;
    if (Files.exists(EPHEMERAL_RANGE_FILE)) {
      String ephemeralRange =
          Tasks.callStep(
              "read " + EPHEMERAL_RANGE_FILE,
              () -> Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst());
      int firstEphemeralPort = Integer.parseInt(ephemeralRange.split("\\s+")[0]);
      if (firstEphemeralPort > DEFAULT_FIRST_PORT + BLOCK_SIZE) {
        lastPort = Math.min(lastPort, firstEphemeralPort - 1);
      }
    }
    return DEFAULT_FIRST_PORT + "-" + lastPort;
  }

  /** The random start makes it unlikely to reuse the ports of a stopped, detached sandbox. */
  private void reserveBlocks(int portCount) {
    int blockCount = Math.ceilDiv(portCount, BLOCK_SIZE);
    int candidateCount = totalBlockCount - blockCount + 1;
    int offset = ThreadLocalRandom.current().nextInt(totalBlockCount);
    for (int index = 0; index < candidateCount; index++) {
      int firstBlock = (offset + index) % candidateCount;
      if (tryLockBlocks(firstBlock, blockCount)) {
        nextPort = firstLockPort + totalBlockCount + firstBlock * BLOCK_SIZE;
        endPort = nextPort + blockCount * BLOCK_SIZE;
        return;
      }
    }
    throw new SandboxException(
        "found no range of %s free ports in %s; set %s to a larger range"
            .formatted(portCount, range, RANGE_VARIABLE));
  }

  private boolean tryLockBlocks(int firstBlock, int blockCount) {
    List<ServerSocket> locks = new ArrayList<>();
    try {
      for (int block = firstBlock; block < firstBlock + blockCount; block++) {
        locks.add(bindPort(HostAssignment.LOOPBACK_HOST, firstLockPort + block));
      }
    } catch (IOException exception) {
      locks.forEach(lock -> Tasks.runStep("close a lock port", lock::close));
      return false;
    }
    RESERVATIONS.addAll(locks);
    return true;
  }

  private static SandboxException createRangeError(String range) {
    return new SandboxException(
        "%s must be FIRST-LAST, with more than %s ports between 1 and %s, but is \"%s\""
            .formatted(RANGE_VARIABLE, BLOCK_SIZE, MAXIMUM_PORT, range));
  }

  private static ServerSocket bindPort(String host, int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getByName(host));
  }
}
