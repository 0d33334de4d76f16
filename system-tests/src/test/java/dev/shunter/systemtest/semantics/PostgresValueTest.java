package dev.shunter.systemtest.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.sandbox.engine.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** PUB31, PUB32 and PUB33 show on versions before 18. */
class PostgresValueTest extends PushedValueSuite {
  PostgresValueTest() {
    super(BackendKind.ROW_STORE, 1000);
  }

  @Override
  Map<String, Object> createTable(
      BackendServer server, String name, Type type, Map<Integer, Sample> samplesById)
      throws SQLException {
    try (Connection connection = ((PostgresServer) server).openConnection()) {
      Sql.executeStatement(
          connection,
          "CREATE EXTENSION IF NOT EXISTS citext; CREATE TABLE %s.%s (id int PRIMARY KEY, v %s)"
              .formatted(
                  BACKEND, name, Types.formatName(type).replaceFirst("^character$", "bpchar")));
      for (int id : List.copyOf(samplesById.keySet())) {
        try {
          Sql.executeStatement(
              connection,
              "INSERT INTO %s.%s VALUES (%d, %s)"
                  .formatted(BACKEND, name, id, samplesById.get(id).formatSql()));
        } catch (SQLException error) {
          assertThat(error.getSQLState()).as(error.getMessage()).startsWith("22");
          samplesById.remove(id);
        }
      }
    }
    return null;
  }
}
