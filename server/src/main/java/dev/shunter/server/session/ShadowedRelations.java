package dev.shunter.server.session;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.RelationUse;

/**
 * The relations that another session has committed under a name that {@code session} has changed in
 * its open transaction. That transaction still sees its own relation, and cannot commit.
 */
record ShadowedRelations(ClientSession session) {
  boolean isShadowed(RelationName name) {
    return (session.views.hasUncommittedChange(name)
            || session.getTables().hasUncommittedChange(name))
        && (session.views.hasUnexpectedView(name) || session.getTables().hasUnexpectedTable(name));
  }

  /** Throws 40001 if the reader's own relation would replace an input of a view. */
  void requireIntactViews(QueryTemplate template) {
    if (!session.views.hasUncommittedChanges() && !session.getTables().hasUncommittedChanges()) {
      return;
    }
    boolean readsView = false;
    for (RelationUse use : template.getRelationUses()) {
      RelationName name = use.relation();
      readsView |= session.views.getCatalog().findView(name.schema(), name.name()) != null;
      if (use.viewOwner() != null) {
        requireUnshadowed(name);
      }
    }
    // A configured view has no uses.
    if (readsView) {
      for (Table table : template.getTables()) {
        requireUnshadowed(new RelationName(table.schema(), table.name()));
      }
    }
  }

  private void requireUnshadowed(RelationName name) {
    if (isShadowed(name)) {
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE, "relation \"" + name + "\" was changed concurrently")
          .withHint("Retry the transaction.");
    }
  }
}
