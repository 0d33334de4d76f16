package dev.shunter.connector.clickhouse;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.copy.TrackedTable;
import dev.shunter.connector.clickhouse.dialect.ClickHouseDialect;
import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.dialect.ScanTranslator;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.PartReplacedException;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.pruning.FilteredScan;
import dev.shunter.connector.clickhouse.pruning.KeyLookup;
import dev.shunter.connector.clickhouse.pruning.ZoneMapCache;
import dev.shunter.connector.clickhouse.snapshot.Pin;
import dev.shunter.connector.clickhouse.snapshot.SessionSnapshot;
import dev.shunter.connector.clickhouse.snapshot.SessionSnapshot.Read;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The statements of one attempt in ClickHouse. */
final class ClickHouseSession implements StateSession {
  /** After a cancellation, nothing else ends the verification. */
  private static final long VERIFICATION_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A statement notices a replaced part before it reads rows, so a repetition costs little. */
  private static final int MAXIMUM_EXECUTION_COUNT = 20;

  /** One execution of a fragment, with the look-ups that a zone map does and does not narrow. */
  private record Request(
      PlanNode plan,
      FragmentArguments arguments,
      List<FilteredScan> scans,
      List<KeyLookup> mappedLookups,
      List<KeyLookup> unmappedLookups) {}

  private final ClickHouseClient client;

  private final ZoneMapCache zoneMaps;
  private final ServerSettings settings;
  private final boolean isMultiStatement;
  private final QueryRunner runner;
  private final SessionSnapshot snapshot;
  private final Set<TableName> sourceNames = ConcurrentHashMap.newKeySet();

  /** The tables whose copies the query may read, as long as their definitions are current. */
  private final Map<Table, TrackedTable> copiedTables;

  ClickHouseSession(
      ClickHouseClient client,
      TokenReader tokenReader,
      ZoneMapCache zoneMaps,
      SessionOptions options,
      Map<Table, TrackedTable> tables) {
    this.client = client;

    this.zoneMaps = zoneMaps;
    settings = client.getSettings();
    isMultiStatement = options.isMultiStatement() || !tables.isEmpty();
    runner = new QueryRunner(client, options.connectionCount(), options.deadlineNanos());
    copiedTables = new ConcurrentHashMap<>(tables);
    snapshot =
        new SessionSnapshot(
            client,
            tokenReader,
            () ->
                copiedTables
                    .values()
                    .removeAll(
                        TrackedTable.findOutdatedTables(
                            copiedTables.values(), tokenReader, runner)));
    tables.values().forEach(table -> snapshot.expectSource(table.getParts()));
    options.plannedFragments().forEach(fragment -> expectSources(FilteredScan.listScans(fragment)));
  }

  @Override
  public void executeFragment(
      PreparedFragment prepared, FragmentArguments arguments, BatchSink sink) {
    if (prepared instanceof NativeFragment fragment) {
      NativeStatements.runQuery(runner, fragment, arguments, sink);
    } else {
      reportSchemaChange(() -> runFragment(prepared, arguments, sink));
    }
  }

  /** A discovery reads the shards of only some tables, unless a query has met a change. */
  private void reportSchemaChange(Runnable action) {
    try {
      action.run();
    } catch (SqlException exception) {
      if (exception.getState() == SqlState.SERIALIZATION_FAILURE
          && !(exception instanceof SnapshotChangedException)) {
        sourceNames.forEach(name -> client.addOutdatedRelation(name.formatSql()));
      }
      throw exception;
    }
  }

