package dev.shunter.connector.mongodb;

import dev.shunter.connector.mongodb.schema.CollectionSampler;

/** What the sessions of one backend share. */
record MongoBackend(
    String name,
    ReplaceableClient client,
    CollectionSampler sampler,
    IndexChecks indexChecks,
    ClusterClock clock,
    RangeLimiter rangeLimiter,
    boolean allowsTornReads) {}
