package dev.shunter.engine.report;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.sql.algebra.PlanSizes;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Counts the references to plans, so that a shared plan's size counts once. Thread-safe. */
final class RetainedPlans {
  private record Usage(int referenceCount, long byteCount) {}

  private final Map<PlanNode, Usage> usages = new IdentityHashMap<>();
  private long byteCount;

  synchronized long getByteCount() {
    return byteCount;
  }

  void addReference(PlanNode plan) {
    Usage usage = findUsage(plan);
    // The estimate traverses the plan, so it runs outside the lock.
    changeCount(plan, 1, usage == null ? PlanSizes.estimateByteCount(plan) : usage.byteCount());
  }

  void removeReference(PlanNode plan) {
    changeCount(plan, -1, 0);
  }

  private synchronized @Nullable Usage findUsage(PlanNode plan) {
    return usages.get(plan);
  }

  private synchronized void changeCount(PlanNode plan, int change, long planByteCount) {
    Usage usage = Objects.requireNonNullElse(usages.remove(plan), new Usage(0, planByteCount));
    int referenceCount = usage.referenceCount() + change;
    if (referenceCount > 0) {
      usages.put(plan, new Usage(referenceCount, usage.byteCount()));
    }
    byteCount +=
        usage.byteCount()
            * (Integer.signum(referenceCount) - Integer.signum(usage.referenceCount()));
  }
}
