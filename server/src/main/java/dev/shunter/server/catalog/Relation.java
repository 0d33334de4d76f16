package dev.shunter.server.catalog;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table or a view, with the OIDs under which the system catalogs list it.
 *
 * @param oid a multiple of 4 unless it is a system table; the next two OIDs belong to its key
 */
public record Relation(
    long oid,
    long schemaOid,
    String schema,
    String name,
    @Nullable Table table,
    @Nullable View view) {
  /** Returns the column indexes of the primary key; empty if there is none. */
  public List<Integer> getPrimaryKey() {
    return table == null ? List.of() : table.primaryKey();
  }

  public boolean isSystemTable() {
    return table != null && table.handle() instanceof FixedOid;
  }

  /** Returns the SELECT statement of a view, or null for a table. */
  public @Nullable String findDefinition() {
    return view == null ? null : view.definition();
  }

  /** Returns null unless this is a created view. */
  public @Nullable String findOwner() {
    return view == null || view.creation() == null
        ? null
        : AccountId.getUserName(view.creation().owner());
  }

  public boolean hasPrimaryKey() {
    return !getPrimaryKey().isEmpty();
  }

  /** Returns the name of both the primary key constraint and its index. */
  public String getKeyName() {
    return name + "_pkey";
  }

  public long getKeyIndexOid() {
    return oid + 1;
  }

  public long getKeyConstraintOid() {
    return oid + 2;
  }
}
