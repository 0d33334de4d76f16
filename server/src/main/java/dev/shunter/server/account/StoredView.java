package dev.shunter.server.account;

import dev.shunter.core.catalog.View;

/**
 * The stored form of a created {@link View}. A planner that does not know {@code isOwnerExact}
 * ignores it.
 *
 * @param isOwnerExact whether the owner is known to be an account id, so that a plain name means an
 *     account without {@code created_at}
 * @param isBarrierDisabled whether {@code security_barrier} is false. An earlier release ignores it
 *     and keeps the barrier, which returns the same rows
 */
public record StoredView(
    String schema,
    String name,
    String definition,
    View.Creation creation,
    boolean isOwnerExact,
    boolean isBarrierDisabled) {}
