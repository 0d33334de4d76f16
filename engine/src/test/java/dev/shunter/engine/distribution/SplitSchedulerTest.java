package dev.shunter.engine.distribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each split counts exactly once, whatever the peers do. */
class SplitSchedulerTest {
  private static final int SPLIT_COUNT = 20;
  private static final List<String> MEMBERS = List.of("dead", "late", "local", "silent", "sound");

  @Test
  void repeatsTheSplitsOfFailedAndLatePeers() {
    CountDownLatch allStarted = new CountDownLatch(MEMBERS.size());
    List<Integer> splitIndexes =
        runSplits(
            (member, splitIndex, cancellation) -> {
              allStarted.countDown();
              Uninterruptibles.awaitUninterruptibly(allStarted);
              switch (member) {
                case "dead" -> throw new IllegalStateException("the peer failed");
                case "silent" -> throw awaitCancellation(cancellation);
                case "late" ->
                    assertThat(awaitCancellation(cancellation))
                        .hasMessageContaining("no longer needed");
                default -> {}
              }
              return new SplitService.Response(List.of(new Batch(List.of(), splitIndex + 1)));
            });
    assertThat(splitIndexes)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, SPLIT_COUNT).boxed().toList());
  }

  @Test
  void reportsTheLocalFailureAndStopsThePeers() {
    SqlException failure = new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    assertThatThrownBy(
            () ->
                runSplits(
                    (member, _, cancellation) -> {
                      throw member.equals("local") ? failure : awaitCancellation(cancellation);
                    }))
        .isSameAs(failure);
  }

  private static SqlException awaitCancellation(CancellationToken cancellation) {
    CompletableFuture<SqlException> reason = new CompletableFuture<>();
    cancellation.addListener(reason::complete);
    return reason.join();
  }

  private static List<Integer> runSplits(SplitScheduler.SplitRunner runner) {
    List<Integer> splitIndexes = new ArrayList<>();
    new SplitScheduler(SPLIT_COUNT, MEMBERS, "local", runner)
        .runSplits(batch -> splitIndexes.add(batch.rowCount() - 1), new CancellationToken());
    return splitIndexes;
  }
}
