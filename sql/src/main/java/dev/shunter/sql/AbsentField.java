package dev.shunter.sql;

import dev.shunter.core.catalog.Table;
import org.jspecify.annotations.Nullable;

/**
 * A field without a column, which would change a query's answer if any row of the inferred {@code
 * table} had it.
 *
 * @param columnName null for a field of any name
 */
public record AbsentField(Table table, @Nullable String columnName) {}
