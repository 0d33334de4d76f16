package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.TypeKind;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxSecrets;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.clients.ClientPrograms;
import dev.shunter.systemtest.support.AccountCommands;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * KA37. Compares the emulated catalogs with those of a PostgreSQL server that has the same tables.
 */
class CatalogComparisonTest {
  /** The columns that identify a row, for the tables whose first column does not. */
  private static final Map<String, List<String>> KEY_COLUMNS =
      Stream.of(
              """
              pg_attribute:attrelid,attname pg_attrdef:adrelid,adnum pg_constraint:conrelid,conname
              pg_description:classoid,objoid,objsubid pg_enum:enumtypid,enumlabel pg_stat_activity:backend_type
              pg_tables:schemaname,tablename pg_views:schemaname,viewname pg_indexes:schemaname,indexname
              pg_auth_members:roleid,member pg_database:oid schemata:schema_name tables:table_schema,table_name
              views:table_schema,table_name columns:table_schema,table_name,column_name
              element_types:object_schema,object_name,dtd_identifier
              table_constraints:table_schema,table_name,constraint_name
              key_column_usage:table_schema,table_name,constraint_name,column_name
              constraint_column_usage:table_schema,table_name,constraint_name,column_name
              referential_constraints:constraint_schema,constraint_name
              column_privileges:table_schema,table_name,column_name,privilege_type
              role_column_grants:table_schema,table_name,column_name,privilege_type
              table_privileges:table_schema,table_name,privilege_type
              role_table_grants:table_schema,table_name,privilege_type"""
                  .split("\\s+"))
          .map(entry -> entry.split(":", -1))
          .collect(Collectors.toMap(parts -> parts[0], parts -> List.of(parts[1].split(","))));

  private static ReferenceDatabase reference;
  private static Sandbox sandbox;
  private static Connection postgres;
  private static Connection shunter;

  @BeforeAll
  static void startServers() throws SQLException {
    reference = ReferenceDatabase.startEmpty(SharedFixtures.createDirectory("catalog-reference"));
    String script = LocalFiles.readResource("/sql/catalog-tables.sql");
    sandbox = TwoBackendFixture.startSandbox("catalog", script);
    postgres = reference.openConnection();
    shunter = SharedFixtures.openConnection(sandbox, 0);
    String user = Queries.readValue(shunter, "SELECT current_user");
    Sql.executeStatement(postgres, script);
    Sql.executeStatement(
        postgres,
        "CREATE SCHEMA reports; CREATE USER %1$s SUPERUSER; SET ROLE %1$s".formatted(user));
    for (Connection connection : List.of(postgres, shunter)) {
      Sql.executeStatement(
          connection,
          "CREATE VIEW reports.totals AS SELECT amount, labels, invoice_id + 1 AS next_id FROM sales.modifiers, sales.arrays, billing.invoices");
    }
    Sql.executeStatement(postgres, "RESET ROLE");
  }

  @AfterAll
  static void stopServers() throws SQLException {
    shunter.close();
    postgres.close();
    sandbox.close();
    reference.close();
  }

