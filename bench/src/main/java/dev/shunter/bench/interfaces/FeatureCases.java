package dev.shunter.bench.interfaces;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.workload.SqlScript;
import java.util.Map;
import java.util.stream.Stream;

/** The cases that time one SQL feature each, on a small and on a large input. */
final class FeatureCases {
  /** A hundred rows that need no backend, whose latency would hide that of the feature. */
  private static final String SMALL_INPUT =
      """
      (SELECT n::bigint AS invoice_id, n * 37 % 101 + 1::bigint AS order_id, n % 9::bigint AS customer_id,
          '2024-0' || (1 + n / 40) AS invoice_month, DATE '2024-01-01' + n AS issued_on,
          DATE '2024-02-01' + nullif(n % 30, 0) AS paid_on, n * 61 % 997 * 1.07 AS amount,
          CASE WHEN n % 3 = 0 THEN 'USD' ELSE 'EUR' END AS currency
       FROM generate_series(1, 100) AS n)""";

  private record Size(String label, String input, int runCount) {}

  private FeatureCases() {}

  static Stream<InterfaceCase> createCases() {
    return Stream.of(new Size("small", SMALL_INPUT, 300), new Size("large", "lake.invoices", 3))
        .flatMap(
            size ->
                SqlScript.readEntries("features.sql").stream()
                    .map(entry -> createCase(entry, size)));
  }

  private static InterfaceCase createCase(SqlScript.Entry entry, Size size) {
    String text = "SELECT coalesce((" + entry.text().replace("{input}", size.input()) + "), 0)";
    return new InterfaceCase(
        size.label() + "_" + entry.getName(),
        Map.of(),
        size.runCount(),
        (_, connection, _) ->
            Long.parseLong(Answer.executeText(connection, text).rows().getFirst()));
  }
}
