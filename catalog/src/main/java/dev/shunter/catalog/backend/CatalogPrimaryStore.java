package dev.shunter.catalog.backend;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the recorded primaries of one backend in the replicated catalog.
 *
 * @param hasRecovered whether this planner has been ready; before that, a commit would fail
 */
public record CatalogPrimaryStore(
    CatalogStore catalog, String backendName, BooleanSupplier hasRecovered)
    implements PrimaryStore {
  private static final CatalogSection<Entry> SECTION =
      new CatalogSection<>("primaries", Entry.class, 1 << 20, Protocol.CATALOG);

  private static final int MAXIMUM_DISMISSED_COUNT = 16;

  /**
   * @param dismissed newest first; releases up to c60665fa omit it
   */
  private record Entry(List<Primary> primaries, List<Primary> dismissed) {
    static final Entry EMPTY = new Entry(List.of(), List.of());

    Entry {
      dismissed = Objects.requireNonNullElse(dismissed, List.of());
    }

    /** A process that a successor replaces without a conflict may still run, and start one. */
    Entry withPrimaries(List<Primary> updated) {
      Stream<Primary> newlyDismissed =
          primaries.stream()
              .filter(removed -> updated.stream().noneMatch(removed::isSameProcess))
              .filter(
                  removed ->
                      !primaries.stream().allMatch(removed::isSameProcess)
                          || updated.stream().noneMatch(next -> next.canContinue(removed)));
      return new Entry(
          updated,
          Stream.concat(newlyDismissed, dismissed.stream())
              .filter(process -> updated.stream().noneMatch(process::isSameProcess))
              .limit(MAXIMUM_DISMISSED_COUNT)
              .toList());
    }
  }

  /** Returns a test of whether a backend's record has changed since this call. */
  public static Predicate<String> createChangeTest(CatalogStore catalog) {
    Map<String, Entry> initial = catalog.getEntries(SECTION);
    return name ->
        !listPrimaries(initial, name).equals(listPrimaries(catalog.getEntries(SECTION), name));
  }

  @Override
  public List<Primary> getPrimaries() {
    return listPrimaries(catalog.getEntries(SECTION), backendName);
  }

  @Override
  public List<Primary> getDismissedPrimaries() {
    return catalog.getEntries(SECTION).getOrDefault(backendName, Entry.EMPTY).dismissed();
  }

  @Override
  public boolean isWritable() {
    return hasRecovered.getAsBoolean() && catalog.isWritable(SECTION);
  }

  @Override
  public boolean replacePrimaries(List<Primary> expected, List<Primary> updated) {
    AtomicBoolean isExpected = new AtomicBoolean();
    try {
      catalog.commitChanges(
          transaction -> {
            Entry entry = transaction.getEntries(SECTION).getOrDefault(backendName, Entry.EMPTY);
            isExpected.set(entry.primaries().equals(expected));
            if (isExpected.get()) {
              transaction.putEntry(SECTION, backendName, entry.withPrimaries(updated));
            }
          });
    } catch (SqlException failure) {
      throw new BackendUnavailableException(
          backendName, "its primary cannot be recorded: " + failure.getMessage(), failure);
    }
    return isExpected.get();
  }

  private static List<Primary> listPrimaries(Map<String, Entry> entries, String name) {
    return entries.get(name) instanceof Entry entry ? entry.primaries() : List.of();
  }
}
