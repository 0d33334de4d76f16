package dev.shunter.tables;

import dev.shunter.access.view.SessionViews;
import dev.shunter.core.catalog.View;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and changes materialized views. The caller runs their queries. */
public final class MaterializedViews {
  private static final Duration MINIMUM_REFRESH_INTERVAL = Duration.ofSeconds(1);

  private final TableSession session;
  private final SessionTables tables;
  private final TableLookup lookup;

  public MaterializedViews(TableSession session) {
    this.session = session;
    tables = session.getTables();
    lookup = new TableLookup(session);
  }

  /**
   * Creates a view without rows, and returns its name, or null if it exists and may do so.
   *
   * @param definition returns the query as an ordinary view, with its columns
   */
  public Statement.@Nullable ViewName createView(
      TableCommand.CreateMaterializedView command,
      Supplier<Map.Entry<View, List<ResultColumn>>> definition) {
    DefinitionCommands commands = new DefinitionCommands(session);
    if (!(commands.startDefinition(command.header()) instanceof TableDefinition empty)) {
      return null;
    }
    Map.Entry<View, List<ResultColumn>> query = definition.get();
    if (empty.isTemporary()
        || SessionViews.streamDependencies(query.getKey()).anyMatch(SessionViews::isTemporary)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "materialized views must not use temporary objects");
    }
    tables.putTable(
        new CreatedTable(
            empty.withQuery(
                commands.defineColumns(empty, List.of(), query.getValue()).definition().columns(),
                new Materialization(
                    query.getKey().definition(),
                    Objects.requireNonNull(query.getKey().creation()),
                    parseInterval(command.refreshInterval()),
                    false))));
    return new Statement.ViewName(empty.name().schema(), empty.name().name());
  }

  /**
   * Replaces the rows, and returns their number.
   *
   * @param execution runs a temporary view as its owner
   */
  public long refreshView(
      TableCommand.Refresh command, Function<View, StatementResult.Rows> execution) {
    CreatedTable table = lookup.requireTable(command.name(), "REFRESH MATERIALIZED VIEW");
    TableDefinition definition = table.definition();
    Materialization query = Objects.requireNonNull(definition.materialization());
    CreatedTable emptied = table.withSegments(List.of());
    if (!command.hasData()) {
      tables.putTable(
          emptied.withDefinition(
              definition.withQuery(definition.columns(), query.withPopulated(false))));
      return 0;
    }
    StatementResult.Rows result =
        execution.apply(
            new View(
                View.TEMPORARY_SCHEMA,
                definition.id(),
                query.queryText(),
                query.creation().withOwner(definition.owner())));
    try (BatchSource rows = result.rows()) {
      // A backend may have changed the type of a column.
      List<TableDefinition.ColumnDefinition> columns =
          new DefinitionCommands(session)
              .defineColumns(definition.withQuery(List.of(), query), List.of(), result.columns())
              .definition()
              .columns();
      new RowCommands(session)
          .appendRows(
              emptied.withDefinition(definition.withQuery(columns, query.withPopulated(true))),
              sink -> rows.readBatches().forEachRemaining(sink::accept));
      return rows.getRowCount();
    }
  }

  public void setRefreshInterval(TableCommand.SetRefreshInterval command) {
    if (lookup.findTable(command.name(), "ALTER MATERIALIZED VIEW", command.isMissingAllowed())
        instanceof CreatedTable table) {
      TableDefinition definition = table.definition();
      Materialization query = Objects.requireNonNull(definition.materialization());
      tables.putTable(
          table.withDefinition(
              definition.withQuery(
                  definition.columns(),
                  query.withInterval(parseInterval(command.refreshInterval())))));
    }
  }

  /** Returns the other materialized views that name one of {@code names}. */
  public Stream<RelationName> streamDependents(Set<RelationName> names) {
    return tables.listDefinitions().stream()
        .filter(
            table ->
                table.materialization() instanceof Materialization query
                    && !names.contains(table.name())
                    && query.creation().dependencies().stream()
                        .anyMatch(
                            each -> names.contains(new RelationName(each.schema(), each.name()))))
        .map(TableDefinition::name);
  }

  /**
   * Replaces the query of the materialized view {@code name} by an equivalent one, whoever owns it.
   */
  public void rewriteQuery(RelationName name, UnaryOperator<View> rewrite) {
    for (TableDefinition definition : tables.listDefinitions()) {
      if (definition.name().equals(name)
          && definition.materialization() instanceof Materialization query) {
        CreatedTable table = tables.requireTable(definition);
        View view = rewrite.apply(Objects.requireNonNull(table.createHandle().findQuery()));
        Materialization rewritten =
            new Materialization(
                view.definition(),
                Objects.requireNonNull(view.creation()),
                query.refreshInterval(),
                query.isPopulated());
        tables.putTable(
            table.withDefinition(definition.withQuery(definition.columns(), rewritten)));
      }
    }
  }

  /** Drops the materialized views among {@code names} for CASCADE, whoever owns them. */
  public void dropViews(List<RelationName> names) {
    for (TableDefinition table : tables.listDefinitions()) {
      if (table.materialization() != null && names.contains(table.name())) {
        tables.removeTable(tables.requireTable(table));
      }
    }
  }

  private static Duration parseInterval(@Nullable String text) {
    if (text == null) {
      return Duration.ZERO;
    }
    Interval value = (Interval) TextCodec.parse(Type.INTERVAL, text, ZoneOffset.UTC);
    Duration interval =
        Duration.ofDays(30L * value.months() + value.days())
            .plus(value.microseconds(), ChronoUnit.MICROS);
    if (interval.compareTo(MINIMUM_REFRESH_INTERVAL) < 0 || interval.toDays() > 366) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "refresh_interval must be from 1 second to 1 year, but is \"" + text + "\"");
    }
    return interval;
  }
}
