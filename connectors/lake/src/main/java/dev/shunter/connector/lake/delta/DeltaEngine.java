package dev.shunter.connector.lake.delta;

import com.google.common.collect.Iterators;
import dev.shunter.connector.lake.parquet.FileColumn;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.parquet.RowReader;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.core.vector.Batch;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.defaults.engine.DefaultExpressionHandler;
import io.delta.kernel.defaults.engine.DefaultFileSystemClient;
import io.delta.kernel.defaults.engine.DefaultJsonHandler;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.engine.ExpressionHandler;
import io.delta.kernel.engine.FileReadResult;
import io.delta.kernel.engine.FileSystemClient;
import io.delta.kernel.engine.JsonHandler;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.internal.util.VectorUtils;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.DataFileStatus;
import io.delta.kernel.utils.FileStatus;
import java.nio.file.ReadOnlyFileSystemException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Delta Kernel's default engine, but with this connector's Parquet reader in place of Hadoop's. */
record DeltaEngine(DeltaFiles files) implements Engine, ParquetHandler {
  @Override
  public ExpressionHandler getExpressionHandler() {
    return new DefaultExpressionHandler();
  }

  @Override
  public JsonHandler getJsonHandler() {
    return new DefaultJsonHandler(files);
  }

  @Override
  public FileSystemClient getFileSystemClient() {
    return new DefaultFileSystemClient(files);
  }

  @Override
  public ParquetHandler getParquetHandler() {
    return this;
  }

  @Override
  public CloseableIterator<FileReadResult> readParquetFiles(
      CloseableIterator<FileStatus> statuses, StructType schema, Optional<Predicate> predicate) {
    return Utils.toCloseableIterator(
        Iterators.concat(
            statuses.toInMemoryList().stream()
                .map(status -> readCheckpoint(status.getPath(), schema))
                .iterator()));
  }

  @Override
  public CloseableIterator<DataFileStatus> writeParquetFiles(
      String directory, CloseableIterator<FilteredColumnarBatch> data, List<Column> columns) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void writeParquetFileAtomically(
      String location, CloseableIterator<FilteredColumnarBatch> data) {
    throw new ReadOnlyFileSystemException();
  }

  /** Every column of a checkpoint is a struct, so its rows read as the JSON of a commit. */
  private Iterator<FileReadResult> readCheckpoint(String location, StructType schema) {
    ParquetFile file = files.openParquet(location);
    List<String> names = schema.fieldNames();
    List<@Nullable FileColumn> fields = new ArrayList<>();
    names.forEach(name -> fields.add(file.findColumn(name)));
    Iterator<String> actions =
        RowReader.streamRows(file, fields, ReadScope.createWithoutDeadline())
            .map(
                row ->
                    IntStream.range(0, names.size())
                        .mapToObj(index -> "\"" + names.get(index) + "\":" + row.get(index))
                        .collect(Collectors.joining(",", "{", "}")))
            .map(VoidColumns::replaceVoidTypes)
            .iterator();
    return Iterators.transform(
        Iterators.partition(actions, Batch.TARGET_ROW_COUNT),
        texts ->
            new FileReadResult(
                getJsonHandler()
                    .parseJson(
                        VectorUtils.buildColumnVector(texts, StringType.STRING),
                        schema,
                        Optional.empty()),
                location));
  }
}
