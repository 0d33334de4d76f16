package dev.shunter.sql;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.connector.ReadGuarantees.FailingRows;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.type.Type;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;

/** A catalog of two tables and any views, with an analyzer over it. */
final class TestDatabase implements Catalog {
  /** As in PostgreSQL, a timestamp may be undecodable, but can always be compared. */
  private record TableHandle() implements Table.Stored, ReadGuarantees, ReadGuarantees.Handle {
    @Override
    public boolean isStored() {
      return true;
    }

    @Override
    public ReadGuarantees findReadGuarantees() {
      return this;
    }

    @Override
    public FailingRows getFailingRows(TableColumn column) {
      return column.type().equals(Type.TIMESTAMP) ? FailingRows.RETURNED : FailingRows.NONE;
    }

    @Override
    public boolean isAlwaysPushed(Expression node) {
      return !(node instanceof Expression.Call);
    }
  }

  static final EvaluationContext EVALUATION =
      new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null);

  private static final List<Table> TABLES =
      List.of(
          createTable(
              "orders",
              new TableColumn("id", Type.BIGINT, false),
              new TableColumn("customer", Type.BIGINT, false),
              new TableColumn("quantity", Type.INTEGER, true),
              new TableColumn("note", Type.TEXT, true),
              new TableColumn("due", Type.DATE, true),
              new TableColumn("created", Type.TIMESTAMP, false)),
          createTable(
              "customers",
              new TableColumn("id", Type.BIGINT, false),
              new TableColumn("name", Type.TEXT, true)));

  final StatementAnalyzer analyzer = new StatementAnalyzer(BuiltInFunctions.getRegistry());
  final AnalysisContext context =
      new AnalysisContext(this, List.of("sales"), ZoneOffset.UTC, List.of());
  private final Map<String, View> views = new HashMap<>();
  private long version;

  private static Table createTable(String name, TableColumn... columns) {
    return new Table(
        "sales", "sales", name, List.of(columns), List.of(0), List.of(), new TableHandle());
  }

  void defineView(String name, String definition) {
    defineView(new View("sales", name, definition));
  }

  void defineView(View view) {
    views.put(view.name(), view);
    version++;
  }

  Statement analyze(String text) {
    return analyzer.analyze(new StatementText(text), context);
  }

  PreparedQuery prepareQuery(String text, Type... parameterTypes) {
    return ((Statement.Query)
            analyzer.analyze(
                new StatementText(text), context.withParameterTypes(List.of(parameterTypes))))
        .query();
  }

  QueryTemplate getTemplate(String text) {
    return prepareQuery(text).getTemplate();
  }

  List<Object> bindParameters(String text, Object... clientValues) {
    return prepareQuery(text).bindParameters(Arrays.asList(clientValues), EVALUATION).parameters();
  }

  /** Returns the error of analyzing {@code text}, which must fail. */
  SqlException catchError(String text) {
    SqlException error = Assertions.catchThrowableOfType(SqlException.class, () -> analyze(text));
    Assertions.assertThat(error).as("the error of %.200s", text).isNotNull();
    return error;
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public boolean hasSchema(String schema) {
    return schema.equals("sales");
  }

  @Override
  public @Nullable Table findTable(String schema, String name) {
    return TABLES.stream()
        .filter(table -> hasSchema(schema) && table.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  @Override
  public @Nullable View findView(String schema, String name) {
    return hasSchema(schema) ? views.get(name) : null;
  }
}
