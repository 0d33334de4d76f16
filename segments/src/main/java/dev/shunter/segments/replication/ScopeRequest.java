package dev.shunter.segments.replication;

import dev.shunter.core.connector.CopySource;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One set of scopes of a {@link ReplicaMessage.ReadIndex}.
 *
 * @param replica the channel to its sender
 */
record ScopeRequest(
    Consumer<PublisherMessage> replica, long requestId, Set<CopySource.Scope> scopes) {}
