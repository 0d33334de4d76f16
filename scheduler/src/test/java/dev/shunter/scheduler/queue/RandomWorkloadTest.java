package dev.shunter.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.scheduler.queue.Slot.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Queries with several statements, held slots, ranges, wrong estimates and cancellations, on sites
 * whose leases change. The queue's own assertions are part of the check.
 */
class RandomWorkloadTest {
  private static final int SITE_COUNT = 3;
  private static final int QUERY_COUNT = 150;

  private record Site(SiteQueue queue, List<Slot> slots) {}

  /** Each step returns whether it has ended. */
  private record Query(Deque<BooleanSupplier> steps, Slot[] slotsBySite) {}

  private final SimulatedTimer timer = new SimulatedTimer();
  private final List<Query> queries = new ArrayList<>();
  private SplittableRandom random;
  private List<Site> sites;
  private boolean hasShortWork;

  @RepeatedTest(100)
  void noRequestWaitsNeedlesslyAndAllQueriesEnd(RepetitionInfo repetition) {
    runWorkload(repetition.getCurrentRepetition());
  }

  /** LIM34. The random statements alone are rarely frequent enough to count as short work. */
  @RepeatedTest(100)
  void keepsRangesWithinTheConcurrencyBesideShortWork(RepetitionInfo repetition) {
    hasShortWork = true;
    runWorkload(repetition.getCurrentRepetition());
  }

  private void runWorkload(long seed) {
    random = new SplittableRandom(seed);
    sites =
        Stream.generate(() -> new Site(timer.createQueue(createLimits()), new ArrayList<>()))
            .limit(SITE_COUNT)
            .toList();
    UserShares shares = new UserShares();
    shares.setShare("user0", random.nextInt(1, 20));
    sites.forEach(site -> site.queue.setUserShares(shares));
    for (int createdCount = 0; createdCount < QUERY_COUNT || !queries.isEmpty(); ) {
      for (; createdCount < QUERY_COUNT && random.nextInt(3) == 0; createdCount++) {
        queries.add(createQuery());
      }
      if (random.nextInt(100) == 0) {
        sites.get(random.nextInt(SITE_COUNT)).queue.setLimits(createLimits());
      }
      for (int count = 0; hasShortWork && count < 10; count++) {
        sites.forEach(site -> site.queue.recordShortWork());
      }
      boolean mayCancel = createdCount < QUERY_COUNT;
      queries.removeIf(query -> advanceQuery(query, mayCancel && random.nextInt(2000) == 0));
      timer.advanceTime(SiteQueue.EVALUATION_INTERVAL_NANOS * (mayCancel ? 1 : 20));
      sites.forEach(this::assertEveryWaitHasACause);
      if (!queries.isEmpty()) {
        assertThat(queries).as("a query that can proceed").anyMatch(query -> !isWaiting(query));
      }
    }
    assertThat(sites).allMatch(site -> site.queue.getActiveCount() == 0);
  }

  private QueueLimits createLimits() {
    return new QueueLimits(random.nextInt(2, 24), random.nextInt(1, 16), true);
  }

  /** Returns a duration from 1 ms to 4 s. */
  private long drawNanos() {
    return (long) (1e6 * Math.pow(2, random.nextDouble(12)));
  }

