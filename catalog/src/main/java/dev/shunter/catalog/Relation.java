package dev.shunter.catalog;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableConstraint;
import dev.shunter.core.catalog.TableDetails;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationListing.ListedConstraint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table or a view, with the OIDs under which the system catalogs list it.
 *
 * @param oid a multiple of 4 unless it is a system table; the next two OIDs belong to its primary
 *     key. It is also the OID of the row type.
 */
public record Relation(
    long oid,
    long schemaOid,
    String schema,
    String name,
    @Nullable Table table,
    @Nullable View view,
    List<Constraint> constraints) {
  static final int OID_STEP = 4;
  static final int CONSTRAINT_OID_OFFSET = 2;

  /** The handle of a table that is known only from a listing. */
  private enum Placeholder {
    INSTANCE
  }

  /** Creates a table without columns, foreign keys and details, whose keys have only names. */
  static Relation createPlaceholder(RelationIndex.Entry entry, long schemaOid) {
    ExposedName name = entry.getName();
    List<Constraint> keys = new ArrayList<>(1);
    for (ListedConstraint key : entry.relation().constraints()) {
      if (key.referencedTable() == null) {
        long keyOid = key.isPrimaryKey() ? entry.oid() : RelationIndex.hashConstraint(name, key);
        TableConstraint.Rule rule =
            key.isPrimaryKey()
                ? new TableConstraint.PrimaryKey()
                : new TableConstraint.UniqueKey(true, false);
        keys.add(
            new Constraint(
                keyOid + CONSTRAINT_OID_OFFSET,
                new TableConstraint(key.name(), List.of(), false, false, rule)));
      }
    }
    Table table =
        new Table(
            entry.backend(),
            name.schema(),
            name.name(),
            List.of(),
            List.of(),
            List.of(),
            Placeholder.INSTANCE);
    return new Relation(entry.oid(), schemaOid, name.schema(), name.name(), table, null, keys);
  }

  static String formatOidKey(String schema, String name) {
    return "relation " + schema + "." + name;
  }

  static String formatConstraintOidKey(String schema, String name, String constraintName) {
    return "constraint " + schema + "." + name + "." + constraintName;
  }

  /** Tests whether this table needs {@link CatalogSnapshot#loadDefinition}. */
  public boolean isPlaceholder() {
    return table != null && table.handle() instanceof Placeholder;
  }

  /** A constraint with its OID. The index of a key has the preceding OID, and the same name. */
  public record Constraint(long oid, TableConstraint definition) {
    public long getIndexOid() {
      return oid - 1;
    }

    public boolean isKey() {
      return !(definition.rule() instanceof TableConstraint.ForeignKey);
    }
  }

  public boolean isSystemTable() {
    return table != null && table.handle() instanceof Table.FixedOid;
  }

  /** Returns the query of a view or a materialized view, or null for a table. */
  public @Nullable View findQuery() {
    return findCreatedTable() instanceof Table.Created created ? created.findQuery() : view;
  }

  public @Nullable String findDefinition() {
    return findQuery() instanceof View query ? query.definition() : null;
  }

  public boolean isMaterializedView() {
    return view == null && findQuery() != null;
  }

  public boolean isPopulated() {
    return !(findCreatedTable() instanceof Table.Created created) || created.isPopulated();
  }

  /** Returns null unless this relation was created in Shunter. */
  public @Nullable String findOwner() {
    return findOwnerId() instanceof String id ? AccountId.getUserName(id) : null;
  }

  public @Nullable String findOwnerId() {
    if (findCreatedTable() instanceof Table.Created created) {
      return created.getOwner();
    }
    return view == null || view.creation() == null ? null : view.creation().owner();
  }

  private Table.@Nullable Created findCreatedTable() {
    return table != null && table.handle() instanceof Table.Created created ? created : null;
  }

  /** Tests whether this is a partition, which queries can name but the catalogs omit. */
  public boolean isPartition() {
    return table != null
        && table.handle() instanceof Table.InheritanceMember member
        && member.isPartition();
  }

  /** Returns the OID of the type of an array of this relation's rows. */
  public long getRowArrayOid() {
    return oid + 3;
  }

  public TableDetails getDetails() {
    return view == null
        ? TableDetails.getFrom(Objects.requireNonNull(table))
        : TableDetails.NONE.withComments(view.comments());
  }

  public Stream<Constraint> streamKeys() {
    return constraints.stream().filter(Constraint::isKey);
  }

  public Optional<Constraint> findKeyByIndex(long indexOid) {
    return streamKeys().filter(key -> key.getIndexOid() == indexOid).findFirst();
  }

  public Optional<Constraint> findKey(String keyName) {
    return streamKeys().filter(key -> key.definition().name().equals(keyName)).findFirst();
  }
}
