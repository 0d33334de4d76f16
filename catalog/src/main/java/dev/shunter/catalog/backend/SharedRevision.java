package dev.shunter.catalog.backend;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.error.SqlException;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value in the replicated catalog that changes with one backend's tables. The leader polls the
 * backend and updates it, so another planner needs to poll only after it has changed. Not
 * thread-safe.
 */
final class SharedRevision {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedRevision.class);
  private static final CatalogSection<String> SECTION =
      new CatalogSection<>("table revisions", String.class, 1 << 20, Protocol.SAVED_TABLES);

  private final CatalogStore store;
  private final String backendName;
  private final BooleanSupplier isPublisher;
  private String polledRevision = "";
  private String publishedRevision = "";
  private long publishedChangeCount = -1;

  /**
   * @param isPublisher whether this planner leads the cluster, and has the backend in service
   */
  SharedRevision(CatalogStore store, String backendName, BooleanSupplier isPublisher) {
    this.store = store;
    this.backendName = backendName;
    this.isPublisher = isPublisher;
  }

  /** Every planner polls until a leader has stored a revision, which an earlier release cannot. */
  boolean isPollingPlanner() {
    return isPublisher.getAsBoolean() || getRevision().isEmpty();
  }

  void recordPollStart() {
    polledRevision = getRevision();
  }

  /** Tests whether another planner has reported a change since the start of the last poll. */
  boolean hasChanged() {
    return !polledRevision.equals(getRevision());
  }

  /**
   * Stores a new revision, unless the stored one is this planner's for {@code changeCount}. Does
   * nothing on a follower.
   */
  void publishChanges(long changeCount) {
    if (!isPublisher.getAsBoolean()
        || !store.isWritable(SECTION)
        || (changeCount == publishedChangeCount && publishedRevision.equals(getRevision()))) {
      return;
    }
    String revision = UUID.randomUUID().toString();
    try {
      store.commitChanges(transaction -> transaction.putEntry(SECTION, backendName, revision));
      polledRevision = revision;
      publishedRevision = revision;
      publishedChangeCount = changeCount;
    } catch (SqlException failure) {
      LOGGER.debug("Cannot store the revision of backend {}", backendName, failure);
    }
  }

  private String getRevision() {
    return store.getEntries(SECTION).getOrDefault(backendName, "");
  }
}
