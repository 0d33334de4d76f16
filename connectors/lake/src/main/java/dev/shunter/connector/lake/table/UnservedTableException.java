package dev.shunter.connector.lake.table;

/** The files under a prefix do not form a table. The message is the reason. */
final class UnservedTableException extends RuntimeException {
  UnservedTableException(String reason) {
    super(reason);
  }
}
