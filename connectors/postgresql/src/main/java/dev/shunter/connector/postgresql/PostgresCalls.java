package dev.shunter.connector.postgresql;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.function.AsciiOnlyFunction;
import dev.shunter.core.function.CollatedComparison;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Translates calls of scalar functions and operators, whatever the backend's locale is. */
record PostgresCalls(PostgresValues values, StatementRequirements requirements) {
  /** TM depends on the locale, and TZ on the abbreviations of the time zone database. */
  private static final Pattern LOCALIZED_DATE_TEMPLATE = Pattern.compile("(?i)TM|TZ(?![HM])");

  private static final Pattern LOCALIZED_NUMBER_TEMPLATE = Pattern.compile("(?i)[DGLS]");

  /** The parts of a regular expression that can name a character class or ignore case. */
  private static final Pattern LOCALIZED_REGEX = Pattern.compile("\\\\[wWsSmMyY]|\\[:|\\(\\?[a-z]");

  /** The flags of a regular expression that ignore case or white space. */
  private static final Pattern LOCALIZED_FLAGS = Pattern.compile("[ix]");

  /** The functions whose result is the same under every deterministic collation. */
  private static final Set<String> COLLATION_INDEPENDENT_FUNCTIONS =
      Set.of(
          "->",
          "->>",
          "#>",
          "#>>",
          "||",
          "btrim",
          "ltrim",
          "rtrim",
          "left",
          "right",
          "substr",
          "substring",
          "split_part",
          "replace",
          "reverse",
          "md5",
          "length");

  private static final int GARAY_LETTER_COUNT = 22;

  /** The case pairs that Unicode 16 added, which PostgreSQL 17 lacks. */
  private static final String NEW_CAPITALS =
      "\u1C89\uA7CB\uA7CC\uA7DA\uA7DC" + listGarayLetters(0x10D50);

  private static final String NEW_SMALL_LETTERS =
      "\u1C8A\u0264\uA7CD\uA7DB\u019B" + listGarayLetters(0x10D70);

  SqlExpression translateCall(String functionName, List<SqlExpression> arguments, Type type) {
    String name = functionName.replace(AsciiOnlyFunction.NAME_SUFFIX, "");
    boolean isAsciiOnly = !name.equals(functionName);
    requireSupport(
        !(Types.isFloat(type) && PostgresFunctions.TRANSCENDENTAL_FUNCTIONS.contains(name)), name);
    requirements.recordOperand(type);
    for (SqlExpression argument : arguments) {
      Type argumentType = argument.type();
      requirements.recordOperand(argumentType);
      requireSupport(values.profile().isUtf8() || !PostgresValues.isCollatable(argumentType), name);
      requireSupport(!argumentType.containsKind(TypeKind.RECORD), name);
      requireSupport(argument.getKind() != TypeKind.CITEXT || name.startsWith("~~"), name);
      if (PostgresFunctions.FORMATTING_FUNCTIONS.contains(name) && Types.isString(type)) {
        requirements.requireTextForm(argumentType);
      }
    }
    if (PostgresFunctions.TEMPLATE_FUNCTIONS.contains(name) && arguments.size() == 2) {
      boolean isNumber = PostgresFunctions.hasNumberTemplate(name, arguments.getFirst().type());
      Pattern localized = isNumber ? LOCALIZED_NUMBER_TEMPLATE : LOCALIZED_DATE_TEMPLATE;
      requirements.requireConstant(
          arguments.getLast(),
          localized.asPredicate().negate(),
          "a template that depends on the locale");
    }
    if (name.equals("timezone") && Types.isString(arguments.getFirst().type())) {
      requirements.recordZoneName(arguments.getFirst());
    } else if (name.equals("date_trunc") && arguments.size() == 3) {
      requirements.recordZoneName(arguments.getLast());
    }
    if (name.startsWith(CollatedComparison.NAME_PREFIX)) {
      return translateCollatedComparison(
          name.substring(CollatedComparison.NAME_PREFIX.length()),
          arguments.getFirst(),
          arguments.getLast());
    }
    if (arguments.stream().anyMatch(argument -> argument.getKind().isRange())
        && !PostgresValues.isCollatable(type)) {
      return values.createValue(formatRangeCall(name, arguments), type);
    }
    boolean isCitextMatch =
        name.startsWith("~~") && arguments.getFirst().getKind() == TypeKind.CITEXT;
    if (!isCitextMatch
        && !PostgresFunctions.CHARACTER_CLASS_FUNCTIONS.contains(name)
        && !isRegexSubstring(name, arguments)) {
      // An index on an expression matches only the same expression, without COLLATE.
      boolean isStored =
          COLLATION_INDEPENDENT_FUNCTIONS.contains(name)
              && arguments.stream().allMatch(PostgresValues::hasDefaultCollation);
      return values.createValue(
          formatCall(
              name,
              arguments.stream()
                  .map(isStored ? SqlExpression::getStoredText : SqlExpression::text)
                  .toList()),
          type);
    }
    String textName = isCitextMatch ? "~~*" : name;
    String text =
        isAsciiOnly
            ? formatCall(textName, collateAll(arguments, PostgresValues::collateAsAscii))
            : formatUnderUnicode(textName, arguments);
    return values.createValue(
        PostgresValues.isCollatable(type) ? values.collateBytewise(text) : text, type);
  }

