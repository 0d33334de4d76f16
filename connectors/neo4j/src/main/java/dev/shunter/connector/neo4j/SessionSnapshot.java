package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.SnapshotProof.State;
import dev.shunter.connector.neo4j.cypher.CypherStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The reads whose rows a session has delivered, in bounded memory. Thread-safe. */
final class SessionSnapshot {
  private static final long MAXIMUM_RESULT_BYTE_COUNT = 4 << 20;
  private static final long MAXIMUM_STATEMENT_BYTE_COUNT = 32 << 20;

  /** Identifies the statements that return the same rows in one state. */
  record ReadKey(String streamText, Map<String, @Nullable Object> parameters) {
    ReadKey(CypherStatement statement) {
      this(statement.streamText(), statement.parameters());
    }
  }

  private final List<StatementRead> reads = new ArrayList<>(2);
  private long resultByteCount;
  private long statementByteCount;

  /** The states that prove all the reads that were too many to keep; null if there are none. */
  private @Nullable Set<String> requiredBookmarks;

  synchronized void addRead(StatementRead read) {
    statementByteCount += read.getStatement().estimateByteCount();
    if (statementByteCount > MAXIMUM_STATEMENT_BYTE_COUNT
        && !reads.isEmpty()
        && !read.isAborted()) {
      if (requiredBookmarks == null) {
        requiredBookmarks = new HashSet<>(read.getProvenBookmarks());
      }
      requiredBookmarks.retainAll(read.getProvenBookmarks());
      return;
    }
    if (resultByteCount + read.getResult().getByteCount() > MAXIMUM_RESULT_BYTE_COUNT) {
      read.stopRetainingRecords();
    } else {
      resultByteCount += read.getResult().getByteCount();
    }
    reads.add(read);
  }

  synchronized List<StatementRead> getReads() {
    return List.copyOf(reads);
  }

  /** Tests whether all delivered rows are those of {@code state}. */
  synchronized boolean matchesState(State state) {
    return (requiredBookmarks == null || requiredBookmarks.contains(state.bookmark()))
        && reads.stream().allMatch(read -> state.proves(read) && !read.hasChanged());
  }

  /** Returns the reads that hold all their records in {@code state}. */
  synchronized Map<ReadKey, StatementRead> collectResults(State state) {
    Map<ReadKey, StatementRead> results = new HashMap<>();
    for (StatementRead read : reads) {
      if (state.proves(read) && read.getResult().findRecords() != null) {
        results.put(new ReadKey(read.getStatement()), read);
      }
    }
    return results;
  }
}
