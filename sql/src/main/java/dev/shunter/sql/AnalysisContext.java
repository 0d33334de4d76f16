package dev.shunter.sql;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.type.Type;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Predicate;

/**
 * Everything besides its text that the meaning of a statement depends on.
 *
 * @param searchPath schema names; {@code pg_catalog} is searched first unless it is listed
 * @param parameterTypes the declared types of {@code $1}, {@code $2} and so on; a type that is
 *     missing or {@link Type#UNKNOWN} is inferred
 * @param hasHiddenRows whether the reader of a query, or the owner of one of its views, may read
 *     one of its tables only through views
 */
public record AnalysisContext(
    Catalog catalog,
    List<String> searchPath,
    ZoneId timeZone,
    List<Type> parameterTypes,
    Predicate<QueryTemplate> hasHiddenRows) {
  /** Creates the context of a user who may read every table. */
  public AnalysisContext(
      Catalog catalog, List<String> searchPath, ZoneId timeZone, List<Type> parameterTypes) {
    this(catalog, searchPath, timeZone, parameterTypes, _ -> false);
  }

  public AnalysisContext withParameterTypes(List<Type> newTypes) {
    return new AnalysisContext(catalog, searchPath, timeZone, newTypes, hasHiddenRows);
  }

  public AnalysisContext withCatalog(Catalog newCatalog) {
    return new AnalysisContext(newCatalog, searchPath, timeZone, parameterTypes, hasHiddenRows);
  }

  public boolean needsViewBarriers(QueryTemplate template) {
    return hasHiddenRows.test(template);
  }
}
