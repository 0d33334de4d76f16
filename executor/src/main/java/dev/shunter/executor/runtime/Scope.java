package dev.shunter.executor.runtime;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.executor.memory.QueryResources;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator sees of its ancestors.
 *
 * @param relations the innermost shared relation, which links to the outer ones
 */
public record Scope(
    RunContext run,
    EvaluationContext context,
    StopFlag stopFlag,
    @Nullable SharedRelation relations) {
  private static final int BATCH_STEP_COUNT = 512;

  public QueryResources getResources() {
    return run.getResources();
  }

  /**
   * Throws the run's failure, or the {@link StopSignal} of this subtree, if there is one. May wait
   * for the CPU, so a loop calls it about once per batch.
   */
  public void checkRunning() {
    WorkMeter.getCurrent().chargeSteps(BATCH_STEP_COUNT);
    run.getFailure().throwIfCancelled();
    StopSignal signal = stopFlag.findSignal();
    if (signal != null) {
      throw signal;
    }
  }

  public StopFlag createChildFlag() {
    return new StopFlag(stopFlag);
  }

  /** Returns a scope with {@code values} set by parameter index, growing the list as needed. */
  public Scope withParameters(int[] parameterIndexes, List<?> values) {
    List<@Nullable Object> parameters = new ArrayList<>(context.parameters());
    for (int index = 0; index < parameterIndexes.length; index++) {
      while (parameters.size() <= parameterIndexes[index]) {
        parameters.add(null);
      }
      parameters.set(parameterIndexes[index], values.get(index));
    }
    return withContext(context.withParameters(parameters));
  }

  public Scope withContext(EvaluationContext newContext) {
    return new Scope(run, newContext, stopFlag, relations);
  }

  public Scope withRelation(SharedRelation relation) {
    return new Scope(run, context, stopFlag, relation);
  }

  public SharedRelation findRelation(int relationKey) {
    for (SharedRelation relation = relations; relation != null; relation = relation.getOuter()) {
      if (relation.getKey() == relationKey) {
        return relation;
      }
    }
    throw new IllegalStateException("relation " + relationKey + " is not in scope");
  }

  Scope withStopFlag(StopFlag flag) {
    return new Scope(run, context, flag, relations);
  }

  /** Returns the fragments of the shared relations that are already evaluated. */
  long getFinishedFragmentMask() {
    long mask = 0;
    for (SharedRelation relation = relations; relation != null; relation = relation.getOuter()) {
      mask |= relation.getFinishedFragmentMask();
    }
    return mask;
  }
}
