package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.cypher.CypherStatement;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A statement of a session, its latest result, and the committed states for which that result is
 * proven. Used by one thread at a time.
 */
final class StatementRead {
  private final CypherStatement statement;
  private final boolean isRejectable;
  private final Set<String> provenBookmarks = new HashSet<>();
  private @Nullable TableVersions provenVersions;
  private @Nullable TableVersions startVersions;
  private String startBookmark = "";
  private RecordBuffer result = new RecordBuffer(null);
  private long durationNanos = Long.MAX_VALUE;
  private byte @Nullable [] deliveredDigest;

  /** Positive if the consumer aborted the statement after this number of records. */
  private long recordLimit;

  private boolean retainsRecords = true;

  StatementRead(CypherStatement statement, boolean isRejectable) {
    this.statement = statement;
    this.isRejectable = isRejectable;
  }

  CypherStatement getStatement() {
    return statement;
  }

  RecordBuffer getResult() {
    return result;
  }

  Set<String> getProvenBookmarks() {
    return provenBookmarks;
  }

  /** Returns the duration of the fastest run. */
  long getDurationNanos() {
    return durationNanos;
  }

  boolean isVersioned() {
    return !statement.tables().isEmpty()
        && statement.tables().stream().allMatch(TableDeclaration::isVersioned);
  }

  boolean isAborted() {
    return recordLimit > 0;
  }

  boolean isDelivered() {
    return deliveredDigest != null;
  }

  /** Tests whether a repeat returned other records than those that the query has used. */
  boolean hasChanged() {
    return deliveredDigest != null && !Arrays.equals(deliveredDigest, result.getDigest());
  }

  /**
   * Runs the statement in the state of {@code bookmark}.
   *
   * @param versions of that state; with them, commits to other tables do not affect the proof
   * @param streamConsumer receives the records as they arrive if they are too many to buffer
   */
  void runStatement(
      StatementRunner runner,
      String bookmark,
      @Nullable TableVersions versions,
      @Nullable Consumer<List<?>> streamConsumer) {
    startBookmark = bookmark;
    startVersions = isVersioned() ? versions : null;
    provenBookmarks.clear();
    provenVersions = null;
    result = new RecordBuffer(streamConsumer);
    if (!retainsRecords) {
      result.discardRecords();
    }
    String text = statement.text() + (isAborted() ? " LIMIT $recordLimit" : "");
    long startNanos = System.nanoTime();
    String finalBookmark = null;
    try {
      finalBookmark = runner.runStatement(text, bindParameters(), bookmark, isRejectable, result);
    } finally {
      durationNanos = Math.min(durationNanos, System.nanoTime() - startNanos);
      if (streamConsumer != null && result.findRecords() == null) {
        deliveredDigest = result.getDigest();
        recordLimit = finalBookmark == null ? result.getRecordCount() : 0;
        retainsRecords = finalBookmark != null;
      }
    }
    proveResult(runner, finalBookmark);
  }

  /** Obtains the final bookmark that an aborted statement did not return. */
  void proveAbortedResult(StatementRunner runner) {
    if (isAborted() && provenBookmarks.isEmpty()) {
      proveResult(runner, runner.readBookmark());
    }
  }

  /** Extends the proof to the state of {@code versions} if the statement's tables are unchanged. */
  void extendProof(TableVersions versions) {
    if (provenVersions != null && versions.isUnchanged(provenVersions, statement.tables())) {
      provenBookmarks.add(versions.getBookmark());
    }
  }

  /** Tests whether the result is proven for other versions of its tables than {@code versions}. */
  boolean isOutdated(TableVersions versions) {
    return provenVersions != null && !versions.isUnchanged(provenVersions, statement.tables());
  }

  /** Notes that the query uses the latest result, which every repeat must then reproduce. */
  void markDelivered() {
    deliveredDigest = result.getDigest();
  }

  void stopRetainingRecords() {
    retainsRecords = false;
    result.discardRecords();
  }

  /** Returns an undelivered read with this read's result and proof. */
  StatementRead copyResult() {
    StatementRead copy = new StatementRead(statement, isRejectable);
    copy.provenBookmarks.addAll(provenBookmarks);
    copy.provenVersions = provenVersions;
    copy.result = result.copyBuffer();
    copy.durationNanos = durationNanos;
    return copy;
  }

  private Map<String, @Nullable Object> bindParameters() {
    Map<String, @Nullable Object> parameters = new HashMap<>(statement.parameters());
    TableVersions versions = startVersions;
    if (versions != null) {
      statement
          .sequenceBounds()
          .forEach((name, table) -> parameters.put(name, versions.getSequenceMaximum(table)));
    }
    if (isAborted()) {
      parameters.put("recordLimit", recordLimit);
    }
    return parameters;
  }

  private void proveResult(StatementRunner runner, String finalBookmark) {
    TableVersions versions = startVersions;
    if (finalBookmark.equals(startBookmark)) {
      provenBookmarks.add(startBookmark);
      provenVersions = versions;
    } else if (versions != null) {
      TableVersions finalVersions = TableVersions.readVersions(runner, versions);
      if (finalVersions.isExtension(versions, statement.tables())) {
        provenBookmarks.add(startBookmark);
        provenVersions = versions;
        extendProof(finalVersions);
      }
    }
  }
}
