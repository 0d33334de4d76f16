package dev.shunter.sql.binder;

import dev.shunter.core.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named item of a FROM clause.
 *
 * @param schema set for a table or view without an alias
 * @param plan the plan of this item alone
 * @param isPadded whether an outer join can replace its row by NULLs
 * @param isScalar whether it is a function with one column, whose name stands for that column
 * @param rowTypeNames the field names of an aliased table or view, which column aliases do not
 *     change
 */
record RangeVariable(
    @Nullable String schema,
    String name,
    List<Field> fields,
    PlanNode plan,
    boolean isPadded,
    boolean isScalar,
    List<String> rowTypeNames) {
  RangeVariable markPadded() {
    return new RangeVariable(schema, name, fields, plan, true, isScalar, rowTypeNames);
  }

  RangeVariable markScalar() {
    return new RangeVariable(
        schema, name, fields, plan, isPadded, fields.size() == 1, rowTypeNames);
  }

  RangeVariable withRowTypeNames(List<String> names) {
    return new RangeVariable(schema, name, fields, plan, isPadded, isScalar, names);
  }
}
