package dev.shunter.connector.postgresql;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.connector.ReadGuarantees.FailingRows;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.Set;

/**
 * What can fail a scan of stored PostgreSQL rows.
 *
 * @param isUtf8 whether the database's text reaches Shunter without a conversion, which can fail
 * @param virtualColumnNames the generated columns that each scan computes
 */
record PostgresReadGuarantees(boolean isUtf8, List<String> virtualColumnNames)
    implements ReadGuarantees {
  private static final Set<String> JSONB_OPERATORS = Set.of("->", "->>", "@>", "?");

  @Override
  public FailingRows getFailingRows(TableColumn column) {
    if (virtualColumnNames.contains(column.name())) {
      return FailingRows.ANY;
    }
    // PostgreSQL's timestamps end 30 years after Shunter's.
    return switch (column.type().kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> FailingRows.NONE;
      case DATE, TIME, INTERVAL, UUID, BYTEA, INET, CIDR -> FailingRows.NONE;
      case TEXT, VARCHAR, BPCHAR, NAME, CITEXT, ENUM ->
          isUtf8 ? FailingRows.NONE : FailingRows.RETURNED;
      default -> FailingRows.RETURNED;
    };
  }

  @Override
  public boolean isAlwaysPushed(Expression node) {
    TypeKind kind = node.type().kind();
    return switch (node) {
      case Call call ->
          isUtf8
              && (call.function().getName().equals("~~")
                  || (JSONB_OPERATORS.contains(call.function().getName())
                      && call.arguments().getFirst().type().kind() == TypeKind.JSONB));
      default ->
          switch (kind) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> true;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, UUID -> true;
            case TEXT, VARCHAR, ENUM, JSONB -> isUtf8;
            default -> false;
          };
    };
  }
}
