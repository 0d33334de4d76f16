package dev.shunter.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.catalog.AccountId;
import dev.shunter.pgwire.ScramVerifier;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UserDirectoryTest {
  private static final ScramVerifier PASSWORD = ScramVerifier.createFromPassword("password");

  private final Map<String, Account> accounts = new HashMap<>();
  private final Map<String, RoleEntry> roles =
      Map.of(
          "analysts",
          new RoleEntry(
              List.of("sales", "hr.staff(name)"), Duration.ofMinutes(1), 2, null, 10, null),
          "finance",
          new RoleEntry(List.of("lake.invoices"), Duration.ofMinutes(5), null, null, 3, true));

  UserDirectoryTest() {
    addAccount("admin", true, List.of("analysts"), List.of());
    addAccount("ana", false, List.of("analysts", "finance"), List.of("reports:create"));
    addAccount("bob", false, List.of("finance"), List.of("impersonate:admin", "impersonate:tool"));
    addAccount("tool", false, List.of(), List.of("impersonate:analysts"));
  }

  @ParameterizedTest
  @CsvSource({"admin,bob", "admin,finance", "ana,finance", "ana,ana", "tool,ana", "bob,tool"})
  void allowsSetRole(String actor, String target) {
    UserDirectory users = createDirectory();
    assertThat(users.assumeRole(users.findUser(actor), target).name()).isEqualTo(target);
  }

  /** No grant reaches an administrator, passes through another user, or gives the role itself. */
  @ParameterizedTest
  @CsvSource({"tool,admin", "bob,admin", "bob,ana", "tool,analysts", "tool,bob", "bob,analysts"})
  void refusesSetRole(String actor, String target) {
    UserDirectory users = createDirectory();
    assertThatThrownBy(() -> users.assumeRole(users.findUser(actor), target))
        .hasMessage("permission denied to set role \"%s\"", target);
  }

  @Test
  void givesARoleOnlyItsOwnGrantsAndObjects() {
    UserDirectory users = createDirectory();
    User ana = users.findUser("ana");
    User role = users.assumeRole(ana, "finance");

    assertThat(role.canReadRelation("lake", "invoices")).isTrue();
    assertThat(role.canReadRelation("sales", "orders")).isFalse();
    assertThat(role.canCreateIn("reports")).isFalse();
    assertThat(GrantCheck.hasOwnerRights(role, ana.accountId(), users)).isFalse();
    assertThat(GrantCheck.hasOwnerRights(ana, role.accountId(), users)).isTrue();
    assertThat(GrantCheck.hasOwnerRights(users.findUser("tool"), role.accountId(), users))
        .isFalse();
    assertThat(users.findAccount(role.accountId())).isSameAs(role);
    assertThat(users.findUser("finance")).as("a role cannot sign in").isNull();
  }

  @Test
  void leavesARevokedRoleNothing() {
    UserDirectory users = createDirectory();
    User revoked = users.createRevokedRole("ana");

    assertThat(revoked.canReadRelation("sales", "orders")).isFalse();
    assertThat(GrantCheck.hasOwnerRights(revoked, users.findUser("ana").accountId(), users))
        .isFalse();
    assertThat(GrantCheck.hasOwnerRights(revoked, AccountId.formatUnadoptedId("ana"), users))
        .isFalse();
  }

  @Test
  void matchesNoGrantByAPrefixOfItsName() {
    User ana = createDirectory().findUser("ana");

    assertThat(ana.canReadAnyColumn("hr", "staff")).isTrue();
    assertThat(ana.canUseSchema("hr")).isTrue();
    assertThat(ana.canReadAnyColumn("hr", "staf")).isFalse();
    assertThat(ana.canReadAnyColumn("hr", "staff(name")).isFalse();
    assertThat(ana.canReadRelation("hr", "staff(name)")).isFalse();
    assertThat(ana.canUseSchema("h")).isFalse();
  }

  @Test
  void takesTheHighestLimitOfTheRoles() {
    UserDirectory users = createDirectory();

    assertThat(users.findUser("ana").limits())
        .isEqualTo(
            new QueryLimits(
                Duration.ofMinutes(5), 2, 1, new QueryLimits.TeamLimit("analysts", 10), true));
    assertThat(users.findUser("tool").limits().team()).isNull();
  }

  private void addAccount(
      String name, boolean isAdministrator, List<String> roleNames, List<String> grants) {
    accounts.put(
        name,
        new Account(
            AccountId.formatId(name, Instant.EPOCH),
            new UserEntry(PASSWORD, isAdministrator, roleNames, grants, null)));
  }

  private UserDirectory createDirectory() {
    return new UserDirectory(
        new AccountSet(true, accounts, roles, List.of(), _ -> null), null, _ -> null);
  }
}
