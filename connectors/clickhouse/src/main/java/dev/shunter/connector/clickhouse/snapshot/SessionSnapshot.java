package dev.shunter.connector.clickhouse.snapshot;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.http.ServerErrorException;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.clickhouse.snapshot.Source.Tracked;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the statements of a session one state of all their sources, which ClickHouse has only for
 * one table in one statement. The session first finds a cut: tokens that were all current at one
 * moment. Statements are pinned to the cut where possible, and a final reading of the tokens shows
 * whether the pins held and the other sources stayed unchanged. journal/clickhouse-snapshot-cuts.md
 * has the argument. Thread-safe.
 */
public final class SessionSnapshot {

  static final String REMEDY =
      "insert in larger batches, declare version_columns for append-only tables, list a DIRECT or CACHE dictionary in external_tables, or give a ClickHouse user with readonly = 1 the setting readonly = 2";
  static final String OTHER_STATEMENTS =
      "statements other than SELECT and INSERT, mutations or merges";

  public static final String CONFLICT_HINT = "To avoid this error, " + REMEDY + ".";

  /** How a statement restricts a source to the cut. */
  public enum Restriction {
    NONE,
    /** The scan has the pin's condition. */
    FILTER,
    /** A subquery with the scan's storage snapshot checks the parts. */
    ASSERTION,
    /** A subquery checks the parts before the scan, which can still see a later insert. */
    EARLY_ASSERTION
  }

  /** One statement's read of a source. */
  public record Read(Source source, Restriction restriction) {
    public boolean isPinned() {
      return restriction != Restriction.NONE;
    }

    /** Tests whether the snapshot can be the moment of this read, if no other source changes. */
    private boolean canBeLate() {
      return !isPinned()
          && source.isAtomic()
          && !source.isOnShards()
          && !(source instanceof Source.External);
    }
  }

  private final ClickHouseClient client;
  private final String backendName;
  private final TokenReader tokenReader;
  private final Runnable catalogCheck;
  private final long creationNanos = System.nanoTime();

  /** Precedes the statements whose proofs need counters. */
  private final CounterBaseline statementBaseline;

  private final Set<Source.Exchangeable> exchangeableTables = new HashSet<>();
  private final Set<Tracked> cutSources = new HashSet<>();
  private final Set<Source.Assumption> definitions = new HashSet<>();
  private final Set<Source.Definition> mappedDefinitions = new HashSet<>();

  /**
   * Those with a part that fails a pin's check and is in no token: empty, or without visible rows.
   */
  private final Set<Tracked> uncheckedSources = new HashSet<>();

  private final Set<Source.UnlistedPolicy> unlistedPolicies = new HashSet<>();
  private final List<Read> reads = new ArrayList<>();

  /** Those of {@link #reads} that are proven to have seen the cut, whatever changes later. */
  private final List<Read> confirmedReads = new ArrayList<>();

  private Map<Tracked, ChangeToken> cut = Map.of();

  /** {@code catalogCheck} is passed to {@link CutReader#readCut}. */
  public SessionSnapshot(ClickHouseClient client, TokenReader tokenReader, Runnable catalogCheck) {
    this.catalogCheck = catalogCheck;
    this.client = client;
    this.tokenReader = tokenReader;
    backendName = client.getBackendName();
    statementBaseline = new CounterBaseline(client, tokenReader);
  }

  /** Includes in the cut a source that a later statement will read. */
  public synchronized void expectSource(Source source) {
    if (source instanceof Source.Assumption definition) {
      definitions.add(definition);
    } else if (source instanceof Tracked tracked) {
      cutSources.add(tracked);
    } else if (source instanceof Source.UnlistedPolicy policy) {
      unlistedPolicies.add(policy);
    } else if (source instanceof Source.Exchangeable table) {
      exchangeableTables.add(table);
    }
  }

  /** Prepares for a session's only statement, if that needs no pin. */
  public synchronized void registerUnpinnedStatement(QueryRunner runner) {
    statementBaseline.addMissingCounters(listStatementGuards(false), creationNanos, runner);
  }

