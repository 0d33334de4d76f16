package dev.shunter.catalog;

import dev.shunter.configuration.BackendConfiguration;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.sql.RelationName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each schema to one owner, from the configuration alone. So a change in one backend never
 * gives a name, or the grants on it, another meaning. {@link DeclaredSchemas} adds the names that
 * the replicated catalog holds.
 */
public final class SchemaOwners {
  /** The owned part of a listing, and the unserved relations and warnings for the rest. */
  public record RestrictedListing(RelationListing listing, Discovery conflicts) {}

  private final Map<String, BackendConfiguration> backends;
  private final Set<RelationName> viewNames;
  private final Set<String> viewSchemas;

  public SchemaOwners(Map<String, BackendConfiguration> backends, List<View> configuredViews) {
    this.backends = backends;
    viewNames =
        configuredViews.stream()
            .map(view -> new RelationName(view.schema(), view.name()))
            .collect(Collectors.toSet());
    viewSchemas = viewNames.stream().map(RelationName::schema).collect(Collectors.toSet());
  }

  /**
   * Returns the configured schemas whose names a backend could derive later. A schema of views
   * counts only while its backend is known to lack it, since the tables may have come first.
   */
  public List<String> listDerivableSchemas(BiPredicate<String, String> lacksSchema) {
    return Stream.concat(backends.keySet().stream(), viewSchemas.stream())
        .filter(
            schema ->
                findDerivingBackend(schema).orElse(null) instanceof String backend
                    && (backends.containsKey(schema) || lacksSchema.test(backend, schema)))
        .toList();
  }

  /**
   * Returns {@code discovery} without the tables whose names {@code backend} does not own. Each
   * becomes an unserved relation, or a warning if queries of its name belong to another owner.
   */
  public Discovery restrictDiscovery(String backend, Discovery discovery) {
    List<UnservedRelation> unserved = new ArrayList<>();
    Set<String> warnings = new LinkedHashSet<>(discovery.warnings());
    discovery.unservedRelations().stream()
        .filter(relation -> !isForeign(backend, relation.schema()))
        .forEach(unserved::add);
    List<Table> tables =
        selectOwned(backend, discovery.tables(), ExposedName::getFrom, unserved, warnings);
    return new Discovery(tables, unserved, discovery.objectNames(), List.copyOf(warnings));
  }

  /** As {@link #restrictDiscovery}. */
  public RestrictedListing restrictListing(String backend, RelationListing listing) {
    List<UnservedRelation> unserved = new ArrayList<>();
    Set<String> warnings = new LinkedHashSet<>();
    List<ListedRelation> relations =
        selectOwned(backend, listing.relations(), ListedRelation::name, unserved, warnings);
    return new RestrictedListing(
        new RelationListing(relations, listing.objectNames()),
        new Discovery(List.of(), unserved, Set.of(), List.copyOf(warnings)));
  }

  private <T> List<T> selectOwned(
      String backend,
      List<T> relations,
      Function<T, ExposedName> getName,
      List<UnservedRelation> unserved,
      Set<String> warnings) {
    Map<String, Optional<String>> ownersBySchema = new HashMap<>();
    List<T> owned = new ArrayList<>();
    for (T relation : relations) {
      ExposedName name = getName.apply(relation);
      String schema = name.schema();
      Optional<String> owner =
          ownersBySchema.computeIfAbsent(
              schema, _ -> Optional.ofNullable(describeOtherOwner(backend, schema)));
      if (owner.isPresent() && isForeign(backend, schema)) {
        warnings.add("no table is served in " + formatConflict(backend, schema, owner.get()));
      } else if (owner.isPresent()) {
        unserved.add(createUnservedRelation(backend, name, owner.get()));
      } else if (viewNames.contains(new RelationName(schema, name.name()))) {
        unserved.add(
            new UnservedRelation(
                schema, name.name(), "a configured view has the table's name; rename the view"));
      } else {
        owned.add(relation);
      }
    }
    return owned;
  }

  /** Describes a table in a schema that belongs to {@code owner}. */
  static UnservedRelation createUnservedRelation(String backend, ExposedName name, String owner) {
    return new UnservedRelation(
        name.schema(),
        name.name(),
        "it would be in " + formatConflict(backend, name.schema(), owner));
  }

  private static String formatConflict(String backend, String schema, String owner) {
    String remedy =
        schema.equals(backend)
            ? "rename the backend, or drop the views"
            : "add a backend with the key \"schema: %s\" for these tables of backend \"%s\""
                .formatted(schema.substring(backend.length() + 1), backend);
    return "schema \"%s\", which belongs to %s; %s".formatted(schema, owner, remedy);
  }

  /** Tests whether the system or another backend can have tables in {@code schema}. */
  private boolean isForeign(String backend, String schema) {
    return findOtherTableOwner(backend, schema) != null;
  }

  private @Nullable String describeOtherOwner(String backend, String schema) {
    if (findOtherTableOwner(backend, schema) instanceof String owner) {
      return owner;
    }
    return !schema.equals(backend) && viewSchemas.contains(schema) ? "configured views" : null;
  }

  private @Nullable String findOtherTableOwner(String backend, String schema) {
    if (schema.equals(backend)) {
      return null;
    }
    if (schema.matches("(?s)" + ConfigurationLoader.RESERVED_SCHEMA_PATTERN)) {
      return "the system";
    }
    String owner = backends.containsKey(schema) ? schema : findDerivingBackend(schema).orElse(null);
    return owner == null || owner.equals(backend) ? null : "backend \"" + owner + "\"";
  }

  /** Of the backends {@code a} and {@code a_b}, the second owns {@code a_b_c}. */
  private Optional<String> findDerivingBackend(String schema) {
    return backends.entrySet().stream()
        .filter(entry -> schema.startsWith(entry.getKey() + "_"))
        .filter(entry -> entry.getValue().derivesSchemas())
        .map(Map.Entry::getKey)
        .max(Comparator.comparingInt(String::length));
  }
}
