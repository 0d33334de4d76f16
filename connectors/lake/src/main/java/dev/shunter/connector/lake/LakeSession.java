package dev.shunter.connector.lake;

import dev.shunter.connector.lake.snapshot.LakeSnapshot;
import dev.shunter.connector.lake.snapshot.ListingKey;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.connector.lake.table.TableHandle;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.FragmentDistributor;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs fragments over the files of one snapshot. */
final class LakeSession implements StateSession {
  private final LakeResources resources;
  private final SpareConnections spareConnections;
  private final long deadlineNanos;
  private final CancellationToken cancellation = new CancellationToken();
  private final ReadScope scope;
  private final LakeSnapshot snapshot;
  private final List<Table> copiedTables;

  /** A retry whose snapshot breaks runs to its end, so that the next one knows every listing. */
  private final boolean isVerifiedAtEnd;

  /**
   * Creates a session.
   *
   * @param expectedKeys the listings that an earlier attempt of the query needed, to pin them
   *     together
   * @param copiedTables those whose states {@link #readStates} returns
   */
  LakeSession(
      LakeResources resources,
      SessionOptions options,
      Set<ListingKey> expectedKeys,
      List<Table> copiedTables) {
    this.copiedTables = copiedTables;
    this.resources = resources;
    spareConnections = options.spareConnections();
    deadlineNanos = options.deadlineNanos();
    scope = ReadScope.createWithDeadline(deadlineNanos);
    cancellation.addListener(scope::abort);
    Set<ListingKey> keys = new HashSet<>(expectedKeys);
    keys.addAll(FileFinder.findCertainKeys(options.plannedFragments()));
    copiedTables.forEach(table -> keys.add(TableStates.createKey(table)));
    snapshot = new LakeSnapshot(resources.backendName(), resources.listings(), keys, scope);
    isVerifiedAtEnd = options.isMultiStatement() && !expectedKeys.isEmpty();
  }

  @Override
  public void executeFragment(
      PreparedFragment prepared, FragmentArguments arguments, BatchSink sink) {
    scope.throwIfAborted();
    EvaluationContext context = arguments.context();
    switch (prepared) {
      case FragmentDistributor.DistributedFragment distributed ->
          distributed.executeIn(
              this,
              new FragmentArguments(
                  context.withCancellation(cancellation),
                  arguments.tables(),
                  arguments.splitCount()),
              deadlineNanos,
              sink);
      case LakeSplit.ListingRequest request -> listSplits(request, arguments, sink);
      case LakeSplit.ReadRequest(var scan, var split) ->
          createScan(scan, arguments, sink)
              .scanParts(
                  split.resolveFiles(scan, resources.tableFiles(), scope), split.indexParts());
      case FileSampler.Request request ->
          new FileSampler(resources, scope, findFiles(request.scan(), ZoneTest.ALWAYS, context))
              .executeRequest(request, context, sink);
      default -> {
        LakeFragment fragment = (LakeFragment) prepared;
        TableScan scan = createScan(fragment, arguments, sink);
        scan.scanFiles(findFiles(fragment, scan.getZoneTest(), context));
      }
    }
  }

  private TableScan createScan(LakeFragment fragment, FragmentArguments arguments, BatchSink sink) {
    return new TableScan(resources, fragment, arguments, spareConnections, scope, sink);
  }

  private List<DataFile> findFiles(
      LakeFragment fragment, ZoneTest zoneTest, EvaluationContext context) {
    if (zoneTest.equals(ZoneTest.NEVER)) {
      return List.of();
    }
    List<DataFile> files =
        new FileFinder(fragment, zoneTest, context)
            .findFiles(snapshot, resources.tableFiles(), scope);
    if (!isVerifiedAtEnd) {
      verifySnapshot();
    }
    return files;
  }

  private void listSplits(
      LakeSplit.ListingRequest request, FragmentArguments arguments, BatchSink sink) {
    TableScan scan = createScan(request.scan(), arguments, sink);
    List<DataFile> files =
        scan.selectMatchingFiles(
            findFiles(request.scan(), scan.getZoneTest(), arguments.context()));
    TableHandle table = request.scan().getHandle();
    List<StoredObject> logObjects =
        table.log() == null || files.isEmpty()
            ? List.of()
            : snapshot
                .pinListings(List.of(new ListingKey.Log(table.prefix(), table.log())))
                .getFirst()
                .getObjects();
    for (LakeSplit split :
        LakeSplit.divideFiles(table, logObjects, files, request.desiredCount())) {
      sink.accept(
          new Batch(
              List.of(ColumnSource.createConstantVector(Type.BYTEA, split.encodeSplit(), 1)), 1));
    }
  }

  @Override
  public void verifySnapshot() {
    if (snapshot.isBroken()) {
      Set<ListingKey> keys = Set.copyOf(snapshot.getPinnedKeys());
      throw new SnapshotChangedException(
          resources.backendName(),
          options -> new LakeSession(resources, options, keys, copiedTables));
    }
  }

  @Override
  public Map<Table, TableState> readStates() {
    Map<Table, TableState> states = new HashMap<>();
    for (Table table : copiedTables) {
      if (resources.tableStates().readState(table, snapshot, scope)
              instanceof TableState.Parts state
          && resources.tableStates().canReadFile(state, scope)) {
        states.put(table, state);
      }
    }
    verifySnapshot();
    return states;
  }

  @Override
  public void cancel() {
    cancellation.cancel(
        new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
  }

  @Override
  public void close() {
    scope.abortRequests();
  }
}
