package dev.shunter.bench.answer;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.workload.Query;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an answer with the expected one: column names, types, row order, values and numeric
 * scale. Only floating-point values have a tolerance, for the order of summation.
 *
 * <p>An answer from a server with another type system is compared by value: its numbers may be off
 * by one unit of the coarser scale, since it rounds intermediate results.
 */
public final class AnswerComparison {
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private static final Pattern DECIMAL = Pattern.compile("-?\\d+(\\.\\d+)?(E-?\\d+)?");

  private AnswerComparison() {}

  /** Describes the first difference, or returns null if there is none. */
  public static @Nullable String findDifference(Query query, Answer expected, Answer actual) {
    if (expected.equals(actual)) {
      return null;
    }
    boolean isForeign =
        Stream.concat(expected.columns().stream(), actual.columns().stream())
            .anyMatch(column -> column.typeOid() == 0);
    if (isForeign
        ? expected.columns().size() != actual.columns().size()
        : !expected.columns().equals(actual.columns())) {
      return "expected columns " + expected.columns() + ", got " + actual.columns();
    }
    if (expected.rows().size() != actual.rows().size()) {
      return "expected " + expected.rows().size() + " rows, got " + actual.rows().size();
    }
    Answer expectedInOrder = query.isOrdered() ? expected : sortRows(expected);
    Answer actualInOrder = query.isOrdered() ? actual : sortRows(actual);
    for (int rowIndex = 0; rowIndex < expected.rows().size(); rowIndex++) {
      List<String> expectedCells = expectedInOrder.getCells(rowIndex);
      List<String> actualCells = actualInOrder.getCells(rowIndex);
      for (int index = 0; index < expected.columns().size(); index++) {
        if (!areCellsEqual(
            expected.columns().get(index),
            actual.columns().get(index),
            expectedCells.get(index),
            actualCells.get(index),
            isForeign)) {
          return "row %d, column %s: expected %s, got %s"
              .formatted(
                  rowIndex + 1, expected.columns().get(index).name(), expectedCells, actualCells)
              .replace(Answer.NULL_CELL, "NULL");
        }
      }
    }
    return null;
  }

  /**
   * Returns a measure that grows with the number of different cells, and with their differences.
   */
  static double computeDistance(Answer first, Answer second) {
    Answer firstSorted = sortRows(first);
    Answer secondSorted = sortRows(second);
    int columnCount = Math.min(first.columns().size(), second.columns().size());
    double distance = Math.abs(first.rows().size() - second.rows().size()) * columnCount;
    for (int rowIndex = 0;
        rowIndex < Math.min(first.rows().size(), second.rows().size());
        rowIndex++) {
      List<String> firstCells = firstSorted.getCells(rowIndex);
      List<String> secondCells = secondSorted.getCells(rowIndex);
      for (int index = 0; index < columnCount; index++) {
        distance += computeCellDistance(firstCells.get(index), secondCells.get(index));
      }
    }
    return distance;
  }

  private static double computeCellDistance(String first, String second) {
    if (first.equals(second)) {
      return 0;
    }
    if (!DECIMAL.matcher(first).matches() || !DECIMAL.matcher(second).matches()) {
      return 1;
    }
    double difference =
        Math.log1p(Math.abs(Double.parseDouble(first) - Double.parseDouble(second)));
    return difference / (1 + difference);
  }

  private static boolean areCellsEqual(
      Answer.ResultColumn column,
      Answer.ResultColumn actualColumn,
      String expected,
      String actual,
      boolean isForeign) {
    if (expected.equals(actual)
        || expected.equals(Answer.NULL_CELL)
        || actual.equals(Answer.NULL_CELL)) {
      return expected.equals(actual);
    }
    boolean isRounded = isForeign && column.isDecimal();
    if (!column.isFloatingPoint() && !isRounded) {
      return false;
    }
    double expectedValue = Double.parseDouble(expected);
    double tolerance =
        RELATIVE_TOLERANCE * Math.abs(expectedValue)
            + (isRounded
                ? new BigDecimal(actual).ulp().max(new BigDecimal(expected).ulp()).doubleValue()
                : actualColumn.isDecimal() ? new BigDecimal(actual).ulp().doubleValue() : 0);
    return Double.isFinite(expectedValue)
        && Math.abs(expectedValue - Double.parseDouble(actual)) <= tolerance;
  }

  private static Answer sortRows(Answer answer) {
    return new Answer(answer.columns(), answer.rows().stream().sorted().toList());
  }
}
