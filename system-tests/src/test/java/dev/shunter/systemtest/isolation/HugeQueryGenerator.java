package dev.shunter.systemtest.isolation;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates valid queries with huge values, counts and nesting from a grammar. {@code <name>} is a
 * nonterminal, {@code <list:a>} repeats {@code a} with {@code #} as its index, and {@code <nest:a>}
 * substitutes {@code a} into itself at {@code #}. The first rule of a value ends the recursion.
 */
final class HugeQueryGenerator {
  private static final int MAXIMUM_DEPTH = 5;
  private static final Pattern SYMBOL = Pattern.compile("<([a-z]+)(?::([^>]+))?>");

  private static final Map<String, String> RULES =
      Map.of(
          "size",
          "1\n1000\n100000\n1000000\n2000000\n8000000\n16000000",
          "rows",
          """
          generate_series(1, 1) g
          generate_series(1, 20000) g
          generate_series(1, <size>) g
          generate_series(1, 2000000000) g
          """,
          "value",
          "<text>\n<text>\n<array>\n<json>\n<number>",
          "text",
          """
          repeat('x', <size>)
          g::text
          repeat((g % 10)::text, <size>)
          (repeat('é', <size>) || g)
          repeat(chr(1), <size>)
          concat(<text>, <text>)
          concat(<list:repeat('x', 1000000 + #)>)
          upper(<text>)
          reverse(<text>)
          md5(<text>)
          quote_literal(<text>)
          lpad(g::text, <size>, <text>)
          replace(<text>, 'x', <text>)
          translate(<text>, <text>, 'y')
          btrim(<text>, <text> || 'x')
          strpos(<text>, <text> || 'y')::text
          (<text> LIKE '%' || left(<text>, 1000) || '_y')::text
          regexp_replace(<text>, '(x|1)', '\\1\\1', 'g')
          (<text> ~ '(x*){1,50}y')::text
          encode(convert_to(<text>, 'UTF8'), 'hex')
          array_to_string(<array>, <text>)
          (<value>)::text
          (<nest:ROW(#, '"')>)::text
          """,
          "array",
          """
          string_to_array(repeat('x,', <size> / 8), ',')
          string_to_array(<text>, NULL)
          regexp_split_to_array(<text>, '')
          ARRAY[<text>, <text>]
          (<array> || <array>)
          array_replace(<array>, 'x', <text>)
          ARRAY[(<array> @> <array>)::text, (<array> && <array>)::text]
          (SELECT array_agg(<text>) FROM <rows> WHERE g > 0 GROUP BY g % 1)
          """,
          "json",
          """
          ('[' || repeat('1,', <size>) || '1]')::jsonb
          (repeat('[', 490) || repeat('1,', <size>) || g || repeat(']', 490))::jsonb
          to_jsonb(<value>)
          to_jsonb(jsonb_pretty(<json>))
          jsonb_build_object(<text>, <value>)
          (<json> || <json>)
          to_jsonb(<json> @> <json>)
          """,
          "number",
          """
          repeat('9', <size> % 131000 + 1)::numeric
          (<number> * <number> + g)
          sqrt(<number> + g)
          ln(<number> + g)
          power(g::numeric + 1, <size>)
          """,
          "query",
          """
          SELECT <value> FROM <rows>
          SELECT <value>, <value> FROM <rows> LIMIT 1
          SELECT DISTINCT <value> FROM <rows>
          SELECT <value> AS v FROM <rows> ORDER BY v, g DESC
          SELECT <value> AS v FROM <rows> ORDER BY v, g DESC LIMIT 60000
          SELECT array_agg(<text>) FROM <rows>
          SELECT json_agg(<value>) FROM <rows>
          SELECT string_agg(<text>, <text> ORDER BY -g) FROM <rows> GROUP BY g % <size>
          SELECT max(<text>), sum(<number>) FROM <rows> GROUP BY g % <size>
          SELECT jsonb_object_agg(g, <value>) FROM <rows> GROUP BY g % <size>
          SELECT <list:count(DISTINCT g + #)> FROM <rows>
          SELECT <list:array_agg(g + #)> FROM <rows> GROUP BY g % <size>
          SELECT <list:g + #> FROM <rows> ORDER BY -g
          SELECT <list:v || #> FROM (SELECT <text> AS v FROM <rows>) s
          SELECT <list:v> FROM (SELECT <value> AS v FROM <rows>) s
          SELECT <list:sum(g + #) OVER (ORDER BY g ROWS # PRECEDING)> FROM <rows>
          SELECT array_agg(<text>) OVER (ORDER BY g) FROM <rows>
          SELECT lag(<value>, <size>) OVER (ORDER BY -g) FROM <rows>
          SELECT unnest(<array>) FROM <rows>
          SELECT jsonb_array_elements(jsonb_build_array(<value>) || <json>) FROM <rows>
          SELECT count(*) FROM <rows> JOIN generate_series(1, <size>) h ON md5((g + h)::text) = 'x'
          SELECT * FROM (SELECT <text> AS v FROM <rows>) a JOIN (SELECT <text> AS v, g FROM <rows>) b USING (v)
          SELECT count(*) FROM <rows> WHERE <text> NOT IN (SELECT <text> FROM <rows>)
          SELECT <nest:(SELECT # + 1 FROM generate_series(1, 1000) h ORDER BY h + g LIMIT 1)> FROM <rows>
          SELECT <list:(SELECT max(h) FROM generate_series(#, 1000000) h)>
          WITH RECURSIVE r(v) AS (SELECT <text> FROM <rows> UNION SELECT v || 'x' FROM r) SELECT count(*) FROM r
          WITH RECURSIVE r(v) AS (SELECT <array> FROM <rows> UNION ALL SELECT v || v FROM r) SELECT v FROM r
          """);

  private final SplittableRandom random;

  private HugeQueryGenerator(long seed) {
    random = new SplittableRandom(seed);
  }

  static String generateQuery(long seed) {
    return new HugeQueryGenerator(seed).expandRule("query", 0);
  }

  private String expandRule(String name, int depth) {
    List<String> rules = RULES.getOrDefault(name, "").lines().toList();
    boolean endsRecursion = depth >= MAXIMUM_DEPTH && !name.equals("size");
    String rule = rules.get(endsRecursion ? 0 : random.nextInt(rules.size()));
    return SYMBOL
        .matcher(rule)
        .replaceAll(symbol -> Matcher.quoteReplacement(expandSymbol(symbol, depth + 1)));
  }

  private String expandSymbol(MatchResult symbol, int depth) {
    String item = symbol.group(2);
    return switch (symbol.group(1)) {
      case "list" ->
          IntStream.rangeClosed(1, depth == 1 && random.nextBoolean() ? 1500 : 100)
              .mapToObj(index -> item.replace("#", Integer.toString(index)))
              .collect(Collectors.joining(", "));
      case "nest" -> {
        int count = 2 << random.nextInt(8);
        int offset = item.indexOf('#');
        yield item.substring(0, offset).repeat(count)
            + "g"
            + item.substring(offset + 1).repeat(count);
      }
      default -> expandRule(symbol.group(1), depth);
    };
  }
}
