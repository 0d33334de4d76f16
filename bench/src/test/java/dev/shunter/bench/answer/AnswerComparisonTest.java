package dev.shunter.bench.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.workload.Query;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AnswerComparisonTest {
  private static final Query ORDERED = Query.createAdHoc("ordered", "SELECT v FROM t ORDER BY v");
  private static final Query UNORDERED = Query.createAdHoc("unordered", "SELECT v FROM t");
  private static final Answer.ResultColumn NUMERIC =
      new Answer.ResultColumn("v", Types.NUMERIC, 1700);
  private static final Answer.ResultColumn DOUBLE = new Answer.ResultColumn("v", Types.DOUBLE, 701);
  private static final Answer.ResultColumn FOREIGN_DECIMAL =
      new Answer.ResultColumn("_col0", Types.DECIMAL, 0);

  @Test
  void detectsDifferentScaleTypeNullAndRowCount() {
    Answer expected = createAnswer(NUMERIC, "1.50");
    assertThat(AnswerComparison.findDifference(ORDERED, expected, createAnswer(NUMERIC, "1.50")))
        .isNull();
    assertThat(AnswerComparison.findDifference(ORDERED, expected, createAnswer(NUMERIC, "1.5")))
        .isEqualTo("row 1, column v: expected [1.50], got [1.5]");
    assertThat(AnswerComparison.findDifference(ORDERED, expected, createAnswer(DOUBLE, "1.50")))
        .startsWith("expected columns");
    assertThat(
            AnswerComparison.findDifference(
                ORDERED, expected, createAnswer(NUMERIC, Answer.NULL_CELL)))
        .endsWith("got [NULL]");
    assertThat(AnswerComparison.findDifference(ORDERED, expected, createAnswer(NUMERIC)))
        .isEqualTo("expected 1 rows, got 0");
  }

  @Test
  void comparesOrderOnlyIfTheQueryDefinesIt() {
    Answer expected = createAnswer(NUMERIC, "1", "2", "2");
    assertThat(
            AnswerComparison.findDifference(
                UNORDERED, expected, createAnswer(NUMERIC, "2", "1", "2")))
        .isNull();
    assertThat(
            AnswerComparison.findDifference(
                UNORDERED, expected, createAnswer(NUMERIC, "2", "1", "1")))
        .isNotNull();
    assertThat(
            AnswerComparison.findDifference(
                ORDERED, expected, createAnswer(NUMERIC, "2", "1", "2")))
        .isNotNull();
  }

  @Test
  void toleratesOnlyRoundingOfFloatingPointSums() {
    assertThat(
            AnswerComparison.findDifference(
                ORDERED, createAnswer(DOUBLE, "0.3"), createAnswer(DOUBLE, "0.30000000000000004")))
        .isNull();
    assertThat(
            AnswerComparison.findDifference(
                ORDERED, createAnswer(DOUBLE, "0.3"), createAnswer(DOUBLE, "0.300001")))
        .isNotNull();
    assertThat(
            AnswerComparison.findDifference(
                ORDERED, createAnswer(DOUBLE, "Infinity"), createAnswer(DOUBLE, "1.0")))
        .isNotNull();
  }

  @Test
  void comparesForeignDecimalsAtTheirOwnScale() {
    assertThat(
            AnswerComparison.findDifference(
                ORDERED,
                createAnswer(NUMERIC, "545.458333"),
                createAnswer(FOREIGN_DECIMAL, "545.46")))
        .isNull();
    assertThat(
            AnswerComparison.findDifference(
                ORDERED,
                createAnswer(NUMERIC, "545.458333"),
                createAnswer(FOREIGN_DECIMAL, "545.48")))
        .isNotNull();
  }

  private static Answer createAnswer(Answer.ResultColumn column, String... rows) {
    return new Answer(List.of(column), List.of(rows));
  }
}
