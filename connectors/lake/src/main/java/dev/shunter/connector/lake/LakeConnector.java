package dev.shunter.connector.lake;

import com.google.common.collect.Maps;
import dev.shunter.connector.lake.iceberg.IcebergCatalog;
import dev.shunter.connector.lake.parquet.FooterCache;
import dev.shunter.connector.lake.parquet.KeyIndex;
import dev.shunter.connector.lake.snapshot.LakeSnapshot;
import dev.shunter.connector.lake.snapshot.ListingKey;
import dev.shunter.connector.lake.snapshot.SharedListings;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.table.FileSummaries;
import dev.shunter.connector.lake.table.LakeLayout;
import dev.shunter.connector.lake.table.MetadataFiles;
import dev.shunter.connector.lake.table.TableDiscovery;
import dev.shunter.connector.lake.table.TableFiles;
import dev.shunter.connector.lake.table.TableHandle;
import dev.shunter.connector.lake.table.TableSchemas;
import dev.shunter.connector.lake.table.TableVersions;
import dev.shunter.connector.lake.table.UnfinishedFiles;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.FactRecordingConnector;
import dev.shunter.core.connector.FragmentDistributor;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SplittingConnector;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the Parquet files of an object store as tables. */
final class LakeConnector implements SplittingConnector, FactRecordingConnector {
  private final ObjectStore store;
  private final LakeLayout layout;
  private final TableSchemas schemas;
  private final @Nullable IcebergCatalog catalog;
  private final LakeResources resources;
  private final SupportedFormats formats;
  private final @Nullable CopySource copySource;
  private volatile @Nullable FragmentDistributor distributor;

  LakeConnector(String backendName, ObjectStore store, LakeConfiguration configuration) {
    this.store = store;
    layout =
        new LakeLayout(
            configuration.getDeclaredPaths(),
            configuration.getPlainParquetNames(),
            configuration.tablePerDirectory());
    schemas =
        new TableSchemas(
            backendName,
            Maps.transformValues(
                configuration.tables(), table -> List.of(table.primaryKey(), table.sortedBy())),
            configuration.getDeclaredPartitionNames(),
            Maps.transformValues(
                configuration.tables(), LakeConfiguration.TableDeclaration::createColumns));
    FooterCache footers = new FooterCache(backendName, store);
    TableFiles tableFiles =
        new TableFiles(
            layout,
            store,
            new FileSummaries(store, footers),
            new UnfinishedFiles(backendName, store, footers),
            new TableVersions(new MetadataFiles(configuration.location(), store, footers)));
    catalog =
        configuration.icebergCatalog() == null
            ? null
            : new IcebergCatalog(backendName, configuration.icebergCatalog());
    formats = new SupportedFormats(catalog, configuration.icebergAssumeCommitted());
    TableStates tableStates = new TableStates(tableFiles, store);
    resources =
        new LakeResources(
            backendName,
            footers,
            new FileRanges(),
            new SharedListings(store),
            tableFiles,
            tableStates,
            new FileRights(tableStates),
            new KeyIndex());
    copySource = configuration.allowsCopies() ? new LakeCopySource(resources, store) : null;
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return readTables(filter, null);
  }

  @Override
  public Discovery readRelations(RelationFilter filter, Set<ExposedName> names) {
    return readTables(filter, ExposedName.selectNames(names, resources.backendName()));
  }

  private Discovery readTables(RelationFilter filter, @Nullable Set<String> selectedNames) {
    return new TableDiscovery(
            resources.backendName(),
            layout,
            resources.tableFiles(),
            schemas,
            store,
            formats,
            filter,
            selectedNames)
        .discoverRelations();
  }

  @Override
  public Set<Table> findChangedTables(Set<Table> tables) {
    return tables.stream().filter(this::hasChangedColumns).collect(Collectors.toSet());
  }

  /** Omits a plain table whose scans would list only some of its partitions. */
  private boolean hasChangedColumns(Table table) {
    if (!(table.handle() instanceof TableHandle handle)
        || (handle.log() == null && !handle.verifiesAllFiles())) {
      return false;
    }
    ReadScope scope = ReadScope.createWithDeadline(System.nanoTime() + HEALTH_TIMEOUT.toNanos());
    try {
      if (handle.log() == null) {
        return !resources.tableFiles().readCurrentColumns(table, scope).equals(table.columns());
      }
      new LakeSnapshot(resources.backendName(), resources.listings(), Set.of(), scope)
          .pinListings(List.of(new ListingKey.Log(handle.prefix(), handle.log())))
          .getFirst()
          .getEntries(table, true, resources.tableFiles(), scope);
      return false;
    } catch (SqlException error) {
      if (error.getState() != SqlState.FDW_ERROR) {
        throw error;
      }
      return true;
    } finally {
      scope.abortRequests();
    }
  }

  @Override
  public boolean mayHaveRelation(String schema, String name) {
    return !searchRelations(Set.of(new ExposedName(schema, name))).isEmpty();
  }

  /** Partitions directly under the location form a table with the backend's name. */
  @Override
  public Set<ExposedName> searchRelations(Set<ExposedName> names) {
    String schema = resources.backendName();
    Set<String> tableNames = ExposedName.selectNames(names, schema);
    if (tableNames.isEmpty()) {
      return Set.of();
    }
    Set<String> found = new HashSet<>(layout.searchTables(tableNames, store));
    found.add(schema);
    formats.listCatalogTables().keySet().forEach(path -> found.add(path.replace('/', '_')));
    return ExposedName.retainNames(names, schema, found);
  }

  @Override
  public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
    PreparedFragment scan = LakeFragment.translateFragment(fragment);
    return scan == null && distributor instanceof FragmentDistributor current
        ? current.prepareFragment(fragment, this)
        : scan;
  }

  @Override
  public void setDistributor(FragmentDistributor newDistributor) {
    distributor = newDistributor;
  }

  @Override
  public void setFacts(Facts facts) {
    resources.tableFiles().setFacts(facts);
  }

  @Override
  public boolean canSplit(Table table) {
    return table.handle() instanceof TableHandle handle && handle.isSplittable();
  }

  @Override
  public PreparedFragment prepareSplitListing(PreparedFragment scan, int desiredCount) {
    return new LakeSplit.ListingRequest((LakeFragment) scan, desiredCount);
  }

  @Override
  public PreparedFragment prepareSplit(PreparedFragment scan, byte[] split) {
    return new LakeSplit.ReadRequest((LakeFragment) scan, LakeSplit.decodeSplit(split));
  }

  @Override
  public PreparedFragment prepareRowEstimate(Table table) {
    return prepareSample(new PlanNode.Scan(table, List.of(), List.of()), 0);
  }

  @Override
  public PreparedFragment prepareSample(PlanNode.Scan scan, int rowCount) {
    return new FileSampler.Request(
        Objects.requireNonNull(LakeFragment.translateFragment(scan)), rowCount);
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return new LakeSession(resources, options, Set.of(), List.of());
  }

  @Override
  public @Nullable CopySource findCopySource() {
    return copySource;
  }

  @Override
  public void checkHealth() {
    store.checkHealth();
  }

  @Override
  public OptionalLong findLastResponseNanos() {
    return OptionalLong.of(store.getLastResponseNanos());
  }

  @Override
  public void close() {
    store.close();
    if (catalog != null) {
      catalog.close();
    }
  }
}
