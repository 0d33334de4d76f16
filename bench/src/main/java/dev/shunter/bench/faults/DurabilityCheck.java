package dev.shunter.bench.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** P2: each returned query has its own observation, which reaches a model in time and stays. */
final class DurabilityCheck {
  static final Duration TRAINING_LIMIT = Duration.ofSeconds(30);
  static final String IDENTITY_RULE = "each answer has its own observation";
  static final String LAG_RULE = "the observation is in a model within 30 s";
  static final String LOSS_RULE = "the observation is in every planner's last model";
  static final String MAJORITY_RULE = "no planner answers without a majority";

  private DurabilityCheck() {}

  static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    Set<String> seenIds = new HashSet<>();
    for (History.Operation operation : history.getAnsweredOperations()) {
      if (operation.isVersionQuery()) {
        continue;
      }
      if (history.outages().stream().anyMatch(outage -> lacksMajority(outage, operation))) {
        violations.add(Violation.describeOperation(MAJORITY_RULE, operation, "answered"));
      }
      String id = operation.observationId();
      if (id == null) {
        // Only a fault of its own planner, or of the majority, may keep a client from the id.
        if (!ErrorCheck.isPlannerAffected(history, operation, ErrorCheck.IDENTIFICATION_DELAY)) {
          violations.add(Violation.describeOperation(IDENTITY_RULE, operation, "SHOW failed"));
        }
      } else if (id.isEmpty() || !seenIds.add(id)) {
        violations.add(Violation.describeOperation(IDENTITY_RULE, operation, "id \"" + id + "\""));
      } else if (history.missingObservationIds().contains(id)) {
        violations.add(Violation.describeOperation(LOSS_RULE, operation, id));
      } else if (getLagSeconds(history, operation) > TRAINING_LIMIT.toSeconds()) {
        violations.add(
            Violation.describeOperation(
                LAG_RULE, operation, id + " took " + getLagSeconds(history, operation) + " s"));
      }
    }
    return violations;
  }

  /**
   * Returns the time from the answer to a model with its observation, which is infinite if there is
   * none. The time during which a majority was down does not count.
   */
  static double getLagSeconds(History history, History.Operation operation) {
    Long trainedNanos = history.trainedNanosById().get(operation.observationId());
    if (trainedNanos == null) {
      return Double.POSITIVE_INFINITY;
    }
    long returnNanos = operation.record().endNanos();
    long lagNanos = trainedNanos - returnNanos;
    // The outages are in order of their starts, and may overlap.
    long countedUntilNanos = returnNanos;
    for (History.Outage outage : history.outages()) {
      long fromNanos = Math.max(countedUntilNanos, outage.startNanos());
      long toNanos = Math.min(trainedNanos, outage.endNanos());
      if (fromNanos < toNanos && outage.fault().mayRemoveMajority()) {
        lagNanos -= toNanos - fromNanos;
        countedUntilNanos = toNanos;
      }
    }
    return lagNanos / 1e9;
  }

  private static boolean lacksMajority(History.Outage outage, History.Operation operation) {
    return outage.encloses(operation.record())
        && outage.fault().separatesFromMajority(operation.planner());
  }
}
