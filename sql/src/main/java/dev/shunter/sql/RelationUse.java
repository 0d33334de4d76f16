package dev.shunter.sql;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A table or view that a query needs a grant for.
 *
 * @param viewOwner the owner of the view that names it, or null if the query's own text does
 * @param columnNames the columns that are referenced
 */
public record RelationUse(
    @Nullable String viewOwner, RelationName relation, Set<String> columnNames) {}
