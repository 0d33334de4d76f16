package dev.shunter.core.json.path;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.json.JsonValue;
import dev.shunter.core.json.JsonValue.JsonArray;
import dev.shunter.core.json.JsonValue.JsonNumber;
import dev.shunter.core.json.JsonValue.JsonObject;
import dev.shunter.core.json.JsonValue.JsonString;
import dev.shunter.core.json.path.PathSyntax.Arithmetic;
import dev.shunter.core.json.path.PathSyntax.Chain;
import dev.shunter.core.json.path.PathSyntax.Comparison;
import dev.shunter.core.json.path.PathSyntax.Condition;
import dev.shunter.core.json.path.PathSyntax.Connective;
import dev.shunter.core.json.path.PathSyntax.Constant;
import dev.shunter.core.json.path.PathSyntax.Descendants;
import dev.shunter.core.json.path.PathSyntax.Elements;
import dev.shunter.core.json.path.PathSyntax.Exists;
import dev.shunter.core.json.path.PathSyntax.Filter;
import dev.shunter.core.json.path.PathSyntax.IsUnknown;
import dev.shunter.core.json.path.PathSyntax.Match;
import dev.shunter.core.json.path.PathSyntax.Member;
import dev.shunter.core.json.path.PathSyntax.Method;
import dev.shunter.core.json.path.PathSyntax.Negation;
import dev.shunter.core.json.path.PathSyntax.Node;
import dev.shunter.core.json.path.PathSyntax.Path;
import dev.shunter.core.json.path.PathSyntax.Reference;
import dev.shunter.core.json.path.PathSyntax.Sign;
import dev.shunter.core.json.path.PathSyntax.StartsWith;
import dev.shunter.core.json.path.PathSyntax.Step;
import dev.shunter.core.json.path.PathSyntax.Subscript;
import dev.shunter.core.json.path.PathSyntax.Variable;
import dev.shunter.core.json.path.PathSyntax.Wildcard;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Evaluates a path on one document. Each method returns true once its sink has asked to stop. */
record PathEvaluator(Path path, JsonValue root, JsonObject variables, boolean isSilent) {
  /** Receives an item, and returns true if it needs no more. */
  @FunctionalInterface
  interface Sink {
    boolean accept(JsonValue item);
  }

  /**
   * The values of {@code @} and {@code last}.
   *
   * @param skipsMismatches whether an item of the wrong structure yields nothing, not an error
   */
  private record Frame(JsonValue current, int lastIndex, boolean skipsMismatches) {}

  /** Passes the items to {@code sink}; those before a {@link PathException} stay passed. */
  void emitItems(Sink sink) {
    emitNode(path.body(), createRootFrame(), sink);
  }

  boolean hasItem() {
    return hasItem(path.body(), createRootFrame());
  }

  private Frame createRootFrame() {
    return new Frame(root, -1, !path.isStrict());
  }

  /** A strict path must also raise the errors after its first item. */
  private boolean hasItem(Node node, Frame frame) {
    if (path.isStrict()) {
      return !listItems(node, frame, false).isEmpty();
    }
    // PostgreSQL then skips the operands that are no numbers.
    return node instanceof Sign(_, var operand)
        ? listItems(operand, frame, true).stream().anyMatch(JsonNumber.class::isInstance)
        : emitNode(node, frame, _ -> true);
  }

  private List<JsonValue> listItems(Node node, Frame frame, boolean unwraps) {
    List<JsonValue> items = new ArrayList<>();
    emitNode(
        node,
        frame,
        item -> {
          items.addAll(unwraps ? unwrapItem(item) : List.of(item));
          WorkMeter.requireTemporaryBytes((long) Long.BYTES * items.size());
          return false;
        });
    return items;
  }

  private List<JsonValue> unwrapItem(JsonValue item) {
    return !path.isStrict() && item instanceof JsonArray array ? array.elements() : List.of(item);
  }

  private boolean emitNode(Node node, Frame frame, Sink sink) {
    return switch (node) {
      case Constant(var value) -> sink.accept(value);
      case Variable(var name) -> sink.accept(getVariable(name));
      case Reference.ROOT -> sink.accept(root);
      case Reference.CURRENT -> sink.accept(frame.current());
      case Reference.LAST -> sink.accept(new JsonNumber(Integer.toString(frame.lastIndex())));
      case Chain(var start, var steps) ->
          emitNode(start, frame, item -> emitSteps(steps, item, frame, sink));
      case Sign(var isNegative, var operand) ->
          listItems(operand, frame, true).stream()
              .anyMatch(item -> sink.accept(applySign(isNegative, item)));
      case Arithmetic(var operator, var left, var right) -> {
        List<JsonValue> leftItems = listItems(left, frame, true);
        List<JsonValue> rightItems = listItems(right, frame, true);
        SqlState state = SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED;
        yield sink.accept(
            PathItems.computeArithmetic(
                operator,
                requireNumber(leftItems, state, "left operand of jsonpath operator " + operator),
                requireNumber(
                    rightItems, state, "right operand of jsonpath operator " + operator)));
      }
      case Condition condition ->
          sink.accept(PathItems.createBoolean(testCondition(condition, frame)));
    };
  }

