package dev.shunter.systemtest.semantics;

import static java.util.Map.entry;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.sandbox.engine.MySqlServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

class MySqlValueTest extends PushedValueSuite {
  private static final Map<Type, String> STORAGE_TYPES =
      Map.ofEntries(
          entry(Type.BOOLEAN, "bit(1)"),
          entry(Type.SMALLINT, "smallint"),
          entry(Type.INTEGER, "int"),
          entry(Type.BIGINT, "bigint"),
          entry(Type.REAL, "float"),
          entry(Type.DOUBLE, "double"),
          entry(Type.NUMERIC, "decimal(26,6)"),
          entry(Type.TEXT, "longtext"),
          entry(Type.BYTEA, "longblob"),
          entry(Type.DATE, "date"),
          entry(Type.TIMESTAMP, "datetime(6)"),
          entry(Type.TIMESTAMPTZ, "timestamp(6) NULL"),
          entry(Type.INTERVAL, "time(6)"));

  MySqlValueTest() {
    super(BackendKind.ROW_STORE, 1000);
  }

  @Override
  Engines getEngines() {
    return Engines.MYSQL;
  }

  @Override
  Map<String, Object> createTable(
      BackendServer server, String name, Type type, Map<Integer, Sample> samplesById)
      throws SQLException {
    if (!STORAGE_TYPES.containsKey(type)) {
      samplesById.clear();
      return null;
    }
    String table = BACKEND + "." + name;
    try (Connection connection = ((MySqlServer) server).openConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO " + table + " VALUES (?, ?)")) {
      Sql.executeStatement(
          connection,
          "CREATE TABLE %s (id int PRIMARY KEY, v %s)".formatted(table, STORAGE_TYPES.get(type)));
      for (int id : List.copyOf(samplesById.keySet())) {
        String text = samplesById.get(id).text();
        insert.setInt(1, id);
        insert.setObject(2, text == null ? null : convertText(type, text));
        try {
          insert.execute();
        } catch (SQLException _) {
          // The column cannot hold this value.
          samplesById.remove(id);
        }
      }
    }
    return null;
  }

  private static Object convertText(Type type, String text) {
    Object value = TextCodec.parse(type, text, ZoneOffset.UTC);
    return switch (type.kind()) {
      case BOOLEAN, BYTEA -> value;
      case TIMESTAMPTZ -> TextCodec.format(Type.TIMESTAMP, value, ZoneOffset.UTC);
      default -> TextCodec.format(type, value, ZoneOffset.UTC);
    };
  }
}
