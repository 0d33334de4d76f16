package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

/**
 * Declines Cypher that is nested too deeply for Neo4j's compiler. A scope is the whole statement, a
 * pair of brackets or a CASE expression.
 */
final class NestingLimits {
  /** With its default thread stack, Neo4j overflows at about 130 nested scopes. */
  private static final int MAXIMUM_DEPTH = 64;

  /** Neo4j's planning time can double with each nested scope that has AND or OR. */
  private static final int MAXIMUM_CONNECTIVE_DEPTH = 12;

  /** By depth, whether the open scope has AND or OR outside its inner scopes. */
  private final boolean[] hasConnective = new boolean[MAXIMUM_DEPTH + 1];

  /** By depth, the greatest connective depth of the open scope's closed inner scopes. */
  private final int[] innerConnectiveDepths = new int[MAXIMUM_DEPTH + 1];

  private int depth;

  private NestingLimits() {}

  /** {@code text} has keywords in upper case, and no escaped quote in a string literal. */
  static void checkStatement(String text) {
    new NestingLimits().scanText(text);
  }

  private void scanText(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '`' || character == '\'') {
        index = Math.max(index, text.indexOf(character, index + 1));
      } else if ("([{".indexOf(character) >= 0 || text.startsWith("CASE ", index)) {
        openScope();
      } else if (")]}".indexOf(character) >= 0 || text.startsWith(" END", index)) {
        closeScope();
      } else if (text.startsWith(" AND ", index) || text.startsWith(" OR ", index)) {
        hasConnective[depth] = true;
      }
    }
  }

  private void openScope() {
    depth++;
    requireSupport(depth <= MAXIMUM_DEPTH, "an expression of this depth");
    hasConnective[depth] = false;
    innerConnectiveDepths[depth] = 0;
  }

  private void closeScope() {
    int connectiveDepth = innerConnectiveDepths[depth] + (hasConnective[depth] ? 1 : 0);
    requireSupport(connectiveDepth <= MAXIMUM_CONNECTIVE_DEPTH, "a condition of this depth");
    depth--;
    innerConnectiveDepths[depth] = Math.max(innerConnectiveDepths[depth], connectiveDepth);
  }
}
