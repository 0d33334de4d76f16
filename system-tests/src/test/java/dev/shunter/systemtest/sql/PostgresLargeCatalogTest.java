package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Compares {@code sales}, which is read table by table, with {@code billing}, which is read whole.
 */
class PostgresLargeCatalogTest {
  private static final int FILLER_COUNT = 1100;
  private static final String SCRIPT =
      """
      CREATE SCHEMA IF NOT EXISTS sales;
      CREATE SCHEMA IF NOT EXISTS billing;
      DO $$ DECLARE s text; BEGIN FOREACH s IN ARRAY ARRAY['sales', 'billing'] LOOP
        EXECUTE replace($script$
          CREATE TYPE @.mood AS ENUM ('low', 'high');
          CREATE TABLE @.x_first (mood @.mood);
          CREATE TABLE @.x_second (mood @.mood);
          INSERT INTO @.x_second VALUES ('low');
          CREATE TABLE @.x_events (id int) PARTITION BY LIST (id);
          CREATE TABLE @.x_events_one PARTITION OF @.x_events FOR VALUES IN (1);
          INSERT INTO @.x_events VALUES (1);
        $script$, '@', s);
        FOR n IN 1..6 LOOP
          EXECUTE replace(replace($script$
            CREATE TABLE @.x_parent# (id int PRIMARY KEY, code varchar(8) UNIQUE);
            CREATE TABLE @.x_child# (parent_id int REFERENCES @.x_parent#, note text DEFAULT 'none');
            COMMENT ON TABLE @.x_child# IS 'child #';
          $script$, '@', s), '#', n::text);
        END LOOP;
      END LOOP;
      FOR n IN 1..%d LOOP EXECUTE format('CREATE TABLE sales.filler%%s (id int)', n); END LOOP; END $$
      """
          .formatted(FILLER_COUNT);

  private static Sandbox sandbox;
  private static Connection shunter;

  @BeforeAll
  static void startServers() throws SQLException {
    sandbox = TwoBackendFixture.startSandbox("large-catalog", SCRIPT);
    shunter = SharedFixtures.openConnection(sandbox, 0);
  }

  @AfterAll
  static void stopServers() throws SQLException {
    shunter.close();
    sandbox.close();
  }

  /** Each query is the first one to name its tables in {@code sales}. */
  @Test
  void listsTheSameAsASmallBackend() throws SQLException {
    restartPlanner();
    for (String query :
        List.of(
            "SELECT relname, relkind, relhasindex FROM pg_class WHERE relnamespace = '@'::regnamespace AND relname LIKE 'x%'",
            "SELECT relhastriggers, relnatts FROM pg_class WHERE oid = '@.x_parent1'::regclass",
            "SELECT conname, contype FROM pg_constraint WHERE confrelid = '@.x_parent2'::regclass",
            "SELECT replace(pg_get_constraintdef(oid), '@', '') FROM pg_constraint WHERE conrelid = '@.x_child3'::regclass",
            "SELECT replace(pg_get_indexdef('@.x_parent4_code_key'::regclass), '@', '')",
            "SELECT obj_description('@.x_child5'::regclass, 'pg_class')",
            "SELECT table_name FROM information_schema.table_constraints WHERE constraint_name = 'x_child6_parent_id_fkey' AND table_schema = '@'",
            "SELECT 'high'::@.mood > 'low'",
            "SELECT id FROM @.x_events_one",
            "SELECT table_name, column_name, data_type, column_default FROM information_schema.columns WHERE table_schema = '@' AND table_name LIKE 'x%'")) {
      assertThat(Queries.readRows(shunter, query.replace("@", "sales")))
          .as(query)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(
              Queries.readRows(shunter, query.replace("@", "billing")));
    }
  }

  @Test
  void servesANewEnumLabelInEveryLoadedTable() throws SQLException {
    String query =
        "SELECT count(*) FROM sales.x_second WHERE mood < ALL (SELECT mood FROM sales.x_first)";
    assertThat(Queries.readValue(shunter, query)).isEqualTo("1");
    try (Connection backend =
        ((PostgresServer) sandbox.getBackendServer("sales")).openConnection()) {
      Sql.executeStatement(backend, "ALTER TYPE sales.mood ADD VALUE 'lowest' BEFORE 'low'");
      Sql.executeStatement(backend, "INSERT INTO sales.x_first VALUES ('lowest')");
    }
    assertThat(Queries.readValue(shunter, "SELECT mood FROM sales.x_first")).isEqualTo("lowest");
    assertThat(Queries.readValue(shunter, query)).isEqualTo("0");
  }

  /** Makes the planner forget the definitions that it has read. */
  private static void restartPlanner() throws SQLException {
    shunter.close();
    String name = sandbox.getCluster().planners().getFirst().name();
    sandbox.stop(name);
    sandbox.start(name);
    shunter = SharedFixtures.openConnection(sandbox, 0);
  }
}
