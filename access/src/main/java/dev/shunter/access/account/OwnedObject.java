package dev.shunter.access.account;

/**
 * A stored object that prevents the removal of its owner.
 *
 * @param ownerId the {@code accountId} of a user or a role
 * @param description its kind and name, such as {@code table reports.sales}
 */
public record OwnedObject(String ownerId, String description) {}