  private void runFragment(PreparedFragment prepared, FragmentArguments arguments, BatchSink sink) {
    if (prepared instanceof ProbeFragment probe) {
      runProbe(probe, arguments, sink);
      return;
    }
    PlanNode plan = ((ClickHouseFragment) prepared).plan();
    if (!settings.allowsPushdown() && !(plan instanceof Scan)) {
      throw new PushdownRejectedException(
          client.getBackendName(), "the user's settings change the semantics of SQL");
    }
    List<FilteredScan> scans = FilteredScan.listScans(plan);
    requireOneDatabase(scans);
    expectSources(scans);
    List<Read> reads = listReads(scans);
    Map<Boolean, List<KeyLookup>> lookups =
        scans.stream()
            .flatMap(scan -> KeyLookup.findLookups(scan, arguments.context()).stream())
            .collect(Collectors.partitioningBy(this::tryUseZoneMap));
    Request request =
        new Request(
            plan,
            arguments,
            scans,
            requireNonNull(lookups.get(true)),
            requireNonNull(lookups.get(false)));
    if (!isMultiStatement
        && request.mappedLookups.isEmpty()
        && reads.size() <= 1
        && reads.stream()
            .allMatch(
                read ->
                    read.source().isAtomic()
                        && !(read.source() instanceof Source.Versioned && readsShards(scans)))) {
      snapshot.registerUnpinnedStatement(runner);
      runStatement(request, Map.of(), sink);
      return;
    }
    AtomicBoolean hasRows = new AtomicBoolean();
    for (int executionCount = 1; ; executionCount++) {
      try {
        Map<Source, Pin> pins = snapshot.registerReads(reads, !isMultiStatement, runner);
        runStatement(
            request,
            pins,
            batch -> {
              hasRows.set(true);
              sink.accept(batch);
            });
        snapshot.confirmShardReads(reads, pins, runner);
        return;
      } catch (PartReplacedException _) {
        if (hasRows.get() || executionCount == MAXIMUM_EXECUTION_COUNT) {
          throw snapshot.createConflict();
        }
        snapshot.renewPins(reads, runner);
      }
    }
  }

  @Override
  public void verifySnapshot() {
    QueryRunner verifier =
        runner.isCancelled()
            ? QueryRunner.createUnattended(client, System.nanoTime() + VERIFICATION_TIMEOUT_NANOS)
            : runner;
    reportSchemaChange(() -> snapshot.verifyReads(verifier));
  }

  @Override
  public Map<Table, TableState> readStates() {
    verifySnapshot();
    return TrackedTable.findStates(copiedTables, snapshot.getVerifiedCut());
  }

  @Override
  public void cancel() {
    runner.cancel();
  }

  @Override
  public void close() {
    runner.cancel();
  }

  /** Returns a value that is equal for executions with the same result in one snapshot. */
  Object identifyStatement(PreparedFragment fragment, FragmentArguments arguments) {
    ClickHouseDialect dialect =
        new ClickHouseDialect(arguments, new ScanTranslator(settings, Map.of()));
    SqlStatement statement =
        StatementGenerator.generateOrReject(
            ((ClickHouseFragment) fragment).plan(), dialect, client.getBackendName());
    return List.of(
        dialect.completeStatement(statement),
        statement.resultTypes(),
        dialect.getExternalTables().stream()
            .map(
                table ->
                    List.of(
                        table.structure(),
                        ByteBuffer.wrap(table.content().getArray(), 0, table.content().size())))
            .toList());
  }

  private void requireOneDatabase(List<FilteredScan> scans) {
    long databaseCount =
        scans.stream()
            .map(scan -> ClickHouseTable.getSqlTable(scan.scan().table()).sqlName())
            .map(client.getDatabaseChoice()::needsDefaultDatabase)
            .distinct()
            .count();
    if (databaseCount > 1) {
      throw new PushdownRejectedException(
          client.getBackendName(),
          "its relations resolve unqualified names in different databases");
    }
  }

  private boolean tryUseZoneMap(KeyLookup lookup) {
    return zoneMaps.isNarrowed(lookup)
        && !settings.appliesPendingMutations()
        && snapshot.tryAssumeDefinition(
            ClickHouseTable.getHandle(lookup.scan().table()).getStoredColumns(), runner);
  }

  private void expectSources(List<FilteredScan> scans) {
    streamSources(scans).forEach(access -> snapshot.expectSource(access.source()));
    for (SourceAccess access : streamSources(scans).toList()) {
      sourceNames.add(access.source().name());
      if (access.source() instanceof Source.ShardLayouts shards) {
        runner.watchShards(shards.probe());
      } else if (access.source() instanceof Source.CalledShards shards) {
        runner.watchShards(shards.probe());
      }
    }
    for (FilteredScan filteredScan : scans) {
      Scan scan = filteredScan.scan();
      ClickHouseTable handle = ClickHouseTable.getHandle(scan.table());
      if (handle.verifiesColumns()
          || Set.copyOf(scan.columnIndexes()).size() == scan.table().columns().size()) {
        snapshot.expectSource(handle.columnDefinition());
      }
    }
  }

