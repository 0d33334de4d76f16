package dev.shunter.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.sql.Statement.FetchDirection;
import dev.shunter.sql.Statement.TransactionModes;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementTest {
  private final TestDatabase database = new TestDatabase();

  @Test
  void splitsStatementsOutsideOfQuotesAndComments() {
    assertThat(
            StatementAnalyzer.splitStatements(
                "\uFEFFselect ';' /* ; */;; select $a$;$a$ -- ;\r\n; show \";\""))
        .extracting(StatementText::getText)
        .containsExactly("select ';' /* ; */;", "select $a$;$a$ -- ;\r\n;", "show \";\"");
    assertThat(database.analyze(" -- ping\n;")).isEqualTo(new Statement.Empty());
  }

  /** WEB603. */
  @Test
  void keepsTheCommentsBeforeAStatement() {
    assertThat(StatementAnalyzer.splitStatements("/* a */ select ';'; /* b */;\n -- c\nselect 2"))
        .extracting(StatementText::getText)
        .containsExactly("/* a */ select ';';", "-- c\nselect 2");
  }

  @Test
  void stopsLexingAtACancellation() {
    var meter =
        new WorkMeter() {
          @Override
          public void checkLimits() {
            throw new CancellationException();
          }

          void splitScript() {
            runAsCurrent(() -> StatementAnalyzer.splitStatements("select 1;".repeat(10_000)));
          }
        };
    assertThatThrownBy(meter::splitScript).isInstanceOf(CancellationException.class);
  }

  @Test
  void parsesSessionCommands() {
    Map.of(
            "SET LOCAL search_path TO sales, \"$user\"",
                new Statement.SetSetting("search_path", List.of("sales", "$user"), true),
            "set session shunter.policy = default",
                new Statement.SetSetting("shunter.policy", List.of(), false),
            "set time zone -3", new Statement.SetSetting("timezone", List.of("-3"), false),
            "show transaction isolation level", new Statement.Show("transaction_isolation"),
            "reset all", new Statement.Reset(null),
            "begin isolation level repeatable read, read only",
                new Statement.Begin(new TransactionModes("repeatable read", true), false),
            "set session characteristics as transaction read write",
                new Statement.SetTransaction(new TransactionModes(null, false), true),
            "rollback work to savepoint a", new Statement.RollbackToSavepoint("a"),
            "move backward all in c",
                new Statement.Fetch("c", FetchDirection.BACKWARD, Long.MAX_VALUE, true),
            "fetch -2 from \"C\"", new Statement.Fetch("C", FetchDirection.BACKWARD, 2, false))
        .forEach((text, expected) -> assertThat(database.analyze(text)).isEqualTo(expected));
  }

  @Test
  void sharesTemplatesWithEmbeddedQueries() {
    QueryTemplate template = database.getTemplate("select id, note from orders");
    Statement.Explain explain =
        (Statement.Explain)
            database.analyze("explain (analyze, format json) select id, note from orders;");
    assertThat(((Statement.Query) explain.target()).query().getTemplate()).isSameAs(template);
    assertThat(explain.isAnalyze()).isTrue();
    assertThat(explain.options()).isEqualTo(Map.of("format", "json"));
    Statement.DeclareCursor cursor =
        (Statement.DeclareCursor)
            database.analyze(
                "declare c no scroll cursor with hold for select id, note from orders");
    assertThat(cursor.query().getTemplate()).isSameAs(template);
    assertThat(cursor.isHeld()).isTrue();
    Statement.CopyOut copy =
        (Statement.CopyOut)
            database.analyze("copy orders (id, note) to stdout with csv header delimiter as ';'");
    assertThat(copy.query().getTemplate()).isSameAs(template);
    assertThat(copy.options())
        .isEqualTo(Map.of("format", "csv", "header", "true", "delimiter", ";"));
  }

  @Test
  void evaluatesArgumentsOfExecute() {
    PreparedQuery query =
        ((Statement.Prepare)
                database.analyze("prepare p (int) as select $1 from orders where note = $2"))
            .query();
    assertThat(query.getTemplate().getClientParameterTypes())
        .containsExactly(Type.INTEGER, Type.TEXT);
    Statement.Execute execute =
        (Statement.Execute) database.analyze("execute p (greatest(1, 2.6), 'a' || 'b')");
    assertThat(
            database.analyzer.evaluateArguments(
                execute, query, database.context, TestDatabase.EVALUATION))
        .containsExactly(3L, "ab");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          insert into orders values (1)                      | 25006 | 13 | cannot execute INSERT
          with d as (delete from orders returning *) table d | 0A000 | 12 | DELETE within
          explain analyze update orders set id = 1           | 25006 | 24 | cannot execute UPDATE
          create or replace function f()                     | 0A000 | 1  | CREATE FUNCTION is not
          create policy p on orders                          | 0A000 | 1  | CREATE POLICY is not
          alter index i rename to j                          | 0A000 | 1  | this form of ALTER INDEX
          merge into orders using orders o on true           | 0A000 | 1  | MERGE is not
          with w as (select) merge into orders using w on true | 0A000 | 20 | MERGE is not
          vacuum orders                                      | 0A000 | 1  | VACUUM is not
          select (select 1 into t)                           | 42601 | 18 | INTO is not allowed
          select * from orders for update                    | 25006 | 0  | locking clause
          copy orders from 'orders.csv'                      | 0A000 | 18 | COPY from a file
          copy orders to 'orders.csv'                        | 0A000 | 16 | COPY to a file
          select * from orders tablesample system (1) repeatable (2) | 0A000 | 45 | REPEATABLE
          select note collate "de_DE" from orders            | 0A000 | 13 | collation "de_DE"
          select array[[1]]                                  | 0A000 | 14 | multidimensional array
          select (array[1, 2])[2:2][1]                       | 0A000 | 26 | several dimensions
          select float4send(1)                               | 0A000 | 8  | float4send
          listen channel                                     | 0A000 | 1  | LISTEN
          select 1; select 2                                 | 42601 | 9  | multiple commands
          selec 1                                            | 42601 | 1  | at or near "selec"
          select 1 +;                                        | 42601 | 11 | at or near ";"
          select '🚚' from                                   | 42601 | 16 | at end of input
          declare c cursor for select nme from customers     | 42703 | 29 | column "nme" does not exist
          select note, id from orders group by note          | 42803 | 14 | "orders.id" must appear
          """)
  void reportsErrors(String text, String code, int position, String message) {
    SqlException error = database.catchError(text);
    assertThat(error).hasMessageContaining(message);
    assertThat(error.getState().getCode()).isEqualTo(code);
    assertThat(error.getPosition()).isEqualTo(position);
  }

  @Test
  void suggestsNames() {
    assertThat(database.catchError("select quantty from orders o").getHint())
        .contains("\"o.quantity\"");
    assertThat(database.catchError("select orders.id from orders o").getHint())
        .contains("alias \"o\"");
  }

  @Test
  void rejectsViewThatUsesItself() {
    database.defineView("a", "select * from b");
    database.defineView("b", "select * from a");
    assertThat(database.catchError("select * from a")).hasMessageContaining("infinite recursion");
  }
}
