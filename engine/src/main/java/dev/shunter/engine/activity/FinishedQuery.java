package dev.shunter.engine.activity;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.shunter.engine.report.NoColumn;
import dev.shunter.engine.report.QueryRecord;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A statement as its client saw it, and a row of {@code shunter.query_history}.
 *
 * @param errorCode null if the statement succeeded
 * @param accountId null in the entry of a release that does not record it
 */
public record FinishedQuery(
    @JsonFormat(shape = JsonFormat.Shape.STRING) long queryId,
    String node,
    Instant finishedAt,
    String userName,
    String text,
    double elapsedMs,
    long rowCount,
    @Nullable String errorCode,
    @Nullable String errorMessage,
    @NoColumn @Nullable String accountId) {
  static FinishedQuery createFromRecord(QueryRecord query) {
    return new FinishedQuery(
        query.queryId(),
        query.node(),
        query.finishedAt(),
        query.userName(),
        query.text(),
        query.elapsedMs(),
        query.rowCount(),
        query.errorCode(),
        null,
        query.accountId());
  }
}