  /** Tests whether a zone map may rely on {@code definition}, which is then verified at the end. */
  public synchronized boolean tryAssumeDefinition(
      Source.Definition definition, QueryRunner runner) {
    List<Tracked> sources = List.of(definition);
    if (isViolated(definition, tokenReader.getLatestTokens(sources))
        && isViolated(definition, tokenReader.readTokens(sources, runner))) {
      return false;
    }
    mappedDefinitions.add(definition);
    return true;
  }

  /**
   * Records the reads of a statement that is about to run, and returns its pins. The only statement
   * of a session can itself confirm that the latest tokens are current, which saves a reading.
   */
  public synchronized Map<Source, Pin> registerReads(
      List<Read> statementReads, boolean isOnlyStatement, QueryRunner runner) {
    statementReads.forEach(read -> expectSource(read.source));
    boolean isAssumedCurrent =
        isOnlyStatement
            && cut.isEmpty()
            && cutSources.size() == 1
            && statementReads.stream()
                .allMatch(
                    read ->
                        read.isPinned()
                            && read.source.isAtomic()
                            && read.source instanceof Tracked source
                            && tokenReader.hasStableParts(source));
    if (isAssumedCurrent) {
      cut = tokenReader.getLatestTokens(cutSources);
    }
    if (!cut.keySet().containsAll(cutSources) && !tryAdvanceCut(readCut(runner))) {
      throw createConflict();
    }
    reads.addAll(statementReads);
    requireVerifiableReads();
    statementBaseline.addMissingCounters(
        listStatementGuards(reads.stream().anyMatch(Read::canBeLate)), creationNanos, runner);
    Map<Source, Pin> pins = new HashMap<>();
    for (Read read : statementReads) {
      if (read.isPinned() && read.source instanceof Tracked source) {
        pins.put(
            source,
            isAssumedCurrent
                ? new Pin(source, getToken(cut, source), Pin.Check.ANY_PART)
                : createPin(source));
      }
    }
    return pins;
  }

  /**
   * Confirms that a statement which has just ended found its pinned parts on shards. Shards do not
   * check their parts, so a merge before this reading is a conflict, and a later one is not.
   */
  public void confirmShardReads(
      List<Read> statementReads, Map<Source, Pin> pins, QueryRunner runner) {
    for (Read read : statementReads) {
      if (read.restriction == Restriction.FILTER
          && read.source instanceof Source.Parts source
          && source.isOnShards()) {
        ChangeToken token = getToken(tokenReader.readTokens(List.of(source), runner), source);
        if (!requireNonNull(pins.get(source)).isIntact(token)) {
          throw createConflict();
        }
        synchronized (this) {
          confirmedReads.add(read);
        }
      }
    }
  }

  /**
   * Withdraws the reads of a statement that met a replaced part before it returned rows, and finds
   * the pins for its next execution.
   */
  public synchronized void renewPins(List<Read> statementReads, QueryRunner runner) {
    statementReads.forEach(reads::remove);
    Map<Tracked, ChangeToken> current = readCut(runner);
    if (statementReads.stream()
        .allMatch(
            read ->
                !(read.source instanceof Tracked source)
                    || getToken(current, source).equals(getToken(cut, source)))) {
      statementReads.stream()
          .filter(Read::isPinned)
          .forEach(read -> uncheckedSources.add((Tracked) read.source));
    }
    if (tryAdvanceCut(current)) {
      return;
    }
    for (Read read : statementReads) {
      if (read.isPinned()
          && read.source instanceof Tracked source
          && !getToken(cut, source).parts().isEmpty()) {
        ChangeToken token = getToken(current, source).findEarlierRows(getToken(cut, source));
        if (token == null) {
          throw createConflict();
        }
        cut.put(source, token);
      }
    }
  }

  /**
   * Returns the tokens of the expected sources in the state that {@link #verifyReads} has
   * confirmed; none if that can be the moment of a read without a pin.
   */
  public synchronized Map<Tracked, ChangeToken> getVerifiedCut() {
    return reads.stream().anyMatch(Read::canBeLate) ? Map.of() : cut;
  }

