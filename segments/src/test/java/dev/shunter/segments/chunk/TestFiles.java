package dev.shunter.segments.chunk;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.FileStorage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes and reads files of a table whose values are a function of the row's id. */
public final class TestFiles {
  public static final int ID = 0;
  public static final int CUSTOMER = 1;
  public static final int WIDE_KEY = 2;
  public static final int NAME = 3;
  public static final int CUSTOMER_COUNT = 5000;
  public static final BitSet COLUMNS = BitSet.valueOf(new long[] {0b1111});
  public static final Table TABLE =
      new Table(
          "b",
          "s",
          "t",
          Stream.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT)
              .map(type -> new TableColumn("c", type, true))
              .toList(),
          List.of(),
          List.of(),
          null);

  private TestFiles() {}

  /** Indexes and deletes on the calling thread. */
  public static FileStorage createStorage(Path directory, long diskByteCount) {
    return new FileStorage(new CopyLimits(256 << 20, directory, diskByteCount), Runnable::run);
  }

  public static Object[] createRow(long id) {
    long hash = id * 0x9E3779B97F4A7C15L;
    return new Object[] {
      id,
      id % 11 == 0 ? null : (hash >>> 20) % CUSTOMER_COUNT,
      id % 1000 < 2 ? (id % 2 == 0 ? Long.MIN_VALUE : Long.MAX_VALUE) : hash,
      "name " + (hash >>> 30) % 3000
    };
  }

  public static ChunkList writeRows(FileStorage storage, int firstId, int rowCount, Object part) {
    try (DataFileWriter writer = new DataFileWriter(storage, TABLE.toString(), COLUMNS)) {
      ChunkBuilder builder = new ChunkBuilder(TABLE, List.of(), COLUMNS, writer::appendChunk);
      IntStream.range(firstId, firstId + rowCount).forEach(id -> builder.appendRow(createRow(id)));
      builder.flushRows();
      return ChunkList.copyOf(
          writer.finishChunks().stream().map(chunk -> new VisibleRows(chunk, part)).toList());
    }
  }

  /** Returns the ascending ids of the matching rows. */
  public static long[] findIds(ChunkList chunks, Constraint... constraints) {
    List<Long> ids = new ArrayList<>();
    for (RowSelection selection : chunks.selectRows(List.of(constraints))) {
      IntArrayList rows = selection.findRows();
      Vector vector = selection.getRows().chunk().gatherColumn(ID, rows.elements(), rows.size());
      IntStream.range(0, rows.size()).forEach(row -> ids.add((Long) vector.getValue(row)));
    }
    return ids.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /** Searches often enough for each file to get an index of {@code columnIndex}. */
  public static void requestIndex(ChunkList chunks, int columnIndex) {
    for (int id = 2; id < 11; id++) {
      findIds(chunks, selectValue(columnIndex, createRow(id)[columnIndex]));
    }
  }

  public static Constraint selectValue(int columnIndex, Object value) {
    long key = SearchKeys.computeKey(value);
    return new Constraint(columnIndex, KeyRanges.createRange(key, key));
  }

  /** Lists the data and index files. */
  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> Files.isRegularFile(path) && !path.endsWith("CACHEDIR.TAG"))
          .toList();
    }
  }
}
