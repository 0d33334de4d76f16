package dev.shunter.connector.lake;

import dev.shunter.connector.lake.snapshot.LakeSnapshot;
import dev.shunter.connector.lake.snapshot.ListingKey;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PreparedFragment;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import java.util.List;
import java.util.Set;

/** Runs fragments over the files of one snapshot. */
final class LakeSession implements BackendSession {
  private final LakeResources resources;
  private final SpareConnections spareConnections;
  private final ReadScope scope;
  private final LakeSnapshot snapshot;

  /** A retry whose snapshot breaks runs to its end, so that the next one knows every listing. */
  private final boolean isVerifiedAtEnd;

  /** Takes the listings that an earlier attempt of the query needed, to pin them together. */
  LakeSession(LakeResources resources, SessionOptions options, Set<ListingKey> expectedKeys) {
    this.resources = resources;
    spareConnections = options.spareConnections();
    scope = ReadScope.createWithDeadline(options.deadlineNanos());
    snapshot = new LakeSnapshot(resources.backendName(), resources.listings(), expectedKeys, scope);
    isVerifiedAtEnd = options.isMultiStatement() && !expectedKeys.isEmpty();
  }

  @Override
  public void executeFragment(
      PreparedFragment prepared, FragmentArguments arguments, BatchSink sink) {
    scope.throwIfAborted();
    LakeFragment fragment =
        prepared instanceof FileSampler.Request request ? request.scan() : (LakeFragment) prepared;
    ZoneTest zoneTest = fragment.getPredicate().createZoneTest(arguments.context());
    if (zoneTest.equals(ZoneTest.NEVER)) {
      return;
    }
    List<DataFile> files =
        new FileFinder(fragment, zoneTest, arguments.context())
            .findFiles(snapshot, resources.tableFiles(), scope);
    if (prepared instanceof FileSampler.Request request) {
      new FileSampler(resources, scope, files).executeRequest(request, arguments.context(), sink);
      return;
    }
    if (!isVerifiedAtEnd) {
      verifySnapshot();
    }
    new TableScan(resources, fragment, zoneTest, arguments, spareConnections, scope, sink)
        .scanFiles(files);
  }

  @Override
  public void verifySnapshot() {
    if (snapshot.isBroken()) {
      Set<ListingKey> keys = Set.copyOf(snapshot.getPinnedKeys());
      throw new SnapshotChangedException(
          resources.backendName(), options -> new LakeSession(resources, options, keys));
    }
  }

  @Override
  public void cancel() {
    scope.abort(
        new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
  }

  @Override
  public void close() {
    scope.abortRequests();
  }
}
