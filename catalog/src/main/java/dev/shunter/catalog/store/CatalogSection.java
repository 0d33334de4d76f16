package dev.shunter.catalog.store;

import dev.shunter.cluster.Protocol;

/**
 * One kind of entries in the {@link CatalogStore}.
 *
 * @param name a plural noun, which is part of the stored keys and of error messages
 * @param valueType an immutable type, which is stored as JSON
 * @param maximumByteCount the limit of all stored values of this section together
 * @param protocol the protocol that introduced the section. Later fields need {@link ExtendedEntry}
 */
public record CatalogSection<V>(
    String name, Class<V> valueType, int maximumByteCount, Protocol protocol) {
  /** The section whose stored keys have no prefix. They are SQL names, so none starts with "/". */
  public static final String VIEWS_NAME = "views";

  boolean isPrefixed() {
    return !name.equals(VIEWS_NAME);
  }

  String getKeyPrefix() {
    return isPrefixed() ? "/" + name + "/" : "";
  }
}
