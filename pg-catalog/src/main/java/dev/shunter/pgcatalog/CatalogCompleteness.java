package dev.shunter.pgcatalog;

import dev.shunter.access.User;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.sql.QueryTemplate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a listing of relations while the tables of a backend have never been read. A query that
 * is limited to the search path, to other schemas or to an object's OID is answered with a warning.
 */
public final class CatalogCompleteness {
  private static final Set<String> COLUMN_LISTINGS =
      Set.of("pg_attribute", "columns", "element_types", "column_privileges", "role_column_grants");
  private static final Set<String> TABLE_LISTINGS =
      Set.of(
          "pg_class",
          "pg_index",
          "pg_constraint",
          "pg_indexes",
          "pg_tables",
          "pg_stat_user_tables",
          "table_constraints",
          "referential_constraints",
          "key_column_usage",
          "constraint_column_usage",
          "table_privileges",
          "role_table_grants",
          "tables");

  private CatalogCompleteness() {}

  /** Tests whether {@code table} is a system table that lists relations or their columns. */
  public static boolean isListing(Table table) {
    return table.handle() instanceof SystemTable
        && !table.schema().equals("shunter")
        && (COLUMN_LISTINGS.contains(table.name()) || TABLE_LISTINGS.contains(table.name()));
  }

  /** Throws HV00N if the scan of {@code table} may lack rows that its query needs. */
  static void checkScan(SessionContext session, Table table, List<@Nullable Object> arguments) {
    boolean listsColumns = COLUMN_LISTINGS.contains(table.name());
    if (!isListing(table)) {
      return;
    }
    CatalogSnapshot catalog = session.getCatalog();
    List<String> missingBackends =
        catalog.getBackendNames().stream().filter(catalog::isUndiscovered).toList();
    if (missingBackends.isEmpty()) {
      return;
    }
    QueryTemplate template = session.getRunningTemplate();
    PlanNode plan = template.getPlan();
    // The keys of bind joins follow the query's own parameters.
    List<@Nullable Object> parameters =
        arguments.subList(0, Math.min(arguments.size(), template.getParameterCount()));
    Set<Object> objectNames = splitValues(CatalogConditions.listValues(plan, parameters, true));
    objectNames.removeAll(splitValues(CatalogConditions.listValues(plan, parameters, false)));
    Set<Object> values = splitValues(parameters);
    values.removeAll(objectNames);
    boolean requiresVisibility = CatalogConditions.requiresVisibility(plan);
    if (requiresVisibility) {
      values.add(View.TEMPORARY_SCHEMA);
      values.addAll(session.getSearchPath());
    }
    boolean isRestricted =
        values.stream().anyMatch(CatalogCompleteness::isBackendType)
            || isRowTypeLookup(catalog, plan, values)
            || new CatalogScope(parameters, value -> isDiscovered(catalog, value), missingBackends)
                .isLimited(plan, table.name());
    User user = session.getUser();
    for (String backend : missingBackends) {
      if (user.canUseSchema(backend)
          || Stream.of(backend + "_", "\"" + backend + "_")
              .flatMap(user.grants()::streamWithPrefix)
              .findAny()
              .isPresent()) {
        if (!isRestricted || values.contains(catalog.getSchemaOids().get(backend))) {
          catalog.requireDiscovered(backend);
        }
        values.forEach(value -> catalog.requireDiscovered(value.toString()));
        session.addWarning("the catalogs lack the tables of the unreachable backend " + backend);
      }
    }
    if (listsColumns) {
      Collection<?> names = CatalogConditions.findRelationNames(plan, table.name(), parameters);
      RelationTables.listRelations(session)
          .filter(relation -> relation.view() != null)
          .filter(relation -> !isRestricted || names == null || names.contains(relation.name()))
          .filter(
              relation ->
                  !isRestricted
                      || values.contains(relation.oid())
                      || values.contains(relation.schema()))
          .forEach(session::requireColumns);
    }
  }

  private static Set<Object> splitValues(List<@Nullable Object> values) {
    return values.stream()
        .flatMap(CatalogCompleteness::splitValue)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns the elements of a list, and a text with its words, which a pattern may contain. */
  private static Stream<Object> splitValue(@Nullable Object value) {
    return switch (value) {
      case Collection<?> elements -> elements.stream().flatMap(CatalogCompleteness::splitValue);
      case String text ->
          Stream.concat(Stream.of(text), Arrays.stream(text.replace("\\", "").split("\\W+")));
      case null, default -> Stream.ofNullable(value);
    };
  }

  /** Drivers look up the fields of a type by its OID, in a recursive query. */
  private static boolean isBackendType(Object value) {
    return value instanceof Long oid && Type.isBackendTypeOid(oid.intValue());
  }

  private static boolean isRowTypeLookup(
      CatalogSnapshot catalog, PlanNode plan, Set<Object> values) {
    List<PlanNode> nodes = new ArrayList<>();
    Plans.visitAll(plan, nodes::add);
    return nodes.stream().anyMatch(PlanNode.Recursion.class::isInstance)
        && nodes.stream()
            .anyMatch(
                node -> node instanceof PlanNode.Scan scan && scan.table().name().equals("pg_type"))
        && values.stream()
            .anyMatch(value -> value instanceof Long oid && namesObject(catalog, oid));
  }

  private static boolean isDiscovered(CatalogSnapshot catalog, Object value) {
    return value instanceof String schema
        ? !catalog.isUndiscovered(schema)
        : namesObject(catalog, value);
  }

  private static boolean namesObject(CatalogSnapshot catalog, Object value) {
    return switch (value) {
      case String name ->
          catalog.hasSchema(name) && !name.matches(ConfigurationLoader.RESERVED_SCHEMA_PATTERN);
      case Long oid ->
          (catalog.findListedOwner(oid) instanceof Relation relation
                  && (relation.schema().equals(View.TEMPORARY_SCHEMA)
                      || namesObject(catalog, relation.schema())))
              || ObjectNames.findKey(catalog.getSchemaOids(), oid)
                  .filter(schema -> namesObject(catalog, schema))
                  .isPresent();
      default -> false;
    };
  }
}
