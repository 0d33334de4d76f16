package dev.shunter.catalog.store;

import dev.shunter.cluster.Definitions;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.peers.Json;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** One attempt of {@link CatalogStore#commitChanges}: reads one revision, and collects changes. */
public final class CatalogTransaction {
  /** Leaves room for the encoding of the Raft entry, which holds 16 MB. */
  private static final int MAXIMUM_CHANGE_BYTE_COUNT = 15 << 20;

  private static final byte[] ABSENT = new byte[0];

  private final CatalogStore store;
  private final Definitions base;
  private final Map<CatalogSection<?>, Map<String, byte[]>> changes = new HashMap<>();

  CatalogTransaction(CatalogStore store, Definitions base) {
    this.store = store;
    this.base = base;
  }

  /** Returns the committed entries, without the changes of this transaction. */
  public <V> Map<String, V> getEntries(CatalogSection<V> section) {
    return store.getContents(section, base).entries();
  }

  /** Returns the entries as they will be after this transaction's changes so far. */
  public <V> Map<String, V> getResultingEntries(CatalogSection<V> section) {
    Map<String, V> entries = new HashMap<>(getEntries(section));
    changes
        .getOrDefault(section, Map.of())
        .forEach(
            (key, value) ->
                entries.compute(
                    key,
                    (_, _) ->
                        value.length == 0 ? null : Json.decodeValue(value, section.valueType())));
    return entries;
  }

  public <V> void putEntry(CatalogSection<V> section, String key, V value) {
    if (value instanceof ExtendedEntry entry) {
      entry.listFeatures().forEach(store::requireFeature);
    }
    changes.computeIfAbsent(section, _ -> new HashMap<>()).put(key, Json.encodeValue(value));
  }

  public void removeEntry(CatalogSection<?> section, String key) {
    changes.computeIfAbsent(section, _ -> new HashMap<>()).put(key, ABSENT);
  }

  /** Returns the values that differ from the committed ones, after checking all limits. */
  Map<String, byte[]> encodeChanges() {
    Map<String, byte[]> encoded = new HashMap<>();
    changes.forEach((section, values) -> encoded.putAll(encodeSectionChanges(section, values)));
    long byteCount =
        countBytes(encoded) + encoded.keySet().stream().mapToLong(String::length).sum();
    if (byteCount > MAXIMUM_CHANGE_BYTE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one change of the catalog can have at most %d bytes, not %d"
              .formatted(MAXIMUM_CHANGE_BYTE_COUNT, byteCount));
    }
    return encoded;
  }

  String formatSectionNames() {
    return String.join(
        " and ", changes.keySet().stream().map(CatalogSection::name).sorted().toList());
  }

  private Map<String, byte[]> encodeSectionChanges(
      CatalogSection<?> section, Map<String, byte[]> values) {
    Map<String, byte[]> committed = store.getContents(section, base).storedValues();
    Map<String, byte[]> encoded = new HashMap<>();
    long addedByteCount = 0;
    for (Map.Entry<String, byte[]> change : values.entrySet()) {
      byte[] previous = committed.getOrDefault(change.getKey(), ABSENT);
      if (!Arrays.equals(previous, change.getValue())) {
        store.requireWritable(section);
        encoded.put(section.getKeyPrefix() + change.getKey(), change.getValue());
        addedByteCount += change.getValue().length - previous.length;
      }
    }
    if (addedByteCount > 0 && countBytes(committed) + addedByteCount > section.maximumByteCount()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the %s of a cluster can have at most %d bytes"
              .formatted(section.name(), section.maximumByteCount()));
    }
    return encoded;
  }

  private static long countBytes(Map<String, byte[]> values) {
    return values.values().stream().mapToLong(value -> value.length).sum();
  }
}
