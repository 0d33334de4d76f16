package dev.shunter.connector.clickhouse.snapshot;

/**
 * A source of a relation, and how a statement on that relation can restrict the source's rows.
 *
 * @param isBelowDefiner whether a view with {@code SQL SECURITY DEFINER} or {@code NONE} reads it,
 *     which does not share the storage snapshot of its statement
 */
public record SourceAccess(Source source, Route route, boolean isBelowDefiner) {
  /** The way from the relation to the source. */
  public enum Route {
    /** The statement scans the source itself. */
    DIRECT,
    /** A FROM clause of a view does, where the setting {@code additional_table_filters} applies. */
    VIEW,
    /** The only FROM clause of a view does, and the statement has the view's query in its place. */
    VIEW_QUERY,
    /** The source is read in a way that no condition reaches, such as by a row policy. */
    INDIRECT,

    /** A dictionary reads the source, in one state that need not be the statement's. */
    DICTIONARY
  }
}
