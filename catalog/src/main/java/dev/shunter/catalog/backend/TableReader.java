package dev.shunter.catalog.backend;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the names and definitions of one backend's tables into its {@link BackendTables}.
 * Thread-safe.
 */
final class TableReader {
  /** With two, one slow table does not delay the others. */
  private static final int MAXIMUM_RUNNING_COUNT = 2;

  /** A larger load does not share the reads for which ordinary queries wait. */
  private static final int MAXIMUM_SHARED_NAME_COUNT = 32;

  /** Each page rebuilds the snapshot, so a load of many tables has few of them. */
  private static final int PAGE_SIZE_FACTOR = 8;

  private final Connector connector;
  private final RelationFilter filter;
  private final BackendTables tables;
  private final int smallTableCount;
  private final Semaphore bulkPermit = new Semaphore(1);
  private final Set<ExposedName> queuedNames = new HashSet<>();
  private CompletableFuture<Boolean> nextRead = new CompletableFuture<>();
  private int runningCount;

  /**
   * @param smallTableCount the most relations that a poll reads without any use or change of them
   */
  TableReader(
      Connector connector, RelationFilter filter, BackendTables tables, int smallTableCount) {
    this.connector = connector;
    this.filter = filter;
    this.tables = tables;
    this.smallTableCount = smallTableCount;
  }

  /**
   * Returns the result of a {@link #tryReadTables} that starts after this call. All queued requests
   * share the next read.
   */
  synchronized CompletableFuture<Boolean> requestRead(Collection<ExposedName> names) {
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    queuedNames.addAll(names);
    CompletableFuture<Boolean> read = nextRead.copy();
    startQueuedRead();
    return read;
  }

  /**
   * Returns the completion of a read of those of the listed {@code names} that have never been
   * read. If the caller completes it earlier, the read ends after its current page.
   */
  CompletableFuture<?> requestLoad(Set<ExposedName> names) {
    if (names.size() <= MAXIMUM_SHARED_NAME_COUNT) {
      return requestRead(selectUnread(names)).thenAccept(TableReader::requireReadByName);
    }
    CompletableFuture<@Nullable Void> load = new CompletableFuture<>();
    return load.completeAsync(
        () -> {
          for (List<ExposedName> page :
              Iterables.partition(names, PAGE_SIZE_FACTOR * smallTableCount)) {
            bulkPermit.acquireUninterruptibly();
            try {
              if (!load.isDone()) {
                requireReadByName(tryReadTables(selectUnread(page)));
              }
            } finally {
              bulkPermit.release();
            }
          }
          return null;
        },
        Thread::startVirtualThread);
  }

  /**
   * Reads a small backend whole. Of a large one it reads the names, and the definitions of {@code
   * usedNames}, of the changed tables, and of those whose last reads are the oldest.
   */
  void pollTables(Set<ExposedName> usedNames) {
    long readNumber = tables.startRead();
    RelationListing listing = connector.listRelations(filter);
    if (listing == null || listing.relations().size() <= smallTableCount) {
      tables.applyDiscovery(
          tables.startRead(), connector.discoverRelations(filter).selectRelations(filter));
      return;
    }
    Set<ExposedName> names = new HashSet<>(usedNames);
    names.addAll(tables.selectChangedNames(listing));
    names.addAll(tables.listOldestNames(smallTableCount / 10));
    listing.relations().stream()
        .filter(relation -> relation.providesType() && !tables.isRead(relation.name()))
        .forEach(relation -> names.add(relation.name()));
    // With the listing's number, a change that this read finds does not outdate the listing.
    requireReadByName(tryReadTables(readNumber, names));
    tables.applyListing(readNumber, listing);
  }

  /**
   * Reads {@code names} on this thread. Returns false if the connector cannot read them by name.
   */
  boolean tryReadTables(Set<ExposedName> names) {
    return tryReadTables(tables.startRead(), names);
  }

  private boolean tryReadTables(long readNumber, Set<ExposedName> names) {
    if (names.isEmpty()) {
      return true;
    }
    Discovery result = connector.readRelations(filter, names);
    if (result == null) {
      return false;
    }
    Set<ExposedName> extendedNames = findTablesOfChangedTypes(result);
    extendedNames.addAll(names);
    if (extendedNames.size() > names.size()) {
      result = Objects.requireNonNull(connector.readRelations(filter, extendedNames));
    }
    tables.applyRead(readNumber, extendedNames, result.selectRelations(filter));
    return true;
  }

  private static void requireReadByName(boolean isRead) {
    Preconditions.checkState(isRead, "a connector with listRelations must have readRelations");
  }

  /** All tables of a snapshot must agree on the labels of an enum. */
  private Set<ExposedName> findTablesOfChangedTypes(Discovery result) {
    Map<Integer, Type> typesByOid =
        result.tables().stream()
            .filter(table -> !table.equals(tables.findTable(ExposedName.getFrom(table))))
            .flatMap(Table::streamBackendTypes)
            .filter(type -> type.kind() == TypeKind.ENUM)
            .collect(Collectors.toMap(Type::getCatalogOid, type -> type, (first, _) -> first));
    Set<ExposedName> names = new HashSet<>();
    if (!typesByOid.isEmpty()) {
      for (Table table : tables.getState().definitions().tables()) {
        if (table
            .streamBackendTypes()
            .anyMatch(type -> !typesByOid.getOrDefault(type.getCatalogOid(), type).equals(type))) {
          names.add(ExposedName.getFrom(table));
        }
      }
    }
    return names;
  }

  Set<ExposedName> selectUnread(Collection<ExposedName> names) {
    return names.stream().filter(name -> !tables.isRead(name)).collect(Collectors.toSet());
  }

  private synchronized void startQueuedRead() {
    if (queuedNames.isEmpty() || runningCount == MAXIMUM_RUNNING_COUNT) {
      return;
    }
    Set<ExposedName> names = Set.copyOf(queuedNames);
    queuedNames.clear();
    runningCount++;
    nextRead.completeAsync(
        () -> {
          try {
            return tryReadTables(names);
          } finally {
            finishRead();
          }
        },
        Thread::startVirtualThread);
    nextRead = new CompletableFuture<>();
  }

  private synchronized void finishRead() {
    runningCount--;
    startQueuedRead();
  }
}
