package dev.shunter.catalog.store;

import dev.shunter.cluster.Definitions;
import dev.shunter.peers.Json;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** The entries of one section at {@code revision}, in their stored and their decoded form. */
record SectionContents<V>(long revision, Map<String, byte[]> storedValues, Map<String, V> entries) {
  static <V> SectionContents<V> createEmpty() {
    return new SectionContents<>(Definitions.EMPTY.getRevision(), Map.of(), Map.of());
  }

  /** Returns the contents in {@code definitions}. Only changed values are decoded. */
  SectionContents<V> applyDefinitions(CatalogSection<V> section, Definitions definitions) {
    String prefix = section.getKeyPrefix();
    Map<String, byte[]> nextValues = new HashMap<>();
    Map<String, V> nextEntries = new HashMap<>();
    boolean hasNewValue = false;
    for (Map.Entry<String, byte[]> stored : definitions.values().entrySet()) {
      String storedKey = stored.getKey();
      if (storedKey.startsWith("/") != section.isPrefixed() || !storedKey.startsWith(prefix)) {
        continue;
      }
      String key = storedKey.substring(prefix.length());
      V entry = entries.get(key);
      if (entry == null || !Arrays.equals(stored.getValue(), storedValues.get(key))) {
        entry = Json.decodeValue(stored.getValue(), section.valueType());
        hasNewValue = true;
      }
      nextValues.put(key, stored.getValue());
      nextEntries.put(key, entry);
    }
    boolean isChanged = hasNewValue || nextEntries.size() != entries.size();
    return new SectionContents<>(
        definitions.getRevision(),
        nextValues,
        isChanged ? Collections.unmodifiableMap(nextEntries) : entries);
  }
}
