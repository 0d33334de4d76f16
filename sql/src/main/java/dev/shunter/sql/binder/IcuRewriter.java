package dev.shunter.sql.binder;

import com.ibm.icu.util.ULocale;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.binder.IcuFunction.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Implements ICU collations for {@link CollationResolver}. Whatever orders text receives its {@link
 * IcuFunction.Operation#ENCODE_KEY key} instead, so no later stage knows of the collation.
 */
record IcuRewriter(PlanFactory factory, Function<Column, Collation> collations) {
  /** Tests whether the order of values of {@code type} under {@code collation} is implemented. */
  static boolean canOrder(Type type, Collation collation) {
    return collation.findIcuLocale() != null && Types.isString(type.getScalarType());
  }

  /** Rewrites a comparison, or a function that returns or locates one of its ordered values. */
  static Expression rewriteOrdering(Expression value, ULocale locale) {
    Expression ordered =
        Expressions.mapChildren(
            value, operand -> isText(operand.type()) ? encodeKey(operand, locale) : operand);
    if (!(ordered instanceof Expression.Call call) || !isText(value.type())) {
      return ordered;
    }
    Type keyType = encodeKey(value, locale).type();
    return decodeKey(new Expression.Call(call.function(), call.arguments(), keyType), value.type());
  }

  /** Returns null for a function that depends on character classes. */
  @Nullable Expression rewriteCaseFunction(Expression.Call call, ULocale locale) {
    String name = call.function().getName();
    List<Expression> arguments = call.arguments();
    if (!Types.isString(arguments.getFirst().type())) {
      return null;
    }
    return switch (name) {
      case "lower", "upper", "initcap", "casefold" ->
          new IcuFunction(Operation.valueOf(name.toUpperCase(Locale.ROOT)), locale)
              .createCall(arguments.getFirst());
      case "~~*" -> {
        IcuFunction lower = new IcuFunction(Operation.LOWER, locale);
        yield factory.createCall(
            "~~", lower.createCall(arguments.getFirst()), lower.createCall(arguments.getLast()));
      }
      default -> null;
    };
  }

  /** Returns {@code node}, or an equivalent with the same columns that orders by keys. */
  PlanNode rewriteOperator(PlanNode node) {
    KeyColumns keys = new KeyColumns();
    PlanNode rewritten =
        switch (node) {
          case PlanNode.Sort sort -> {
            List<SortKey> ordering = keys.replaceOrdering(sort.keys());
            yield new PlanNode.Sort(keys.addKeys(sort.input()), ordering);
          }
          case PlanNode.Aggregate aggregate -> {
            List<AggregateCall> calls = aggregate.calls().stream().map(keys::replaceCall).toList();
            yield new PlanNode.Aggregate(keys.addKeys(aggregate.input()), aggregate.keys(), calls);
          }
          case PlanNode.Window window -> {
            List<SortKey> ordering = keys.replaceOrdering(window.ordering());
            List<WindowCall> calls = window.calls().stream().map(keys::replaceCall).toList();
            yield new PlanNode.Window(
                keys.addKeys(window.input()), window.partitionKeys(), ordering, calls);
          }
          default -> node;
        };
    return keys.keysByInput.isEmpty() ? node : keys.restoreColumns(rewritten, node.columns());
  }

  private static boolean isText(Type type) {
    return Types.isString(type.getScalarType());
  }

  private static Expression encodeKey(Expression text, ULocale locale) {
    boolean isPadded = text.type().getScalarType().kind() == TypeKind.BPCHAR;
    return new IcuFunction(isPadded ? Operation.ENCODE_PADDED_KEY : Operation.ENCODE_KEY, locale)
        .createCall(text);
  }

  private static Expression decodeKey(Expression key, Type type) {
    return new Expression.Call(
        new IcuFunction(Operation.DECODE_KEY, ULocale.ROOT), List.of(key), type);
  }

  /** The keys that one operator reads and returns. */
  private final class KeyColumns {
    final Map<Column, Assignment> keysByInput = new LinkedHashMap<>();
    final Map<Column, Column> keysByOutput = new HashMap<>();

    List<SortKey> replaceOrdering(List<SortKey> ordering) {
      return ordering.stream()
          .map(
              key ->
                  new SortKey(replaceInput(key.column()), key.isDescending(), key.isNullsFirst()))
          .toList();
    }

    AggregateCall replaceCall(AggregateCall call) {
      List<Column> arguments = replaceArguments(call.function().getName(), call.arguments());
      return new AggregateCall(
          arguments.equals(call.arguments()) ? call.output() : replaceOutput(call.output()),
          call.function(),
          arguments,
          call.isDistinct(),
          call.filter(),
          replaceOrdering(call.ordering()));
    }

    WindowCall replaceCall(WindowCall call) {
      List<Column> arguments = replaceArguments(call.name(), call.arguments());
      return new WindowCall(
          arguments.equals(call.arguments()) ? call.output() : replaceOutput(call.output()),
          call.name(),
          call.aggregate(),
          arguments,
          call.filter(),
          call.frame());
    }

    PlanNode addKeys(PlanNode input) {
      return keysByInput.isEmpty()
          ? input
          : Nodes.addColumns(input, List.copyOf(keysByInput.values()));
    }

    PlanNode restoreColumns(PlanNode node, List<Column> columns) {
      List<Expression> values = new ArrayList<>();
      for (Column column : columns) {
        values.add(
            keysByOutput.get(column) instanceof Column key
                ? decodeKey(new Expression.ColumnReference(key), column.type())
                : new Expression.ColumnReference(column));
      }
      return Nodes.createProject(node, columns, values);
    }

    private List<Column> replaceArguments(String functionName, List<Column> arguments) {
      return CollationResolver.ORDERING_FUNCTIONS.contains(functionName)
          ? arguments.stream().map(this::replaceInput).toList()
          : arguments;
    }

    private Column replaceInput(Column column) {
      if (!isText(column.type())
          || !(collations.apply(column).findIcuLocale() instanceof ULocale locale)) {
        return column;
      }
      Expression key = encodeKey(new Expression.ColumnReference(column), locale);
      return keysByInput
          .computeIfAbsent(
              column, _ -> new Assignment(factory.createColumn("sort_key", key.type()), key))
          .column();
    }

    private Column replaceOutput(Column output) {
      Type keyType = encodeKey(new Expression.ColumnReference(output), ULocale.ROOT).type();
      return keysByOutput.computeIfAbsent(
          output, _ -> factory.createColumn(output.name(), keyType));
    }
  }
}
