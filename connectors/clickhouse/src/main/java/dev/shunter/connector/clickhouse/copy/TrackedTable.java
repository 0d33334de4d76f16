package dev.shunter.connector.clickhouse.copy;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.connector.ValueDigest;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A MergeTree table whose parts and definition determine its rows. Thread-safe. */
public final class TrackedTable {
  private record KnownState(ChangeToken token, TableState state) {}

  private final ChangeTracking.Coarse tracking;
  private final Source.ListedParts parts;
  private final Source.Definition definition;
  private final List<Source.Tracked> policies;
  private final Source.Grant grant;
  private final InsertNumbers insertNumbers = new InsertNumbers();
  private volatile @Nullable KnownState latestState;

  private TrackedTable(Table table, Source.ListedParts parts) {
    ClickHouseTable handle = ClickHouseTable.getHandle(table);
    this.parts = parts;
    tracking = handle.isFinal() ? ChangeTracking.Coarse.VERSION : ChangeTracking.Coarse.PARTS;
    definition = handle.getStoredColumns();
    policies =
        List.of(
            new Source.RowPolicies(parts.name(), "", false),
            new Source.RowPolicies(new TableName(parts.name().database(), ""), "", false));
    grant =
        new Source.Grant(parts.name(), table.columns().stream().map(TableColumn::name).toList());
  }

  /** Returns null if the rows of {@code table} can depend on anything else. */
  public static @Nullable TrackedTable tryCreate(Table table) {
    ClickHouseTable handle = ClickHouseTable.getHandle(table);
    // Under FINAL, a Graphite table rolls its rows up by their present age.
    boolean isDeterministic =
        handle.isFinal()
            ? handle.isStored() && !handle.sqlTable().kind().contains("Graphite")
            : handle.findReadGuarantees() != null;
    return isDeterministic
            && handle.sources().getFirst()
                instanceof SourceAccess(Source.ListedParts parts, var route, _)
            && route == SourceAccess.Route.DIRECT
            && parts.name().equals(parts.storage())
        ? new TrackedTable(table, parts)
        : null;
  }

  /**
   * Returns those {@code tables} that have another definition, an unfinished ALTER, a row policy, a
   * table filter or a column that the user may not read. Their parts must be read afterwards, so
   * that an ALTER which ends meanwhile shows in one of the two readings.
   */
  public static List<TrackedTable> findOutdatedTables(
      Collection<TrackedTable> tables, TokenReader reader, QueryRunner runner) {
    return findOutdatedTables(tables, TrackedTable::listCatalogSources, reader, runner);
  }

  /** Returns those {@code tables} whose {@code checkedSources} differ from their discovery. */
  static List<TrackedTable> findOutdatedTables(
      Collection<TrackedTable> tables,
      Function<TrackedTable, List<Source.Tracked>> checkedSources,
      TokenReader reader,
      QueryRunner runner) {
    Set<Source.Tracked> sources = new HashSet<>();
    tables.forEach(table -> sources.addAll(checkedSources.apply(table)));
    try {
      Map<Source.Tracked, ChangeToken> tokens = reader.readTokens(sources, runner);
      return tables.stream()
          .filter(table -> !areSatisfied(checkedSources.apply(table), tokens))
          .toList();
    } catch (SqlException error) {
      if (error.getState() != SqlState.INSUFFICIENT_PRIVILEGE
          && error.getState() != SqlState.SERIALIZATION_FAILURE) {
        throw error;
      }
      return tables.size() == 1
          ? List.copyOf(tables)
          : tables.stream()
              .flatMap(
                  table ->
                      findOutdatedTables(List.of(table), checkedSources, reader, runner).stream())
              .toList();
    }
  }

  /** Returns the state of each of {@code tables} that has one under {@code tokens}. */
  public static <K> Map<K, TableState> findStates(
      Map<K, TrackedTable> tables, Map<Source.Tracked, ChangeToken> tokens) {
    Map<K, TableState> states = new HashMap<>();
    tables.forEach(
        (key, table) -> {
          if (table.findState(tokens) instanceof TableState state) {
            states.put(key, state);
          }
        });
    return states;
  }

  public ChangeTracking getTracking() {
    return tracking;
  }

  public Source.Tracked getParts() {
    return parts;
  }

  Source.Definition getDefinition() {
    return definition;
  }

  /**
   * Returns null if {@code tokens} lack the table's parts, or if a lightweight update patches its
   * parts.
   */
  @Nullable TableState findState(Map<Source.Tracked, ChangeToken> tokens) {
    if (!(tokens.get(parts) instanceof ChangeToken token) || token.equals(ChangeToken.UNLISTED)) {
      return null;
    }
    if (latestState instanceof KnownState known && known.token.equals(token)) {
      return known.state;
    }
    if (token.parts().stream().anyMatch(Part::isPatch)) {
      return null;
    }
    TableState state =
        switch (tracking) {
          case PARTS ->
              new TableState.Parts(
                  token.parts().stream()
                      .map(part -> new StoredPart(token.revision(), definition.fingerprint(), part))
                      .collect(Collectors.toUnmodifiableSet()));
          case VERSION ->
              new TableState.Version(
                  ValueDigest.computeDigest(List.of(definition.fingerprint(), token)));
        };
    latestState = new KnownState(token, state);
    return state;
  }

  InsertNumbers getInsertNumbers() {
    return insertNumbers;
  }

  boolean isPlain() {
    return parts.isPlain();
  }

  boolean hasRowPolicy(TokenReader reader, QueryRunner runner) {
    return reader.readTokens(policies, runner).values().stream()
        .anyMatch(token -> !token.revision().isEmpty());
  }

  List<Source.Tracked> listAccessSources() {
    return Stream.concat(policies.stream(), Stream.of(Source.PlainProfile.INSTANCE, grant))
        .toList();
  }

  List<Source.Tracked> listCatalogSources() {
    return Stream.concat(Stream.of(definition), listAccessSources().stream()).toList();
  }

  private static boolean areSatisfied(
      List<Source.Tracked> sources, Map<Source.Tracked, ChangeToken> tokens) {
    return sources.stream()
        .allMatch(
            source ->
                !(source instanceof Source.Assumption assumption)
                    || assumption.isSatisfiedBy(requireNonNull(tokens.get(source))));
  }
}
