package dev.shunter.scheduler.queue;

/**
 * One node's use of a backend's connections.
 *
 * @param claimedCount the connections that no other node may take
 * @param desiredCount the connections that the node would use without a limit
 */
public record SlotDemand(int claimedCount, int desiredCount) {}
