package dev.shunter.segments.replication;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import java.util.Map;
import java.util.Set;

/** What a {@link Publisher} sends to a {@link Replica}, in one ordered stream. */
public sealed interface PublisherMessage
    permits VersionDelta,
        PublisherMessage.TableRemoval,
        PublisherMessage.Round,
        PublisherMessage.Refusal,
        PublisherMessage.RightsResult {

  /** The publisher holds no segment of {@code table} any more. */
  record TableRemoval(Table table) implements PublisherMessage {}

  /**
   * Answers for some scopes of one barrier. Each scope gets one answer that is not {@link
   * Answer.Pending}, and can get one before it that is.
   *
   * @param lastRequestId a {@link ReplicaMessage.ReadIndex} that arrived before the barrier started
   * @param isLast whether no further message has this {@code roundId}
   */
  record Round(
      long roundId, long lastRequestId, Map<CopySource.Scope, Answer> answers, boolean isLast)
      implements PublisherMessage {}

  /** No barrier could be read for one set of a request, so its queries send statements. */
  record Refusal(long requestId, Set<CopySource.Scope> scopes) implements PublisherMessage {}

  /** {@code isReadable} is also false if the check has failed. */
  record RightsResult(long requestId, boolean isReadable) implements PublisherMessage {}
}
