package dev.shunter.access;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.core.catalog.View;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.sql.RelationName;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A user, with the grants of its roles included, or a role as the owner of objects.
 *
 * @param accountId what its views and queries store
 * @param accountKey identifies the account across its import, which can change {@code accountId}
 * @param verifier null for an LDAP user, and on a node without accounts
 * @param grants each is {@code SCHEMA}, {@code SCHEMA.RELATION}, {@code SCHEMA.TABLE(COLUMN)},
 *     {@code SCHEMA:create}, {@code BACKEND:native_query} or an {@link Impersonation}
 * @param ownerIds {@code accountId} and the ids of {@code roles}, whose objects count as its own
 */
public record User(
    String name,
    String accountId,
    String accountKey,
    @Nullable ScramVerifier verifier,
    boolean isAdministrator,
    Set<String> roles,
    List<String> ownerIds,
    GrantSet grants,
    int connectionLimit,
    QueryLimits limits,
    Set<RelationName> ownedViews) {
  /** What everyone may read; these tables filter their rows by user. */
  static final ImmutableSortedSet<String> PUBLIC_GRANTS =
      ImmutableSortedSet.of(
          "pg_catalog",
          View.TEMPORARY_SCHEMA,
          "information_schema",
          "shunter.saved_tables",
          "shunter.queries",
          "shunter.local_queries",
          "shunter.running_queries",
          "shunter.query_history");

  public static final String CREATE_GRANT_SUFFIX = ":create";
  public static final String NATIVE_QUERY_GRANT_SUFFIX = ":native_query";

  /** Returns this user with the views that it owns in {@code catalog}. */
  public User withOwnedViews(CatalogSnapshot catalog) {
    Set<RelationName> views = Set.of();
    for (String ownerId : ownerIds) {
      Set<RelationName> owned = catalog.getOwnedViews(ownerId);
      if (!owned.isEmpty()) {
        views = views.isEmpty() ? owned : Sets.union(views, owned);
      }
    }
    return views.isEmpty()
        ? this
        : new User(
            name,
            accountId,
            accountKey,
            verifier,
            isAdministrator,
            roles,
            ownerIds,
            grants,
            connectionLimit,
            limits,
            views);
  }

  /** Returns what is left of this user after the removal of its account. */
  public User withoutRights() {
    return new User(
        name,
        accountId,
        accountKey,
        verifier,
        false,
        Set.of(),
        List.of(),
        GrantSet.EMPTY,
        0,
        limits,
        Set.of());
  }

  /** Tests whether this is a role, which cannot sign in. */
  public boolean isRole() {
    return AccountId.isRoleId(accountId);
  }

  /** Tests the account id of a record of this name; a record of an earlier release has none. */
  public boolean matchesAccountId(@Nullable String recordedId) {
    return recordedId == null || recordedId.equals(accountId);
  }

  public boolean canCreateIn(String schema) {
    return isAdministrator
        || schema.equals(View.TEMPORARY_SCHEMA)
        || grants.contains(GrantNames.formatCreation(schema));
  }

  public boolean canRunNativeQuery(String backend) {
    return isAdministrator || grants.contains(GrantNames.formatNativeQuery(backend));
  }

  public boolean canReadRelation(String schema, String relation) {
    return canReadWholeSchema(schema)
        || grants.contains(GrantNames.formatRelation(schema, relation))
        || ownedViews.contains(new RelationName(schema, relation));
  }

  public boolean canReadColumn(String schema, String table, String column) {
    return canReadRelation(schema, table)
        || grants.contains(GrantNames.formatColumn(schema, table, column));
  }

  public boolean canReadAnyColumn(String schema, String table) {
    return canReadRelation(schema, table)
        || grants
            .streamWithPrefix(GrantNames.formatColumnPrefix(schema, table))
            .anyMatch(GrantNames.createColumnTest(schema, table));
  }

  /** Tests whether the user may read at least a part of {@code schema}. */
  public boolean canUseSchema(String schema) {
    return canReadWholeSchema(schema)
        || schema.equals("public")
        || canCreateIn(schema)
        || grants.streamWithPrefix(GrantNames.formatSchema(schema) + ".").findAny().isPresent();
  }

  private boolean canReadWholeSchema(String schema) {
    return isAdministrator || grants.contains(GrantNames.formatSchema(schema));
  }
}
