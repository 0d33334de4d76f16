package dev.shunter.access;

import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.RelationUse;
import org.jspecify.annotations.Nullable;

/** Decides whether a user may run a query. */
public final class GrantCheck {
  private GrantCheck() {}

  /**
   * Throws 42501 unless {@code user} may read what the query names, and each view's owner what that
   * view names.
   */
  public static void requireGrants(
      User user, QueryTemplate template, CatalogSnapshot catalog, UserDirectory users) {
    for (RelationUse use : template.getRelationUses()) {
      String ownerId = use.viewOwner();
      if (ownerId == null && use.relation().schema().equals(View.TEMPORARY_SCHEMA)) {
        requireTemporaryOwner(user, use.relation(), catalog, users);
      } else if (ownerId == null || ownerId.equals(user.accountId())) {
        requireGrant(user, use, catalog, "");
      } else {
        requireOwnerGrant(ownerId, use, catalog, users);
      }
    }
    for (NativeQuery query : template.getNativeQueries()) {
      if (query.viewOwner() instanceof String ownerId && !ownerId.equals(user.accountId())) {
        requireOwnerGrant(ownerId, query, users);
      } else if (!query.isInConfiguredView()) {
        requireGrant(user, query, "");
      }
    }
  }

  /** Throws 42501 unless each view's owner may read what that view names. */
  public static void requireOwnerGrants(
      QueryTemplate template, CatalogSnapshot catalog, UserDirectory users) {
    for (RelationUse use : template.getRelationUses()) {
      if (use.viewOwner() instanceof String ownerId) {
        requireOwnerGrant(ownerId, use, catalog, users);
      }
    }
    for (NativeQuery query : template.getNativeQueries()) {
      if (query.viewOwner() instanceof String ownerId) {
        requireOwnerGrant(ownerId, query, users);
      }
    }
  }

  /**
   * Tests whether {@code template} reads a table that {@code user} may not read as a whole. A view
   * counts too, since its text can hold rows, and so does a native query.
   */
  public static boolean readsUngrantedTable(User user, QueryTemplate template) {
    return template.getTables().stream()
            .anyMatch(table -> !user.canReadRelation(table.schema(), table.name()))
        || template.getNestedViews().stream().anyMatch(view -> !canReadView(user, view))
        || template.getNativeQueries().stream()
            .anyMatch(query -> !user.canRunNativeQuery(query.backend()));
  }

  private static boolean canReadView(User user, View view) {
    return user.canReadRelation(view.schema(), view.name())
        || (view.creation() instanceof View.Creation creation
            && user.ownerIds().contains(creation.owner()));
  }

  /**
   * Tests whether an author of the expressions of {@code template}, which is {@code reader} or the
   * owner of a view, lacks the grant on one of its tables.
   */
  public static boolean hasHiddenRows(User reader, QueryTemplate template, UserDirectory users) {
    if (readsUngrantedTable(reader, template)) {
      return true;
    }
    for (RelationUse use : template.getRelationUses()) {
      if (lacksGrant(use.viewOwner(), template, users)) {
        return true;
      }
    }
    return template.getNativeQueries().stream()
        .anyMatch(query -> lacksGrant(query.viewOwner(), template, users));
  }

  private static boolean lacksGrant(
      @Nullable String ownerId, QueryTemplate template, UserDirectory users) {
    return ownerId != null
        && !(users.findAccount(ownerId) instanceof User owner
            && !readsUngrantedTable(owner, template));
  }

  /** Tests whether {@code user} may change what {@code ownerId}, a user or a role, has created. */
  public static boolean hasOwnerRights(User user, String ownerId, UserDirectory users) {
    return user.isAdministrator()
        || user.ownerIds().contains(ownerId)
        || (users.findAccount(ownerId) instanceof User owner
            && owner.accountId().equals(user.accountId()));
  }

  /** With SET ROLE, several users take turns in one session. */
  private static void requireTemporaryOwner(
      User user, RelationName name, CatalogSnapshot catalog, UserDirectory users) {
    if (catalog.findRelation(name.schema(), name.name()) instanceof Relation relation
        && relation.findOwnerId() instanceof String ownerId
        && !hasOwnerRights(user, ownerId, users)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table " + name);
    }
  }

  private static void requireOwnerGrant(
      String ownerId, RelationUse use, CatalogSnapshot catalog, UserDirectory users) {
    User owner = requireViewOwner(ownerId, users);
    requireGrant(owner.withOwnedViews(catalog), use, catalog, formatOwnerSuffix(owner));
  }

  private static void requireOwnerGrant(String ownerId, NativeQuery query, UserDirectory users) {
    User owner = requireViewOwner(ownerId, users);
    requireGrant(owner, query, formatOwnerSuffix(owner));
  }

  private static String formatOwnerSuffix(User owner) {
    return " to view owner \"" + owner.name() + "\"";
  }

  private static User requireViewOwner(String ownerId, UserDirectory users) {
    if (!(users.findViewOwner(ownerId) instanceof User owner)) {
      String name = AccountId.getUserName(ownerId);
      boolean isUnadopted = ownerId.equals(AccountId.formatUnadoptedId(name));
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "view owner \""
                  + name
                  + (isUnadopted
                      ? "\" may be an earlier account of that name"
                      : "\" no longer exists"))
          .withHint(
              "An administrator can take the view over with CREATE OR REPLACE VIEW"
                  + (isUnadopted
                      ? ", or give it to the present account with \"shunter user import --adopt\" or \"shunter user adopt\"."
                      : "."));
    }
    return owner;
  }

  private static void requireGrant(User user, NativeQuery query, String messageSuffix) {
    if (!user.canRunNativeQuery(query.backend())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for function %s.%s%s"
              .formatted(query.backend(), NativeQuery.FUNCTION_NAME, messageSuffix));
    }
  }

  private static void requireGrant(
      User user, RelationUse use, CatalogSnapshot catalog, String messageSuffix) {
    RelationName relation = use.relation();
    if (user.canReadRelation(relation.schema(), relation.name())) {
      return;
    }
    if (!user.canReadAnyColumn(relation.schema(), relation.name())
        || catalog.findView(relation.schema(), relation.name()) != null) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for table " + relation + messageSuffix);
    }
    for (String column : use.columnNames()) {
      if (!user.canReadColumn(relation.schema(), relation.name(), column)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied for column \"%s\" of table %s%s"
                .formatted(column, relation, messageSuffix));
      }
    }
  }
}
