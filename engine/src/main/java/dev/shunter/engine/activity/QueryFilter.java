package dev.shunter.engine.activity;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Selects queries on each node.
 *
 * @param userName null for all users
 * @param text occurs in the query or its error, in any case
 * @param limit the most rows per node
 */
public record QueryFilter(@Nullable String userName, String text, int limit) {
  boolean matchesQuery(String queryUserName, String queryText) {
    return (userName == null || userName.equals(queryUserName))
        && (text.isEmpty()
            || queryText.toLowerCase(Locale.ROOT).contains(text.toLowerCase(Locale.ROOT)));
  }
}
