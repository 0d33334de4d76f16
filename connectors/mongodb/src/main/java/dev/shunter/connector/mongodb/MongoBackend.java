package dev.shunter.connector.mongodb;

import dev.shunter.connector.mongodb.schema.CollectionSampler;
import dev.shunter.connector.mongodb.stream.ChangeFeed;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What the sessions of one backend share. */
record MongoBackend(
    String name,
    ReplaceableClient client,
    CollectionSampler sampler,
    IndexChecks indexChecks,
    ClusterClock clock,
    ChangeFeed feed,
    boolean allowsTornReads,
    @Nullable Duration commandTimeout) {}
