package dev.shunter.server.security;

import dev.shunter.pgwire.ScramVerifier;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A user, with the grants of its roles included.
 *
 * @param verifier null on a node without a users file
 * @param grants schema names, and {@code SCHEMA.NAME} of single relations
 */
public record User(
    String name,
    @Nullable ScramVerifier verifier,
    boolean isAdministrator,
    Set<String> roles,
    Set<String> grants,
    int connectionLimit) {
  /** What everyone may read; these tables filter their rows by user. */
  static final Set<String> PUBLIC_GRANTS =
      Set.of("pg_catalog", "information_schema", "shunter.queries");

  public boolean canReadRelation(String schema, String relation) {
    return canReadWholeSchema(schema) || grants.contains(schema + "." + relation);
  }

  /** Tests whether the user may read at least a part of {@code schema}. */
  public boolean canUseSchema(String schema) {
    return canReadWholeSchema(schema)
        || schema.equals("public")
        || grants.stream().anyMatch(grant -> grant.startsWith(schema + "."));
  }

  private boolean canReadWholeSchema(String schema) {
    return isAdministrator || grants.contains(schema);
  }
}
