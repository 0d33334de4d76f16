package dev.shunter.access.command;

import dev.shunter.catalog.Relation;
import dev.shunter.sql.Statement.ViewName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the objects that a session's GRANT or REVOKE names. */
public interface GrantTargets {
  /** Finds a table or a view. */
  @Nullable Relation findRelation(ViewName name);

  boolean hasSchema(String schema);

  List<Relation> listRelations(String schema);

  /** Tests whether the session's transaction has changed views or tables of the cluster. */
  boolean hasUncommittedObjects();
}
