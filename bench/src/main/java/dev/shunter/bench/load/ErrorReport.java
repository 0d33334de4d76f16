package dev.shunter.bench.load;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Prints the errors of a run, grouped by cause: the SQLSTATE, and the message without its numbers.
 */
public final class ErrorReport {
  private static final int PRINTED_GROUP_COUNT = 15;

  private static final int PRINTED_TEMPLATE_COUNT = 5;

  private ErrorReport() {}

  public static void printErrors(List<QueryRecord> records) {
    records.stream()
        .filter(record -> record.error() != null)
        .collect(
            Collectors.groupingBy(
                record ->
                    requireNonNull(record.error()).sqlState()
                        + requireNonNull(record.error()).message().replaceAll("[\\d.]+", "")))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingInt(group -> -group.getValue().size()))
        .limit(PRINTED_GROUP_COUNT)
        .forEach(
            group -> {
              QueryRecord example = group.getValue().getFirst();
              System.out.printf(
                  "%d x error %s: %s%n    mostly in %s%n    %s%n",
                  group.getValue().size(),
                  requireNonNull(example.error()).sqlState(),
                  requireNonNull(example.error()).message(),
                  formatFrequentTemplates(group.getValue()),
                  example.query());
            });
  }

  private static String formatFrequentTemplates(List<QueryRecord> records) {
    return records.stream()
        .collect(
            Collectors.groupingBy(record -> record.query().templateName(), Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(PRINTED_TEMPLATE_COUNT)
        .map(template -> template.getKey() + " (" + template.getValue() + ")")
        .collect(Collectors.joining(", "));
  }
}
