package dev.shunter.segments.replication;

import dev.shunter.core.connector.CopySource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Sends the answers of one barrier to the replicas that have requested it. Not thread-safe. */
final class OpenRound {
  private static final class Recipient {
    final Set<CopySource.Scope> openScopes = new HashSet<>();
    long lastRequestId = Long.MIN_VALUE;
  }

  private final long id;
  private final long startOrder;
  private final Set<CopySource.Scope> jointScopes;
  private final Map<Consumer<PublisherMessage>, Recipient> recipients = new LinkedHashMap<>(2);
  private final Map<CopySource.Scope, Answer> unsentAnswers = new HashMap<>();

  OpenRound(Barrier barrier) {
    id = barrier.id();
    startOrder = barrier.startOrder();
    jointScopes = barrier.jointScopes();
    for (ScopeRequest request : barrier.requests()) {
      Recipient recipient = recipients.computeIfAbsent(request.replica(), _ -> new Recipient());
      recipient.openScopes.addAll(request.scopes());
      recipient.lastRequestId = Math.max(recipient.lastRequestId, request.requestId());
    }
  }

  long getStartOrder() {
    return startOrder;
  }

  boolean isJoint(CopySource.Scope scope) {
    return jointScopes.contains(scope);
  }

  /** {@link #sendAnswers} must follow before the table's next delta. */
  void addAnswer(CopySource.Scope scope, Answer answer) {
    unsentAnswers.put(scope, answer);
  }

  void sendAnswers() {
    recipients.forEach(this::sendAnswers);
    unsentAnswers.clear();
  }

  private void sendAnswers(Consumer<PublisherMessage> replica, Recipient recipient) {
    Map<CopySource.Scope, Answer> answers = new HashMap<>();
    unsentAnswers.forEach(
        (scope, answer) -> {
          if (answer instanceof Answer.Pending
              ? recipient.openScopes.contains(scope)
              : recipient.openScopes.remove(scope)) {
            answers.put(scope, answer);
          }
        });
    if (!answers.isEmpty()) {
      replica.accept(
          new PublisherMessage.Round(
              id, recipient.lastRequestId, answers, recipient.openScopes.isEmpty()));
    }
  }
}
