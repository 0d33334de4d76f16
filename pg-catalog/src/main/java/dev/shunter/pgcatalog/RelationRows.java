package dev.shunter.pgcatalog;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The rows of a system table that describes each listed relation.
 *
 * @param indexes by the name of the indexed column
 * @param otherRows the rows that belong to no relation
 * @param acceptsPlaceholders whether {@code describer} needs no {@link Relation#isPlaceholder}
 *     replaced
 */
record RelationRows(
    BiFunction<SessionContext, Relation, Stream<Row>> describer,
    Map<String, Index> indexes,
    SystemTable.RowSource otherRows,
    boolean acceptsPlaceholders)
    implements SystemTable.IndexedSource {
  /** For the OID of a relation, or of one of its indexes, constraints or row types. */
  static final Index BY_OID =
      (catalog, oid) -> Stream.ofNullable(catalog.findListedOwner((Long) oid));

  /** For the name of a relation, or of one of its indexes or constraints. */
  static final Index BY_NAME = (catalog, name) -> catalog.streamListedOwners((String) name);

  /** Finds a superset of the relations that have a row with {@code key} in the indexed column. */
  @FunctionalInterface
  interface Index {
    Stream<Relation> findRelations(CatalogSnapshot catalog, Object key);

    /** Returns the index for a column that has the OID 0 in a row without such an object. */
    default Index allowZero() {
      return (catalog, key) ->
          key.equals(0L) ? catalog.streamListedRelations() : findRelations(catalog, key);
    }
  }

  RelationRows(BiFunction<SessionContext, Relation, Stream<Row>> describer) {
    this(describer, Map.of(), _ -> Stream.empty(), false);
  }

  RelationRows withIndex(Index index, String... columnNames) {
    Map<String, Index> extended = new HashMap<>(indexes);
    for (String columnName : columnNames) {
      extended.put(columnName, index);
    }
    return new RelationRows(describer, extended, otherRows, acceptsPlaceholders);
  }

  RelationRows withOtherRows(SystemTable.RowSource source) {
    return new RelationRows(describer, indexes, source, acceptsPlaceholders);
  }

  /** Returns rows for which a scan reads no table's definition. */
  RelationRows withPlaceholders() {
    return new RelationRows(describer, indexes, otherRows, true);
  }

  @Override
  public Stream<Row> listRows(SessionContext session) {
    return describeRelations(session, RelationTables.listRelations(session));
  }

  @Override
  public Set<String> getIndexedColumns() {
    return indexes.keySet();
  }

  @Override
  public Stream<Row> findRows(SessionContext session, String columnName, Collection<?> keys) {
    Index index = Objects.requireNonNull(indexes.get(columnName));
    CatalogSnapshot catalog = session.getCatalog();
    Set<Long> foundOids = new HashSet<>();
    return describeRelations(
        session,
        keys.stream()
            .flatMap(key -> index.findRelations(catalog, key))
            .filter(each -> foundOids.add(each.oid()) && RelationTables.isListed(session, each)));
  }

  private Stream<Row> describeRelations(SessionContext session, Stream<Relation> relations) {
    Stream<Relation> described =
        acceptsPlaceholders ? relations : session.getCatalog().loadDefinitions(relations.toList());
    return Stream.concat(
        otherRows.listRows(session),
        described.flatMap(relation -> describer.apply(session, relation)));
  }
}
