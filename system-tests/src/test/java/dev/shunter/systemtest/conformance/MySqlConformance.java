package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.MySqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

abstract class MySqlConformance extends ConnectorConformance {
  MySqlConformance(Engines engines) {
    super(engines, BackendKind.ROW_STORE);
  }

  @Override
  protected Set<String> getPushedSections() {
    Set<String> sections = new HashSet<>(SqlSections.COMMON);
    sections.removeAll(
        Set.of(
"""
float-comparison like float-arithmetic conditional text empty-aggregate advanced-aggregate
outer-join window sent-table letter-case\
"""
                .split("\\s+", -1)));
    return sections;
  }

  @Test
  void recoversFromOneDroppedConnection() throws Exception {
    assertRecoveryFromOneDroppedConnection();
  }

  @Override
  protected long countRunningStatements() throws SQLException {
    try (Connection connection = ((MySqlServer) getServer()).openConnection()) {
      return Sql.queryLong(
          connection,
          "SELECT count(*) FROM information_schema.processlist WHERE info LIKE '/* shunter-%'");
    }
  }
}
