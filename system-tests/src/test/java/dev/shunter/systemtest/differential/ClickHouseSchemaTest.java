package dev.shunter.systemtest.differential;

import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.ClickHouseServer;
import java.util.List;
import java.util.Random;

/** Generated ClickHouse schemas. */
final class ClickHouseSchemaTest extends GeneratedSchemaSuite {
  ClickHouseSchemaTest() {
    super(BackendKind.WAREHOUSE);
  }

  @Override
  List<EngineTable> createTables(Random random, String namePrefix) throws Exception {
    String name = namePrefix + "t";
    executeStatement(
        "CREATE TABLE store.%s (id Int64, label String) ORDER BY %s AS SELECT number, toString(number %% 7) FROM numbers(%d)"
            .formatted(name, drawElement(random, List.of("id", "label")), 10 + random.nextInt(20)));
    return List.of(readTable(name));
  }

  @Override
  List<EngineTable> changeTables(Random random, List<EngineTable> tables) throws Exception {
    executeStatement("INSERT INTO " + tables.getFirst().getQualifiedName() + " SELECT 1, 'a'");
    return List.of(readTable(tables.getFirst().name()));
  }

  @Override
  boolean wasChangeAtomic() {
    return true;
  }

  @Override
  void dropTables(List<EngineTable> tables) throws Exception {
    executeStatement("DROP TABLE " + tables.getFirst().getQualifiedName());
  }

  private EngineTable readTable(String name) throws Exception {
    return new EngineTable(
        name,
        List.of(new EngineTable.Column("id", "bigint"), new EngineTable.Column("label", "text")),
        executeStatement("SELECT * FROM store." + name)
            .lines()
            .map(line -> List.of(line.split("\t")))
            .toList());
  }

  private String executeStatement(String text) throws Exception {
    return getServer(ClickHouseServer.class).executeStatement(text);
  }
}
