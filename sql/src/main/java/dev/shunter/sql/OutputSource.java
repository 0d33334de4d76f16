package dev.shunter.sql;

import dev.shunter.core.catalog.ColumnCollation;
import org.jspecify.annotations.Nullable;

/**
 * What an output of a query has from its inputs, apart from its type.
 *
 * @param collation has an empty name if those of the inputs conflict
 * @param table null unless the output is a column of a created table
 * @param columnNumber that column's position, from 1
 */
public record OutputSource(
    ColumnCollation collation, @Nullable RelationName table, int columnNumber) {}
