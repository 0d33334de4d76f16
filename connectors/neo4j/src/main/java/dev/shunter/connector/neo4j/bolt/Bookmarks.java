package dev.shunter.connector.neo4j.bolt;

import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.util.Base64;
import java.util.List;

/** Decodes the bookmarks of statements that read one database. */
public final class Bookmarks {
  private static final String PREFIX = "FB:";

  private Bookmarks() {}

  /**
   * Returns the id of the commit in {@code bookmark}, whose PackStream values start with a list of
   * the database's UUID, and that id. Community Edition shows the id nowhere else.
   */
  public static long parseTransactionId(String bookmark) throws ProtocolException {
    try {
      if (bookmark.startsWith(PREFIX)) {
        List<?> values =
            PackStreamReader.decodeValues(
                Base64.getDecoder().decode(bookmark.substring(PREFIX.length())), 2);
        if (values.getFirst() instanceof List<?> databases
            && databases.size() == 1
            && values.getLast() instanceof Long transactionId) {
          return transactionId;
        }
      }
    } catch (IllegalArgumentException | BufferUnderflowException exception) {
      throw new ProtocolException("malformed bookmark " + bookmark + ": " + exception);
    }
    throw new ProtocolException("unknown format of the bookmark " + bookmark);
  }
}
