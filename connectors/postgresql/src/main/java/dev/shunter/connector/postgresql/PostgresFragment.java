package dev.shunter.connector.postgresql;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.postgresql.wire.CheckQueue;
import dev.shunter.connector.postgresql.wire.ServerErrorException;
import dev.shunter.connector.postgresql.wire.StatementCheck;
import dev.shunter.connector.postgresql.wire.WireSession;
import dev.shunter.connector.postgresql.wire.WireSession.RunOptions;
import dev.shunter.connector.postgresql.wire.WireSession.WireFragment;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector;
import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A fragment's statement. It is a prepared statement while it is fast. After five executions
 * PostgreSQL may switch such a statement to a plan that ignores its parameters, and that searches
 * key arrays linearly; so a statement that was slow, or has many keys, is planned afresh.
 */
final class PostgresFragment implements WireFragment {

  private static final int MAXIMUM_PREPARED_KEY_COUNT = 128;
  private static final int MINIMUM_RANGE_PAGE_COUNT = 128;
  private static final String PAGE_COUNT_QUERY =
      "SELECT pg_catalog.pg_relation_size($1::regclass)"
          + " / pg_catalog.current_setting('block_size')::int8";

  private final PlanNode plan;
  private final List<PostgresTable> tables;
  private final SqlStatement statement;
  private final String backendName;
  private final DatabaseProfile profile;
  private final StatementRequirements requirements;
  private final Map<Type, Integer> typeOids;
  private final SlowStatementDetector detector;
  private final TimeZoneCheck zoneCheck;
  private final boolean hasPartialGroups;

  /** Whether the last execution was slow, or there was none. Affects speed only. */
  private volatile boolean wasSlow = true;

  /** Created by the first execution, since the planner translates many fragments that never run. */
  private volatile @Nullable StatementCheck check;

  private PostgresFragment(
      String backendName,
      PlanNode plan,
      List<PostgresTable> tables,
      SqlStatement statement,
      DatabaseProfile profile,
      PostgresDialect dialect,
      SlowStatementDetector detector,
      boolean hasPartialGroups) {
    this.hasPartialGroups = hasPartialGroups;
    this.backendName = backendName;
    this.plan = plan;
    this.tables = tables;
    this.statement = statement;
    this.profile = profile;
    this.detector = detector;
    requirements = dialect.getRequirements();
    zoneCheck = new TimeZoneCheck(backendName);
    typeOids = Map.copyOf(dialect.getTypeOids());
  }

  /** Returns null unless the backend can evaluate {@code plan} exactly. */
  static @Nullable PostgresFragment tryCreate(
      String backendName, PlanNode plan, DatabaseProfile profile, SlowStatementDetector detector) {
    return tryCreate(backendName, plan, profile, detector, false);
  }

  private static @Nullable PostgresFragment tryCreate(
      String backendName,
      PlanNode plan,
      DatabaseProfile profile,
      SlowStatementDetector detector,
      boolean hasPartialGroups) {
    List<PostgresTable> tables = PostgresTable.collectHandles(plan);
    PostgresDialect dialect = new PostgresDialect(profile, tables, true, null);
    SqlStatement statement = StatementGenerator.tryGenerate(plan, dialect);
    return statement == null
        ? null
        : new PostgresFragment(
            backendName, plan, tables, statement, profile, dialect, detector, hasPartialGroups);
  }

  @Override
  public String getNativeText() {
    return statement.text();
  }

  @Override
  public boolean isSplittable() {
    return findHeapTable(plan, hasPartialGroups) != null;
  }

  @Override
  public PostgresFragment allowPartialGroups() {
    return isSplittable() || findHeapTable(plan, true) == null
        ? this
        : requireNonNull(tryCreate(backendName, plan, profile, detector, true));
  }

  @Override
  public boolean hasPartialGroups() {
    return hasPartialGroups;
  }

  @Override
  public void executeIn(WireSession session, FragmentArguments arguments, BatchSink sink) {
    try {
      runStatements(session, arguments, sink);
    } catch (SqlException failure) {
      throw failure.getCause() instanceof ServerErrorException error
              && requirements.isVersionError(error)
          ? new PushdownRejectedException(
              backendName,
              "error %s can depend on the version of PostgreSQL".formatted(error.getCode()))
          : failure;
    }
  }

  private void runStatements(WireSession session, FragmentArguments arguments, BatchSink sink) {
    requirements.checkParameters(arguments, backendName);
    List<TimeZoneCheck.ZoneUse> zoneUses = requirements.listZoneUses(arguments);
    zoneCheck.rejectKnownDifferences(zoneUses);
    boolean needsFirstConnection = false;
    boolean needsCustomPlan = false;
    for (PostgresTable handle : tables) {
      needsFirstConnection |= !handle.isStored();
      needsCustomPlan |= handle.definition().hasManyPartitions();
      if (!handle.definition().isSelfContained()) {
        // The check of the partitions needs the statement's snapshot.
        session.requireTransaction();
      }
    }
    WireStatement bound = bindStatement(statement, arguments, null);
    if (!VersionRules.isRepresentable(profile.majorVersion(), bound.parameterValues())) {
      throw new PushdownRejectedException(backendName, "an infinite interval");
    }
    boolean hasManyKeys = countKeys(bound) > MAXIMUM_PREPARED_KEY_COUNT;
    RunOptions options =
        new RunOptions(
            wasSlow || hasManyKeys,
            requirements.isTimeZoneDependent()
                ? formatTimeZone(arguments.context().timeZone())
                : null,
            addZoneChecks(getCheck(), zoneUses),
            needsFirstConnection);
    int splitCount = Math.min(arguments.splitCount(), session.getConnectionCount());
    PostgresTable table =
        splitCount > 1 && !hasManyKeys ? findHeapTable(plan, hasPartialGroups) : null;
    if (table != null) {
      scanRanges(
          session,
          table,
          splitCount,
          arguments,
          new RunOptions(true, options.timeZone(), options.check()),
          sink);
      return;
    }
    List<FragmentArguments> parts =
        splitCount > 1 && isSplittable()
            ? KeyListSplit.splitKeys(plan, arguments, splitCount)
            : List.of();
    if (parts.size() > 1) {
      session.requireTransaction();
      new ParallelScan(session, options, sink)
          .runStatements(
              parts.stream()
                  .map(part -> bindStatement(statement, part, null).withoutPreparation())
                  .toList());
      return;
    }
    long startNanos = System.nanoTime();
    try {
      session.runStatement(
          options.isSlow() || needsCustomPlan ? bound.withoutPreparation() : bound, options, sink);
    } finally {
      wasSlow = detector.recordDuration(System.nanoTime() - startNanos);
    }
  }

