package dev.shunter.connector.clickhouse;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.ZoneMapCache.ValidMap;
import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.dialect.ClickHouseDialect;
import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.dialect.ScanTranslator;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.PartReplacedException;
import dev.shunter.connector.clickhouse.http.Query;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Pin;
import dev.shunter.connector.clickhouse.snapshot.SessionSnapshot;
import dev.shunter.connector.clickhouse.snapshot.SessionSnapshot.Read;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PreparedFragment;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.vector.BatchSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** The statements of one attempt in ClickHouse. */
final class ClickHouseSession implements BackendSession {
  /** After a cancellation, nothing else ends the verification. */
  private static final long VERIFICATION_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A statement notices a replaced part before it reads rows, so a repetition costs little. */
  private static final int MAXIMUM_EXECUTION_COUNT = 20;

  private final ClickHouseClient client;
  private final TokenReader tokenReader;
  private final ZoneMapCache zoneMaps;
  private final ServerSettings settings;
  private final boolean isMultiStatement;
  private final QueryRunner runner;
  private final SessionSnapshot snapshot;
  private final List<ValidMap> usedMaps = new CopyOnWriteArrayList<>();

  ClickHouseSession(
      ClickHouseClient client,
      TokenReader tokenReader,
      ZoneMapCache zoneMaps,
      SessionOptions options) {
    this.client = client;
    this.tokenReader = tokenReader;
    this.zoneMaps = zoneMaps;
    settings = client.getSettings();
    isMultiStatement = options.isMultiStatement();
    runner = new QueryRunner(client, options.connectionCount(), options.deadlineNanos());
    snapshot = new SessionSnapshot(client.getBackendName(), tokenReader);
    options.plannedFragments().forEach(fragment -> expectSources(FilteredScan.listScans(fragment)));
  }

  @Override
  public void executeFragment(
      PreparedFragment prepared, FragmentArguments arguments, BatchSink sink) {
    PlanNode plan = ((ClickHouseFragment) prepared).plan();
    if (!settings.allowsPushdown() && !(plan instanceof Scan)) {
      throw new PushdownRejectedException(
          client.getBackendName(), "the user's settings change the semantics of SQL");
    }
    List<FilteredScan> scans = FilteredScan.listScans(plan);
    expectSources(scans);
    List<Read> reads = listReads(scans);
    if (!isMultiStatement
        && reads.size() <= 1
        && reads.stream().allMatch(read -> read.source().isAtomic())) {
      runStatement(plan, scans, Map.of(), arguments, sink);
      return;
    }
    AtomicBoolean hasRows = new AtomicBoolean();
    for (int executionCount = 1; ; executionCount++) {
      try {
        runStatement(
            plan,
            scans,
            snapshot.registerReads(reads, runner),
            arguments,
            batch -> {
              hasRows.set(true);
              sink.accept(batch);
            });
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
    snapshot.verifyReads(verifier);
    Map<Source.Tracked, ChangeToken> tokens =
        tokenReader.readTokens(usedMaps.stream().map(ValidMap::source).toList(), verifier);
    if (!usedMaps.stream()
        .allMatch(map -> requireNonNull(tokens.get(map.source())).hasSameRows(map.token()))) {
      throw snapshot.createConflict();
    }
  }

  @Override
  public void cancel() {
    runner.cancel();
  }

  @Override
  public void close() {
    runner.cancel();
  }

  private void expectSources(List<FilteredScan> scans) {
    streamSources(scans).forEach(access -> snapshot.expectSource(access.source()));
  }

  private List<Read> listReads(List<FilteredScan> scans) {
    Stream<SourceAccess> accesses =
        streamSources(scans).filter(access -> !(access.source() instanceof Source.Definition));
    if (settings.isStorageSnapshotShared()) {
      return accesses.map(this::createRead).distinct().toList();
    }
    // Each scan then sees its own state, and a view can scan a table several times.
    return accesses
        .flatMap(
            access ->
                Collections.nCopies(
                    access.route() == SourceAccess.Route.DIRECT ? 1 : 2, createRead(access))
                    .stream())
        .toList();
  }

  private Read createRead(SourceAccess access) {
    return new Read(access.source(), ScanTranslator.isPinnable(access, settings));
  }

  private static Stream<SourceAccess> streamSources(List<FilteredScan> scans) {
    return scans.stream()
        .flatMap(scan -> ClickHouseTable.getHandle(scan.scan().table()).sources().stream());
  }

  private void runStatement(
      PlanNode plan,
      List<FilteredScan> scans,
      Map<Source, Pin> pins,
      FragmentArguments arguments,
      BatchSink sink) {
    ScanTranslator translator = new ScanTranslator(settings, pins);
    List<KeyLookup> unmappedLookups = new ArrayList<>(0);
    for (FilteredScan scan : scans) {
      if (scans.stream().filter(other -> other.scan().equals(scan.scan())).count() > 1) {
        continue;
      }
      scan.addKeyOperandRanges(arguments.context(), translator);
      if (KeyLookup.findLookup(scan) instanceof KeyLookup lookup) {
        ValidMap validMap = zoneMaps.findMap(lookup);
        if (validMap == null) {
          unmappedLookups.add(lookup);
        } else if (validMap.map().findKeyRanges(lookup.readValues(arguments.context()))
            instanceof List<KeyRange> ranges) {
          translator.addKeyRanges(lookup.scan(), lookup.getKeyIndex(), ranges);
          usedMaps.add(validMap);
        }
      }
    }
    ClickHouseDialect dialect = new ClickHouseDialect(arguments, translator);
    SqlStatement statement =
        StatementGenerator.generateOrReject(plan, dialect, client.getBackendName());
    long startNanos = System.nanoTime();
    runner.runQuery(
        new Query(
            statement.text() + translator.formatSettingsClause(),
            dialect.getExternalTables(),
            statement.resultTypes(),
            arguments.splitCount(),
            !(plan instanceof Scan)),
        statement.adaptSink(sink));
    long elapsedNanos = System.nanoTime() - startNanos;
    unmappedLookups.forEach(lookup -> zoneMaps.recordScan(lookup, elapsedNanos));
  }
}
