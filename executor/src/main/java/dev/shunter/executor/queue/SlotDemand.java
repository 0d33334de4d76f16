package dev.shunter.executor.queue;

/**
 * One node's use of one kind of slot.
 *
 * @param claimedCount the slots that no other node may take
 * @param desiredCount the slots that the node would use without a limit
 */
public record SlotDemand(int claimedCount, int desiredCount) {}