  /**
   * The functions lower and upper of a range do not depend on a collation. Since version 17, the
   * planner replaces a containment in an empty or unbounded constant by a constant, even for a NULL
   * element. The added terms restore NULL, and do not keep a filter from using an index.
   */
  private static String formatRangeCall(String name, List<SqlExpression> arguments) {
    String call = formatCall(name, arguments.stream().map(SqlExpression::text).toList());
    SqlExpression element = name.equals("<@") ? arguments.getFirst() : arguments.getLast();
    return (name.equals("<@") || name.equals("@>")) && !element.getKind().isRange()
        ? "((%1$s AND ((%2$s) IS NOT NULL OR NULL)) OR ((%2$s) IS NULL AND NULL))"
            .formatted(call, element.text())
        : call;
  }

  /** The stored column has its own collation, which takes precedence over the constant's. */
  private static SqlExpression translateCollatedComparison(
      String operator, SqlExpression column, SqlExpression constant) {
    requireSupport(column.stored() != null, "a computed value with a nondeterministic collation");
    requireSupport(
        constant.constant() != null, "a computed operand of a nondeterministic collation");
    return new SqlExpression(
        "(%s %s (%s))".formatted(getStoredText(column), operator, getStoredText(constant)),
        Type.BOOLEAN);
  }

  private static String getStoredText(SqlExpression value) {
    return value.stored() == null ? value.text() : value.stored().text();
  }

  private String formatUnderUnicode(String name, List<SqlExpression> arguments) {
    if (!values.profile().hasBuiltinCollation()) {
      return formatUnderAscii(name, arguments);
    }
    List<String> operands = collateAll(arguments, values::collateAsReference);
    if (values.profile().majorVersion() == DatabaseProfile.REFERENCE_VERSION) {
      return formatCall(name, operands);
    }
    return switch (name) {
      case "lower" -> translateLetters(formatCall(name, operands), NEW_CAPITALS, NEW_SMALL_LETTERS);
      case "upper" -> translateLetters(formatCall(name, operands), NEW_SMALL_LETTERS, NEW_CAPITALS);
      case "~~*" -> {
        requireSupport(arguments.getFirst().getKind() != TypeKind.BPCHAR, "ILIKE on padded text");
        yield formatCall(
            name,
            operands.stream()
                .map(text -> translateLetters(text, NEW_CAPITALS, NEW_SMALL_LETTERS))
                .toList());
      }
      default -> formatUnderAscii(name, arguments);
    };
  }

  private static String translateLetters(String text, String from, String to) {
    return "pg_catalog.translate(%s, '%s', '%s')".formatted(text, from, to);
  }

