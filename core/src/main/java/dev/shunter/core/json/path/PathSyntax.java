package dev.shunter.core.json.path;

import dev.shunter.core.json.JsonValue;
import dev.shunter.core.regex.Regex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax tree of the SQL/JSON path language. */
final class PathSyntax {
  private PathSyntax() {}

  record Path(boolean isStrict, Node body) {}

  /** Yields a sequence of items. */
  sealed interface Node {}

  record Constant(JsonValue value) implements Node {}

  record Variable(String name) implements Node {}

  /** {@code $}, {@code @} and {@code last}. */
  enum Reference implements Node {
    ROOT,
    CURRENT,
    LAST
  }

  record Chain(Node start, List<Step> steps) implements Node {}

  record Sign(boolean isNegative, Node operand) implements Node {}

  record Arithmetic(char operator, Node left, Node right) implements Node {}

  /** Is true, false or unknown. */
  sealed interface Condition extends Node {}

  record Comparison(String operator, Node left, Node right) implements Condition {}

  record StartsWith(Node text, Node prefix) implements Condition {}

  record Match(Node text, Regex regex) implements Condition {}

  record Exists(Node operand) implements Condition {}

  record Connective(boolean isConjunction, Condition left, Condition right) implements Condition {}

  record Negation(Condition operand) implements Condition {}

  record IsUnknown(Condition operand) implements Condition {}

  /** Maps one item to a sequence. */
  sealed interface Step {}

  record Member(String key) implements Step {}

  /** The bounds are inclusive; {@code to} is null for a single index. */
  record Subscript(Node from, @Nullable Node to) {}

  record Elements(List<Subscript> subscripts) implements Step {}

  /** {@code .**}; {@link Integer#MAX_VALUE} stands for {@code last}. */
  record Descendants(int firstLevel, int lastLevel) implements Step {}

  record Filter(Condition condition) implements Step {}

  enum Wildcard implements Step {
    MEMBERS,
    ELEMENTS
  }

  enum Method implements Step {
    TYPE,
    SIZE,
    DOUBLE,
    ABS,
    FLOOR,
    CEILING
  }
}
