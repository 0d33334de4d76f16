package dev.shunter.systemtest.semantics;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.sandbox.engine.Neo4jServer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.neo4j.driver.Driver;

/** PUB30. */
class Neo4jValueTest extends PushedValueSuite {
  Neo4jValueTest() {
    super(BackendKind.GRAPH_STORE, 1000);
  }

  @Override
  Map<String, Object> createTable(
      BackendServer server, String name, Type type, Map<Integer, Sample> samplesById) {
    // A numeric value is stored as a float, so its column needs a precision and a scale.
    boolean isNumeric = type.equals(Type.NUMERIC);
    samplesById
        .values()
        .removeIf(
            sample ->
                isNumeric
                    && sample.text() != null
                    && !sample.text().matches("-?\\d{1,11}(\\.\\d{1,4})?"));
    List<List<Object>> rows = new ArrayList<>();
    DriverValues.convertSamples(type, samplesById)
        .forEach(
            (id, value) ->
                rows.add(
                    Arrays.asList(
                        id,
                        value instanceof BigDecimal decimal
                            ? (Object) decimal.doubleValue()
                            : value)));
    if (rows.isEmpty()) {
      return null;
    }
    try (Driver driver = ((Neo4jServer) server).openDriver()) {
      driver
          .executableQuery("UNWIND $rows AS row CREATE (:" + name + " {id: row[0], v: row[1]})")
          .withParameters(Map.of("rows", rows))
          .execute();
      driver.executableQuery("CREATE INDEX FOR (node:" + name + ") ON (node.id)").execute();
      driver.executableQuery("CALL db.awaitIndexes()").execute();
    }
    return Map.of(
        "label",
        name,
        "columns",
        declareColumns(isNumeric ? "numeric(15,4)" : Types.formatName(type)));
  }
}
