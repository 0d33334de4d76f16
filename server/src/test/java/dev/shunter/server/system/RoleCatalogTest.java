package dev.shunter.server.system;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoleCatalogTest {
  private static final String MEMBERSHIPS =
      "SELECT r.rolname, r.rolcanlogin, pg_get_userbyid(m.member) FROM pg_auth_members m JOIN pg_roles r ON r.oid = m.roleid ORDER BY 1, 3";

  @Test
  void listsMembershipsAndRefusesAnUnknownRole(@TempDir Path directory) throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin");
        Connection analyst = node.connect("ana")) {
      node.runCommands("role set auditors", "user add bob --role auditors,analysts");

      assertThat(runSql(administrator, MEMBERSHIPS))
          .containsExactly("analysts|f|ana", "analysts|f|bob", "auditors|f|bob");
      assertThat(runSql(analyst, MEMBERSHIPS)).containsExactly("analysts|f|ana");
      assertThat(
              runSql(
                  analyst,
                  "SELECT pg_get_userbyid(oid) FROM pg_roles WHERE pg_has_role(oid, 'member')"))
          .containsExactly("ana", "analysts");
      assertThat(
              runSql(
                  analyst,
                  "SELECT pg_has_role(name, 'member') FROM unnest('{analysts,auditors,bob,pg_monitor}'::text[]) name"))
          .containsExactly("t", "f", "f", "f");
      assertThat(
              runSql(
                  administrator,
                  "SELECT pg_has_role('ana', 'auditors', 'usage'), pg_has_role('auditors', 'usage')"))
          .containsExactly("f|t");
      for (Connection session : List.of(administrator, analyst)) {
        assertThat(catchState(session, "SELECT pg_has_role('no_such_role', 'member')"))
            .isEqualTo("42704");
      }
    }
  }
}
