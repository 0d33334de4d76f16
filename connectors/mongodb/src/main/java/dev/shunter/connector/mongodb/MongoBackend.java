package dev.shunter.connector.mongodb;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import dev.shunter.core.connector.InferredSchema;

/** What the sessions of one backend share. */
record MongoBackend(
    String name,
    MongoClient client,
    MongoDatabase database,
    InferredSchema schema,
    IndexChecks indexChecks,
    ClusterClock clock,
    RangeLimiter rangeLimiter,
    boolean allowsTornReads) {}