  /** Reads one page range of a bare scan. */
  void scanRange(
      WireSession session, PageRange range, FragmentArguments arguments, BatchSink sink) {
    session.runStatement(
        bindRange(range, arguments), new RunOptions(false, null, getCheck()), sink);
  }

  private WireStatement bindRange(PageRange range, FragmentArguments arguments) {
    return bindStatement(generateStatement(true, range), arguments, range).withoutPreparation();
  }

  private StatementCheck addZoneChecks(
      StatementCheck definitions, List<TimeZoneCheck.ZoneUse> uses) {
    return new StatementCheck() {
      @Override
      public void queueEarlyChecks(CheckQueue queue) {
        definitions.queueEarlyChecks(queue);
      }

      @Override
      public void queueChecks(CheckQueue queue) {
        definitions.queueChecks(queue);
        zoneCheck.queueChecks(uses, queue);
      }
    };
  }

  private StatementCheck getCheck() {
    StatementCheck existing = check;
    if (existing == null) {
      existing = new DefinitionCheck(backendName, tables, requirements.getSettingNames());
      check = existing;
    }
    return existing;
  }

  /** Reads disjoint ranges of the table's pages concurrently, on one exported snapshot. */
  private void scanRanges(
      WireSession session,
      PostgresTable table,
      int splitCount,
      FragmentArguments arguments,
      RunOptions options,
      BatchSink sink) {
    session.requireTransaction();
    RowCollector rows = new RowCollector();
    session.runStatement(
        new WireStatement(
            PAGE_COUNT_QUERY,
            List.of(Type.TEXT),
            List.of(table.definition().sqlName()),
            List.of(Type.BIGINT),
            true),
        options,
        rows);
    long pageCount = rows.getRows().getFirst().getLong(0);
    int rangeCount = Math.clamp(pageCount / MINIMUM_RANGE_PAGE_COUNT, 1, splitCount);
    List<WireStatement> ranges = new ArrayList<>();
    for (int index = 0; index < rangeCount; index++) {
      PageRange range =
          new PageRange(
              pageCount * index / rangeCount,
              index == rangeCount - 1 ? null : pageCount * (index + 1) / rangeCount);
      ranges.add(bindRange(range, arguments));
    }
    new ParallelScan(session, options, sink).runStatements(ranges);
  }

  private WireStatement bindStatement(
      SqlStatement preferred, FragmentArguments arguments, @Nullable PageRange range) {
    try {
      return WireStatement.bindStatement(preferred, arguments).withTypeOids(typeOids);
    } catch (UnsupportedPushdownException _) {
      return WireStatement.bindStatement(generateStatement(false, range), arguments)
          .withTypeOids(typeOids);
    }
  }

  private SqlStatement generateStatement(boolean isKeyNarrowed, @Nullable PageRange range) {
    return requireNonNull(
        StatementGenerator.tryGenerate(
            plan, new PostgresDialect(profile, tables, isKeyNarrowed, range)));
  }

  private static long countKeys(WireStatement bound) {
    long keyCount = 0;
    for (Object value : bound.parameterValues()) {
      keyCount += value instanceof List<?> keys ? keys.size() : 0;
    }
    return keyCount;
  }

  /**
   * Returns the table of a fragment that only filters and projects an ordinary table, and then
   * aggregates it if {@code allowsAggregate}.
   */
  private static @Nullable PostgresTable findHeapTable(PlanNode node, boolean allowsAggregate) {
    return switch (node) {
      case PlanNode.Filter filter -> findHeapTable(filter.input(), false);
      case PlanNode.Project project -> findHeapTable(project.input(), allowsAggregate);
      case PlanNode.Aggregate aggregate when allowsAggregate ->
          findHeapTable(aggregate.input(), false);
      case PlanNode.Scan scan
          when scan.table().handle() instanceof PostgresTable table
              && table.definition().hasSystemColumns()
              && PostgresTable.HEAP_KINDS.contains(table.sqlTable().kind()) ->
          table;
      default -> null;
    };
  }

  /** PostgreSQL reads a fixed offset as POSIX does, with positive values west of Greenwich. */
  private static String formatTimeZone(ZoneId zone) {
    if (!(zone instanceof ZoneOffset offset)) {
      return zone.getId();
    }
    return offset.getTotalSeconds() == 0
        ? "UTC"
        : "<" + offset.getId() + ">" + ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds());
  }
}