  private boolean emitSteps(List<Step> steps, JsonValue item, Frame frame, Sink sink) {
    WorkMeter.getCurrent().chargeSteps(1);
    if (steps.isEmpty()) {
      return sink.accept(item);
    }
    List<Step> rest = steps.subList(1, steps.size());
    Sink next = result -> emitSteps(rest, result, frame, sink);
    return switch (steps.getFirst()) {
      case Descendants levels -> {
        Frame skipping = new Frame(frame.current(), frame.lastIndex(), true);
        Sink descendantSink = result -> emitSteps(rest, result, skipping, sink);
        yield (levels.firstLevel() == 0 && emitAncestor(item, descendantSink))
            || emitDescendants(levels, item, 0, descendantSink);
      }
      case Elements(var subscripts) -> emitElements(subscripts, item, frame, next);
      case Wildcard.ELEMENTS ->
          wrapItem(item, frame) instanceof List<JsonValue> elements
              && elements.stream().anyMatch(next::accept);
      case Method.SIZE ->
          wrapItem(item, frame) instanceof List<JsonValue> elements
              && next.accept(new JsonNumber(Integer.toString(elements.size())));
      case Method.TYPE -> next.accept(PathItems.createString(item.getTypeName()));
      case Step step ->
          unwrapItem(item).stream().anyMatch(element -> emitUnwrapped(step, element, frame, next));
    };
  }

  private boolean emitUnwrapped(Step step, JsonValue item, Frame frame, Sink next) {
    return switch (step) {
      case Member(var key) ->
          (item instanceof JsonObject object && object.findMember(key) instanceof JsonValue value)
              ? next.accept(value)
              : skipMismatch(
                  frame,
                  SqlState.SQL_JSON_MEMBER_NOT_FOUND,
                  "JSON item does not contain key \"" + key + "\"");
      case Filter(var condition) ->
          Boolean.TRUE.equals(
                  testCondition(
                      condition, new Frame(item, frame.lastIndex(), frame.skipsMismatches())))
              && next.accept(item);
      case Method method -> next.accept(PathItems.applyNumericMethod(method, item));
      default ->
          item instanceof JsonObject
              ? PathItems.listChildren(item).stream().anyMatch(next::accept)
              : skipMismatch(
                  frame,
                  SqlState.SQL_JSON_OBJECT_NOT_FOUND,
                  "jsonpath wildcard member accessor can only be applied to an object");
    };
  }

  private boolean emitElements(List<Subscript> subscripts, JsonValue item, Frame frame, Sink next) {
    if (!(wrapItem(item, frame) instanceof List<JsonValue> elements)) {
      return false;
    }
    Frame inner = new Frame(frame.current(), elements.size() - 1, frame.skipsMismatches());
    for (Subscript subscript : subscripts) {
      int from = evaluateIndex(subscript.from(), inner);
      int to = subscript.to() instanceof Node end ? evaluateIndex(end, inner) : from;
      if (!frame.skipsMismatches() && (from < 0 || from > to || to >= elements.size())) {
        throw new PathException(
            SqlState.INVALID_SQL_JSON_SUBSCRIPT, "jsonpath array subscript is out of bounds");
      }
      for (int index = Math.max(0, from); index <= Math.min(to, inner.lastIndex()); index++) {
        if (next.accept(elements.get(index))) {
          return true;
        }
      }
    }
    return false;
  }

  private int evaluateIndex(Node node, Frame frame) {
    SqlState state = SqlState.INVALID_SQL_JSON_SUBSCRIPT;
    BigInteger index =
        requireNumber(listItems(node, frame, false), state, "jsonpath array subscript")
            .toBigInteger();
    if (index.bitLength() >= Integer.SIZE) {
      throw new PathException(state, "jsonpath array subscript is out of integer range");
    }
    return index.intValue();
  }

  /** In PostgreSQL, a suppressed error at level 0 of {@code .**} is lost if the item has levels. */
  private boolean emitAncestor(JsonValue item, Sink next) {
    try {
      return next.accept(item);
    } catch (PathException error) {
      if (!isSilent || PathItems.isScalar(item)) {
        throw error;
      }
      return false;
    }
  }

