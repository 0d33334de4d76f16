package dev.shunter.scheduler.queue;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/** The flows that have slots, and a bounded number of those that had some last. */
final class Flows {
  private static final int MAXIMUM_IDLE_COUNT = 4096;

  private final Map<Long, Flow> activeFlows = new HashMap<>();
  private final SequencedMap<Long, Flow> idleFlows = new LinkedHashMap<>();

  Flow retainFlow(long flowKey) {
    Flow flow =
        activeFlows.computeIfAbsent(
            flowKey, key -> Objects.requireNonNullElseGet(idleFlows.remove(key), Flow::new));
    flow.slotCount++;
    return flow;
  }

  void releaseFlow(long flowKey, Flow flow) {
    if (--flow.slotCount > 0) {
      return;
    }
    activeFlows.remove(flowKey);
    if (flow.hasCompletion()) {
      idleFlows.put(flowKey, flow);
    }
    if (idleFlows.size() > MAXIMUM_IDLE_COUNT) {
      idleFlows.pollFirstEntry();
    }
  }
}
