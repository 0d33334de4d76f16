package dev.shunter.connector.mongodb.schema;

import org.bson.BsonDocument;

/** A field whose search skips values of other types, which the index {@code indexKey} reveals. */
public record SearchedField(String collection, Field field, BsonDocument indexKey) {}
