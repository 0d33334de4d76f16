package dev.shunter.access;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.Set;

/**
 * Gives an account the views and queries that store only its name, or an earlier id.
 *
 * @param exactSince the first time of a record whose writer had account ids, and thus meant a
 *     hand-written or an LDAP account; {@link Instant#MAX} adopts none
 * @param inexactSince the same for a record of 98c91eca, or of a planner without a users file
 * @param verifierIds the ids that passwords of its hand-written entry had before the import
 */
public record Adoption(
    String accountId, Instant exactSince, Instant inexactSince, Set<String> verifierIds) {
  boolean includesRecord(boolean isExact, Instant time) {
    return !time.isBefore(isExact ? exactSince : inexactSince);
  }

  /** Returns the adoption, by this account, of its ids and of the times that both include. */
  public Adoption intersectWith(Adoption other) {
    return new Adoption(
        accountId,
        Comparators.max(exactSince, other.exactSince),
        Comparators.max(inexactSince, other.inexactSince),
        verifierIds);
  }

  /** Returns the adoption, by this account, of the records that either includes. */
  public Adoption uniteWith(Adoption other) {
    return new Adoption(
        accountId,
        Comparators.min(exactSince, other.exactSince),
        Comparators.min(inexactSince, other.inexactSince),
        Sets.union(verifierIds, other.verifierIds).immutableCopy());
  }
}