  private static String listGarayLetters(int firstCodePoint) {
    return new String(
        IntStream.range(firstCodePoint, firstCodePoint + GARAY_LETTER_COUNT).toArray(),
        0,
        GARAY_LETTER_COUNT);
  }

  /** Pushes the patterns that mean the same under the collation "C". */
  private String formatUnderAscii(String name, List<SqlExpression> arguments) {
    List<String> operands = new ArrayList<>(collateAll(arguments, PostgresValues::collateAsAscii));
    if (name.equals("~~*")) {
      requireSupport(arguments.getFirst().getKind() != TypeKind.BPCHAR, "ILIKE on padded text");
      requireAscii(arguments.getLast());
      operands.set(0, mapToAscii("lower", operands.getFirst()));
    } else {
      int argumentCountWithoutFlags = name.equals("regexp_replace") ? 3 : 2;
      boolean hasFlags =
          arguments.size() == argumentCountWithoutFlags + 1
              && Types.isString(arguments.getLast().type());
      requireSupport(
          (hasFlags || arguments.size() == argumentCountWithoutFlags) && !name.endsWith("*"), name);
      if (hasFlags) {
        requirements.requireConstant(
            arguments.getLast(),
            LOCALIZED_FLAGS.asPredicate().negate(),
            "a regular expression with the flag i or x");
      }
      requirements.requireConstant(
          arguments.get(1),
          LOCALIZED_REGEX.asPredicate().negate(),
          "a regular expression with a character class");
    }
    return formatCall(name, operands);
  }

  /** Translates {@code function(text) operator constant}, where the function is lower or upper. */
  SqlExpression compareFoldedText(
      String function, SqlExpression text, String operator, SqlExpression constant) {
    requireAscii(constant);
    List<String> operands = collateAll(List.of(text, constant), PostgresValues::collateAsAscii);
    String folded = formatCall(function, List.of(mapToAscii(function, operands.getFirst())));
    return SqlExpression.createPredicate(formatCall(operator, List.of(folded, operands.getLast())));
  }

  private void requireAscii(SqlExpression constant) {
    requirements.requireConstant(
        constant,
        text -> text.chars().allMatch(unit -> unit < 0x80),
        "a case-insensitive comparison with text that is not ASCII");
  }

  /**
   * Replaces the only other letters that {@code function} maps to ASCII: the Kelvin sign and the
   * dotted capital I for lower, and the long s and the dotless i for upper.
   */
  private static String mapToAscii(String function, String text) {
    return function.equals("lower")
        ? "pg_catalog.translate(" + text + ", E'\\u212A\\u0130', 'ki')"
        : "pg_catalog.translate(" + text + ", E'\\u017F\\u0131', 'SI')";
  }

  private static boolean isRegexSubstring(String name, List<SqlExpression> arguments) {
    return name.equals("substring") && Types.isString(arguments.get(1).type());
  }

  private static List<String> collateAll(
      List<SqlExpression> arguments, UnaryOperator<String> collator) {
    return arguments.stream()
        .map(
            argument ->
                PostgresValues.isCollatable(argument.type())
                    ? collator.apply(
                        argument.text()
                            + (argument.getKind() == TypeKind.CITEXT ? "::pg_catalog.text" : ""))
                    : argument.text())
        .toList();
  }

  private static String formatCall(String name, List<String> operands) {
    if (!Character.isLetter(name.charAt(0))) {
      String operator = PostgresValues.qualifyOperator(name);
      return "("
          + (operands.size() == 1 ? operator + " " : "")
          + String.join(" " + operator + " ", operands)
          + ")";
    }
    boolean isKeyword = PostgresFunctions.KEYWORD_FUNCTIONS.contains(name);
    requireSupport(isKeyword || PostgresFunctions.SCALAR_FUNCTIONS.contains(name), name);
    return (isKeyword ? "" : "pg_catalog.") + name + "(" + String.join(", ", operands) + ")";
  }
}
