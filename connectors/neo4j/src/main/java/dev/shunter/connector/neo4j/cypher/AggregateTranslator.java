package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.number.Floats;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Translates an aggregation into a WITH clause. */
final class AggregateTranslator {
  private final StatementContext context;
  private final Block input;
  private final List<String> items = new ArrayList<>();

  AggregateTranslator(StatementContext context, Block input) {
    this.context = context;
    this.input = input;
  }

  Block translateAggregate(PlanNode.Aggregate aggregate) {
    Block output = new Block();
    for (var key : aggregate.keys()) {
      Term term = input.getTerm(key);
      output.putTerm(key, term.rename(addItem(formatGroupingValue(term))));
    }
    for (AggregateCall call : aggregate.calls()) {
      output.putTerm(call.output(), translateCall(call));
    }
    if (aggregate.calls().isEmpty()) {
      addItem("count(*)");
    }
    output.addClause(input.formatClauses() + "\nWITH " + String.join(", ", items));
    return output;
  }

  private Term translateCall(AggregateCall call) {
    String name = call.function().getName();
    requireSupport(call.ordering().isEmpty() && call.arguments().size() <= 1, name);
    Type type = call.output().type();
    Term argument =
        call.arguments().isEmpty()
            ? new Term(Type.INTEGER, "1")
            : input.getTerm(call.arguments().getFirst());
    String value =
        name.equals("min") || name.equals("max")
            ? argument.getOrderedText()
            : call.isDistinct() ? formatGroupingValue(argument) : argument.getText();
    if (call.filter() != null) {
      value = "CASE WHEN " + input.getTerm(call.filter()).getText() + " THEN " + value + " END";
    }
    String operand = "(" + (call.isDistinct() ? "DISTINCT " : "") + value + ")";
    return switch (name) {
      case "count" -> new Term(type, addItem(value.equals("1") ? "count(*)" : "count" + operand));
      case "min", "bool_and" -> new Term(type, addItem("min" + operand), argument.scale());
      case "max", "bool_or" -> new Term(type, addItem("max" + operand), argument.scale());
      case "sum", "avg" -> {
        boolean isFloat = argument.getKind() == TypeKind.DOUBLE;
        // An exact average needs numeric division; the planner pushes its sum and count instead.
        requireSupport(isFloat || name.equals("sum"), name);
        // Cypher sums no values to 0, and continues an overflowing integer sum as a float.
        String sum = addItem("sum" + operand);
        String count = addItem("count" + operand);
        String checkedSum =
            isFloat
                ? Guards.checkRange(sum, type)
                : Guards.checkValue(sum, "%1$s IS :: INTEGER", "%1$s");
        String result =
            name.equals("avg")
                ? Guards.checkValue(
                    addItem("max(abs(" + value + "))"),
                    "%1$s <= " + Floats.SAFE_AVERAGE_MAGNITUDE,
                    checkedSum + " / " + count)
                : isFloat ? restoreNegativeZero(checkedSum, value) : checkedSum;
        yield new Term(
            type, "CASE WHEN " + count + " > 0 THEN " + result + " END", argument.scale());
      }
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  /** Cypher's sum starts from 0, whereas in SQL it is -0 if every {@code value} is. */
  private String restoreNegativeZero(String sum, String value) {
    return "CASE WHEN %s < 0 THEN -1.0 * abs(%2$s) ELSE %2$s END"
        .formatted(addItem("max(1.0 / (" + value + "))"), sum);
  }

  /** Cypher may tell the two float zeros apart, which SQL groups together. */
  private static String formatGroupingValue(Term term) {
    return term.getKind() == TypeKind.DOUBLE
        ? Guards.checkExpression(term.getText(), "%1$s <> 0 OR toString(%1$s) = '0.0'", "%1$s")
        : term.getText();
  }

  private String addItem(String expression) {
    String variable = context.createVariable();
    items.add(expression + " AS " + variable);
    return variable;
  }
}
