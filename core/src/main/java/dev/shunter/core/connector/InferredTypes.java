package dev.shunter.core.connector;

import java.util.Map;
import java.util.SortedSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The facts of an {@link InferredSchema} whose attribute is the name of a field's type. */
public final class InferredTypes {
  /** Zoned times have their own key among the facts, because an older planner cannot read them. */
  public static final String ZONED_TIME_PREFIX = "zoned:";

  /** The groups are the table with the field, and the type. Other attributes have other forms. */
  private static final Pattern TYPE_FACT =
      Pattern.compile(
          "(?:" + ZONED_TIME_PREFIX + ")?([^\0]+\0[^\0]+\0)(?!null$)([a-z][a-z0-9 ]*(?:\\[])?)");

  private static final Map<String, String> NARROWER_TYPE_NAMES =
      Map.of(
          "float8", "bigint",
          "float8[]", "bigint[]",
          "double precision", "bigint",
          "double precision[]", "bigint[]",
          "numeric", "bigint",
          "numeric[]", "bigint[]",
          "bytea", "uuid",
          "bytea[]", "uuid[]");

  private InferredTypes() {}

  /** Returns the type that widens to {@code typeName}, or null if there is none. */
  public static @Nullable String findNarrowerName(String typeName) {
    return NARROWER_TYPE_NAMES.get(typeName);
  }

  public static boolean isTypeFact(String fact) {
    return TYPE_FACT.matcher(fact).matches();
  }

  /**
   * Tests whether {@code fact} is not among {@code facts}, and gives a field a type that is neither
   * wider nor narrower than one that it has there.
   */
  public static boolean isContradicted(String fact, SortedSet<String> facts) {
    Matcher matcher = TYPE_FACT.matcher(fact);
    if (!matcher.matches() || facts.contains(fact)) {
      return false;
    }
    return Stream.of(matcher.group(1), ZONED_TIME_PREFIX + matcher.group(1))
        .flatMap(prefix -> facts.tailSet(prefix).stream().takeWhile(one -> one.startsWith(prefix)))
        .map(TYPE_FACT::matcher)
        .anyMatch(known -> known.matches() && !areRelated(known.group(2), matcher.group(2)));
  }

  private static boolean areRelated(String firstName, String secondName) {
    return firstName.equals(findNarrowerName(secondName))
        || secondName.equals(findNarrowerName(firstName));
  }
}
