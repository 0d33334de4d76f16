package dev.shunter.connector.lake;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.shunter.connector.lake.snapshot.LakeSnapshot;
import dev.shunter.connector.lake.snapshot.ListingKey;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.S3Store;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BarrierRequest;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PartRights;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Proves copies of tables by their listed files. See journal/part-barriers.md. */
final class LakeCopySource implements CopySource, PartRights {
  private static final int MAXIMUM_THREAD_COUNT = 16;
  private static final int MAXIMUM_FINDER_COUNT = 1024;

  private final LakeResources resources;
  private final ObjectStore store;
  private final TableStates tableStates;
  private final FileRights fileRights;
  private final LoadingCache<PlanNode.Filter, Optional<LakeFragment>> narrowingFragments =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(
              filter ->
                  Optional.ofNullable(LakeFragment.translateFragment(filter))
                      .filter(FileFinder::canNarrowListings));

  private final LoadingCache<Scope, FileFinder> findersByScope =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAXIMUM_FINDER_COUNT)
          .build(
              scope ->
                  PartitionFilter.createFinder(
                      scope.table(), (List<?>) requireNonNull(scope.partitions())));

  LakeCopySource(LakeResources resources, ObjectStore store) {
    this.resources = resources;
    this.store = store;
    tableStates = resources.tableStates();
    fileRights = resources.fileRights();
  }

  @Override
  public ChangeTracking findTracking(Table table) {
    return ChangeTracking.Coarse.PARTS;
  }

  @Override
  public @Nullable Object findPartitions(PlanNode.Filter filter, EvaluationContext context) {
    return narrowingFragments.get(filter).orElse(null) instanceof LakeFragment fragment
        ? PartitionFilter.encodeFilter(fragment, context)
        : null;
  }

  @Override
  public List<?> encodePart(Object part) {
    return ((FilePart) part).encodeValues();
  }

  @Override
  public Object decodePart(List<?> values) {
    return FilePart.decodeValues(values);
  }

  /** A policy changes no listing, whereas chmod and chown change the version of a local file. */
  @Override
  public boolean hasPartRights() {
    return store instanceof S3Store;
  }

  @Override
  public boolean canReadParts(
      Set<?> parts, long earliestNanos, long deadlineNanos, CancellationToken cancellation) {
    List<?> files = List.copyOf(parts);
    ReadScope scope = ReadScope.createWithDeadline(deadlineNanos);
    cancellation.addListener(scope::abort);
    AtomicBoolean isDenied = new AtomicBoolean();
    try {
      scope.runTasks(
          files.size(),
          MAXIMUM_THREAD_COUNT,
          index -> {
            scope.throwIfAborted();
            if (!isDenied.get()
                && !fileRights.canReadFile((FilePart) files.get(index), earliestNanos, scope)) {
              isDenied.set(true);
            }
          });
    } finally {
      scope.abortRequests();
    }
    return !isDenied.get();
  }

  @Override
  public Map<Scope, TableState> readBarrier(Set<Scope> scopes, long deadlineNanos) {
    return readBarrier(BarrierRequest.createJoint(scopes, deadlineNanos));
  }

  /** The listing of a whole table must not delay those of its partitions, or of other tables. */
  @Override
  public Object getBarrierGroup(Scope scope) {
    return List.of(scope.table(), scope.partitions() == null);
  }

  @Override
  public Map<Scope, TableState> readBarrier(BarrierRequest request) {
    Set<Scope> jointScopes = request.jointScopes();
    List<Set<Scope>> groups = new ArrayList<>();
    Sets.difference(request.scopes(), jointScopes).forEach(scope -> groups.add(Set.of(scope)));
    if (!jointScopes.isEmpty()) {
      groups.add(jointScopes);
    }
    ReadScope readScope = ReadScope.createWithDeadline(request.deadlineNanos());
    LakeSnapshot origin =
        new LakeSnapshot(resources.backendName(), resources.listings(), Set.of(), readScope);
    Map<Scope, TableState> states = new ConcurrentHashMap<>();
    try {
      readScope.runTasks(
          groups.size(),
          MAXIMUM_THREAD_COUNT,
          index -> {
            Set<Scope> group = groups.get(index);
            Map<Scope, TableState.Parts> listed = readStates(group, origin, readScope);
            if (group.equals(jointScopes) || !hasPartRights()) {
              states.putAll(Maps.filterValues(listed, state -> canReadFile(state, readScope)));
            } else {
              // Each run checks at least one file, so its barrier need not wait for another.
              request.earlyStates().accept(Map.copyOf(listed));
              states.putAll(listed);
            }
          });
    } finally {
      readScope.abortRequests();
    }
    return states;
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    return new LakeSession(resources, options, Set.of(), tables);
  }

  @Override
  public void loadParts(
      PlanNode fragment, Set<?> parts, long deadlineNanos, BiConsumer<Object, Batch> sink) {
    LakeFragment scan = requireNonNull(LakeFragment.translateFragment(fragment));
    EvaluationContext context = FragmentArguments.NONE.context();
    FileFinder finder = new FileFinder(scan, scan.getPredicate().createZoneTest(context), context);
    ReadScope scope = ReadScope.createWithDeadline(deadlineNanos);
    try {
      for (Object part : parts) {
        checkArgument(!((FilePart) part).lacksLogEntry(), "parts has a decoded file");
        DataFile file = ((FilePart) part).getFile();
        if (finder.canMatch(file)) {
          store.awaitStableVersion(file.object(), scope);
          new TableScan(
                  resources,
                  scan,
                  FragmentArguments.NONE,
                  SpareConnections.NONE,
                  scope,
                  batch -> sink.accept(part, batch))
              .scanFiles(List.of(file));
        }
      }
    } finally {
      scope.abortRequests();
    }
  }

  @Override
  public List<KeyRange> findKeyRanges(Table table, Object part) {
    return FileBounds.findKeyRanges(resources, table, (FilePart) part);
  }

  @Override
  public String describeFeed() {
    return "Changes are detected by listing a table's files, or its Delta Lake or Iceberg log.";
  }

  private boolean canReadFile(TableState.Parts state, ReadScope readScope) {
    return state.parts().isEmpty() || tableStates.canReadFile(state, readScope);
  }

  /** Reads the states that {@code scopes} had at one instant. */
  private Map<Scope, TableState.Parts> readStates(
      Set<Scope> scopes, LakeSnapshot origin, ReadScope readScope) {
    Set<ListingKey> keys =
        scopes.stream()
            .filter(scope -> scope.partitions() == null)
            .map(scope -> TableStates.createKey(scope.table()))
            .collect(Collectors.toSet());
    while (true) {
      LakeSnapshot snapshot = origin.createSibling(keys);
      Map<Scope, TableState.Parts> states = new HashMap<>();
      for (Scope scope : scopes) {
        if (readState(scope, snapshot, readScope) instanceof TableState.Parts state) {
          states.put(scope, state);
        }
      }
      if (!snapshot.isBroken()) {
        return states;
      }
      keys = snapshot.getPinnedKeys();
    }
  }

  private TableState.@Nullable Parts readState(
      Scope scope, LakeSnapshot snapshot, ReadScope readScope) {
    if (scope.partitions() == null) {
      return tableStates.readState(scope.table(), snapshot, readScope);
    }
    FileFinder finder = findersByScope.get(scope);
    return TableStates.readUnlessOutdated(
        () ->
            new TableState.Parts(
                FilePart.createParts(finder.findFiles(snapshot, resources.tableFiles(), readScope)),
                part -> finder.canMatch(((FilePart) part).getFile())));
  }
}
