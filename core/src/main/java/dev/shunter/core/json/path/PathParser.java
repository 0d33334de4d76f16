package dev.shunter.core.json.path;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.json.JsonValue.JsonLiteral;
import dev.shunter.core.json.path.PathLexer.Kind;
import dev.shunter.core.json.path.PathLexer.Lexeme;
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
import dev.shunter.core.number.Numerics;
import dev.shunter.core.regex.Regex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the SQL/JSON path language. */
final class PathParser {
  /** Bounds the recursion of the parser and of the evaluation. */
  private static final int TOKEN_LIMIT = 1000;

  private static final Set<String> COMPARISONS = Set.of("==", "!=", "<>", "<", "<=", ">", ">=");
  private static final Pattern UNSUPPORTED_METHOD =
      Pattern.compile(
          "keyvalue|datetime|bigint|boolean|date|decimal|integer|number|string|time(stamp)?(_tz)?");

  private final List<Lexeme> tokens;
  private int index;
  private int filterDepth;
  private int subscriptDepth;

  private PathParser(String text) {
    tokens = PathLexer.tokenize(text);
    if (tokens.size() > TOKEN_LIMIT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "a jsonpath can have at most " + TOKEN_LIMIT + " tokens");
    }
  }

  static Path parsePath(String text) {
    PathParser parser = new PathParser(text);
    if (parser.peek().kind() == Kind.END) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type jsonpath: \"" + text + "\"");
    }
    boolean isStrict = !parser.accept("lax") && parser.accept("strict");
    Node body = parser.parseDisjunction();
    parser.expectKind(Kind.END);
    return new Path(isStrict, body);
  }

  private Node parseDisjunction() {
    Node left = parseConjunction();
    while (accept("||")) {
      left = new Connective(false, requireCondition(left), requireCondition(parseConjunction()));
    }
    return left;
  }

  private Node parseConjunction() {
    Node left = parseComparison();
    while (accept("&&")) {
      left = new Connective(true, requireCondition(left), requireCondition(parseComparison()));
    }
    return left;
  }

  private Node parseComparison() {
    if (accept("!")) {
      return new Negation(requireCondition(parseChain()));
    }
    Node left = parseSum();
    if (peek().kind() == Kind.SYMBOL && COMPARISONS.contains(peek().text())) {
      return new Comparison(advance().text(), requireValue(left), requireValue(parseSum()));
    }
    if (accept("starts")) {
      expect("with");
      return new StartsWith(
          requireValue(left),
          peek().kind() == Kind.VARIABLE
              ? new Variable(advance().text())
              : new Constant(PathItems.createString(expectKind(Kind.STRING))));
    }
    return accept("like_regex") ? new Match(requireValue(left), parseRegex()) : left;
  }

  private Regex parseRegex() {
    String pattern = expectKind(Kind.STRING);
    String flags = accept("flag") ? expectKind(Kind.STRING) : "";
    if (!flags.matches("[imsxq]*")) {
      throw PathLexer.createSyntaxError(flags);
    }
    if (flags.contains("x") && !flags.contains("q")) {
      throw SqlException.createUnsupported("the flag x of like_regex");
    }
    String newlineOption =
        flags.contains("m") ? (flags.contains("s") ? "w" : "n") : (flags.contains("s") ? "s" : "p");
    return Regex.compile(
        pattern, (flags.contains("i") ? "i" : "") + (flags.contains("q") ? "q" : newlineOption));
  }

  private Node parseSum() {
    return parseOperations("+-", () -> parseOperations("*/%", this::parseSign));
  }

  private Node parseOperations(String operators, Supplier<Node> operandParser) {
    Node left = operandParser.get();
    while (peek().kind() == Kind.SYMBOL
        && peek().text().length() == 1
        && operators.contains(peek().text())) {
      left =
          new Arithmetic(
              advance().text().charAt(0), requireValue(left), requireValue(operandParser.get()));
    }
    return left;
  }

  private Node parseSign() {
    boolean isNegative = accept("-");
    return isNegative || accept("+")
        ? new Sign(isNegative, requireValue(parseSign()))
        : parseChain();
  }

  private Node parseChain() {
    Node start = parsePrimary();
    List<Step> steps = new ArrayList<>();
    while (parseStep() instanceof Step step) {
      steps.add(step);
    }
    if (start instanceof Chain(var inner, var innerSteps)) {
      steps.addAll(0, innerSteps);
      return new Chain(inner, steps);
    }
    return steps.isEmpty() ? start : new Chain(start, steps);
  }

  private Node parsePrimary() {
    if (accept("exists")) {
      expect("(");
      return new Exists(requireValue(parseUntil(")")));
    }
    if (accept("(")) {
      Node inner = parseUntil(")");
      if (!accept("is")) {
        return inner;
      }
      expect("unknown");
      return new IsUnknown(requireCondition(inner));
    }
    if (accept("$")) {
      return Reference.ROOT;
    }
    if (filterDepth > 0 && accept("@")) {
      return Reference.CURRENT;
    }
    if (subscriptDepth > 0 && accept("last")) {
      return Reference.LAST;
    }
    Lexeme token = advance();
    return switch (token.kind()) {
      case VARIABLE -> new Variable(token.text());
      case STRING -> new Constant(PathItems.createString(token.text()));
      case NUMBER -> new Constant(PathItems.createNumber(Numerics.parse(token.text())));
      default ->
          Arrays.stream(JsonLiteral.values())
              .filter(literal -> literal.getText().equals(token.text()))
              .map(Constant::new)
              .findFirst()
              .orElseThrow(() -> PathLexer.createSyntaxError(token.text()));
    };
  }

  private @Nullable Step parseStep() {
    if (accept("?")) {
      expect("(");
      filterDepth++;
      Condition condition = requireCondition(parseUntil(")"));
      filterDepth--;
      return new Filter(condition);
    }
    if (accept("[")) {
      Step step = accept("*") ? Wildcard.ELEMENTS : parseSubscripts();
      expect("]");
      return step;
    }
    if (!accept(".")) {
      return null;
    }
    if (accept("*")) {
      return Wildcard.MEMBERS;
    }
    if (accept("**")) {
      return parseDescendants();
    }
    if (peek().kind() == Kind.STRING) {
      return new Member(advance().text());
    }
    String name = expectKind(Kind.WORD);
    return accept("(") ? parseMethod(name.toLowerCase(Locale.ROOT)) : new Member(name);
  }

  private Step parseSubscripts() {
    List<Subscript> subscripts = new ArrayList<>();
    subscriptDepth++;
    do {
      subscripts.add(
          new Subscript(requireValue(parseSum()), accept("to") ? requireValue(parseSum()) : null));
    } while (accept(","));
    subscriptDepth--;
    return new Elements(subscripts);
  }

  private Step parseDescendants() {
    if (!accept("{")) {
      return new Descendants(0, Integer.MAX_VALUE);
    }
    int firstLevel = parseLevel();
    int lastLevel = accept("to") ? parseLevel() : firstLevel;
    expect("}");
    return new Descendants(firstLevel, lastLevel);
  }

  private int parseLevel() {
    if (accept("last")) {
      return Integer.MAX_VALUE;
    }
    String digits = expectKind(Kind.NUMBER);
    if (!digits.matches("\\d{1,9}")) {
      throw PathLexer.createSyntaxError(digits);
    }
    return Integer.parseInt(digits);
  }

  private Step parseMethod(String name) {
    if (UNSUPPORTED_METHOD.matcher(name).matches()) {
      throw SqlException.createUnsupported("the jsonpath method " + name + "()");
    }
    expect(")");
    return Arrays.stream(Method.values())
        .filter(method -> method.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() -> PathLexer.createSyntaxError(name));
  }

  private Node parseUntil(String closingSymbol) {
    Node node = parseDisjunction();
    expect(closingSymbol);
    return node;
  }

  private Condition requireCondition(Node node) {
    if (node instanceof Condition condition) {
      return condition;
    }
    throw PathLexer.createSyntaxError(peek().text());
  }

  private Node requireValue(Node node) {
    if (node instanceof Condition) {
      throw PathLexer.createSyntaxError(peek().text());
    }
    return node;
  }

  private Lexeme peek() {
    return tokens.get(Math.min(index, tokens.size() - 1));
  }

  private Lexeme advance() {
    Lexeme token = peek();
    index++;
    return token;
  }

  private boolean accept(String text) {
    boolean isPresent =
        (peek().kind() == Kind.WORD || peek().kind() == Kind.SYMBOL)
            && peek().text().equalsIgnoreCase(text);
    index += isPresent ? 1 : 0;
    return isPresent;
  }

  private void expect(String text) {
    if (!accept(text)) {
      throw PathLexer.createSyntaxError(peek().text());
    }
  }

  private String expectKind(Kind kind) {
    if (peek().kind() != kind) {
      throw PathLexer.createSyntaxError(peek().text());
    }
    return advance().text();
  }
}