  private List<Read> listReads(List<FilteredScan> scans) {
    List<Read> reads = new ArrayList<>();
    Set<Read> sharedReads = new HashSet<>();
    for (FilteredScan scan : scans) {
      // Another system or an unknown engine need not give two scans of a statement the same state.
      sharedReads.removeIf(read -> !(read.source() instanceof Source.Tracked));
      for (SourceAccess access : ClickHouseTable.getHandle(scan.scan().table()).sources()) {
        if (access.source() instanceof Source.Assumption
            || access.source() instanceof Source.Exchangeable
            || access.source() instanceof Source.CalledShards
            || access.source() instanceof Source.UnlistedPolicy) {
          continue;
        }
        Read read = new Read(access.source(), ScanTranslator.findRestriction(access, settings));
        if (!settings.isStorageSnapshotShared() || (access.isBelowDefiner() && read.isPinned())) {
          // Each scan then sees its own state, and a view can scan a table several times.
          reads.addAll(
              Collections.nCopies(access.route() == SourceAccess.Route.DIRECT ? 1 : 2, read));
        } else if (sharedReads.add(read)) {
          reads.add(read);
        }
      }
    }
    return reads;
  }

  private static boolean readsShards(List<FilteredScan> scans) {
    return streamSources(scans).anyMatch(access -> access.source() instanceof Source.ShardLayouts);
  }

  private static Stream<SourceAccess> streamSources(List<FilteredScan> scans) {
    return scans.stream()
        .flatMap(scan -> ClickHouseTable.getHandle(scan.scan().table()).sources().stream());
  }

  private void runProbe(ProbeFragment probe, FragmentArguments arguments, BatchSink sink) {
    var rowCount = runner.queryRows(probe.rowCountQuery(), Type.BIGINT).getFirst();
    if (probe.sampledScan() instanceof Scan scan) {
      ScanTranslator translator = new ScanTranslator(settings, Map.of());
      translator.setSampleCondition(probe.formatSampleCondition(rowCount.getLong(0)));
      ClickHouseDialect.runPlan(scan, arguments, translator, runner, sink);
    } else {
      sink.accept(rowCount.batch());
    }
  }

  private void runStatement(Request request, Map<Source, Pin> pins, BatchSink sink) {

    FragmentArguments arguments = request.arguments;
    ScanTranslator translator = new ScanTranslator(settings, pins);
    if (arguments.splitCount() == 1 && request.scans.size() == 1 && arguments.tables().isEmpty()) {
      translator.addSettings(settings.listSmallScanSettings());
    }
    for (FilteredScan scan : request.scans) {
      scan.addTemporalRanges(arguments.context(), translator);
      scan.addKeyComparisons(arguments.context(), translator);
    }
    List<KeyLookup> unmappedLookups =
        new ArrayList<>(request.mappedLookups.isEmpty() ? request.unmappedLookups : List.of());
    for (KeyLookup lookup : request.mappedLookups) {
      if (zoneMaps.findKeyRanges(
                  lookup, requireNonNull(pins.get(lookup.getSource())).token(), runner)
              instanceof List<KeyRange> ranges
          && FilteredScan.canPrune(lookup.scan().table(), lookup.getKeyIndex(), ranges)) {
        translator.addKeyRanges(lookup.scan(), lookup.getKeyIndex(), ranges);
      } else {
        unmappedLookups.add(lookup);
      }
    }
    long startNanos = System.nanoTime();
    ClickHouseDialect.runPlan(request.plan, arguments, translator, runner, sink);
    long elapsedNanos = System.nanoTime() - startNanos;
    unmappedLookups.forEach(lookup -> zoneMaps.recordScan(lookup, elapsedNanos));
  }
}
