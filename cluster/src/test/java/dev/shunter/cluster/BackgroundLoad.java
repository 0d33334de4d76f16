package dev.shunter.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Commits records on some nodes until it is closed, and then throws the first failure. */
final class BackgroundLoad implements AutoCloseable {
  private static final Duration DEFAULT_INTERVAL = Duration.ofMillis(2);

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<Void>> clients = new ArrayList<>();
  private volatile boolean isClosed;

  BackgroundLoad(LocalCluster cluster, int... nodeIndexes) {
    this(index -> cluster.commitRecords(index, 1), DEFAULT_INTERVAL, nodeIndexes);
  }

  private BackgroundLoad(IntConsumer commitRecord, Duration interval, int[] nodeIndexes) {
    for (int index : nodeIndexes) {
      clients.add(
          executor.submit(
              () -> {
                do {
                  commitRecord.accept(index);
                  Thread.sleep(interval);
                } while (!isClosed);
                return null;
              }));
    }
  }

  static BackgroundLoad startToleratingRefusals(LocalCluster cluster) {
    return startToleratingRefusals(cluster, DEFAULT_INTERVAL);
  }

  static BackgroundLoad startToleratingRefusals(LocalCluster cluster, Duration interval) {
    return new BackgroundLoad(
        cluster::tryCommitRecord,
        interval,
        IntStream.range(0, cluster.getMembers().size()).toArray());
  }

  @Override
  public void close() throws ExecutionException, InterruptedException {
    isClosed = true;
    try (executor) {
      for (Future<Void> client : clients) {
        client.get();
      }
    }
  }
}
