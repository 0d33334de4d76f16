package dev.shunter.server.security;

import com.google.common.collect.Comparators;
import java.time.Instant;

/**
 * Gives an account the views and queries that store only its name.
 *
 * @param exactSince the first time of a record whose writer had account ids, and thus meant a
 *     hand-written or an LDAP account; {@link Instant#MAX} adopts none
 * @param inexactSince the same for a record of 98c91eca, or of a planner without a users file
 */
public record Adoption(String accountId, Instant exactSince, Instant inexactSince) {
  boolean includesRecord(boolean isExact, Instant time) {
    return !time.isBefore(isExact ? exactSince : inexactSince);
  }

  /** Returns the adoption, by this account, of the records that both include. */
  public Adoption intersectWith(Adoption other) {
    return new Adoption(
        accountId,
        Comparators.max(exactSince, other.exactSince),
        Comparators.max(inexactSince, other.inexactSince));
  }

  /** Returns the adoption, by this account, of the records that either includes. */
  public Adoption uniteWith(Adoption other) {
    return new Adoption(
        accountId,
        Comparators.min(exactSince, other.exactSince),
        Comparators.min(inexactSince, other.inexactSince));
  }
}
