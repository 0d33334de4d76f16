package dev.shunter.catalog.store;

import dev.shunter.cluster.DefinitionStore;
import dev.shunter.cluster.Definitions;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The replicated catalog: typed entries in the cluster's Raft log, by section. Thread-safe. */
public final class CatalogStore {
  private final DefinitionStore definitions;
  private final Map<CatalogSection<?>, SectionContents<?>> cache = new ConcurrentHashMap<>();

  public CatalogStore(DefinitionStore definitions) {
    this.definitions = definitions;
  }

  /** Returns a number that changes with every commit to any section. It has no order. */
  public long getRevision() {
    return definitions.getDefinitions().getRevision();
  }

  /**
   * Returns the entries of this planner's current model version, without I/O. The map and its
   * values stay the same instances until they change.
   */
  public <V> Map<String, V> getEntries(CatalogSection<V> section) {
    return getContents(section, definitions.getDefinitions()).entries();
  }

  /**
   * Returns false while a member may run a release that cannot read {@code section}, and before
   * this planner has first reached a majority.
   */
  public boolean isWritable(CatalogSection<?> section) {
    return supportsProtocol(section.protocol());
  }

  /** Returns whether every planner reads {@code protocol}. See {@link #isWritable}. */
  public boolean supportsProtocol(Protocol protocol) {
    return definitions.supportsProtocol(protocol);
  }

  /** Lets a statement fail before its work. {@link #commitChanges} makes the same check. */
  public void requireWritable(CatalogSection<?> section) {
    requireFeature(new CatalogFeature(section.name(), section.protocol()));
  }

  /** Lets a statement fail before its work. {@link #commitChanges} checks each stored value. */
  public void requireFeature(CatalogFeature feature) {
    if (!supportsProtocol(feature.protocol())) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot store %s while a planner of the cluster runs an earlier release"
                  .formatted(feature.name()))
          .withHint("Upgrade every planner.");
    }
  }

  /**
   * Commits the changes of {@code editor} atomically. It runs again if another change came first.
   * If it changes nothing or fails, no peer is contacted, so what it read can be outdated: a caller
   * that reports such an outcome first awaits the majority's version.
   *
   * @throws SqlException 08007 if the outcome is unknown
   */
  public void commitChanges(Consumer<CatalogTransaction> editor) {
    while (true) {
      Definitions base = definitions.getDefinitions();
      var transaction = new CatalogTransaction(this, base);
      editor.accept(transaction);
      Map<String, byte[]> changes = transaction.encodeChanges();
      try {
        if (changes.isEmpty() || definitions.changeDefinitions(base.getRevision(), changes)) {
          return;
        }
      } catch (NoQuorumException failure) {
        throw new SqlException(
                SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                "the change of %s may or may not be committed: %s"
                    .formatted(transaction.formatSectionNames(), failure.getMessage()),
                failure)
            .withHint("Check its outcome when the cluster has a majority again.");
      }
    }
  }

  @SuppressWarnings("unchecked") // Each key of the cache has contents of its own value type.
  <V> SectionContents<V> getContents(CatalogSection<V> section, Definitions source) {
    var cached = (SectionContents<V>) cache.get(section);
    if (cached != null && cached.revision() == source.getRevision()) {
      return cached;
    }
    return (SectionContents<V>)
        cache.compute(
            section,
            (_, previous) -> {
              SectionContents<V> contents =
                  previous == null ? SectionContents.createEmpty() : (SectionContents<V>) previous;
              return contents.revision() == source.getRevision()
                  ? contents
                  : contents.applyDefinitions(section, source);
            });
  }
}
