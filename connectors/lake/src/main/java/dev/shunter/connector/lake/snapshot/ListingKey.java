package dev.shunter.connector.lake.snapshot;

/** The arguments of {@code ObjectStore.listObjects}. */
public record ListingKey(String prefix, boolean isRecursive) {}
