package dev.shunter.core.inference;

/**
 * Identifies an inferred table in the {@link InferredCatalog}.
 *
 * @param table its name in the backend, to which its column names belong
 * @param identity changes when the table is created again; its column types belong to it
 */
public record SchemaKey(String table, String identity) {}
