package dev.shunter.access.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.catalog.Relation;
import dev.shunter.sql.AccountStatement.ChangePrivileges;
import dev.shunter.sql.AccountStatement.ObjectKind;
import dev.shunter.sql.AccountStatement.Privilege;
import dev.shunter.sql.Statement.ViewName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PrivilegeChangeTest implements GrantTargets {
  private static final Set<String> HELD_GRANTS =
      Set.of(
          "sales.orders",
          "sales.orders(id)",
          "sales.orders_2024",
          "sales:create",
          "sales_eu.orders");

  @Test
  void revokesATableWithItsColumns() {
    assertThat(applyChange(false, ObjectKind.TABLE, new ViewName("sales", "orders"), HELD_GRANTS))
        .containsExactlyInAnyOrder("sales.orders_2024", "sales:create", "sales_eu.orders");
  }

  @Test
  void revokesEveryTableOfOneSchema() {
    assertThat(
            applyChange(
                false, ObjectKind.TABLES_IN_SCHEMA, new ViewName(null, "sales"), HELD_GRANTS))
        .containsExactlyInAnyOrder("sales:create", "sales_eu.orders");
  }

  @Test
  void refusesARevocationThatAWiderGrantDefeats() {
    assertThatThrownBy(
            () ->
                applyChange(
                    false, ObjectKind.TABLE, new ViewName("sales", "orders"), Set.of("sales")))
        .hasMessage("role \"ana\" would keep the privilege through its grant on \"sales\"");
  }

  @Test
  void quotesANameThatResemblesAColumnGrant() {
    assertThat(applyChange(true, ObjectKind.TABLE, new ViewName("sales", "orders(id)"), Set.of()))
        .containsExactly("sales.\"orders(id)\"");
  }

  @Test
  void refusesASchemaThatResemblesAnotherGrant() {
    for (String schema : List.of("sales.orders", "impersonate:ana", "created_at=1", "pg_temp")) {
      assertThatThrownBy(
              () -> applyChange(true, ObjectKind.SCHEMA, new ViewName(null, schema), Set.of()))
          .hasMessageContaining("a privilege in the schema");
    }
  }

  private Set<String> applyChange(
      boolean isGrant, ObjectKind kind, ViewName object, Set<String> heldGrants) {
    var statement =
        new ChangePrivileges(
            isGrant,
            List.of(new Privilege("select", List.of())),
            kind,
            List.of(object),
            List.of("ana"));
    Set<String> grants = new HashSet<>(heldGrants);
    new PrivilegeChange(statement, this).applyTo(grants, "ana");
    return grants;
  }

  @Override
  public Relation findRelation(ViewName name) {
    return new Relation(0, 0, name.schema(), name.name(), null, null, List.of());
  }

  @Override
  public boolean hasSchema(String schema) {
    return true;
  }

  @Override
  public List<Relation> listRelations(String schema) {
    return List.of();
  }

  @Override
  public boolean hasUncommittedObjects() {
    return false;
  }
}
