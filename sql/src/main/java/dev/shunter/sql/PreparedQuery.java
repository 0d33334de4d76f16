package dev.shunter.sql;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.CollatedComparison;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.lexer.LiteralSlot;
import dev.shunter.sql.lexer.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A template with the literals of one text. Immutable. */
public final class PreparedQuery {
  private static final int LITERAL_BYTE_COUNT = 48;

  private final QueryTemplate template;
  private final StatementText text;
  private final List<LiteralSlot> slots;
  private final TemplateEnvironment environment;
  private final @Nullable Long rowLimit;

  public PreparedQuery(
      QueryTemplate template,
      StatementText text,
      List<LiteralSlot> slots,
      TemplateEnvironment environment,
      @Nullable Long rowLimit) {
    this.template = template;
    this.text = text;
    this.slots = slots;
    this.environment = environment;
    this.rowLimit = rowLimit;
  }

  public QueryTemplate getTemplate() {
    return rowLimit == null ? template : template.getLimitedVariant();
  }

  /** Estimates the heap that the text and its literals retain, without the template. */
  public long estimateByteCount() {
    long byteCount = 2L * text.source().length();
    for (LiteralSlot slot : slots) {
      byteCount += LITERAL_BYTE_COUNT * (1L + slot.texts().size());
    }
    return byteCount;
  }

  public StatementText getText() {
    return text;
  }

  /**
   * Returns {@code context} with the value of every parameter of the template. A parameter that the
   * plan does not use may be null.
   *
   * @param clientValues the boxed value of each {@code $n}
   * @throws SqlException if a literal is invalid for its type, or a constant expression fails
   */
  public EvaluationContext bindParameters(
      List<@Nullable Object> clientValues, EvaluationContext context) {
    return bindParameters(clientValues, context, context);
  }

  /** Converts the text's literals with {@code literalContext}, the context of their analysis. */
  public EvaluationContext bindParameters(
      List<@Nullable Object> clientValues,
      EvaluationContext context,
      EvaluationContext literalContext) {
    EvaluationContext bound;
    try {
      bound = template.getParameters().bindParameters(slots, clientValues, context, literalContext);
    } catch (SqlException error) {
      throw SqlErrors.convertPosition(error, text.source());
    }
    if (rowLimit == null) {
      return bound;
    }
    List<@Nullable Object> values = new ArrayList<>(bound.parameters());
    values.add(rowLimit);
    return bound.withParameters(values);
  }

  /** Returns the query that yields only the first {@code rowCount} rows of this one. */
  public PreparedQuery withRowLimit(long rowCount) {
    return new PreparedQuery(template, text, slots, environment, rowCount);
  }

  /**
   * Returns the query to run after {@code backend} gave this one no snapshot: it reads each table
   * once. Returns null if this one does so too, or might repeat a side effect.
   */
  public @Nullable PreparedQuery findSharedScanVariant(String backend) {
    QueryTemplate variant =
        PlanProperties.isVolatile(template.getPlan())
            ? null
            : template.createSharedScanVariant(backend);
    return variant == null ? null : new PreparedQuery(variant, text, slots, environment, rowLimit);
  }

  /** Tests whether the query compares text under a nondeterministic collation. */
  public boolean hasCollatedComparison() {
    return PlanExpressions.getAll(template.getPlan()).stream()
        .anyMatch(
            each ->
                Expressions.containsMatch(
                    each, node -> node instanceof Call(CollatedComparison _, _, _)));
  }

  public PreparedQuery withRowLimitOf(PreparedQuery other) {
    return new PreparedQuery(template, text, slots, environment, other.rowLimit);
  }

  public TemplateEnvironment getEnvironment() {
    return environment;
  }
}
