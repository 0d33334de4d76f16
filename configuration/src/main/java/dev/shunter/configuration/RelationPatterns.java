package dev.shunter.configuration;

import dev.shunter.core.connector.RelationFilter;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The patterns of a backend's {@code include} and {@code exclude} keys. */
public final class RelationPatterns {
  private RelationPatterns() {}

  /**
   * Selects the relations that match one of {@code patterns}, in which {@code *} stands for any
   * text. A pattern with a dot may also match {@code SCHEMA.NAME}.
   */
  public static RelationFilter compilePatterns(List<String> patterns) {
    Predicate<String> isNameMatch = compileAlternatives(patterns.stream());
    Predicate<String> isQualifiedMatch =
        compileAlternatives(patterns.stream().filter(pattern -> pattern.contains(".")));
    return (schema, name) -> isNameMatch.test(name) || isQualifiedMatch.test(schema + "." + name);
  }

  private static Predicate<String> compileAlternatives(Stream<String> patterns) {
    return Pattern.compile(
            patterns
                .map(pattern -> Pattern.quote(pattern).replace("*", "\\E.*\\Q"))
                .collect(Collectors.joining("|")),
            Pattern.DOTALL)
        .asMatchPredicate();
  }
}