  @Test
  void differsFromPostgresqlOnlyAsListed() throws SQLException {
    CatalogContents actual = new CatalogContents(shunter);
    CatalogContents expected = new CatalogContents(postgres);
    List<String> differences = new ArrayList<>();
    for (List<String> table :
        Queries.readRows(
            shunter,
            "SELECT schemaname, tablename FROM pg_tables WHERE schemaname IN ('pg_catalog', 'information_schema')")) {
      differences.addAll(
          actual.findDifferences(
              expected,
              String.join(".", table),
              KEY_COLUMNS.getOrDefault(table.getLast(), List.of())));
    }
    List<String> unusedPatterns = new ArrayList<>();
    for (String line : LocalFiles.readResource("/sql/catalog-differences.txt").lines().toList()) {
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      boolean isOptional = line.startsWith("?");
      Pattern pattern = Pattern.compile(line.substring(isOptional ? 1 : 0), Pattern.DOTALL);
      if (!differences.removeIf(pattern.asMatchPredicate()) && !isOptional) {
        unusedPatterns.add(line);
      }
    }

    assertThat(String.join("\n", differences)).as("the differences that are not listed").isEmpty();
    assertThat(unusedPatterns).as("the listed differences that do not exist").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT conname, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true), conindid::regclass FROM pg_constraint WHERE connamespace = 'sales'::regnamespace AND contype IN ('p', 'u', 'f')",
        "SELECT indexrelid::regclass, to_regclass(indexrelid::regclass::text) = indexrelid, pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 2, true) FROM pg_index WHERE indrelid = 'sales.customers'::regclass",
        "SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'sales.\"Order lines\"'::regclass",
        "SELECT relname, obj_description(oid), obj_description(oid, 'pg_class'), obj_description(oid, 'pg_type'), col_description(oid, 2), col_description(oid, 99) FROM pg_class WHERE relname ~ '^customers($|_card)'",
        "SELECT attname, format_type(atttypid, atttypmod), format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid IN ('sales.scalars'::regclass, 'sales.arrays'::regclass, 'sales.modifiers'::regclass) AND attnum > 0 AND attname !~ '^priorit'",
        "SELECT oid::regtype, format_type(typarray, -1), pg_type_is_visible(oid), typreceive::oid FROM pg_type WHERE oid IN ('sales.customers'::regtype, 'int2vector'::regtype, 'cstring'::regtype, 'date'::regtype)"
      })
  void interpretsCatalogRowsAsPostgresql(String text) throws SQLException {
    assertThat(Queries.readRows(shunter, text))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(Queries.readRows(postgres, text));
  }

  /** The function call keeps the second query's condition from using an index. */
  @Test
  void findsByKeyTheRowsOfAScan() throws SQLException {
    List<List<String>> columns =
        Queries.readRows(
            shunter,
            """
        SELECT table_schema || '.' || table_name, column_name, udt_name FROM information_schema.columns
        WHERE table_schema IN ('pg_catalog', 'information_schema') AND udt_name IN ('oid', 'name')""");
    int indexCount = 0;
    for (List<String> column : columns) {
      String rows = "SELECT * FROM " + column.getFirst() + " WHERE ";
      String name = column.get(1);
      if (!explainQuery(rows + name + " = '1'").contains("| look up")) {
        continue;
      }
      indexCount++;
      for (int group = 0; group < 4; group++) {
        String keys =
            Queries.readValue(
                shunter,
                """
            SELECT quote_literal(array_agg(k) || '{NULL,1}') FROM (
              SELECT %1$s k, dense_rank() OVER (ORDER BY %1$s) n FROM %2$s) s WHERE n %% 4 = %3$d"""
                    .formatted(name, column.getFirst(), group));
        String test = " = ANY (%s::%s[])".formatted(keys, column.getLast());
        assertThat(Queries.readRows(shunter, rows + name + test))
            .as("%s%s", column, test)
            .containsExactlyInAnyOrderElementsOf(
                Queries.readRows(shunter, rows + "nullif(" + name + ", '1')" + test));
      }
    }
    assertThat(indexCount).isGreaterThan(30);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT typname FROM pg_type WHERE oid = 'sales.customers'::regtype",
        "SELECT enumlabel FROM pg_type t JOIN pg_enum ON enumtypid = t.oid WHERE typname = 'priority'",
        "SELECT attname, typname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid WHERE relname = 'modifiers' AND attnum > 0",
        "SELECT conname FROM pg_constraint WHERE confrelid = 'sales.customers'::regclass",
        "SELECT column_name FROM information_schema.columns WHERE table_schema = 'sales' AND table_name IN ('customers', 'absent')"
      })
  void answersALookUpWithoutAScan(String text) throws SQLException {
    assertThat(explainQuery(text)).doesNotContain("| scan");
    interpretsCatalogRowsAsPostgresql(text);
  }

  private static String explainQuery(String text) throws SQLException {
    return Queries.readRows(shunter, "EXPLAIN " + text).toString();
  }

  /** catalog-differences.txt permits any built-in type and function to be missing. */
  @Test
  void listsEachTypeAndFunctionThatARowRefersTo() throws SQLException {
    assertThat(
            Queries.readRows(
                shunter,
                """
        (SELECT atttypid FROM pg_attribute UNION SELECT unnest(ARRAY[typelem, typarray]) FROM pg_type
         UNION SELECT prorettype FROM pg_proc UNION SELECT unnest(proargtypes) FROM pg_proc EXCEPT SELECT oid FROM pg_type)
        UNION (SELECT unnest(ARRAY[typinput, typoutput, typreceive, typsend, typmodin, typsubscript])::oid FROM pg_type
               EXCEPT SELECT oid FROM pg_proc)"""))
        .containsExactly(List.of("0"));
    assertThat(Queries.readRows(shunter, "SELECT oid FROM pg_type"))
        .containsAll(
            Stream.of(TypeKind.values())
                .map(kind -> List.of(Integer.toString(kind.getOid())))
                .toList());
  }

  @Test
  void describesForeignKeysToJdbc() throws SQLException {
    assertThat(listImportedKeys(shunter)).hasSize(5).isEqualTo(listImportedKeys(postgres));
  }

  /** Includes USER132. */
  @Test
  void hidesTheDetailsOfColumnsWithoutAGrant() throws SQLException {
    AccountCommands.runCommand(
        sandbox,
        sandbox.getSecrets().readPassword(),
        "user add viewer --grant sales.customers(parent_id),billing.invoices(invoice_id)");
    String url =
        sandbox
            .getCluster()
            .planners()
            .getFirst()
            .jdbcUrl()
            .replace("user=" + SandboxSecrets.ADMINISTRATOR, "user=viewer");
    String text =
        """
        SELECT (SELECT count(*) FROM pg_description WHERE objsubid > 0), (SELECT count(*) FROM pg_attrdef),
               (SELECT count(*) FROM pg_constraint WHERE contype = 'f'), (SELECT count(*) FROM pg_type WHERE typtype = 'c'),
               count(col_description('sales.customers'::regclass, 2))""";
    try (Connection viewer = DriverManager.getConnection(url)) {
      assertThat(Queries.readRows(shunter, text)).containsExactly(List.of("2", "5", "5", "9", "1"));
      assertThat(Queries.readRows(viewer, text)).containsExactly(List.of("0", "0", "0", "2", "0"));
      assertThat(Queries.readRows(viewer, "TABLE pg_enum")).isEmpty();
      assertThat(
              Queries.readRows(
                  viewer,
                  """
          SELECT column_name FROM information_schema.columns WHERE table_name = 'customers'
          UNION SELECT column_name FROM information_schema.key_column_usage WHERE table_name = 'customers'
          """))
          .containsExactly(List.of("parent_id"));
    } finally {
      AccountCommands.runCommand(sandbox, "", "user remove viewer");
    }
  }

  /** ADBC recognizes a type by the name of its receive function. */
  @Test
  void givesAdbcTheSameArrowTables() {
    assertThat(runComparison(ClientPrograms.installAdbc(), "adbc_client.py"))
        .contains("Ran 4 tests", "OK");
  }

  /** Includes USER75. */
  @Test
  void givesSqlAlchemyTheSameDefinitions() {
    assertThat(runComparison(ClientPrograms.installPythonClients(), "reflection_client.py"))
        .contains("Ran 2 tests", "OK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\d sales.customers", "\\d sales.modifiers", "\\d billing.invoices"})
  void givesPsqlTheSameDescription(String command) {
    assertThat(ClientPrograms.runPsql(listUrls().getFirst(), command))
        .isEqualTo(ClientPrograms.runPsql(listUrls().getLast(), command));
  }

  /** QRY58: the two enums have equal labels. */
  @Test
  void describesRowsAndEnumsWithTheirCatalogTypes() throws SQLException {
    String text =
        "SELECT i, ARRAY[i], ROW(i.*), t, i.stage, 'open'::sales.stage FROM billing.invoices i, reports.totals t";
    assertThat(listTypeNames(shunter, text))
        .doesNotHaveDuplicates()
        .isEqualTo(listTypeNames(postgres, text));
  }

  private static List<String> listTypeNames(Connection connection, String text)
      throws SQLException {
    List<String> names = new ArrayList<>();
    try (var statement = connection.prepareStatement(text)) {
      var columns = statement.getMetaData();
      for (int position = 1; position <= columns.getColumnCount(); position++) {
        names.add(columns.getColumnTypeName(position));
      }
    }
    return names;
  }

  private static String runComparison(Path prefix, String script) {
    return ClientPrograms.runProgram(
        prefix.resolve("bin/python"), ClientPrograms.getScript(script), listUrls());
  }

  private static List<String> listUrls() {
    return List.of(
        sandbox.getCluster().planners().getFirst().psqlUrl(),
        reference.getJdbcUrl().replace("jdbc:", ""));
  }

  private static List<List<String>> listImportedKeys(Connection connection) throws SQLException {
    List<List<String>> keys = new ArrayList<>();
    try (ResultSet rows = connection.getMetaData().getImportedKeys(null, "sales", "Order lines")) {
      while (rows.next()) {
        keys.add(new ArrayList<>());
        for (String column :
            List.of(
                "FK_NAME",
                "FKCOLUMN_NAME",
                "PK_NAME",
                "PKCOLUMN_NAME",
                "DELETE_RULE",
                "DEFERRABILITY")) {
          keys.getLast().add(rows.getString(column));
        }
      }
    }
    return keys;
  }
}
