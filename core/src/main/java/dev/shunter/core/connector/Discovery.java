package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import java.util.List;

/** The relations that a connector found in its backend. */
public record Discovery(List<Table> tables, List<UnservedRelation> unservedRelations) {
  /** Creates a discovery in which every relation is served. */
  public Discovery(List<Table> tables) {
    this(tables, List.of());
  }
}
