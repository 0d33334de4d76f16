package dev.shunter.scheduler.queue;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One user's requests at a site. Those of one flow start in the order of their arrival. */
final class UserQueue {
  /** A request that is not held must never wait behind a held one, or a cycle could form. */
  private record Key(long flowKey, boolean isHeld) {
    Key(SlotRequest request) {
      this(request.flowKey(), request.isHeld());
    }
  }

  private final Map<Key, ArrayDeque<Slot>> waitersByFlow = new LinkedHashMap<>();
  int share;
  int grantedCount;

  /** The site's number of grants at this user's last grant, or when it began to wait. */
  long lastGrantIndex;

  /** The time since which the user has had a waiter without a break. */
  long waitingSinceNanos;

  /** Tests whether the user's short statements have been short of connections for a second. */
  boolean isSaturating(long nowNanos) {
    return nowNanos - waitingSinceNanos >= SlotRequest.LONG_NANOS
        && waitersByFlow.values().stream()
            .anyMatch(
                waiters -> waiters.getFirst().getSizeNanos(nowNanos) < SlotRequest.LONG_NANOS);
  }

  int getWaitingFlowCount() {
    return waitersByFlow.size();
  }

  Collection<Slot> getWaiters(SlotRequest request) {
    Collection<Slot> waiters = waitersByFlow.get(new Key(request));
    return waiters == null ? List.of() : waiters;
  }

  int countLongWaiters(long nowNanos) {
    return waitersByFlow.values().stream()
        .filter(waiters -> waiters.getFirst().getSizeNanos(nowNanos) >= SlotRequest.LONG_NANOS)
        .mapToInt(ArrayDeque::size)
        .sum();
  }

  void addWaiter(Slot slot) {
    waitersByFlow.computeIfAbsent(new Key(slot.request), _ -> new ArrayDeque<>(1)).add(slot);
  }

  void removeWaiter(Slot slot, long nowNanos) {
    Key key = new Key(slot.request);
    ArrayDeque<Slot> waiters = Objects.requireNonNull(waitersByFlow.get(key));
    waiters.remove(slot);
    if (waiters.isEmpty()) {
      waitersByFlow.remove(key);
    } else if (slot.state == Slot.State.GRANTED) {
      waiters.getFirst().headNanos = nowNanos;
    }
  }

  /**
   * Returns the waiter with the highest ratio of wait to size among those that can start. The wait
   * counts from the flow's last grant, so a flow's backlog gives it no priority over other flows.
   */
  @Nullable Slot findNextWaiter(long nowNanos, Predicate<Slot> canStart) {
    Slot next = null;
    double highestRatio = 0;
    for (ArrayDeque<Slot> waiters : waitersByFlow.values()) {
      Slot oldest = waiters.getFirst();
      double ratio = (nowNanos - oldest.headNanos + 1.0) / oldest.getSizeNanos(nowNanos);
      if (ratio > highestRatio && canStart.test(oldest)) {
        next = oldest;
        highestRatio = ratio;
      }
    }
    return next;
  }

  /** Orders users by slots per share, and equals by a round robin that is weighted by share. */
  boolean precedes(UserQueue other, long grantCount) {
    int difference = grantedCount / share - other.grantedCount / other.share;
    return difference != 0
        ? difference < 0
        : (grantCount - lastGrantIndex) * share > (grantCount - other.lastGrantIndex) * other.share;
  }
}
