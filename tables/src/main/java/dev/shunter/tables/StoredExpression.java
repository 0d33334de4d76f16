package dev.shunter.tables;

import dev.shunter.core.function.EvaluationContext;
import java.time.ZoneId;
import java.util.List;

/**
 * A default or a check, with the context of its creation. As in PostgreSQL, its names and literals
 * keep the meaning that they had then.
 *
 * @param tableName the name with which {@code text} can qualify a column
 */
record StoredExpression(
    String text,
    String tableName,
    List<String> searchPath,
    String timeZone,
    long timeMicros,
    boolean isDayFirst) {
  static StoredExpression create(String text, TableDefinition table, TableSession session) {
    EvaluationContext context = session.getEvaluationContext();
    return new StoredExpression(
        text,
        table.name().name(),
        session.getSearchPath(),
        context.timeZone().getId(),
        context.transactionTimestamp(),
        context.isDayFirst());
  }

  /** Returns the context that converts the literals of {@code text}. */
  EvaluationContext createLiteralContext(TableSession session) {
    return new EvaluationContext(List.of(), ZoneId.of(timeZone), timeMicros, session)
        .withDayFirst(isDayFirst);
  }
}
