package dev.shunter.neo4jplugin;

import org.neo4j.configuration.Config;
import org.neo4j.kernel.extension.ExtensionFactory;
import org.neo4j.kernel.extension.ExtensionType;
import org.neo4j.kernel.extension.context.ExtensionContext;
import org.neo4j.kernel.impl.factory.DbmsInfo;
import org.neo4j.kernel.internal.GraphDatabaseAPI;
import org.neo4j.kernel.internal.event.GlobalTransactionEventListeners;
import org.neo4j.kernel.lifecycle.Lifecycle;
import org.neo4j.kernel.lifecycle.LifecycleAdapter;
import org.neo4j.logging.internal.LogService;

/** Starts a change log with each user database of Community Edition. */
public final class ChangeLogExtension extends ExtensionFactory<ChangeLogExtension.Dependencies> {
  /** Implemented by Neo4j. */
  public interface Dependencies {
    GraphDatabaseAPI getDatabase();

    GlobalTransactionEventListeners getListeners();

    Config getConfiguration();

    LogService getLogService();
  }

  public ChangeLogExtension() {
    super(ExtensionType.DATABASE, "shunter-change-log");
  }

  /**
   * Every user of Community Edition may read all data. Other editions have privileges that the log
   * would bypass, and replicated transactions that call no listener.
   */
  @Override
  public Lifecycle newInstance(ExtensionContext context, Dependencies dependencies) {
    return context.dbmsInfo() == DbmsInfo.COMMUNITY
            && !dependencies.getDatabase().databaseId().isSystemDatabase()
        ? new LoggedDatabase(dependencies)
        : new LifecycleAdapter();
  }
}
