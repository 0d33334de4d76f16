package dev.shunter.scheduler.admission;

import dev.shunter.scheduler.queue.SlotRequest;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One user's connections, which count as one pool, and its queries. Not thread-safe. */
final class UserState {
  /** The longest wait during an overload, so that the admitted queries are answered in time. */
  private static final long OVERLOAD_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  /** A query is not refused for the connections of queries that are this many times its size. */
  private static final int SIZE_RATIO = 4;

  final String name;
  final Backlog backlog;

  /** Holds the first query of each template, so that texts that never recur have a size too. */
  final TemplateState newTemplates;

  /** The templates that have unfinished queries. */
  final Set<TemplateState> activeTemplates = new LinkedHashSet<>();

  /** Those of them that have waiters. */
  final Set<TemplateState> waitingTemplates = new LinkedHashSet<>();

  int connectionCount;
  int waiterCount;
  int runningCount;

  /** The sum of the waiters' arrival times, which may overflow. */
  long arrivalSumNanos;

  /** The running queries that have lasted a second. */
  int longCount;

  /** Whether the user's role declares that its queries wait instead of being refused. */
  boolean prefersWaiting;

  UserState(String name, long nowNanos) {
    this.name = name;
    backlog = new Backlog(nowNanos);
    newTemplates = new TemplateState(true, nowNanos);
  }

  int getUnfinishedCount() {
    return waiterCount + runningCount;
  }

  /** The other connections of a full pool are in the network or in the client. */
  boolean isPoolFull() {
    return getUnfinishedCount() > Math.max(Backlog.GUARANTEED_QUERY_COUNT, connectionCount * 3 / 4);
  }

  /** Returns the unfinished queries that leave enough connections to drain a client's backlog. */
  int getTargetCount() {
    return Math.max(Backlog.GUARANTEED_QUERY_COUNT, connectionCount / 2);
  }

  /** Tests whether long queries have half of the connections, which may be all of one pool's. */
  boolean isCrowdedByLongQueries(long nowNanos) {
    int count = 0;
    for (TemplateState template : activeTemplates) {
      if (template.computeSizeNanos(nowNanos) >= SlotRequest.LONG_NANOS) {
        count += template.getUnfinishedCount();
      }
    }
    return count >= getTargetCount();
  }

  boolean allowsStart(TemplateState template, long nowNanos) {
    return template.allowsStart(backlog.isRefusing(nowNanos), nowNanos);
  }

  long computeMeanWaitNanos(long nowNanos) {
    return (waiterCount * nowNanos - arrivalSumNanos) / waiterCount;
  }

  /** Returns the waiter with the highest priority that its template lets start. */
  @Nullable Ticket findNextWaiter(long nowNanos) {
    Ticket next = null;
    double highestRatio = 0;
    for (TemplateState template : waitingTemplates) {
      double ratio = template.computePriority(nowNanos);
      if (ratio > highestRatio && allowsStart(template, nowNanos)) {
        next = template.waiters.getFirst();
        highestRatio = ratio;
      }
    }
    return next;
  }

  /**
   * Returns the waiter to refuse during an overload: one that has waited too long, or the largest
   * while the pool is short of connections. A template's only query is spared unless the pool is
   * full, so that reports still run.
   */
  @Nullable Ticket findWaiterToRefuse(long nowNanos) {
    if (getUnfinishedCount() <= Backlog.GUARANTEED_QUERY_COUNT) {
      return null;
    }
    TemplateState largest = null;
    double largestNanos = 0;
    for (TemplateState template : waitingTemplates) {
      if (template.getUnfinishedCount() == 1 && !isPoolFull()) {
        continue;
      }
      // The oldest waiter of a template without a running query has aged towards its start.
      Ticket oldest =
          template.waiters.stream()
              .skip(template.running.isEmpty() ? 1 : 0)
              .findFirst()
              .orElse(null);
      double sizeNanos = template.computeSizeNanos(nowNanos);
      if (oldest != null
          && nowNanos - oldest.arrivalNanos > OVERLOAD_WAIT_NANOS
          && isPartOfCause(sizeNanos, nowNanos)) {
        return oldest;
      }
      if (sizeNanos > largestNanos) {
        largest = template;
        largestNanos = sizeNanos;
      }
    }
    return largest != null
            && getUnfinishedCount() > getTargetCount()
            && isPartOfCause(largestNanos, nowNanos)
        ? largest.waiters.getLast()
        : null;
  }

  /** Returns false if most unfinished queries are much larger than {@code sizeNanos}. */
  private boolean isPartOfCause(double sizeNanos, long nowNanos) {
    int count = 0;
    for (TemplateState template : activeTemplates) {
      if (template.computeSizeNanos(nowNanos) <= SIZE_RATIO * sizeNanos) {
        count += template.getUnfinishedCount();
      }
    }
    return 2 * count > getUnfinishedCount();
  }
}
