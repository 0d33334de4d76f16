package dev.shunter.tables.workspace;

import static dev.shunter.tables.workspace.WorkspaceState.CLAIM_EXTENSION;
import static dev.shunter.tables.workspace.WorkspaceState.TABLE_EXTENSION;

import com.google.common.collect.Sets;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.CatalogTransaction;
import java.io.IOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only directory of the workspace in which this cluster writes and deletes. Thread-safe.
 *
 * <p>A cluster that starts from copies of this one's data directories has the same directory, and
 * takes this one's newer files for unused. So a process writes a claim file before its first table
 * file, and before each deletion. A cluster that lists a claim which its catalog lacks continues in
 * a new directory, and leaves its own claims behind for the other cluster to find.
 */
final class WorkspaceDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkspaceDirectory.class);

  private final FileStore files;
  private final CatalogStore catalog;
  private final Supplier<String> logId;
  private volatile boolean hasClaim;

  /** The files that no table had at the previous {@link #deleteUnusedFiles}. */
  private volatile Set<String> unusedNames = Set.of();

  /** {@code logId} changes at a restore and at a forced recovery. */
  WorkspaceDirectory(FileStore files, CatalogStore catalog, Supplier<String> logId) {
    this.files = files;
    this.catalog = catalog;
    this.logId = logId;
  }

  /** Returns the name of a new table file. */
  String createFileName() throws IOException {
    if (!hasClaim) {
      writeFirstClaim();
    }
    return getState().createFileName(logId.get(), TABLE_EXTENSION);
  }

  /** See {@link Workspace#deleteUnusedFiles}. */
  void deleteUnusedFiles(Function<CatalogTransaction, Set<String>> usedNames) throws IOException {
    if (catalog.getEntries(WorkspaceState.SECTION).isEmpty()) {
      return;
    }
    writeClaim();
    String directory = getState().formatDirectory(logId.get());
    Set<String> names = Set.copyOf(files.listFiles(directory));
    Set<String> claims = selectNames(names, CLAIM_EXTENSION);
    Set<String> candidates = new HashSet<>();
    Set<String> deletable = new HashSet<>();
    AtomicBoolean isShared = new AtomicBoolean();
    // The commit also proves that the state and usedNames were current.
    catalog.commitChanges(
        transaction -> {
          WorkspaceState state = getState(transaction);
          candidates.clear();
          deletable.clear();
          isShared.set(false);
          if (!state.formatDirectory(logId.get()).equals(directory)) {
            return;
          }
          isShared.set(!state.claims().containsAll(claims));
          WorkspaceState next =
              isShared.get() ? state.withNewGeneration() : state.advanceEpoch(names);
          transaction.putEntry(WorkspaceState.SECTION, WorkspaceState.KEY, next);
          if (!isShared.get()) {
            candidates.addAll(selectNames(names, TABLE_EXTENSION));
            candidates.removeAll(usedNames.apply(transaction));
            deletable.addAll(Sets.union(Sets.intersection(candidates, unusedNames), claims));
            deletable.removeIf(name -> !next.isExpired(name));
          }
        });
    unusedNames = candidates;
    if (isShared.get()) {
      LOGGER.warn(
          "Another cluster, probably started from copies of the data directories, uses directory {}"
              + " of the workspace. This cluster no longer writes or deletes files in it",
          directory);
    }
    for (String name : deletable) {
      files.deleteFile(name);
    }
  }

  private synchronized void writeFirstClaim() throws IOException {
    if (!hasClaim) {
      writeClaim();
    }
  }

  private void writeClaim() throws IOException {
    AtomicReference<String> name = new AtomicReference<>("");
    catalog.commitChanges(
        transaction -> {
          WorkspaceState state = getState(transaction);
          String claim = state.createFileName(logId.get(), CLAIM_EXTENSION);
          transaction.putEntry(WorkspaceState.SECTION, WorkspaceState.KEY, state.withClaim(claim));
          name.set(claim);
        });
    files.writeFile(Objects.requireNonNull(name.get()), new byte[0]);
    hasClaim = true;
  }

  private static Set<String> selectNames(Set<String> names, String extension) {
    return Set.copyOf(Sets.filter(names, name -> WorkspaceState.isGeneratedName(name, extension)));
  }

  private WorkspaceState getState() {
    return WorkspaceState.getFrom(catalog.getEntries(WorkspaceState.SECTION));
  }

  private static WorkspaceState getState(CatalogTransaction transaction) {
    return WorkspaceState.getFrom(transaction.getEntries(WorkspaceState.SECTION));
  }
}
