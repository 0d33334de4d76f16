package dev.shunter.core.regex;

import static dev.shunter.core.error.SqlState.INVALID_REGULAR_EXPRESSION;
import static java.util.Objects.requireNonNull;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.regex.RegexNode.Alternation;
import dev.shunter.core.regex.RegexNode.Backreference;
import dev.shunter.core.regex.RegexNode.Boundary;
import dev.shunter.core.regex.RegexNode.Characters;
import dev.shunter.core.regex.RegexNode.Group;
import dev.shunter.core.regex.RegexNode.Lookaround;
import dev.shunter.core.regex.RegexNode.Preference;
import dev.shunter.core.regex.RegexNode.Repetition;
import dev.shunter.core.regex.RegexNode.Sequence;
import dev.shunter.core.text.Texts;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expression syntax. */
final class RegexParser {
  private static final int MAXIMUM_PATTERN_LENGTH = 32_768;
  private static final int MAXIMUM_DEPTH = 100;
  private static final int MAXIMUM_REPETITION_COUNT = 255;
  private static final Pattern EMBEDDED_OPTIONS = Pattern.compile("\\(\\?([A-Za-z]+)(\\)?)");
  private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,9})(?:(,)(\\d{0,9}))?}");
  private static final Pattern NUMERIC_ESCAPE =
      Pattern.compile(
          "u(\\p{XDigit}{4})|U(\\p{XDigit}{8})|x(\\p{XDigit}+)|([0-3][0-7]{0,2}|[4-7][0-7]?)");
  private static final Pattern BRACKET_ITEM = Pattern.compile("\\[([:.=])(.*?)\\1]");

  private final String pattern;
  private final RegexOptions options;
  private final BitSet closedGroups = new BitSet();
  private int position;
  private int groupCount;
  private int lookaroundDepth;

  RegexParser(String pattern, String optionLetters) {
    this.pattern = pattern;
    check(pattern.length() <= MAXIMUM_PATTERN_LENGTH, "regular expression is too complex");
    String letters = optionLetters;
    if (!letters.contains("q")) {
      if (accept("***=")) {
        letters += "q";
      } else {
        accept("***:");
        Matcher embedded = match(EMBEDDED_OPTIONS);
        if (embedded != null) {
          check(
              !embedded.group(2).isEmpty()
                  && embedded
                      .group(1)
                      .chars()
                      .allMatch(letter -> RegexOptions.LETTERS.indexOf(letter) >= 0),
              "invalid embedded option");
          letters += embedded.group(1);
        }
      }
    }
    options = RegexOptions.parse(letters);
  }

  int getGroupCount() {
    return groupCount;
  }

  RegexOptions getOptions() {
    return options;
  }

  RegexNode parse() {
    if (options.isLiteral()) {
      return new Sequence(
          pattern.substring(position).codePoints().mapToObj(this::createLiteral).toList());
    }
    RegexNode root = parseAlternation(0);
    check(position == pattern.length(), "parentheses () not balanced");
    return root;
  }

  private RegexNode parseAlternation(int depth) {
    check(depth <= MAXIMUM_DEPTH, "regular expression is too complex");
    List<RegexNode> branches = new ArrayList<>();
    do {
      List<RegexNode> items = new ArrayList<>();
      while (skipComments() && peek() != '|' && peek() != ')') {
        RegexNode atom = parseAtom(depth);
        items.add(
            atom instanceof Boundary || atom instanceof Lookaround ? atom : parseQuantifier(atom));
      }
      branches.add(new Sequence(items));
    } while (accept("|"));
    return branches.size() == 1 ? branches.getFirst() : new Alternation(branches);
  }

  /** Skips comments and insignificant white space, and returns whether any input remains. */
  private boolean skipComments() {
    while (true) {
      if (accept("(?#")) {
        position =
            Math.min(pattern.length(), Texts.skipWhile(pattern, position, unit -> unit != ')') + 1);
      } else if (options.isExpanded() && peek() == '#') {
        position = Texts.skipWhile(pattern, position, unit -> unit != '\n');
      } else if (options.isExpanded() && Texts.isWhitespace(peek())) {
        position++;
      } else {
        return position < pattern.length();
      }
    }
  }

  private RegexNode parseQuantifier(RegexNode atom) {
    skipComments();
    int minimum = peek() == '+' ? 1 : 0;
    int maximum = peek() == '?' ? 1 : RegexNode.UNBOUNDED;
    boolean isExact = false;
    if (isAtBound()) {
      Matcher bound = require(match(BOUND), "invalid repetition count(s)");
      minimum = Integer.parseInt(bound.group(1));
      isExact = bound.group(2) == null;
      maximum =
          isExact ? minimum : bound.group(3).isEmpty() ? maximum : Integer.parseInt(bound.group(3));
      check(
          minimum <= maximum
              && (maximum == RegexNode.UNBOUNDED ? minimum : maximum) <= MAXIMUM_REPETITION_COUNT,
          "invalid repetition count(s)");
    } else if (!accept("*") && !accept("+") && !accept("?")) {
      return atom;
    }
    Preference preference = accept("?") ? Preference.SHORTER : Preference.LONGER;
    return maximum == 0
        ? new Sequence(List.of())
        : new Repetition(atom, minimum, maximum, isExact ? Preference.NONE : preference);
  }

  private boolean isAtBound() {
    return peek() == '{'
        && position + 1 < pattern.length()
        && Texts.isDigit(pattern.charAt(position + 1));
  }

  private RegexNode parseAtom(int depth) {
    check("*+?".indexOf(peek()) < 0 && !isAtBound(), "quantifier operand invalid");
    if (accept("[[:<:]]") || accept("[[:>:]]")) {
      return requireNonNull(findBoundary(pattern.charAt(position - 4) == '<' ? 'm' : 'M'));
    }
    int character = read();
    boolean anchorsAtNewline = options.anchorsAtNewline();
    return switch (character) {
      case '(' -> parseParenthesized(depth);
      case '[' -> parseBracket();
      case '\\' -> parseEscape();
      case '.' -> createComplement(_ -> false);
      case '^' -> new Boundary((before, _) -> before < 0 || (anchorsAtNewline && before == '\n'));
      case '$' -> new Boundary((_, after) -> after < 0 || (anchorsAtNewline && after == '\n'));
      default -> createLiteral(character);
    };
  }

  private RegexNode parseParenthesized(int depth) {
    String prefix =
        Stream.of("?:", "?=", "?!", "?<=", "?<!").filter(this::accept).findFirst().orElse("");
    boolean isLookaround = prefix.endsWith("=") || prefix.endsWith("!");
    int groupNumber = prefix.isEmpty() && lookaroundDepth == 0 ? ++groupCount : 0;
    lookaroundDepth += isLookaround ? 1 : 0;
    RegexNode body = parseAlternation(depth + 1);
    check(accept(")"), "parentheses () not balanced");
    if (isLookaround) {
      lookaroundDepth--;
      return new Lookaround(body, prefix.contains("<"), prefix.endsWith("!"));
    }
    closedGroups.set(groupNumber);
    return groupNumber == 0 ? body : new Group(groupNumber, body);
  }

  private RegexNode parseEscape() {
    RegexNode boundary = findBoundary(peek());
    IntPredicate members = CharacterClasses.findByEscape(peek());
    if (boundary != null || members != null) {
      position++;
      return members != null ? new Characters(members) : requireNonNull(boundary);
    }
    int digitEnd = Texts.skipWhile(pattern, position, Texts::isDigit);
    if (peek() != '0' && digitEnd > position && digitEnd - position < 10) {
      int groupNumber = Integer.parseInt(pattern, position, digitEnd, 10);
      if (groupNumber < 10 || groupNumber <= groupCount) {
        check(
            closedGroups.get(groupNumber) && lookaroundDepth == 0, "invalid backreference number");
        position = digitEnd;
        return new Backreference(groupNumber);
      }
    }
    return createLiteral(readEscapedCharacter());
  }

  private static @Nullable RegexNode findBoundary(int letter) {
    return switch (letter) {
      case 'A' -> new Boundary((before, _) -> before < 0);
      case 'Z' -> new Boundary((_, after) -> after < 0);
      case 'm' ->
          new Boundary(
              (before, after) ->
                  !CharacterClasses.isWord(before) && CharacterClasses.isWord(after));
      case 'M' ->
          new Boundary(
              (before, after) ->
                  CharacterClasses.isWord(before) && !CharacterClasses.isWord(after));
      case 'y', 'Y' ->
          new Boundary(
              (before, after) ->
                  (CharacterClasses.isWord(before) != CharacterClasses.isWord(after))
                      == (letter == 'y'));
      default -> null;
    };
  }

  private int readEscapedCharacter() {
    Matcher numeric = match(NUMERIC_ESCAPE);
    if (numeric != null) {
      BigInteger code =
          numeric.group(4) != null
              ? new BigInteger(numeric.group(), 8)
              : new BigInteger(numeric.group().substring(1), 16);
      check(code.bitLength() < Integer.SIZE, "invalid escape \\ sequence");
      return code.intValue();
    }
    boolean isControl = accept("c");
    check(position < pattern.length(), "invalid escape \\ sequence");
    int character = read();
    if (isControl || !(Texts.isLetter(character) || Texts.isDigit(character))) {
      return isControl ? character & 0x1f : character;
    }
    int index = "abBefnrtv".indexOf(character);
    check(index >= 0, "invalid escape \\ sequence");
    return "\007\b\\\033\f\n\r\t\013".charAt(index);
  }

  private RegexNode parseBracket() {
    boolean isNegated = accept("^");
    List<IntPredicate> members = new ArrayList<>();
    while (members.isEmpty() || !accept("]")) {
      IntPredicate named = readBracketClass();
      int first = named == null ? readBracketCharacter() : -1;
      int last = first;
      while (peek() == '-' && !pattern.startsWith("-]", position)) {
        position++;
        check(
            named == null && last == first && readBracketClass() == null,
            "invalid character range");
        last = readBracketCharacter();
        check(last >= first, "invalid character range");
      }
      members.add(named != null ? named : createRange(first, last));
    }
    IntPredicate union = character -> members.stream().anyMatch(member -> member.test(character));
    BitSet asciiMembers = new BitSet();
    IntStream.range(0, 0x80).filter(union).forEach(asciiMembers::set);
    IntPredicate condition =
        character -> character < 0x80 ? asciiMembers.get(character) : union.test(character);
    return isNegated ? createComplement(condition) : new Characters(condition);
  }

  private @Nullable IntPredicate readBracketClass() {
    if (pattern.startsWith("[:", position)) {
      String name = require(match(BRACKET_ITEM), "brackets [] not balanced").group(2);
      boolean isAnyCase = options.ignoresCase() && (name.equals("upper") || name.equals("lower"));
      return require(
          CharacterClasses.findByName(isAnyCase ? "alpha" : name), "invalid character class");
    }
    IntPredicate escaped =
        peek() == '\\' && position + 1 < pattern.length()
            ? CharacterClasses.findByEscape(pattern.charAt(position + 1))
            : null;
    position += escaped == null ? 0 : 2;
    return escaped;
  }

  private int readBracketCharacter() {
    check(position < pattern.length(), "brackets [] not balanced");
    if (pattern.startsWith("[.", position) || pattern.startsWith("[=", position)) {
      String element = require(match(BRACKET_ITEM), "brackets [] not balanced").group(2);
      check(Texts.countCharacters(element) == 1, "invalid collating element");
      return element.codePointAt(0);
    }
    return accept("\\") ? readEscapedCharacter() : read();
  }

  private RegexNode createLiteral(int expected) {
    return new Characters(createRange(expected, expected));
  }

  private RegexNode createComplement(IntPredicate excluded) {
    boolean excludesNewline = options.excludesNewline();
    return new Characters(
        character -> !excluded.test(character) && !(excludesNewline && character == '\n'));
  }

  private IntPredicate createRange(int first, int last) {
    if (!options.ignoresCase()) {
      return CharacterClasses.createRange(first, last);
    }
    return first == last
        ? CharacterClasses.createCaseVariants(first)
        : CharacterClasses.createCaselessRange(first, last);
  }

  private int peek() {
    return position < pattern.length() ? pattern.codePointAt(position) : -1;
  }

  private int read() {
    int character = peek();
    position += Character.charCount(character);
    return character;
  }

  private boolean accept(String expected) {
    boolean isMatch = pattern.startsWith(expected, position);
    position += isMatch ? expected.length() : 0;
    return isMatch;
  }

  private @Nullable Matcher match(Pattern syntax) {
    Matcher matcher = syntax.matcher(pattern).region(position, pattern.length());
    boolean isMatch = matcher.lookingAt();
    position = isMatch ? matcher.end() : position;
    return isMatch ? matcher : null;
  }

  private static <T> T require(@Nullable T value, String problem) {
    check(value != null, problem);
    return requireNonNull(value);
  }

  static void check(boolean isValid, String problem) {
    if (!isValid) {
      throw new SqlException(INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + problem);
    }
  }
}