  /** Confirms, after the last statement, that all of them saw one state. */
  public synchronized void verifyReads(QueryRunner runner) {
    List<Read> openReads = new ArrayList<>(reads);
    if (reads.stream().noneMatch(Read::canBeLate)) {
      confirmedReads.forEach(openReads::remove);
    }
    Set<Source> openSources = openReads.stream().map(Read::source).collect(Collectors.toSet());
    // An ALTER that applied to a statement is either still pending, or has rewritten the parts.
    Map<Tracked, ChangeToken> mappedTokens =
        tokenReader.readTokens(List.copyOf(mappedDefinitions), runner);
    Stream<Source.Assumption> listedDefinitions =
        definitions.stream()
            .filter(
                definition -> definition instanceof Source.Listed && !isImplied(definition, cut));
    long startNanos = System.nanoTime();
    Map<Tracked, ChangeToken> current =
        tokenReader.readTokensSince(
            Stream.concat(cutSources.stream().filter(openSources::contains), listedDefinitions)
                .toList(),
            startNanos,
            runner);
    if (mappedDefinitions.stream()
        .anyMatch(
            definition ->
                isViolated(definition, mappedTokens) || isMutated(definition.name(), current))) {
      throw createConflict();
    }
    verifyDefinitions(current, startNanos, runner);
    List<Read> changedReads =
        openReads.stream().filter(read -> !isUnchanged(read.source, current)).toList();
    boolean isOneLateRead = changedReads.size() == 1 && changedReads.getFirst().canBeLate();
    if (!isOneLateRead && !changedReads.stream().allMatch(read -> hasReadCut(read, current))) {
      throw createConflict();
    }
    if (!statementBaseline.excludesReversals(listStatementGuards(isOneLateRead), runner)) {
      throw createReversalConflict();
    }
    // These checks raise the counters.
    verifyUnlistedPolicies(runner);
  }

  /**
   * Lists the guards of the sources in which a statement could see a change that the final reading
   * does not show.
   *
   * @param hasLateRead whether all sources must have had their tokens at the moment of another read
   */
  private List<ReversalGuard> listStatementGuards(boolean hasLateRead) {
    Stream<Source> sources =
        reads.stream().filter(read -> hasLateRead || !excludesInserts(read)).map(Read::source);
    return Stream.concat(
            ReversalGuard.streamGuards(sources),
            exchangeableTables.stream().map(Source.Exchangeable::createGuard))
        .toList();
  }

  private SqlException createReversalConflict() {
    String remedy =
        exchangeableTables.stream()
            .findAny()
            .map(
                table ->
                    "move %s, which has the columns of %s, to another database"
                        .formatted(table.other(), table.name()))
            .orElse("query the tables below views directly, " + REMEDY);
    return new SnapshotChangedException(backendName)
        .withHint(
            "The server ran %s, which could have reversed a change. To avoid this error, %s."
                .formatted(OTHER_STATEMENTS, remedy));
  }

  private boolean isMutated(TableName name, Map<Tracked, ChangeToken> current) {
    return cutSources.stream()
        .filter(source -> source.name().equals(name) && isRead(source))
        .anyMatch(source -> getToken(current, source).hasMutatedParts(getToken(cut, source)));
  }

  /** Tests whether {@code read} saw the cut, although its source has changed since. */
  private boolean hasReadCut(Read read, Map<Tracked, ChangeToken> current) {
    return read.source instanceof Tracked source
        && excludesInserts(read)
        && createPin(source).isIntact(getToken(current, source));
  }

  /** Tests whether {@code read} sees no row that was inserted after the cut. */
  private boolean excludesInserts(Read read) {
    return read.restriction == Restriction.FILTER
        || (read.restriction == Restriction.ASSERTION && !uncheckedSources.contains(read.source));
  }

  private Pin createPin(Tracked source) {
    return new Pin(
        source,
        getToken(cut, source),
        uncheckedSources.contains(source) ? Pin.Check.NONE : Pin.Check.REPLACING_PART);
  }

  private void verifyUnlistedPolicies(QueryRunner runner) {
    // A single read applies whatever policies exist.
    for (Source.UnlistedPolicy policy : unlistedPolicies) {
      if (policy.isBypassed()
          ? UnlistedPolicies.hasPolicy(runner, policy.name())
          : reads.size() > 1 && UnlistedPolicies.mayReadTables(runner, policy)) {
        throw ServerErrorException.createSchemaChange(
            backendName, policy.name() + " has a new row policy");
      }
    }
  }

