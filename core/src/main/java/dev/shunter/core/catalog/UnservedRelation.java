package dev.shunter.core.catalog;

/**
 * A relation that exists in a backend and cannot be queried.
 *
 * @param schema the schema under which clients would see the relation
 * @param reason a clause that completes "relation X is not served: " with the cause and, if there
 *     is one, the remedy; it is logged whenever it changes
 */
public record UnservedRelation(String schema, String name, String reason) {
  /** Returns the text for logs, {@code check-config} and query errors. */
  public String formatMessage() {
    return "relation \"" + schema + "." + name + "\" is not served: " + reason;
  }
}
