package dev.shunter.connector.clickhouse.copy;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.CutReader;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.connector.BarrierRequest;
import dev.shunter.core.connector.CopySource.Scope;
import dev.shunter.core.connector.TableState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Reads one barrier: the definitions, then the parts, then for joint scopes the server's counters.
 * Grants and row policies need no order, so a spare connection checks them meanwhile. Used once.
 */
public final class BarrierReader {
  /** One for each connection, since the statements of a reader run in turn. */
  public record Readers(TokenReader parts, TokenReader access) {}

  private final ClickHouseClient client;
  private final Readers readers;
  private final BarrierRequest request;
  private final Map<Scope, TrackedTable> tables;
  private final Set<TrackedTable> outdatedTables = new HashSet<>();
  private final Map<Source.Tracked, ChangeToken> tokens = new HashMap<>();
  private boolean isAccessChecked;

  public BarrierReader(
      ClickHouseClient client,
      Readers readers,
      BarrierRequest request,
      Map<Scope, TrackedTable> tables) {
    this.client = client;
    this.readers = readers;
    this.request = request;
    this.tables = tables;
  }

  public Map<Scope, TableState> readStates() {
    request.spareConnections().borrowConnections(1, this::runStatements);
    return findStates();
  }

  private void runStatements(int spareCount) {
    if (spareCount == 0) {
      // The access is then checked before each reading of the parts.
      recordAccessCheck(List.of());
      readParts(TrackedTable::listCatalogSources);
    } else {
      List<Runnable> tasks =
          List.of(() -> readParts(table -> List.of(table.getDefinition())), this::checkAccess);
      ParallelTasks.runTasks(2, 2, () -> {}, index -> tasks.get(index).run());
    }
  }

  private void checkAccess() {
    recordAccessCheck(
        TrackedTable.findOutdatedTables(
            tables.values(), TrackedTable::listAccessSources, readers.access, createRunner()));
  }

  private void readParts(Function<TrackedTable, List<Source.Tracked>> catalogSources) {
    QueryRunner runner = createRunner();
    Runnable catalogCheck =
        () ->
            addOutdatedTables(
                TrackedTable.findOutdatedTables(
                    tables.values(), catalogSources, readers.parts, runner));
    Supplier<Map<Source.Tracked, ChangeToken>> listing =
        () -> addTokens(readers.parts.readTokens(collectParts(request.scopes()), runner));
    Set<Source.Tracked> jointSources = collectParts(request.jointScopes());
    if (jointSources.size() > 1) {
      addTokens(
          new CutReader(client, readers.parts)
              .readCut(jointSources, catalogCheck, listing, runner));
    } else {
      catalogCheck.run();
      var _ = listing.get();
    }
  }

  private synchronized void addOutdatedTables(List<TrackedTable> added) {
    outdatedTables.addAll(added);
  }

  private synchronized void recordAccessCheck(List<TrackedTable> inaccessibleTables) {
    addOutdatedTables(inaccessibleTables);
    isAccessChecked = true;
    request.earlyStates().accept(findStates());
  }

  private synchronized Map<Source.Tracked, ChangeToken> addTokens(
      Map<Source.Tracked, ChangeToken> added) {
    tokens.putAll(added);
    if (isAccessChecked) {
      request.earlyStates().accept(findStates());
    }
    return added;
  }

  private synchronized Map<Scope, TableState> findStates() {
    Map<Scope, TableState> states = TrackedTable.findStates(tables, tokens);
    states.keySet().removeIf(scope -> outdatedTables.contains(tables.get(scope)));
    return states;
  }

  private QueryRunner createRunner() {
    return QueryRunner.createUnattended(client, request.deadlineNanos());
  }

  private Set<Source.Tracked> collectParts(Set<Scope> scopes) {
    return scopes.stream()
        .map(tables::get)
        .filter(Objects::nonNull)
        .map(TrackedTable::getParts)
        .collect(Collectors.toSet());
  }
}
