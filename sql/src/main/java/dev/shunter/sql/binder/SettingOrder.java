package dev.shunter.sql.binder;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.parameter.Constants;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses a plan in which nothing orders a read of a setting and a {@code set_config} of it. */
final class SettingOrder {
  /** The calls that a subtree evaluates, with those of the common tables that it reads. */
  private static final class Calls {
    final Set<Call> reads = createIdentitySet();
    final Set<Call> changes = createIdentitySet();

    /** The changes that can set another value for each of several rows. */
    final Set<Call> rowChanges = createIdentitySet();

    /** The reads and row changes of common tables, which are computed ahead of their consumers. */
    final Set<Call> buffered = createIdentitySet();

    void addAll(Calls other) {
      reads.addAll(other.reads);
      changes.addAll(other.changes);
      rowChanges.addAll(other.rowChanges);
      buffered.addAll(other.buffered);
    }

    private static Set<Call> createIdentitySet() {
      return Collections.newSetFromMap(new IdentityHashMap<>());
    }
  }

  private final BindingContext context;
  private final Map<Integer, Calls> callsByRelation = new HashMap<>();

  private SettingOrder(BindingContext context) {
    this.context = context;
  }

  /** Raises 0A000 if a read in the bound {@code plan} could see an earlier or a later value. */
  static void checkPlan(PlanNode plan, BindingContext context) {
    new SettingOrder(context).collectCalls(plan);
  }

  private Calls collectCalls(PlanNode node) {
    if (node instanceof PlanNode.With with) {
      Calls definition = collectCalls(with.definition());
      definition.buffered.addAll(definition.reads);
      definition.buffered.addAll(definition.rowChanges);
      callsByRelation.put(with.relationId(), definition);
      return collectCalls(with.body());
    }
    Calls calls = new Calls();
    if (node instanceof PlanNode.Reference reference) {
      calls.addAll(callsByRelation.getOrDefault(reference.relationId(), new Calls()));
    }
    for (PlanNode input : Plans.getChildren(node)) {
      Calls next = collectCalls(input);
      checkInputs(calls, next, followsLeftInput(node));
      checkInputs(next, calls, false);
      calls.addAll(next);
    }
    for (Expression expression : PlanExpressions.getOwn(node)) {
      Expressions.visitAll(
          expression,
          part -> {
            if (part instanceof Call call) {
              addCall(call, node, calls);
            }
          });
    }
    return calls;
  }

  private void addCall(Call call, PlanNode node, Calls calls) {
    if (ExpressionProperties.isSettingChange(call)) {
      calls.changes.add(call);
      if (Constants.hasColumns(call)
          && !Plans.getChildren(node).stream().allMatch(this::hasAtMostOneRow)) {
        calls.rowChanges.add(call);
      }
    } else if (SettingChanges.isRead(call.function())) {
      calls.reads.add(call);
      for (Call change : calls.rowChanges) {
        if (calls.buffered.contains(change)) {
          rejectIfSameSetting(
              call, change, "above a common table whose rows change it with set_config");
        }
      }
    }
  }

  private boolean hasAtMostOneRow(PlanNode input) {
    return PlanProperties.isUnique(input, Set.of())
        || (input instanceof PlanNode.Reference reference
            && context.isOneRowRelation(reference.relationId()));
  }

  /** A volatile right input that depends on the left one starts only when that has a row. */
  private static boolean followsLeftInput(PlanNode node) {
    return node instanceof PlanNode.Apply
        || (node instanceof PlanNode.Join join
            && !Collections.disjoint(
                PlanExpressions.collectFreeColumns(join.right()), join.left().columns()));
  }

  private void checkInputs(Calls changing, Calls reading, boolean isOrdered) {
    for (Call change : changing.changes) {
      for (Call read : reading.reads) {
        boolean followsChange =
            isOrdered
                && read.function() instanceof VolatileFunction
                && !reading.buffered.contains(read)
                && !changing.rowChanges.contains(change);
        // If one input has both calls, they were checked there.
        if (!followsChange && !reading.changes.contains(change) && !changing.reads.contains(read)) {
          rejectIfSameSetting(
              read,
              change,
              "while set_config changes it in another input of a join or set operation");
        }
      }
    }
  }

  private void rejectIfSameSetting(Call read, Call change, String circumstance) {
    String readName = findSettingName(read);
    String changedName = findSettingName(change);
    if (readName == null || changedName == null || readName.equalsIgnoreCase(changedName)) {
      throw SqlException.createUnsupported("reading a setting " + circumstance)
          .withHint("Call set_config in an earlier statement.");
    }
  }

  /** Returns null unless the name is a literal. */
  private @Nullable String findSettingName(Call call) {
    return switch (call.function().getName()) {
      case "current_schema", "current_schemas" -> "search_path";
      case "pg_client_encoding" -> "client_encoding";
      default ->
          context.getParameters().pinLiterals(call.arguments().getFirst())
                  instanceof Literal(String name, _)
              ? name
              : null;
    };
  }
}
