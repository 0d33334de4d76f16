package dev.shunter.access.account;

import dev.shunter.access.AccountEdit;
import dev.shunter.access.GrantNames;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.sql.RelationName;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Revokes all grants on {@code tables} and their columns. A grant stores a name, so it would
 * otherwise cover the next table of that name, whoever creates it.
 */
public record GrantRemoval(List<RelationName> tables) implements AccountEdit {
  /** Tests whether this changes the accounts from which {@code transaction} starts. */
  public boolean hasGrantees(CatalogTransaction transaction) {
    if (tables.isEmpty()) {
      return false;
    }
    AccountCatalog catalog = AccountCatalog.read(transaction);
    return Stream.concat(
            catalog.accounts().values().stream().map(account -> account.entry().grants()),
            catalog.roles().values().stream().map(RoleEntry::grants))
        .flatMap(List::stream)
        .anyMatch(this::isRemoved);
  }

  @Override
  public void applyTo(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
    if (!tables.isEmpty()) {
      users.replaceAll((_, user) -> user.withGrants(removeGrants(user.grants())));
      roles.replaceAll((_, role) -> role.withGrants(removeGrants(role.grants())));
    }
  }

  private List<String> removeGrants(List<String> grants) {
    return grants.stream().filter(grant -> !isRemoved(grant)).toList();
  }

  private boolean isRemoved(String grant) {
    return tables.stream()
        .anyMatch(
            table ->
                grant.equals(GrantNames.formatRelation(table.schema(), table.name()))
                    || GrantNames.isColumnGrant(grant, table.schema(), table.name()));
  }
}
