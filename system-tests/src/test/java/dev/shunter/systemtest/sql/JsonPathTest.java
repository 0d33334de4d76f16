package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares generated SQL/JSON paths with PostgreSQL. */
class JsonPathTest {
  private static final int PATH_COUNT = 6000;
  private static final List<String> DOCUMENTS =
      List.of(
          "{\"a\": [1, 2.50, {\"b\": \"Ab\", \"a\": [[3], -4.5]}, null], \"b\": {\"a\": 2, \"c d\": true}}",
          "[{\"a\": 1, \"b\": \"12.5\"}, {\"a\": [0, \"a\\nb\"], \"b\": {}}, [], 2]",
          "{\"a\": 2, \"b\": [1, 3]}",
          "2");
  private static final List<String> CALLS =
      List.of(
          "jsonb_path_query(%s, %s, '{\"x\": [2]}')",
          "jsonb_path_query_array(%s, %s::jsonpath, '{\"x\": \"A\"}', true)",
          "jsonb_path_query_first(%s, %s)",
          "jsonb_path_exists(%s, %s, '{\"x\": 2}')",
          "jsonb_path_match(%s, %s, '{\"x\": 2}')",
          "%s @? %s",
          "%s @@ %s");

  private final Random random = new Random(1);

  @Test
  void evaluatesGeneratedPaths() throws SQLException {
    assertSameOutcomes(
        Stream.generate(
                () ->
                    choose("", "lax ", "strict ")
                        + (random.nextInt(4) == 0 ? createCondition(2, "$") : createValue(2, "$")))
            .limit(PATH_COUNT)
            .map(path -> formatQuery(CALLS.get(random.nextInt(CALLS.size())), path))
            .toList());
  }

  @Test
  void parsesUnusualPaths() throws SQLException {
    String paths =
        """
        ;strict;@;last;$.;$ ? (1);$[;$.a b;1a;"\\u00e9\\x41\\u{1F600}\\q";$.a /* x */ [0];1e2;.5;1.;(1).type();\
        $.TYPE();$.type;$.last;TRUE;$."a;$ ? (@ like_regex "(");$ ? (@ like_regex "a" flag "z");$.a[1e10];!$;$.**{2 to last}""";
    assertSameOutcomes(
        Stream.of(paths.split(";")).map(path -> formatQuery(CALLS.getFirst(), path)).toList());
  }

  private String formatQuery(String call, String path) {
    String document = DOCUMENTS.get(random.nextInt(DOCUMENTS.size()));
    return "SELECT "
        + call.formatted(Sql.quoteLiteral(document) + "::jsonb", Sql.quoteLiteral(path));
  }

  private String createValue(int depth, String start) {
    return switch (random.nextInt(depth == 0 ? 4 : 10)) {
      case 0 -> choose("2", "0", "1.5", "\"Ab\"", "null", "true", "$x");
      case 8 ->
          createValue(depth - 1, start)
              + choose(" + ", " - ", " * ", " / ", " % ")
              + createValue(0, start);
      case 9 -> "(" + choose("-", "+") + start + createSteps(depth - 1) + ")" + createSteps(0);
      default -> start + createSteps(depth);
    };
  }

  private String createSteps(int depth) {
    StringBuilder steps = new StringBuilder();
    for (int count = random.nextInt(4); count > 0; count--) {
      steps.append(
          switch (random.nextInt(depth == 0 ? 7 : 9)) {
            case 0, 1, 2 -> choose(".a", ".a", ".b", ".\"c d\"");
            case 3, 4 -> choose("[*]", "[*]", ".*", ".**", ".**{1}", ".**{last}");
            case 5 -> choose("[0]", "[last]", "[1 to last - 1, 0]", "[2.7]", "[-1 to 9]", "[$.a]");
            case 6 -> "." + choose("type", "size", "double", "abs", "floor", "ceiling") + "()";
            default -> " ? (" + createCondition(depth - 1, "@") + ")";
          });
    }
    return steps.toString();
  }

  private String createCondition(int depth, String start) {
    String value = createValue(depth, start);
    return switch (random.nextInt(depth == 0 ? 6 : 9)) {
      case 0 -> "exists(" + value + ")";
      case 1 -> value + " starts with " + choose("\"A\"", "$x");
      case 2 ->
          value
              + " like_regex "
              + choose("\"^a\" flag \"i\"", "\"^b\" flag \"m\"", "\"a.b\"", "\".\" flag \"q\"");
      case 6 ->
          createCondition(depth - 1, start)
              + choose(" && ", " || ")
              + createCondition(depth - 1, start);
      case 7 -> "!(" + createCondition(depth - 1, start) + ")";
      case 8 -> "(" + createCondition(depth - 1, start) + ") is unknown";
      default -> value + choose(" == ", " != ", " < ", " >= ", " > ") + createValue(0, start);
    };
  }

  private String choose(String... alternatives) {
    return alternatives[random.nextInt(alternatives.length)];
  }

  private static void assertSameOutcomes(List<String> texts) throws SQLException {
    List<String> differences = new ArrayList<>();
    try (var comparison =
        new ReferenceComparison(
            SharedFixtures.getReference(), SharedFixtures.getStandinSandbox())) {
      for (String text : texts) {
        differences.addAll(
            comparison.findDifferences(Query.createAdHoc("path", text), List.of("learned")));
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }
}
