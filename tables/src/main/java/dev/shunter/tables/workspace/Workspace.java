package dev.shunter.tables.workspace;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.configuration.WorkspaceConfiguration;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.SingleFlight;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.memory.Operations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes, reads, caches and deletes the Parquet files of saved tables. Thread-safe. */
public final class Workspace implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Workspace.class);
  private static final int ENTRY_BYTE_COUNT = 256;

  private interface Operation<T> {
    T run() throws IOException;
  }

  private record ColumnKey(String fileName, int columnIndex) {}

  private final WorkspaceConfiguration configuration;
  private final WorkspaceDirectory directory;
  private final FileStore files;
  private final SingleFlight<String> reads = new SingleFlight<>();
  private final Cache<ColumnKey, List<Vector>> decodedColumns =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
          .expireAfterAccess(Duration.ofMinutes(10))
          .weigher(Workspace::estimateWeight)
          .build();

  /** {@code logId} must differ between a cluster and one that was restored from its backup. */
  public Workspace(
      WorkspaceConfiguration configuration, CatalogStore catalog, Supplier<String> logId) {
    this.configuration = configuration;
    files =
        configuration.location().getScheme().equals("s3")
            ? new S3FileStore(configuration)
            : new DirectoryFileStore(Path.of(configuration.location()));
    directory = new WorkspaceDirectory(files, catalog, logId);
  }

  public long getUserByteLimit() {
    return configuration.userSize().byteCount();
  }

  /** Returns a durable file, which is deleted unless a transaction adds it to a table. */
  public StoredFile writeFile(List<TableColumn> columns, List<Batch> batches) {
    byte[] content =
        WorkMeter.getCurrent()
            .runComputation(
                () ->
                    runOperation(
                        "encode a file", () -> ParquetEncoder.encodeFile(columns, batches)));
    String name =
        awaitOperation(
            "write a file",
            () -> {
              String created = directory.createFileName();
              files.writeFile(created, content);
              return created;
            });
    return new StoredFile(
        name,
        batches.stream().mapToLong(Batch::rowCount).sum(),
        content.length,
        batches.stream().mapToLong(Batch::estimateByteCount).sum(),
        computeChecksum(content));
  }

  /** Throws 40001 if one of the new files {@code names} may have been deleted. */
  public void requireUnexpired(CatalogTransaction transaction, Collection<String> names) {
    WorkspaceState state = WorkspaceState.getFrom(transaction.getEntries(WorkspaceState.SECTION));
    if (names.stream().anyMatch(state::isExpired)) {
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "the files of the transaction expired before its commit")
          .withHint("Retry the transaction.");
    }
  }

  /** Returns the vectors of each column that {@code types} has an index for. */
  public Map<Integer, List<Vector>> readColumns(StoredFile file, Map<Integer, Type> types) {
    return reads.getOrCompute(
        file.name(), () -> findCachedColumns(file, types.keySet()), () -> loadColumns(file, types));
  }

  /**
   * Deletes the files that no table has now, and that none had at the previous call. The interval
   * of the calls is thus the time that a query has to finish reading a replaced version.
   */
  public void deleteUnusedFiles(Function<CatalogTransaction, Set<String>> usedNames) {
    runOperation(
        "delete unused files",
        () -> {
          directory.deleteUnusedFiles(usedNames);
          return true;
        });
  }

  @Override
  public void close() {
    files.close();
  }

  private @Nullable Map<Integer, List<Vector>> findCachedColumns(
      StoredFile file, Set<Integer> indexes) {
    Map<Integer, List<Vector>> columns = new HashMap<>();
    for (int index : indexes) {
      List<Vector> vectors = decodedColumns.getIfPresent(new ColumnKey(file.name(), index));
      if (vectors == null) {
        return null;
      }
      columns.put(index, vectors);
    }
    return columns;
  }

  private Map<Integer, List<Vector>> loadColumns(StoredFile file, Map<Integer, Type> types) {
    WorkMeter.requireTemporaryBytes(file.byteCount() + file.valueByteCount());
    byte[] content = awaitOperation("read file " + file.name(), () -> files.readFile(file.name()));
    if (computeChecksum(content) != file.checksum()) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "file " + file.name() + " of the workspace has a wrong checksum");
    }
    Map<Integer, List<Vector>> columns =
        WorkMeter.getCurrent()
            .runComputation(
                () ->
                    runOperation(
                        "decode file " + file.name(),
                        () -> ParquetDecoder.decodeColumns(content, types)));
    columns.forEach(
        (index, values) -> decodedColumns.put(new ColumnKey(file.name(), index), values));
    return columns;
  }

  /** Waits outside the CPU's queue, and no longer than the statement may run. */
  private <T> T awaitOperation(String action, Operation<T> operation) {
    FutureTask<T> task = new FutureTask<>(() -> runOperation(action, operation));
    Thread.ofPlatform().name("workspace-io").daemon().start(task);
    try {
      WorkMeter.getCurrent().runBlocking(() -> Operations.awaitCompletion(task));
      return task.resultNow();
    } finally {
      task.cancel(true);
    }
  }

  private <T> T runOperation(String action, Operation<T> operation) {
    try {
      return operation.run();
    } catch (IOException failure) {
      LOGGER.warn("Could not {} in the workspace {}", action, configuration.location(), failure);
      throw new SqlException(
          SqlState.IO_ERROR,
          "could not %s in the workspace: %s".formatted(action, failure),
          failure);
    }
  }

  private static int computeChecksum(byte[] content) {
    return Hashing.crc32c().hashBytes(content).asInt();
  }

  private static int estimateWeight(ColumnKey key, List<Vector> vectors) {
    return Ints.saturatedCast(
        ENTRY_BYTE_COUNT + vectors.stream().mapToLong(Vector::estimateByteCount).sum());
  }
}
