package dev.shunter.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries of one thread on 8 cores, in slices of 2 ms. All times are simulated. */
class CpuQueueTest {
  private static final int CORE_COUNT = 8;
  private static final int SLICE_MILLIS = 2;

  private static final class Query {
    String user;
    long startNanos;
    int workMillis;
    int usedMillis;
    double latencyMillis = Double.POSITIVE_INFINITY;
    CpuQueue.Slice slice;
    CompletableFuture<Boolean> grant;
  }

  private final SimulatedTimer timer = new SimulatedTimer();
  private final UserShares shares = new UserShares();
  private final CpuQueue queue = new CpuQueue(CORE_COUNT, shares, timer::getNanoTime);
  private final List<Query> queries = new ArrayList<>();
  private final List<Query> unfinished = new ArrayList<>();

  /** The queries of 10 ms need 5 cores, and those of 100 ms need 2.5. */
  @Test
  void largerQueriesUseTheCoresThatSmallerOnesLeave() {
    runSeconds(
        10,
        millis -> {
          addQuery("pool", 10);
          if (millis % 40 == 0) {
            addQuery("pool", 100);
          }
        });
    runSeconds(1, _ -> {});
    assertThat(queries).allMatch(query -> query.latencyMillis < 3 * query.workMillis);
  }

  /** The long queries need 20 cores, so in equal turns almost none would finish. */
  @Test
  void longQueriesFinishUnderOverload() {
    runSeconds(
        30,
        millis -> {
          if (millis % 10 == 0) {
            addQuery("pool", millis % 100 == 0 ? 2000 : 10);
          }
        });
    assertThat(queries)
        .filteredOn(query -> query.workMillis == 2000 && Double.isFinite(query.latencyMillis))
        .hasSizeGreaterThan(25);
    assertThat(queries.subList(0, queries.size() - 10))
        .filteredOn(query -> query.workMillis == 10)
        .allMatch(query -> query.latencyMillis < 30);
  }

  @Test
  void longQueryFinishesWhileShortOnesOverloadTheCores() {
    Query report = addQuery("pool", 1000);
    runSeconds(
        2,
        _ -> {
          addQuery("pool", 10);
          addQuery("pool", 10);
        });
    assertThat(report.latencyMillis).isLessThan(1500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20})
  void usersDivideTheCoresByTheirShares(int share) {
    shares.setShare("pool", share);
    for (int index = 0; index < 20; index++) {
      addQuery("pool", 100_000);
      addQuery("analyst", 100_000);
    }
    runSeconds(2, _ -> {});
    int analystMillis =
        queries.stream()
            .mapToInt(query -> query.user.equals("analyst") ? query.usedMillis : 0)
            .sum();
    assertThat(analystMillis / (2000.0 * CORE_COUNT)).isCloseTo(1.0 / (1 + share), within(0.01));
  }

  @Test
  void shortQueryDoesNotWaitForLongCallsOfLargerOnes() {
    for (int index = 0; index <= CORE_COUNT; index++) {
      addQuery("pool", 100_000);
    }
    runSeconds(1, _ -> {});
    timer.advanceTime(20_000_000);
    queue.grantWaiters();
    assertThat(queue.getQueuedCount()).isOne();
    assertThat(addQuery("pool", 10).grant).isDone();
  }

  @Test
  void cancelledWaiterTakesNoCore() {
    for (int index = 0; index < CORE_COUNT + 2; index++) {
      addQuery("pool", 10);
    }
    queries.get(CORE_COUNT).grant.complete(false);
    queue.release(queries.getFirst().slice);
    assertThat(queries.getLast().grant).isCompletedWithValue(true);
    queue.release(queries.get(CORE_COUNT).slice);
    assertThat(queue.getQueuedCount()).isZero();
  }

  private Query addQuery(String user, int workMillis) {
    Query query = new Query();
    query.user = user;
    query.startNanos = timer.getNanoTime();
    query.workMillis = workMillis;
    queries.add(query);
    unfinished.add(query);
    requestSlice(query);
    return query;
  }

  private void requestSlice(Query query) {
    query.grant = new CompletableFuture<>();
    query.slice =
        queue.requestSlice(
            query.user, query.startNanos, query.usedMillis * 1_000_000L, query.slice, query.grant);
  }

  private void runSeconds(int seconds, IntConsumer arrivals) {
    for (int millis = 0; millis < 1000 * seconds; millis += SLICE_MILLIS) {
      arrivals.accept(millis);
      List<Query> running = unfinished.stream().filter(query -> query.grant.isDone()).toList();
      assertThat(running).as("busy cores").hasSize(Math.min(CORE_COUNT, unfinished.size()));
      timer.advanceTime(SLICE_MILLIS * 1_000_000L);
      for (Query query : running) {
        query.usedMillis += SLICE_MILLIS;
        if (query.usedMillis < query.workMillis) {
          requestSlice(query);
        } else {
          query.latencyMillis = (timer.getNanoTime() - query.startNanos) / 1e6;
          unfinished.remove(query);
          queue.release(query.slice);
        }
      }
    }
  }
}
