package dev.shunter.sandbox.machine;

import dev.shunter.sandbox.support.Tasks;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The cumulative counters of a whole Linux machine. CPU times are sums over all cores.
 *
 * @param kernelMillis includes interrupts, and so the network stack
 * @param stolenMillis the time that a hypervisor withheld
 * @param processMemoryBytes the anonymous and shared memory in use now, without the page cache
 */
public record MachineCounters(
    long elapsedMillis,
    long userMillis,
    long kernelMillis,
    long stolenMillis,
    long diskWaitMillis,
    long idleMillis,
    long sentBytes,
    long receivedBytes,
    long diskReadBytes,
    long diskWrittenBytes,
    long processMemoryBytes) {
  private static final int MILLIS_PER_TICK = 10;

  /** Counts the traffic of the network interface that has the address of {@code host}. */
  public static MachineCounters readCounters(String host) {
    return Tasks.callStep(
        "read this machine's counters",
        () -> {
          InetAddress address = InetAddress.getByName(host);
          return parseCounters(
              Path.of("/proc"),
              NetworkInterface.getByInetAddress(
                      address.isLoopbackAddress() ? InetAddress.getLoopbackAddress() : address)
                  .getName(),
              System.nanoTime() / 1_000_000);
        });
  }

  static MachineCounters parseCounters(Path directory, String interfaceName, long elapsedMillis) {
    List<Long> ticks = readValues(directory.resolve("stat"), "cpu");
    List<Long> traffic = readValues(directory.resolve("net/dev"), interfaceName);
    return new MachineCounters(
        elapsedMillis,
        MILLIS_PER_TICK * (ticks.get(0) + ticks.get(1)),
        MILLIS_PER_TICK * (ticks.get(2) + ticks.get(5) + ticks.get(6)),
        MILLIS_PER_TICK * ticks.get(7),
        MILLIS_PER_TICK * ticks.get(4),
        MILLIS_PER_TICK * ticks.get(3),
        traffic.get(8),
        traffic.get(0),
        readKilobytes(directory.resolve("vmstat"), "pgpgin"),
        readKilobytes(directory.resolve("vmstat"), "pgpgout"),
        readKilobytes(directory.resolve("meminfo"), "AnonPages")
            + readKilobytes(directory.resolve("meminfo"), "Shmem"));
  }

  public long getBusyMillis() {
    return userMillis + kernelMillis;
  }

  /** Returns the increase since {@code earlier}, with this reading's memory. */
  public MachineCounters subtractCounters(MachineCounters earlier) {
    return new MachineCounters(
        elapsedMillis - earlier.elapsedMillis,
        userMillis - earlier.userMillis,
        kernelMillis - earlier.kernelMillis,
        stolenMillis - earlier.stolenMillis,
        diskWaitMillis - earlier.diskWaitMillis,
        idleMillis - earlier.idleMillis,
        sentBytes - earlier.sentBytes,
        receivedBytes - earlier.receivedBytes,
        diskReadBytes - earlier.diskReadBytes,
        diskWrittenBytes - earlier.diskWrittenBytes,
        processMemoryBytes);
  }

  /** Converts a value in units of 1,024 bytes to bytes. */
  private static long readKilobytes(Path file, String key) {
    return 1024 * readValues(file, key).getFirst();
  }

  /** Returns the numbers on the line that starts with {@code key}. */
  private static List<Long> readValues(Path file, String key) {
    return Tasks.callStep(
        "read " + key + " in " + file,
        () ->
            Files.readAllLines(file).stream()
                .map(line -> line.strip().split("[:\\s]+"))
                .filter(words -> words[0].equals(key))
                .findFirst()
                .map(words -> Stream.of(words).skip(1).filter(word -> word.matches("\\d+")))
                .orElseThrow()
                .map(Long::valueOf)
                .toList());
  }
}
