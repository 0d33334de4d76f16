package dev.shunter.catalog.store;

import dev.shunter.cluster.Protocol;

/**
 * Stored state that can be written only once every planner reads {@code protocol}.
 *
 * @param name a plural noun for error messages
 */
public record CatalogFeature(String name, Protocol protocol) {}
