package dev.shunter.pgcatalog;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.pgcatalog.SystemTable.RowSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves pg_catalog, information_schema and shunter as ordinary tables, so that a client's catalog
 * query is evaluated like any other instead of being recognized by its text.
 */
public final class SystemConnector implements Connector {
  private static final class SystemSession implements BackendSession {
    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      ((SystemScan) fragment).writeRows(arguments.context(), sink);
    }

    @Override
    public void cancel() {}

    @Override
    public void close() {}
  }

  private final List<Table> tables =
      Stream.concat(createCatalogTables().stream(), ShunterTables.createTables().stream())
          .map(SystemTable::describeTable)
          .toList();

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return new Discovery(tables);
  }

  @Override
  public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
    return SystemScan.translateFragment(fragment);
  }

  @Override
  public boolean supportsOperators() {
    return false;
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return new SystemSession();
  }

  @Override
  public void checkHealth() {}

  @Override
  public void close() {}

  private static List<SystemTable> createCatalogTables() {
    Map<String, RowSource> sources = new HashMap<>();
    sources.putAll(RelationTables.getSources());
    sources.putAll(ColumnTables.getSources());
    sources.putAll(ConstraintTables.getSources());
    sources.putAll(TypeTables.getSources());
    sources.putAll(ServerTables.getSources());
    sources.putAll(PrivilegeTables.getSources());
    sources.putAll(InformationSchemaTables.getSources());
    List<SystemTable> catalogTables = new ArrayList<>();
    for (CatalogDefinitions.Definition definition : CatalogDefinitions.listDefinitions()) {
      String name = definition.qualifiedName();
      RowSource source = sources.remove(name);
      catalogTables.add(
          new SystemTable(
              name,
              definition.oid(),
              definition.columns(),
              source != null ? source : _ -> CatalogDefinitions.getConstantRows(name).stream()));
    }
    if (!sources.isEmpty()) {
      throw new IllegalStateException("system tables without a definition: " + sources.keySet());
    }
    return catalogTables;
  }
}
