package dev.shunter.server.security;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.RelationName;
import java.util.Objects;
import java.util.stream.Stream;

/** Decides whether a user may run a query. */
public final class GrantCheck {
  private GrantCheck() {}

  /**
   * Throws 42501 unless each named relation is granted, or each column that the plan reads of it.
   */
  public static void requireGrants(User user, QueryTemplate template, Catalog catalog) {
    for (RelationName relation : template.getNamedRelations()) {
      if (user.canReadRelation(relation.schema(), relation.name())) {
        continue;
      }
      if (!user.canReadAnyColumn(relation.schema(), relation.name())
          || catalog.findView(relation.schema(), relation.name()) != null) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table " + relation);
      }
      Stream.of(template.getPlan(), template.getPerRowPlan())
          .filter(Objects::nonNull)
          .forEach(plan -> Plans.visitAll(plan, node -> requireColumnGrants(user, relation, node)));
    }
  }

  private static void requireColumnGrants(User user, RelationName relation, PlanNode node) {
    if (node instanceof PlanNode.Scan scan
        && scan.table().schema().equals(relation.schema())
        && scan.table().name().equals(relation.name())) {
      for (int index : scan.columnIndexes()) {
        String column = scan.table().columns().get(index).name();
        if (!user.canReadColumn(relation.schema(), relation.name(), column)) {
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied for column \"%s\" of table %s".formatted(column, relation));
        }
      }
    }
  }
}
