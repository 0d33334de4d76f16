package dev.shunter.executor.queue;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The order of one lane's requests. The next slot goes to the user with the fewest slots, and there
 * to the flow with the fewest; equals take turns. Slow work thus gets as much of a site's time as
 * fast work, not as many statements. A share multiplies a user's slots and turns. Not thread-safe.
 */
final class Lane {
  /** The requests of the lane, of one user, or of one of a user's flows. */
  static final class Group {
    private final @Nullable Group parent;
    private final Object key;
    private final Map<Object, Group> children = new HashMap<>();
    private final ArrayDeque<Slot> waiters = new ArrayDeque<>(1);
    private int share = 1;
    private int waitingCount;
    private int grantedCount;
    private long turnNanos;
    private long turnIndex;

    /** The slots that a flow may have regardless of the lease. */
    private int allowance;

    private Group(@Nullable Group parent, Object key) {
      this.parent = parent;
      this.key = key;
    }

    int getGrantedCount() {
      return grantedCount;
    }

    boolean hasAllowance() {
      return grantedCount < allowance;
    }

    void raiseAllowance(int slotCount) {
      allowance = waitingCount == 0 ? 0 : Math.max(allowance, slotCount);
    }

    boolean hasUserSlots() {
      return parent != null && parent.grantedCount > 0;
    }

    private Group getChild(Object childKey) {
      return children.computeIfAbsent(childKey, _ -> new Group(this, childKey));
    }

    private boolean precedes(Group other, long turnCount) {
      int difference = grantedCount / share - other.grantedCount / other.share;
      return difference != 0
          ? difference < 0
          : (turnCount - turnIndex) * share > (turnCount - other.turnIndex) * other.share;
    }
  }

  private final Group root = new Group(null, "");
  private final SequencedSet<Slot> waiters = new LinkedHashSet<>();
  private long turnCount;

  /** Returns the group of a request, to which a waiter must then be added. */
  Group getFlow(SlotRequest request, int userShare) {
    Group user = root.getChild(request.user());
    user.share = userShare;
    return user.getChild(request);
  }

  /** Visits the held and the other requests with the user and flow of {@code request}. */
  void forEachWaitingFlow(SlotRequest request, Consumer<Group> action) {
    if (!waiters.isEmpty() && root.children.get(request.user()) instanceof Group user) {
      for (Group flow : user.children.values()) {
        if (flow.waiters.peek() instanceof Slot oldest && oldest.request.flow() == request.flow()) {
          action.accept(flow);
        }
      }
    }
  }

  int getWaitingCount() {
    return waiters.size();
  }

  int getWaitingCount(String user) {
    Group group = root.children.get(user);
    return group == null ? 0 : group.waitingCount;
  }

  /** Counts the held and the other waiters with the user and flow of {@code request}. */
  int countFlowWaiters(SlotRequest request) {
    return root.children.get(request.user()) instanceof Group user
        ? user.children.values().stream()
            .filter(flow -> ((SlotRequest) flow.key).flow() == request.flow())
            .mapToInt(flow -> flow.waitingCount)
            .sum()
        : 0;
  }

  @Nullable Slot findOldestWaiter() {
    return waiters.isEmpty() ? null : waiters.getFirst();
  }

  long getLongestWaitNanos(long nowNanos) {
    return waiters.isEmpty() ? 0 : nowNanos - waiters.getFirst().arrivalNanos;
  }

  /** Estimates the wait of an arrival by that of the requests which it could not overtake. */
  long estimateWaitNanos(SlotRequest request, long nowNanos) {
    Group user = root.children.get(request.user());
    Group parent = user == null || user.waitingCount == 0 ? root : user;
    long flowWaitNanos = 0;
    long turnWaitNanos = 0;
    int precedingCount = 0;
    for (Group group : parent.children.values()) {
      Slot oldest = group.waiters.peek();
      if (oldest != null && oldest.request.flow() == request.flow()) {
        flowWaitNanos = Math.max(flowWaitNanos, nowNanos - oldest.arrivalNanos);
      } else if (group.grantedCount == 0) {
        precedingCount++;
        turnWaitNanos = Math.max(turnWaitNanos, nowNanos - group.turnNanos);
      }
    }
    // Behind fewer groups than slots, the arrival gets one of the next slots that are released.
    return Math.max(flowWaitNanos, precedingCount < parent.grantedCount ? 0 : turnWaitNanos);
  }

  void addWaiter(Slot slot) {
    waiters.add(slot);
    slot.flow.waiters.add(slot);
    for (Group group = slot.flow; group != null; group = group.parent) {
      if (group.waitingCount++ == 0) {
        startTurn(group, slot.arrivalNanos);
      }
    }
  }

  /** Counts a waiter as granted. It must then be removed, and later be released. */
  void recordGrant(Slot slot, long nowNanos) {
    for (Group group = slot.flow; group != null; group = group.parent) {
      group.grantedCount++;
      startTurn(group, nowNanos);
    }
  }

  void removeWaiter(Slot slot) {
    if (waiters.remove(slot)) {
      slot.flow.waiters.remove(slot);
      subtractCounts(slot, 1, 0);
    }
  }

  void recordRelease(Slot slot) {
    subtractCounts(slot, 0, 1);
  }

  @Nullable Slot findNext(Predicate<Slot> isEligible) {
    return findNext(root, isEligible);
  }

  private @Nullable Slot findNext(Group group, Predicate<Slot> isEligible) {
    Slot next = group.waiters.peek();
    if (next != null) {
      return isEligible.test(next) ? next : null;
    }
    Group chosen = null;
    for (Group child : group.children.values()) {
      if (child.waitingCount > 0
          && (chosen == null || child.precedes(chosen, turnCount))
          && findNext(child, isEligible) instanceof Slot slot) {
        chosen = child;
        next = slot;
      }
    }
    return next;
  }

  private void startTurn(Group group, long nowNanos) {
    group.turnNanos = nowNanos;
    group.turnIndex = turnCount++;
  }

  private static void subtractCounts(Slot slot, int waitingCount, int grantedCount) {
    for (Group group = slot.flow; group != null; group = group.parent) {
      group.waitingCount -= waitingCount;
      group.grantedCount -= grantedCount;
      if (group.waitingCount + group.grantedCount == 0 && group.parent != null) {
        group.parent.children.remove(group.key);
      }
    }
  }
}
