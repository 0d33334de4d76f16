package dev.shunter.core.catalog;

import dev.shunter.core.catalog.CatalogDependencies.Lookup;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeDefinition.RelationRow;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Records the look-ups of one analysis. */
public final class RecordingCatalog implements Catalog {
  private final Catalog catalog;
  private final Map<List<?>, Lookup> lookups = new LinkedHashMap<>();

  public RecordingCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  public CatalogDependencies createDependencies() {
    return new CatalogDependencies(List.copyOf(lookups.values()), catalog.getVersion());
  }

  @Override
  public long getConnectorGeneration() {
    return catalog.getConnectorGeneration();
  }

  @Override
  public long getVersion() {
    return catalog.getVersion();
  }

  @Override
  public boolean hasSchema(String schema) {
    return recordLookup(List.of("schema", schema), each -> each.hasSchema(schema));
  }

  @Override
  public @Nullable Table findTable(String schema, String name) {
    return this.<@Nullable Table>recordLookup(
        List.of("table", schema, name), each -> each.findTable(schema, name));
  }

  @Override
  public @Nullable View findView(String schema, String name) {
    return this.<@Nullable View>recordLookup(
        List.of("view", schema, name), each -> each.findView(schema, name));
  }

  @Override
  public RelationRow getRowType(String schema, String name) {
    recordLookup(List.of("row", schema, name), each -> each.getRowType(schema, name).oid());
    return catalog.getRowType(schema, name);
  }

  @Override
  public boolean hasBackendObject(String name) {
    return recordLookup(List.of("object", name), each -> each.hasBackendObject(name));
  }

  @Override
  public List<Type> getBackendTypes() {
    return recordTypes(List.of("types"), Catalog::getBackendTypes);
  }

  @Override
  public List<Type> getBackendTypes(String schema) {
    return recordTypes(List.of("types", schema), each -> each.getBackendTypes(schema));
  }

  /** Equal enums of different origins differ in their OIDs. */
  private List<Type> recordTypes(List<?> key, Function<Catalog, List<Type>> reader) {
    recordLookup(
        List.of("oids", key),
        reader.andThen(types -> types.stream().map(Type::getCatalogOid).toList()));
    return recordLookup(key, reader);
  }

  private <T extends @Nullable Object> T recordLookup(List<?> key, Function<Catalog, T> reader) {
    try {
      T outcome = reader.apply(catalog);
      lookups.putIfAbsent(key, new Lookup(reader, outcome));
      return outcome;
    } catch (SqlException error) {
      lookups.putIfAbsent(key, new Lookup(reader, error.getMessage()));
      throw error;
    }
  }
}
