package dev.shunter.access;

import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.catalog.store.CatalogFeature;
import dev.shunter.cluster.Protocol;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The grant {@code impersonate:NAME}, which allows SET ROLE to a user or to a role's members. */
public final class Impersonation {
  private static final String PREFIX = "impersonate:";

  /** An earlier release keeps the grant of a removed name, which a later account would inherit. */
  private static final CatalogFeature FEATURE =
      new CatalogFeature("grants of impersonation", Protocol.SAVED_TABLES);

  private Impersonation() {}

  public static String formatGrant(String name) {
    return PREFIX + name;
  }

  /** Tests whether {@code grant} is an impersonation, and no grant in a schema of that name. */
  public static boolean isGrant(String grant) {
    return grant.startsWith(PREFIX)
        && grant.length() > PREFIX.length()
        && !grant.endsWith(User.CREATE_GRANT_SUFFIX)
        && !grant.endsWith(User.NATIVE_QUERY_GRANT_SUFFIX);
  }

  static List<CatalogFeature> listFeatures(List<String> grants) {
    return grants.stream().anyMatch(Impersonation::isGrant) ? List.of(FEATURE) : List.of();
  }

  /** Tests whether {@code actor} may act as {@code target}. No grant reaches an administrator. */
  static boolean isAllowed(User actor, User target) {
    return actor.isAdministrator()
        || (!target.isAdministrator()
            && Stream.concat(Stream.of(target.name()), target.roles().stream())
                .map(Impersonation::formatGrant)
                .anyMatch(grant -> isGrant(grant) && actor.grants().contains(grant)));
  }

  /** Removes the grants of {@code name}, so that they do not reach a later account of that name. */
  static void removeGrants(
      String name, Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
    String grant = formatGrant(name);
    if (isGrant(grant)) {
      UnaryOperator<List<String>> removal =
          grants -> grants.stream().filter(other -> !other.equals(grant)).toList();
      users.replaceAll((_, user) -> user.withGrants(removal.apply(user.grants())));
      roles.replaceAll((_, role) -> role.withGrants(removal.apply(role.grants())));
    }
  }
}