  private Query createQuery() {
    Query query = new Query(new ArrayDeque<>(), new Slot[SITE_COUNT]);
    String user = "user" + random.nextInt(3);
    boolean[] isHeld = new boolean[SITE_COUNT];
    for (int index = 0; index < SITE_COUNT; index++) {
      isHeld[index] = random.nextInt(4) == 0;
      if (isHeld[index]) {
        addAcquisition(query, index, user, true);
      }
    }
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      int index = random.nextInt(SITE_COUNT);
      if (!isHeld[index]) {
        addAcquisition(query, index, user, false);
      }
      addStatement(query, index);
    }
    return query;
  }

  private void addAcquisition(Query query, int siteIndex, String user, boolean isHeld) {
    Site site = sites.get(siteIndex);
    SlotRequest request = new SlotRequest(user, random.nextInt(8), drawNanos(), isHeld);
    query.steps.add(
        () -> {
          query.slotsBySite[siteIndex] = site.queue.enqueue(request, new CompletableFuture<>());
          return site.slots.add(query.slotsBySite[siteIndex]);
        });
    query.steps.add(() -> !isWaiting(query));
  }

  private void addStatement(Query query, int siteIndex) {
    SiteQueue queue = sites.get(siteIndex).queue;
    long durationNanos = drawNanos();
    query.steps.add(
        () -> {
          queue.startStatement(query.slotsBySite[siteIndex]);
          if (queue.acquireExtraConnections(query.slotsBySite[siteIndex], random.nextInt(3)) > 0) {
            assertThat(queue.getActiveCount()).isLessThan(queue.getLimits().connectionCount());
            // Without short work, only the other statements must leave some of the concurrency.
            int exemptCount =
                hasShortWork || queue.isServingShortWork()
                    ? 0
                    : query.slotsBySite[siteIndex].connectionCount - 1;
            assertThat(queue.getActiveCount() - exemptCount)
                .isLessThanOrEqualTo(queue.getLimits().concurrency());
          }
          return true;
        });
    query.steps.add(
        () -> {
          Slot slot = query.slotsBySite[siteIndex];
          if (timer.getNanoTime() - slot.startNanos < durationNanos) {
            return false;
          }
          queue.finishStatement(slot, true);
          if (!slot.request.isHeld()) {
            queue.release(slot);
          }
          return true;
        });
  }

  /** Returns whether the query has ended. */
  private boolean advanceQuery(Query query, boolean isCancelled) {
    while (!query.steps.isEmpty() && (isCancelled || query.steps.getFirst().getAsBoolean())) {
      query.steps.removeFirst();
    }
    for (int index = 0; index < SITE_COUNT && query.steps.isEmpty(); index++) {
      if (query.slotsBySite[index] != null) {
        sites.get(index).queue.release(query.slotsBySite[index]);
      }
    }
    return query.steps.isEmpty();
  }

  private static boolean isWaiting(Query query) {
    return Stream.of(query.slotsBySite)
        .anyMatch(slot -> slot != null && slot.state == State.WAITING);
  }

  private void assertEveryWaitHasACause(Site site) {
    site.slots.removeIf(slot -> slot.state == State.RELEASED);
    long nowNanos = timer.getNanoTime();
    QueueLimits limits = site.queue.getLimits();
    List<Slot> granted = site.slots.stream().filter(slot -> slot.state == State.GRANTED).toList();
    for (Slot waiter : site.slots) {
      if (waiter.state != State.WAITING
          || !waiter.user.getWaiters(waiter.request).iterator().next().equals(waiter)) {
        continue;
      }
      long sizeNanos = waiter.getSizeNanos(nowNanos);
      int load = 0;
      for (Slot slot : granted) {
        long slotNanos = slot.getSizeNanos(nowNanos);
        // LIM34: the weights of docs/load.md.
        int weight = slotNanos < 1e8 ? 1 : slotNanos < 1e9 ? 2 : 3;
        load +=
            slotNanos <= (sizeNanos < 4e9 ? 4 : 16) * sizeNanos ? weight * slot.connectionCount : 0;
      }
      int connectionCount =
          waiter.isShort(sizeNanos) && !waiter.request.isHeld()
              ? limits.connectionCount()
              : limits.getUnreservedCount();
      assertThat(
              load >= (sizeNanos < 1e9 ? 18 : limits.concurrency())
                  || site.queue.getActiveCount() >= connectionCount)
          .as(() -> "a cause of the wait of " + waiter.request)
          .isTrue();
    }
  }
}
