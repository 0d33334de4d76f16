package dev.shunter.catalog.backend;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Keeps the recorded primaries of one backend in the replicated catalog.
 *
 * @param hasRecovered whether this planner has been ready; before that, a commit would fail
 */
public record CatalogPrimaryStore(
    CatalogStore catalog, String backendName, BooleanSupplier hasRecovered)
    implements PrimaryStore {
  private static final CatalogSection<Entry> SECTION =
      new CatalogSection<>("primaries", Entry.class, 1 << 20);

  private record Entry(List<Primary> primaries) {}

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
  public boolean isWritable() {
    return hasRecovered.getAsBoolean() && catalog.isWritable(SECTION);
  }

  @Override
  public boolean replacePrimaries(List<Primary> expected, List<Primary> updated) {
    AtomicBoolean isExpected = new AtomicBoolean();
    try {
      catalog.commitChanges(
          transaction -> {
            isExpected.set(
                listPrimaries(transaction.getEntries(SECTION), backendName).equals(expected));
            if (isExpected.get()) {
              transaction.putEntry(SECTION, backendName, new Entry(updated));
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
