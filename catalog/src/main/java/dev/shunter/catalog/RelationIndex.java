package dev.shunter.catalog;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedConstraint;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The names and OIDs of the relations in the backends that are read table by table. It changes only
 * with a listing, so all snapshots in between share it. Immutable.
 */
public final class RelationIndex {
  static final RelationIndex EMPTY = new RelationIndex(Map.of());

  /** A relation at {@code position} of {@link #getEntries}. */
  record Entry(String backend, ListedRelation relation, long oid, int position) {
    ExposedName getName() {
      return relation.name();
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final SetMultimap<String, String> backendsBySchema = TreeMultimap.create();
  private final Map<ExposedName, Entry> entriesByName = new HashMap<>();
  private final Map<Long, Entry> entriesByOid = new HashMap<>();
  private final ListMultimap<String, Entry> entriesByConstraintName =
      ArrayListMultimap.create(0, 1);
  private final ListMultimap<ExposedName, Entry> referencingEntries =
      ArrayListMultimap.create(0, 1);

  /** Of several relations with one name, that of the first backend wins. */
  public RelationIndex(Map<String, RelationListing> listingsByBackend) {
    listingsByBackend.forEach(
        (backend, listing) -> listing.relations().forEach(relation -> addEntry(backend, relation)));
  }

  /** Returns this index itself if {@code findOwner} returns null for each backend and schema. */
  RelationIndex withoutSchemas(BiFunction<String, String, @Nullable String> findOwner) {
    if (backendsBySchema.entries().stream()
        .allMatch(pair -> findOwner.apply(pair.getValue(), pair.getKey()) == null)) {
      return this;
    }
    RelationIndex subset = new RelationIndex(Map.of());
    entries.stream()
        .filter(entry -> findOwner.apply(entry.backend(), entry.getName().schema()) == null)
        .forEach(entry -> subset.addEntry(entry.backend(), entry.relation()));
    return subset;
  }

  List<Entry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  Set<String> getSchemas() {
    return Collections.unmodifiableSet(backendsBySchema.keySet());
  }

  @Nullable Entry findByName(String schema, String name) {
    return entries.isEmpty() ? null : entriesByName.get(new ExposedName(schema, name));
  }

  /** Finds a relation by an OID of its own, or of one of its indexes or constraints. */
  @Nullable Entry findByOid(long oid) {
    return entriesByOid.get(oid - oid % Relation.OID_STEP);
  }

  /** Lists the relations that have {@code name} themselves, or in a constraint. */
  List<Entry> listByObjectName(String name) {
    List<Entry> found = new ArrayList<>(entriesByConstraintName.get(name));
    for (String schema : backendsBySchema.keySet()) {
      if (findByName(schema, name) instanceof Entry entry) {
        found.add(entry);
      }
    }
    return found;
  }

  /** Lists the relations with a foreign key to {@code target}. */
  List<Entry> listReferencing(ExposedName target) {
    return Collections.unmodifiableList(referencingEntries.get(target));
  }

  boolean hasForeignKey(Entry entry) {
    return referencingEntries.containsKey(entry.getName())
        || entry.relation().constraints().stream().anyMatch(one -> one.referencedTable() != null);
  }

  private void addEntry(String backend, ListedRelation relation) {
    ExposedName name = relation.name();
    if (entriesByName.containsKey(name)) {
      return;
    }
    long oid = CatalogSnapshot.hashToOid(Relation.formatOidKey(name.schema(), name.name()));
    while (entriesByOid.containsKey(oid)) {
      oid += Relation.OID_STEP;
    }
    Entry entry = new Entry(backend, relation, oid, entries.size());
    entries.add(entry);
    backendsBySchema.put(name.schema(), backend);
    entriesByName.put(name, entry);
    entriesByOid.put(oid, entry);
    for (ListedConstraint constraint : relation.constraints()) {
      entriesByConstraintName.put(constraint.name(), entry);
      if (!constraint.isPrimaryKey()) {
        entriesByOid.putIfAbsent(hashConstraint(name, constraint), entry);
      }
      if (constraint.referencedTable() instanceof ExposedName target) {
        referencingEntries.put(target, entry);
      }
    }
  }

  static long hashConstraint(ExposedName table, ListedConstraint constraint) {
    return CatalogSnapshot.hashToOid(
        Relation.formatConstraintOidKey(table.schema(), table.name(), constraint.name()));
  }
}
