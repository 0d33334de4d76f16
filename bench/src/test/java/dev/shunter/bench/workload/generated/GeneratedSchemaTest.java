package dev.shunter.bench.workload.generated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.workload.Template;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratedSchemaTest {
  @Test
  void dependsOnTheSeedAndUsesEveryBackend() {
    DatasetSchema schema = new GeneratedSchema(1, 1).createSchema();
    assertThat(schema)
        .isEqualTo(new GeneratedSchema(1, 25).createSchema())
        .isNotEqualTo(new GeneratedSchema(2, 1).createSchema());
    assertThat(schema.tables().stream().map(TableDefinition::backend).distinct()).hasSize(5);
    assertThat(listTexts(1, 1))
        .hasSize(20)
        .isEqualTo(listTexts(1, 25))
        .doesNotContainAnyElementsOf(listTexts(2, 1));
  }

  @Test
  void generatesSkewedCorrelatedRowsThatMostQueriesSelect(@TempDir Path directory)
      throws SQLException {
    var schema = new GeneratedSchema(1, 0.02);
    Dataset dataset = schema.generateDataset(directory);
    try (Connection connection = dataset.openDatabase()) {
      String percentage =
          "SELECT (100 * avg((%s)::INTEGER))::INTEGER FROM "
              + dataset.getTables().getLast().getQualifiedName();
      assertThat(Sql.queryLong(connection, percentage.formatted("category[2:] = segment[2:]")))
          .isBetween(93L, 98L);
      assertThat(Sql.queryLong(connection, percentage.formatted("category = 'c1'")))
          .isGreaterThan(2 * Sql.queryLong(connection, percentage.formatted("category = 'c5'")));
      int nonEmptyCount = 0;
      for (Template template : schema.createTemplates()) {
        Answer answer = Answer.executeText(connection, template.getText());
        nonEmptyCount +=
            answer.rows().isEmpty() || answer.getCells(0).getFirst().equals("0") ? 0 : 1;
      }
      assertThat(nonEmptyCount).isGreaterThan(10);
    }
  }

  private static List<String> listTexts(long seed, double scale) {
    return new GeneratedSchema(seed, scale)
        .createTemplates().stream().map(Template::getText).toList();
  }
}
