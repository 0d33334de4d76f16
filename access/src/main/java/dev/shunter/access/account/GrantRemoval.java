package dev.shunter.access.account;

import dev.shunter.access.AccountEdit;
import dev.shunter.access.GrantNames;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.sql.RelationName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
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
        .anyMatch(createTest());
  }

  @Override
  public void applyTo(Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
    if (!tables.isEmpty()) {
      Predicate<String> isKept = createTest().negate();
      users.replaceAll(
          (_, user) -> user.withGrants(user.grants().stream().filter(isKept).toList()));
      roles.replaceAll(
          (_, role) -> role.withGrants(role.grants().stream().filter(isKept).toList()));
    }
  }

  /** Returns a test of whether a grant is removed. Each column grant ends with a parenthesis. */
  private Predicate<String> createTest() {
    Set<String> tableGrants = new HashSet<>();
    List<Predicate<String>> columnTests = new ArrayList<>();
    for (RelationName table : tables) {
      tableGrants.add(GrantNames.formatRelation(table.schema(), table.name()));
      columnTests.add(GrantNames.createColumnTest(table.schema(), table.name()));
    }
    return grant ->
        tableGrants.contains(grant)
            || (grant.endsWith(")") && columnTests.stream().anyMatch(test -> test.test(grant)));
  }
}
