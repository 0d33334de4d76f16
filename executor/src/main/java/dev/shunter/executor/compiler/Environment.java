package dev.shunter.executor.compiler;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.executor.runtime.CompiledNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What is in scope at a position in a plan. A loop is a batch loop, the step of a recursion or the
 * right input of an apply, and a value's level is the number of enclosing loops whose iterations it
 * depends on.
 *
 * @param loops the enclosing loops, outermost first
 * @param parameterLevels the level of each parameter that a loop sets
 */
record Environment(
    List<Loop> loops, Map<Integer, Binding> relations, Map<Integer, Integer> parameterLevels) {
  static final Environment EMPTY = new Environment(List.of(), Map.of(), Map.of());

  /** Collects the relations that are moved out of a loop; a later one may read an earlier one. */
  record Loop(List<HoistedRelation> hoistedRelations) {}

  record HoistedRelation(int relationKey, CompiledNode definition) {}

  /** What a relation id stands for. */
  sealed interface Binding {
    int level();
  }

  /** A relation that is stored at run time under {@code relationKey}. */
  record Stored(int relationKey, long fragmentMask, int level) implements Binding {}

  /** A relation with one reader, which streams it. */
  record Inlined(PlanNode definition, Environment environment, int level) implements Binding {}

  int getDepth() {
    return loops.size();
  }

  Environment withRelation(int relationId, Binding binding) {
    Map<Integer, Binding> newRelations = new HashMap<>(relations);
    newRelations.put(relationId, binding);
    return new Environment(loops, newRelations, parameterLevels);
  }

  Environment enterLoop(List<Integer> parameterIndexes) {
    List<Loop> newLoops = new ArrayList<>(loops);
    newLoops.add(new Loop(new ArrayList<>()));
    Map<Integer, Integer> newLevels = new HashMap<>(parameterLevels);
    parameterIndexes.forEach(index -> newLevels.put(index, newLoops.size()));
    return new Environment(newLoops, relations, newLevels);
  }

  /** Returns the environment of a node that is moved out to {@code level}. */
  Environment leaveLoops(int level) {
    return new Environment(loops.subList(0, level), relations, parameterLevels);
  }

  int computeLevel(PlanNode node) {
    if (loops.isEmpty() || PlanProperties.isVolatile(node)) {
      return getDepth();
    }
    IntStream.Builder levels = IntStream.builder();
    PlanProperties.streamNodes(node)
        .forEach(
            descendant -> {
              if (descendant instanceof Reference reference
                  && relations.get(reference.relationId()) instanceof Binding binding) {
                levels.add(binding.level());
              }
            });
    PlanProperties.collectParameterIndexes(node)
        .forEach(index -> levels.add(parameterLevels.getOrDefault(index, 0)));
    return levels.build().max().orElse(0);
  }
}
