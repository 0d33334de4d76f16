package dev.shunter.engine.activity;

import com.google.common.base.Strings;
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

  /** Also searches the error, in the form {@code error CODE: message} that the console shows. */
  boolean matchesQuery(
      String queryUserName,
      String queryText,
      @Nullable String errorCode,
      @Nullable String errorMessage) {
    return matchesQuery(queryUserName, queryText)
        || (errorCode != null
            && matchesQuery(
                queryUserName,
                "error %s: %s".formatted(errorCode, Strings.nullToEmpty(errorMessage))));
  }
}