  private static boolean emitDescendants(Descendants levels, JsonValue item, int level, Sink next) {
    if (level >= levels.lastLevel()) {
      return false;
    }
    boolean selectsLeaves =
        levels.firstLevel() == Integer.MAX_VALUE && levels.lastLevel() == Integer.MAX_VALUE;
    for (JsonValue child : PathItems.listChildren(item)) {
      boolean isSelected =
          selectsLeaves ? PathItems.isScalar(child) : level + 1 >= levels.firstLevel();
      if ((isSelected && next.accept(child)) || emitDescendants(levels, child, level + 1, next)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the elements of {@code item}, or null if it is no array and is skipped. */
  private @Nullable List<JsonValue> wrapItem(JsonValue item, Frame frame) {
    if (item instanceof JsonArray || !path.isStrict()) {
      return item instanceof JsonArray array ? array.elements() : List.of(item);
    }
    skipMismatch(
        frame,
        SqlState.SQL_JSON_ARRAY_NOT_FOUND,
        "this jsonpath accessor can only be applied to an array");
    return null;
  }

  private static boolean skipMismatch(Frame frame, SqlState state, String message) {
    if (!frame.skipsMismatches()) {
      throw new PathException(state, message);
    }
    return false;
  }

  /** Returns null for unknown. */
  private @Nullable Boolean testCondition(Condition condition, Frame frame) {
    if (!isSilent) {
      return new PathEvaluator(path, root, variables, true).testCondition(condition, frame);
    }
    try {
      return switch (condition) {
        case Comparison(var operator, var left, var right) ->
            testPairs(
                listItems(left, frame, true),
                listItems(right, frame, true),
                (first, second) -> PathItems.compareItems(operator, first, second));
        case StartsWith(var text, var prefix) ->
            testPairs(
                listItems(text, frame, true),
                listItems(prefix, frame, false),
                (first, second) ->
                    (first instanceof JsonString whole && second instanceof JsonString start)
                        ? whole.value().startsWith(start.value())
                        : null);
        case Match(var text, var regex) ->
            testPairs(
                listItems(text, frame, true),
                List.of(root),
                (item, _) ->
                    item instanceof JsonString string ? regex.occursIn(string.value()) : null);
        case Exists(var operand) -> Boolean.valueOf(hasItem(operand, frame));
        case IsUnknown(var operand) -> Boolean.valueOf(testCondition(operand, frame) == null);
        case Negation(var operand) ->
            testCondition(operand, frame) instanceof Boolean value ? !value : null;
        case Connective connective -> testConnective(connective, frame);
      };
    } catch (PathException _) {
      return null;
    }
  }

  private @Nullable Boolean testConnective(Connective connective, Frame frame) {
    Boolean neutral = connective.isConjunction();
    Boolean left = testCondition(connective.left(), frame);
    if (left != null && !left.equals(neutral)) {
      return left;
    }
    Boolean right = testCondition(connective.right(), frame);
    return neutral.equals(right) ? left : right;
  }

  /** A lax path prefers a true pair to an unknown one, and a strict path the reverse. */
  private @Nullable Boolean testPairs(
      List<JsonValue> leftItems,
      List<JsonValue> rightItems,
      BiFunction<JsonValue, JsonValue, @Nullable Boolean> test) {
    boolean hasUnknown = false;
    boolean hasTrue = false;
    for (JsonValue left : leftItems) {
      WorkMeter.getCurrent().chargeSteps(rightItems.size());
      for (JsonValue right : rightItems) {
        Boolean result = test.apply(left, right);
        hasUnknown |= result == null;
        hasTrue |= Boolean.TRUE.equals(result);
      }
    }
    return (hasUnknown && (path.isStrict() || !hasTrue)) ? null : hasTrue;
  }

  private JsonValue getVariable(String name) {
    if (variables.findMember(name) instanceof JsonValue value) {
      return value;
    }
    throw new SqlException(
        SqlState.UNDEFINED_OBJECT, "could not find jsonpath variable \"" + name + "\"");
  }

  private static JsonValue applySign(boolean isNegative, JsonValue item) {
    BigDecimal value =
        requireNumber(
            List.of(item),
            SqlState.SQL_JSON_NUMBER_NOT_FOUND,
            "operand of unary jsonpath operator");
    return PathItems.createNumber(isNegative ? value.negate() : value);
  }

  private static BigDecimal requireNumber(List<JsonValue> items, SqlState state, String subject) {
    if (items.size() == 1 && items.getFirst() instanceof JsonNumber number) {
      return number.getValue();
    }
    throw new PathException(state, subject + " is not a single numeric value");
  }
}
