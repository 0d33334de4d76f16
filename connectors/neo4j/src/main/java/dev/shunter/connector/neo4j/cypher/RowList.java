package dev.shunter.connector.neo4j.cypher;

import java.util.List;

/**
 * A result as one record that lists all rows. Neo4j spends more on sending a record than on reading
 * its values; see journal/backend-statements.md.
 */
public final class RowList {
  public static final int MAXIMUM_ROW_COUNT = 65_536;

  /** The result has more rows than a list may hold. None has been passed on. */
  public static final class OverflowException extends RuntimeException {
    public OverflowException() {
      super("the result exceeds " + MAXIMUM_ROW_COUNT + " rows", null, false, false);
    }
  }

  private RowList() {}

  /** The limit is a literal, because Neo4j plans for a few rows if it is a parameter. */
  static String formatReturn(String row) {
    return "\nWITH " + row + " AS row LIMIT " + (MAXIMUM_ROW_COUNT + 1) + "\nRETURN collect(row)";
  }

  static List<?> unpackRows(List<?> record) {
    List<?> rows = (List<?>) record.getFirst();
    if (rows.size() > MAXIMUM_ROW_COUNT) {
      throw new OverflowException();
    }
    return rows;
  }
}
