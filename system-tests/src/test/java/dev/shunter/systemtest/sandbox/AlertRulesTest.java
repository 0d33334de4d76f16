package dev.shunter.systemtest.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Http;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** deploy/alerts.yaml, against the metrics of a running planner. */
final class AlertRulesTest {
  private static final Pattern METRIC_NAME = Pattern.compile("shunter_\\w+");

  @Test
  void namesOnlyMetricsThatAPlannerServes() throws Exception {
    String rules = Files.readString(LocalFiles.getHomeDirectory().resolve("deploy/alerts.yaml"));
    try (Sandbox sandbox =
            Sandbox.up(
                SharedFixtures.createSandboxOptions("alerts")
                    .plannerCount(1)
                    .backends("sales")
                    .copyShare(0.0)
                    .build());
        Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.queryLong(connection, "SELECT count(*) FROM sales.carriers");
      assertThatThrownBy(() -> Sql.queryLong(connection, "SELECT 1 / 0"))
          .isInstanceOf(SQLException.class);
      String metrics =
          Http.getText(sandbox.getCluster().planners().getFirst().consoleUrl() + "metrics");
      assertThat(listMetricNames(rules)).isNotEmpty().isSubsetOf(listMetricNames(metrics));
    }
  }

  private static List<String> listMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).distinct().toList();
  }
}
