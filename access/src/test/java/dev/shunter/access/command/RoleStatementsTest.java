package dev.shunter.access.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.sql.AccountStatement.CreateRole;
import dev.shunter.sql.AccountStatement.RoleOptions;
import dev.shunter.sql.AccountStatement.SetRoleLimit;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoleStatementsTest {
  private static final RoleOptions NO_OPTIONS =
      new RoleOptions(null, null, null, null, List.of(), List.of());

  private final RoleStatements statements = new RoleStatements(new HashMap<>(), new HashMap<>());

  @BeforeEach
  void createAccounts() {
    statements.createRole(new CreateRole("analysts", false, NO_OPTIONS), null);
    statements.createRole(new CreateRole("ana", true, NO_OPTIONS), null);
    statements.createRole(new CreateRole("tool", true, NO_OPTIONS), null);
  }

  @Test
  void removesEveryReferenceToADroppedName() {
    statements.changeMembership(true, "analysts", "ana");
    statements.changeMembership(true, "ana", "tool");
    statements.changeImpersonation(true, "analysts", "tool");
    assertThat(statements.users().get("tool").grants())
        .containsExactly("impersonate:ana", "impersonate:analysts");

    statements.dropRole("analysts", false);
    assertThat(statements.users().get("ana").roles()).isEmpty();
    statements.dropRole("ana", false);
    assertThat(statements.users().get("tool").grants()).isEmpty();
  }

  @Test
  void repeatsAChangeOfMembershipWithoutEffect() {
    statements.changeMembership(false, "analysts", "ana");
    statements.changeMembership(true, "analysts", "ana");
    statements.changeMembership(true, "analysts", "ana");

    assertThat(statements.users().get("ana").roles()).containsExactly("analysts");
    assertThatThrownBy(() -> statements.changeMembership(true, "analysts", "analysts"))
        .hasMessageContaining("a role as a member of a role");
  }

  /** "impersonate:create" is the grant to create objects in the schema "impersonate". */
  @Test
  void refusesAnImpersonationThatWouldBeAnotherGrant() {
    statements.createRole(new CreateRole("create", true, NO_OPTIONS), null);

    assertThatThrownBy(() -> statements.changeMembership(true, "create", "tool"))
        .hasMessageContaining("an impersonation of \"create\"");
  }

  @Test
  void setsAndResetsEachLimitAlone() {
    statements.setLimit(new SetRoleLimit("analysts", "statement_timeout", "1500"));
    statements.setLimit(new SetRoleLimit("analysts", "shunter.team_queries", "7"));
    statements.setLimit(new SetRoleLimit("analysts", "shunter.queue_share", "2"));
    statements.setLimit(new SetRoleLimit("analysts", "shunter.queue_share", null));

    assertThat(statements.roles().get("analysts"))
        .isEqualTo(new RoleEntry(List.of(), Duration.ofMillis(1500), null, null, 7, null));
    assertThatThrownBy(
            () -> statements.setLimit(new SetRoleLimit("analysts", "shunter.team_queries", "-1")))
        .hasMessageContaining("expected an integer from 0");
    statements.setLimit(new SetRoleLimit("analysts", null, null));
    assertThat(RoleLimits.formatSettings(statements.roles().get("analysts"))).isEmpty();
  }
}
