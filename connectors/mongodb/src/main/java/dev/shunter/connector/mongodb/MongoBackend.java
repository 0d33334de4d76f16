package dev.shunter.connector.mongodb;

import dev.shunter.connector.mongodb.schema.CollectionSampler;
import java.util.Set;

/**
 * What the sessions of one backend share.
 *
 * @param slowFragmentTexts the fragments that have recently exceeded the lifetime of a transaction
 */
record MongoBackend(
    String name,
    ReplaceableClient client,
    CollectionSampler sampler,
    IndexChecks indexChecks,
    ClusterClock clock,
    RangeLimiter rangeLimiter,
    Set<String> slowFragmentTexts,
    boolean allowsTornReads) {}
