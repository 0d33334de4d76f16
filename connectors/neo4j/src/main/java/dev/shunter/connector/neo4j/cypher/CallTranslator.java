package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.stream.Collectors;

/** Translates one call of an operator or a function. */
final class CallTranslator extends CallArguments {
  CallTranslator(ExpressionTranslator translator, Expression.Call call) {
    super(translator, call);
  }

  Term translateCall() {
    requireSupport(!arguments.isEmpty(), name);
    if (name.equals("date_trunc") || name.equals("extract") || name.equals("date_part")) {
      return new TemporalCallTranslator(translator, call).translateCalendarFunction();
    }
    if (name.equals("greatest") || name.equals("least")) {
      return translateExtremum();
    }
    Type firstType = arguments.getFirst().type();
    return switch (firstType.kind()) {
      case SMALLINT, INTEGER, BIGINT -> translateIntegerOperation();
      case NUMERIC -> translateNumericOperation();
      case DOUBLE -> new Term(type, translateFloatOperation());
      case TEXT -> new Term(type, new TextCallTranslator(translator, call).translateOperation());
      case DATE, TIMESTAMP ->
          new Term(type, new TemporalCallTranslator(translator, call).translateOperation());
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  /** Ignores NULL arguments, and keeps the first of equal ones, such as 0.0 and -0.0. */
  private Term translateExtremum() {
    requireSupport(type.kind() != TypeKind.NUMERIC, "a choice between numeric values");
    String values =
        arguments.stream()
            .map(argument -> translator.translate(argument).getOrderedText())
            .collect(Collectors.joining(", "));
    return new Term(
        type,
        "reduce(best = null, candidate IN ["
            + values
            + "] | CASE WHEN best IS NULL OR candidate <> best AND candidate "
            + (name.equals("least") ? "<" : ">")
            + " best THEN candidate ELSE best END)");
  }

  private Term translateIntegerOperation() {
    requireSupport(arguments.stream().allMatch(argument -> Types.isInteger(argument.type())), name);
    String text =
        switch (getSignature()) {
          case "+/2", "-/2", "*/2" ->
              type.kind() == TypeKind.BIGINT
                  ? Guards.applyIntegerOperator(getText(0), name, getText(1))
                  : formatInfix();
          case "//2", "%/2" -> Guards.applyIntegerOperator(getText(0), name, getText(1));
          case "mod/2" -> Guards.applyIntegerOperator(getText(0), "%", getText(1));
          case "-/1" -> Guards.applyIntegerOperator("0", name, getText(0));
          case "abs/1" -> formatAbsoluteValue(getText(0));
          default -> throw new UnsupportedPushdownException(name);
        };
    return new Term(type, Guards.checkRange(text, type));
  }

  private Term translateNumericOperation() {
    Term first = translator.translate(arguments.getFirst());
    return switch (getSignature()) {
      case "+/2", "-/2" -> {
        Term second = translator.translate(arguments.getLast());
        int scale = Math.max(first.scale(), second.scale());
        yield new Term(
            type,
            Guards.applyIntegerOperator(
                ExpressionTranslator.rescaleTerm(first, scale),
                name,
                ExpressionTranslator.rescaleTerm(second, scale)),
            scale);
      }
      case "*/2" -> {
        Term second = translator.translate(arguments.getLast());
        yield new Term(
            type,
            Guards.applyIntegerOperator(first.getText(), name, second.getText()),
            first.scale() + second.scale());
      }
      case "-/1" ->
          new Term(type, Guards.applyIntegerOperator("0", name, first.getText()), first.scale());
      case "abs/1" -> new Term(type, formatAbsoluteValue(first.getText()), first.scale());
      case "round/1" -> new Term(type, Rounding.roundNumeric(first, 0));
      case "round/2" -> {
        int scale = getConstant(1, 0L).intValue();
        yield new Term(type, Rounding.roundNumeric(first, scale), scale);
      }
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  private String translateFloatOperation() {
    requireSupport(
        arguments.stream().allMatch(argument -> argument.type().kind() == TypeKind.DOUBLE), name);
    return switch (getSignature()) {
      case "+/2", "-/2" -> Guards.checkRange(formatInfix(), type);
      // Products and quotients of such operands neither overflow nor underflow, which SQL reports.
      case "*/2", "//2" -> {
        String isModerate = "%1$s = 0 OR 1E-150 < abs(%1$s) < 1E150";
        yield Guards.checkRange(
            "("
                + Guards.checkExpression(getText(0), isModerate, "%1$s")
                + " "
                + name
                + " "
                + Guards.checkExpression(getText(1), isModerate, "%1$s")
                + ")",
            type);
      }
      case "-/1" -> "(-1.0 * " + getText(0) + ")";
      case "abs/1", "floor/1", "ceil/1" -> name + "(" + getText(0) + ")";
      case "round/1" -> Rounding.roundFloat(getText(0));
      case "sqrt/1" -> Guards.checkRange("sqrt(" + getText(0) + ")", type);
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  private static String formatAbsoluteValue(String integer) {
    return Guards.checkExpression(integer, "%1$s >= -" + Long.MAX_VALUE, "abs(%1$s)");
  }

  private String formatInfix() {
    return "(" + getText(0) + " " + name + " " + getText(1) + ")";
  }
}
