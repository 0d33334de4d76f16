package dev.shunter.connector.sql.jdbc;

import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import java.util.List;
import java.util.Map;

/** A fragment that the engine can evaluate. Each execution generates its own text. */
record JdbcFragment(PlanNode plan, String text, JdbcEngine engine) implements PreparedFragment {
  @Override
  public String getNativeText() {
    return text;
  }

  @Override
  public boolean acceptsContext(EvaluationContext context) {
    FragmentArguments arguments = new FragmentArguments(context, List.of(), 1);
    return StatementGenerator.tryGenerate(plan, engine.createDialect(arguments, Map.of())) != null;
  }
}
