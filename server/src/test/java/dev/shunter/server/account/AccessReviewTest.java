package dev.shunter.server.account;

import static dev.shunter.server.TestNode.readRows;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.TestNode;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The grants in the catalogs. */
class AccessReviewTest extends AuditedNodeFixture {
  private static final String TABLE_GRANTEES =
      "SELECT grantee FROM information_schema.role_table_grants WHERE table_name = 'salaries'";
  private static final String COLUMN_GRANTEES =
      "SELECT grantee, column_name FROM information_schema.column_privileges"
          + " WHERE table_name = 'salaries' AND grantee <> 'admin'";
  private static final String ACL = "SELECT relacl FROM pg_class WHERE relname = 'salaries'";

  @BeforeEach
  void createGrants() throws Exception {
    runSql(
        admin,
        "CREATE ROLE \"pay roll\"",
        "CREATE USER bob PASSWORD '" + TestNode.PASSWORD + "'",
        "GRANT SELECT ON sales.salaries TO \"pay roll\"",
        "GRANT SELECT ON SCHEMA sales TO bob",
        "GRANT SELECT (id) ON sales.salaries TO analysts");
  }

  @Test
  void listsEveryGranteeForAnAdministrator() throws Exception {
    assertThat(runSql(admin, TABLE_GRANTEES)).containsExactly("admin", "bob", "pay roll");
    assertThat(runSql(admin, COLUMN_GRANTEES))
        .containsExactlyInAnyOrder(
            "analysts|id",
            "bob|id",
            "bob|amount",
            "pay roll|id",
            "pay roll|amount",
            "bob|note",
            "pay roll|note");
    assertThat(
            runSql(
                admin,
                "SELECT pg_get_userbyid(grantee), privilege_type FROM pg_class, aclexplode(relacl)"
                    + " WHERE relname = 'salaries'"))
        .containsExactly("shunter|SELECT", "bob|SELECT", "pay roll|SELECT");
    assertThat(
            readRows(admin.getMetaData().getTablePrivileges(null, "sales", "salaries"), "GRANTEE"))
        .contains("bob");
    assertThat(
            readRows(
                admin.getMetaData().getColumnPrivileges(null, "sales", "salaries", "id"),
                "GRANTEE"))
        .contains("analysts");
    assertThat(runSql(admin, "SELECT nspacl FROM pg_namespace WHERE nspname = 'sales'"))
        .containsExactly("{shunter=UC/shunter,bob=U/shunter}");
    assertThat(runSql(admin, "SELECT has_table_privilege('pay roll', 'sales.salaries', 'select')"))
        .containsExactly("t");

    runSql(admin, "REVOKE SELECT ON ALL TABLES IN SCHEMA sales FROM bob, \"pay roll\", analysts");
    assertThat(runSql(admin, TABLE_GRANTEES)).containsExactly("admin");
    assertThat(runSql(admin, COLUMN_GRANTEES)).isEmpty();
    assertThat(runSql(admin, ACL + " AND relacl IS NOT NULL")).isEmpty();
  }

  @Test
  void listsOnlyAUsersOwnGrants() throws Exception {
    try (Connection ana = node.connect("ana");
        Connection bob = node.connect("bob")) {
      assertThat(runSql(ana, TABLE_GRANTEES)).isEmpty();
      assertThat(runSql(ana, COLUMN_GRANTEES)).containsExactly("analysts|id");
      assertThat(runSql(bob, ACL)).containsExactly("{shunter=r/shunter,bob=r/shunter}");
    }
  }

  @Test
  void listsTheLimitsOfARole() throws Exception {
    runSql(
        admin,
        "ALTER ROLE \"pay roll\" SET statement_timeout = '90s'",
        "ALTER ROLE \"pay roll\" SET shunter.team_queries TO 7");
    assertThat(runSql(admin, "SELECT rolconfig FROM pg_roles WHERE rolname = 'pay roll'"))
        .containsExactly("{statement_timeout=90s,shunter.team_queries=7}");
    assertThat(
            runSql(admin, "SELECT pg_get_userbyid(setrole), setconfig[2] FROM pg_db_role_setting"))
        .containsExactly("pay roll|shunter.team_queries=7");
  }
}
