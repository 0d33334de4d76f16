package dev.shunter.connector.clickhouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.connector.clickhouse.dialect.ClickHouseDialect;
import dev.shunter.connector.clickhouse.dialect.ScanTranslator;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import java.util.List;
import java.util.Map;

/**
 * A fragment that ClickHouse can evaluate. ClickHouse has no prepared statements, so each execution
 * generates its own text, with the values as literals.
 */
record ClickHouseFragment(PlanNode plan, String text, ServerSettings settings)
    implements PreparedFragment {
  @Override
  public String getNativeText() {
    return text;
  }

  /** Leaves half of {@code max_query_size} to the conditions of the snapshot. */
  @Override
  public boolean acceptsContext(EvaluationContext context) {
    ClickHouseDialect dialect =
        new ClickHouseDialect(
            new FragmentArguments(context, List.of(), 1), new ScanTranslator(settings, Map.of()));
    return StatementGenerator.tryGenerate(plan, dialect) instanceof SqlStatement statement
        && statement.text().getBytes(UTF_8).length <= settings.getMaximumQuerySize() / 2;
  }

  /** ClickHouse splits a statement itself: the split count becomes its number of threads. */
  @Override
  public boolean isSplittable() {
    return true;
  }
}
