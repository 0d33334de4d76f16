package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.sandbox.process.PortAllocator;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Key lists that exceed the size of one command. */
final class MongoKeyListTest {
  @Test
  void runsTheCommandsOfALargeKeyListConcurrently() throws Exception {
    int splitCount = 3;
    try (MongoDeployment deployment = new MongoDeployment()) {
      MongoDeployment.Server server =
          deployment.startPrimary("test", PortAllocator.allocateRange(1));
      server.insertSeries("items", 400, "{_id: {$numberLong: '%d001'}}");
      try (DroppingProxy proxy = new DroppingProxy(server.port());
          ConnectorHarness harness =
              MongoDeployment.createHarness("mongodb://127.0.0.1:" + proxy.getPort())
                  .discoverTables();
          BackendSession session = harness.openSession(true, splitCount)) {
        CountDownLatch missingCommands = new CountDownLatch(splitCount);
        var _ =
            proxy.delayRequests(
                "atClusterTime",
                () -> {
                  missingCommands.countDown();
                  var _ =
                      Uninterruptibles.awaitUninterruptibly(
                          missingCommands, Duration.ofSeconds(15));
                });
        String keys =
            IntStream.range(0, 300_000)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
        AtomicInteger rowCount = new AtomicInteger();
        harness
            .prepareQuery(
                "SELECT _id FROM items WHERE _id = ANY ('{%s}'::bigint[])".formatted(keys))
            .executeIn(
                session,
                splitCount,
                batch -> {
                  assertThat(missingCommands.getCount()).isZero();
                  rowCount.addAndGet(batch.rowCount());
                });
        assertThat(rowCount).hasValue(300);
      }
    }
  }
}
