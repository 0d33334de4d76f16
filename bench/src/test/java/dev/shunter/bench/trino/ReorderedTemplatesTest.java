package dev.shunter.bench.trino;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.answer.AnswerComparison;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.SqlScript;
import dev.shunter.bench.workload.Template;
import dev.shunter.bench.workload.TemplateGenerator;
import dev.shunter.bench.workload.Tpch;
import dev.shunter.bench.workload.suite.Suite;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.FreightGenerator;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A comparison is fair only if each reordered template asks the same question. */
final class ReorderedTemplatesTest {
  private static final int DRAW_COUNT = 5;
  private static final int GENERATED_COUNT = 100;

  @Test
  void givesTheSameAnswersAsTheOriginals(@TempDir Path directory) throws SQLException {
    Dataset dataset = FreightGenerator.generate(directory.resolve("data"), 0.005, 2);
    ParameterDomains domains = ParameterDomains.readDomains(dataset, 2);
    List<Template> templates =
        Stream.of(Suite.PEAK, Suite.ADHOC)
            .flatMap(suite -> suite.readTemplates(1, 1).stream())
            .filter(
                template ->
                    !ReorderedTemplates.reorderJoins(template).getText().equals(template.getText()))
            .toList();
    assertThat(templates).hasSameSizeAs(SqlScript.readEntries("trino-reordered.sql"));
    try (ReferenceDatabase reference = ReferenceDatabase.start(directory, dataset);
        Connection connection = reference.openConnection()) {
      for (Template template : templates) {
        for (int seed = 0; seed < DRAW_COUNT; seed++) {
          assertSameAnswer(
              connection,
              template.createFixedQuery(domains, seed),
              ReorderedTemplates.reorderJoins(template).createFixedQuery(domains, seed));
        }
      }
      PeakWorkload workload = new PeakWorkload(domains, 2);
      for (int index = 0; index < GENERATED_COUNT; index++) {
        Query query = workload.drawQuery(TemplateGenerator.TEMPLATE_NAME);
        assertSameAnswer(connection, query, StarJoins.reorderJoins(query));
      }
    }
  }

  private static void assertSameAnswer(Connection connection, Query original, Query rewritten)
      throws SQLException {
    assertThat(rewritten).isNotEqualTo(original);
    assertThat(
            AnswerComparison.findDifference(
                original,
                Answer.executeQuery(connection, original),
                Answer.executeQuery(connection, rewritten)))
        .as("%s", rewritten)
        .isNull();
  }

  @Test
  void movesLineitemToTheFront() {
    assertThat(ReorderedTemplates.reorderJoins(Tpch.readTemplates(1).get(2)).getText())
        .contains("FROM warehouse.lineitem, sales.customer, sales.orders");
  }
}
