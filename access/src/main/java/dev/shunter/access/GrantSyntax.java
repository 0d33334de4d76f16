package dev.shunter.access;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The syntax of a grant. Commas separate grants on the command line and in YAML, so a list of
 * columns arrives in parts, of which a middle one would grant a whole schema.
 */
final class GrantSyntax {
  private static final Pattern GRANT =
      Pattern.compile(
          "[^.():]+("
              + User.CREATE_GRANT_SUFFIX
              + "|"
              + User.NATIVE_QUERY_GRANT_SUFFIX
              + "|\\..+)?",
          Pattern.DOTALL);

  private static final Pattern QUOTED_NAME = Pattern.compile("(?<![^.])(\"[^\"]*\")++");

  private GrantSyntax() {}

  /** Returns why {@code grant} is malformed, or null if it is well-formed. */
  static @Nullable String findProblem(String grant) {
    String unquoted = QUOTED_NAME.matcher(grant).replaceAll("name");
    return Impersonation.isGrant(grant)
            || (GRANT.matcher(unquoted).matches() && hasValidParentheses(unquoted))
        ? null
        : ("the grant \"%s\" is malformed: expected SCHEMA, SCHEMA:create, SCHEMA.TABLE or"
                + " SCHEMA.TABLE(COLUMN), with one grant per column, or BACKEND:native_query")
            .formatted(grant);
  }

  /**
   * Tests whether the grant is no part of a list of columns: every opening parenthesis is closed
   * and encloses no comma, and a final one follows an opening one.
   */
  private static boolean hasValidParentheses(String grant) {
    int depth = 0;
    for (int index = 0; index < grant.length(); index++) {
      char character = grant.charAt(index);
      if (character == '(') {
        depth++;
      } else if (character == ')') {
        depth = Math.max(0, depth - 1);
      } else if (character == ',' && depth > 0) {
        return false;
      }
    }
    return depth == 0 && (grant.contains("(") || !grant.endsWith(")"));
  }
}
