package dev.shunter.engine.execution;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.KeySet;
import dev.shunter.core.plan.Plans;
import dev.shunter.executor.ExecutionStatistics;
import dev.shunter.executor.FragmentStatistics;
import dev.shunter.executor.NodeStatistics;
import dev.shunter.model.RowSample;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.WorkFeature;
import dev.shunter.model.WorkSample;
import dev.shunter.planner.estimation.CountSource;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Count;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the executor's statistics of one run into training samples. */
final class SampleCollector {
  /** Bounds the size of an observation. */
  private static final int MAXIMUM_SAMPLE_COUNT = 48;

  /** A count per execution of its operator. */
  private record Reading(long count, boolean isComplete) {}

  private final PhysicalPlan plan;
  private final ExecutionStatistics statistics;
  private final EstimationContext estimation;

  SampleCollector(PhysicalPlan plan, ExecutionStatistics statistics, EstimationContext estimation) {
    this.plan = plan;
    this.statistics = statistics;
    this.estimation =
        estimation.withMeasurements(
            source -> {
              Reading reading = readCountSource(source);
              return reading == null || !reading.isComplete() ? Double.NaN : reading.count();
            });
  }

  static <T> void addBounded(List<T> samples, List<T> added) {
    samples.addAll(added.subList(0, Math.min(added.size(), MAXIMUM_SAMPLE_COUNT - samples.size())));
  }

  List<RowSample> collectRowSamples() {
    List<RowSample> samples = new ArrayList<>(plan.getCounts().size());
    for (Count count : plan.getCounts()) {
      Reading reading = readCountSource(count.source());
      if (reading != null) {
        samples.add(
            count.estimate().createSample(estimation, reading.count(), !reading.isComplete()));
      }
    }
    return samples;
  }

  /** {@code changedBackend} is the backend whose snapshot the run lost, if any. */
  List<WorkSample> collectWorkSamples(boolean isComplete, @Nullable String changedBackend) {
    Set<String> sampledBackends = new HashSet<>();
    List<WorkSample> samples = new ArrayList<>();
    for (Statement statement : plan.getStatements()) {
      FragmentStatistics fragment = statistics.findFragment(statement.remote().fragmentId());
      if (fragment != null && fragment.statementCount() > 0) {
        long nanos = fragment.backendNanos() / getRepetitions(statement, fragment);
        String backend = statement.remote().backend();
        long snapshotNanos =
            sampledBackends.add(backend) ? (long) plan.getSnapshotNanos(backend) : 0;
        WorkSample sample =
            statement
                .work()
                .withSplitCount(fragment.connectionCount())
                .createSample(estimation, nanos, !fragment.isComplete())
                .withSession(
                    new WorkSample.Session(
                        (fragment.workNanos() + 1f) / (fragment.backendNanos() + 1f),
                        snapshotNanos,
                        snapshotNanos > 0 && backend.equals(changedBackend)));
        boolean isGuessed =
            sample.features()[WorkFeature.SCANNED_ROW.ordinal()] > 0
                && hasUnknownTableSize(statement.remote().fragment());
        samples.add(isGuessed ? sample.excludeFromRegression() : sample);
      }
    }
    if (isComplete) {
      samples.add(plan.getCentralWork().createSample(estimation, statistics.busyNanos(), false));
    }
    return samples;
  }

  /** Returns the measured rows of each of the plan's counts, or -1 where there are none. */
  long[] collectCounts() {
    long[] counts = new long[plan.getCounts().size()];
    for (int index = 0; index < counts.length; index++) {
      Reading reading = readCountSource(plan.getCounts().get(index).source());
      counts[index] = reading == null ? -1 : reading.count();
    }
    return counts;
  }

  private boolean hasUnknownTableSize(PlanNode node) {
    return node instanceof PlanNode.Scan scan
        ? !(estimation.findStatistics(scan.table()) instanceof TableStatistics table)
            || table.isLowerBound()
        : Plans.getChildren(node).stream().anyMatch(this::hasUnknownTableSize);
  }

  private @Nullable Reading readCountSource(CountSource source) {
    return switch (source) {
      case CountSource.FragmentRows(int fragmentId) -> {
        FragmentStatistics fragment = statistics.findFragment(fragmentId);
        yield fragment == null || (fragment.statementCount() == 0 && !fragment.isReused())
            ? null
            : new Reading(
                fragment.rowCount() / getRepetitions(plan.getStatement(fragmentId), fragment),
                fragment.isComplete());
      }
      case CountSource.KeyCount(int parameterIndex) -> readKeyCount(parameterIndex);
      case CountSource.NodeRows(var node) -> {
        NodeStatistics rows = statistics.findNode(node);
        yield rows == null || rows.executionCount() == 0
            ? null
            : new Reading(rows.rowCount() / rows.executionCount(), rows.isComplete());
      }
    };
  }

  private @Nullable Reading readKeyCount(int parameterIndex) {
    for (Statement statement : plan.getStatements()) {
      List<KeySet> keySets = statement.remote().keySets();
      for (int index = 0; index < keySets.size(); index++) {
        if (keySets.get(index).parameterIndex() == parameterIndex) {
          FragmentStatistics fragment = statistics.findFragment(statement.remote().fragmentId());
          if (fragment != null
              && index < fragment.keyCounts().size()
              && fragment.keyCounts().get(index) > 0) {
            return new Reading(
                fragment.keyCounts().get(index) / getRepetitions(statement, fragment), true);
          }
        }
      }
    }
    return null;
  }

  private int getRepetitions(Statement statement, FragmentStatistics fragment) {
    return plan.isInLoop(statement)
        ? Math.max(1, fragment.statementCount() + fragment.hitCount())
        : 1;
  }
}
