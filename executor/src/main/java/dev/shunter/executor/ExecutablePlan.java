package dev.shunter.executor;

import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.executor.compiler.CompiledFragment;
import dev.shunter.executor.compiler.PlanCompiler;
import dev.shunter.executor.compiler.PlanCompiler.Compilation;
import dev.shunter.executor.merge.StatementShape;
import dev.shunter.segments.read.PlannedFragment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A compiled physical plan. Immutable, and shared by concurrent executions. */
public final class ExecutablePlan {
  /**
   * The fragments of one backend.
   *
   * @param concurrency an upper bound on how many of them can run at the same time
   */
  record BackendWork(String backendName, List<Integer> fragmentIndexes, int concurrency) {}

  private final PlanNode plan;
  private final Compilation compilation;
  private final List<BackendWork> backendWork = new ArrayList<>();
  private final long[] prerequisiteMasks;
  private final int[] fragmentHashes;
  private final List<@Nullable StatementShape> shapes = new ArrayList<>();

  private final List<LocalFragment> localFragments = new ArrayList<>();

  ExecutablePlan(
      PlanNode plan,
      Function<Remote, @Nullable StatementShape> shapeFinder,
      Function<Remote, LocalFragment> localFinder) {
    this.plan = plan;
    compilation = PlanCompiler.compilePlan(plan);
    List<CompiledFragment> fragments = compilation.fragments();
    prerequisiteMasks = new long[Math.min(fragments.size(), Long.SIZE)];
    fragmentHashes =
        fragments.stream().mapToInt(fragment -> fragment.remote().fragment().hashCode()).toArray();
    TreeMap<String, List<Integer>> indexesByBackend = new TreeMap<>();
    for (int index = 0; index < fragments.size(); index++) {
      CompiledFragment fragment = fragments.get(index);
      // The arguments of a native query are no part of its fragment.
      shapes.add(
          fragment.isRepeated() || fragment.remote().prepared() instanceof NativeFragment
              ? null
              : shapeFinder.apply(fragment.remote()));
      localFragments.add(localFinder.apply(fragment.remote()));
      prerequisiteMasks[index % Long.SIZE] = fragment.prerequisiteMask();
      indexesByBackend
          .computeIfAbsent(fragment.remote().backend(), _ -> new ArrayList<>())
          .add(index);
    }
    indexesByBackend.forEach(
        (name, indexes) ->
            backendWork.add(
                new BackendWork(
                    name,
                    indexes,
                    computeConcurrency(indexes.stream().map(fragments::get).toList()))));
  }

  public PlanNode getPlan() {
    return plan;
  }

  Compilation getCompilation() {
    return compilation;
  }

  /** Returns the work in the order of the backends' names, in which slots are acquired. */
  List<BackendWork> getBackendWork() {
    return backendWork;
  }

  /** Returns null if the fragment cannot share statements with other executions. */
  @Nullable StatementShape getShape(int fragmentIndex) {
    return shapes.get(fragmentIndex);
  }

  /** Plans that predict very different times for one fragment, as for a hot key, get two flows. */
  long getFlowKey(int fragmentIndex, long estimateNanos) {
    return ((long) fragmentHashes[fragmentIndex] << Integer.SIZE)
        | (Long.numberOfLeadingZeros(estimateNanos) / 3);
  }

  LocalFragment getLocalFragment(int fragmentIndex) {
    return localFragments.get(fragmentIndex);
  }

  Map<String, List<PlannedFragment>> listFragmentsByBackend() {
    Map<String, List<PlannedFragment>> fragmentsByBackend = new HashMap<>();
    for (int index = 0; index < localFragments.size(); index++) {
      CompiledFragment fragment = compilation.fragments().get(index);
      fragmentsByBackend
          .computeIfAbsent(fragment.remote().backend(), _ -> new ArrayList<>())
          .add(localFragments.get(index).toPlannedFragment(fragment));
    }
    return fragmentsByBackend;
  }

  long[] getPrerequisiteMasks() {
    return prerequisiteMasks;
  }

  private static int computeConcurrency(List<CompiledFragment> fragments) {
    long concurrency = 1;
    for (CompiledFragment fragment : fragments) {
      concurrency =
          Math.max(concurrency, fragments.stream().filter(fragment::isIndependentOf).count());
    }
    return (int) concurrency;
  }
}