  private void verifyDefinitions(
      Map<Tracked, ChangeToken> current, long startNanos, QueryRunner runner) {
    List<Tracked> unverified =
        definitions.stream()
            .filter(definition -> !isImplied(definition, current))
            .map(Tracked.class::cast)
            .toList();
    tokenReader
        .readTokensSince(unverified, startNanos, runner)
        .forEach(
            (source, token) -> {
              if (!((Source.Assumption) source).isSatisfiedBy(token)) {
                throw ServerErrorException.createSchemaChange(
                    backendName, source.name() + " was altered or replaced");
              }
            });
  }

  /**
   * Tests whether {@code assumption} needs no reading of its own. A UUID keeps its engine, and a
   * single read applies whatever policies exist.
   */
  private boolean isImplied(Source.Assumption assumption, Map<Tracked, ChangeToken> current) {
    if (!(assumption instanceof Source.Definition definition)) {
      return assumption instanceof Source.RowPolicies policies
          && !policies.isBypassed()
          && reads.size() <= 1;
    }
    if (definition.aspect() == Aspect.COLUMNS || definition.aspect() == Aspect.LAYOUT) {
      return false;
    }
    return current.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getKey() instanceof Source.ListedParts parts
                        && parts.storage().equals(definition.name())
                        && entry.getValue().revision().equals(definition.uuid()))
        || (definition.aspect() == Aspect.ENGINE
            && definitions.stream()
                .anyMatch(
                    other ->
                        other instanceof Source.Definition(_, _, Aspect aspect, _)
                            && aspect == Aspect.COLUMNS
                            && other.name().equals(definition.name())));
  }

  public SqlException createConflict() {
    return new SnapshotChangedException(backendName).withHint(CONFLICT_HINT);
  }

  private Map<Tracked, ChangeToken> readCut(QueryRunner runner) {
    Map<Tracked, ChangeToken> tokens =
        new CutReader(client, tokenReader).readCut(cutSources, catalogCheck, runner);
    tokens.forEach(
        (source, token) -> {
          if (token.equals(ChangeToken.UNLISTED)) {
            throw ServerErrorException.createSchemaChange(
                backendName, "system.parts no longer lists " + source.name());
          }
        });
    return tokens;
  }

  /** Moves to a later cut, if the statements so far would have returned the same rows under it. */
  private boolean tryAdvanceCut(Map<Tracked, ChangeToken> laterCut) {
    boolean isEquivalent = reads.stream().allMatch(read -> isUnchanged(read.source, laterCut));
    if (isEquivalent) {
      cut = laterCut;
    }
    return isEquivalent;
  }

  /** Fails before the work if no final reading could prove the snapshot. */
  private void requireVerifiableReads() {
    List<TableName> names =
        reads.stream()
            .filter(
                read ->
                    read.source instanceof Source.Untracked
                        || (read.source instanceof Source.External
                            && Collections.frequency(reads, read) > 1))
            .map(read -> read.source.name())
            .toList();
    if (names.size() > 1) {
      String reason =
          "changes between the reads of "
              + names
              + " would be invisible; grant SHOW TABLES on them and SELECT on system.parts, system.row_policies, system.events, system.processes and system.clusters,"
              + " replace readonly = 1 with readonly = 2, or declare version_columns or external_tables";
      // Another plan may read a single such source only once.
      throw Set.copyOf(names).size() == 1
          ? new SnapshotChangedException(backendName).withHint("The " + reason + ".")
          : SnapshotChangedException.createNonRetryable(backendName, reason);
    }
  }

  private boolean isUnchanged(Source source, Map<Tracked, ChangeToken> current) {
    return source instanceof Tracked tracked
        ? getToken(current, tracked).hasSameRows(getToken(cut, tracked))
        : source instanceof Source.External;
  }

  private static boolean isViolated(
      Source.Definition definition, Map<Tracked, ChangeToken> tokens) {
    return tokens.get(definition) instanceof ChangeToken token && !definition.isSatisfiedBy(token);
  }

  private boolean isRead(Source source) {
    return reads.stream().anyMatch(read -> read.source.equals(source));
  }

  private static ChangeToken getToken(Map<Tracked, ChangeToken> tokens, Tracked source) {
    return requireNonNull(tokens.get(source));
  }
}
