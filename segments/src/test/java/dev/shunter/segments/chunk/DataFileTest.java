package dev.shunter.segments.chunk;

import static dev.shunter.segments.chunk.TestFiles.CUSTOMER;
import static dev.shunter.segments.chunk.TestFiles.ID;
import static dev.shunter.segments.chunk.TestFiles.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Interval;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.file.StoredFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The files of copies on disk: their names, their lifetime, and their faults. */
@Timeout(300)
final class DataFileTest {
  private static final int ROW_COUNT = 70_000;
  private static final long[] ALL_IDS = LongStream.range(0, ROW_COUNT).toArray();

  @TempDir private Path root;
  private Path directory;
  private FileStorage storage;

  @BeforeEach
  void createStorage() {
    directory = root.resolve("copies");
    storage = TestFiles.createStorage(directory, 1 << 30);
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @Test
  void namesPrivateFilesByTheirContent() throws IOException {
    ChunkList chunks = writeRows();
    TestFiles.requestIndex(chunks, CUSTOMER);

    assertThat(TestFiles.listFiles(directory)).hasSize(2);
    long byteCount = 0;
    for (Path path : TestFiles.listFiles(directory)) {
      assertThat(path).hasFileName(Hashing.sha256().hashBytes(Files.readAllBytes(path)).toString());
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .isEqualTo("rw-------");
      byteCount += Files.size(path);
    }
    assertThat(chunks.getDiskByteCount()).isEqualTo(byteCount);
    assertThat(chunks.getHeapByteCount()).isLessThan(byteCount / 100);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
        .isEqualTo("rwx------");
    assertThat(directory.resolve("CACHEDIR.TAG")).content().startsWith("Signature: ");
  }

  @Test
  void opensAFileFromItsBytesAlone() throws IOException {
    ChunkList original = writeRows();

    ChunkList received = openBytes(Files.readAllBytes(getPath(original)));

    assertThat(getFile(received).getId()).isEqualTo(getFile(original).getId());
    assertThat(getFile(received).getFooter().getDescription()).isEqualTo("s.t");
    assertThat(TestFiles.findIds(received)).isEqualTo(ALL_IDS);
    assertThat(received.getLast().chunk().gatherColumn(NAME, new int[] {0}, 1).getValue(0))
        .isEqualTo(TestFiles.createRow(2 * Chunk.MAXIMUM_ROW_COUNT)[NAME]);
  }

  @Test
  void storesBoxedValuesOfEveryClass() {
    Object[] values = {
      "text",
      null,
      new BigDecimal("1e-40"),
      new UUID(1, -2),
      new Interval(1, -2, 3),
      Arrays.asList(1L, null, List.of("nested", 0.5, true)),
      new byte[] {0, -1}
    };
    var column = ColumnEncoder.encodeVector(new ObjectVector(values, values.length), false);
    BitSet columns = BitSet.valueOf(new long[] {1});
    Chunk chunk =
        DataFileWriter.createFile(storage, "", columns, values.length, List.of(List.of(column)))
            .getChunk(0);

    int[] rows = IntStream.range(0, values.length).toArray();
    Vector vector = chunk.gatherColumn(0, rows, rows.length);

    assertThat(Arrays.stream(rows).mapToObj(vector::getValue).toArray()).isEqualTo(values);
  }

  @Test
  void detectsEveryChangedByteBeforeItIsUsed() throws IOException {
    byte[] bytes = Files.readAllBytes(getPath(writeRows()));
    int[] offsets =
        IntStream.concat(
                IntStream.range(0, 200).map(index -> index * (bytes.length / 200)),
                IntStream.range(bytes.length - 350, bytes.length))
            .toArray();

    for (int offset : offsets) {
      byte[] changed = bytes.clone();
      changed[offset] ^= 0x10;
      assertThatThrownBy(() -> readAllColumns(openBytes(changed)))
          .isInstanceOf(DamagedFileException.class);
    }
    for (int length : new int[] {0, 11, 12, bytes.length / 2, bytes.length - 1}) {
      assertThatThrownBy(() -> openBytes(Arrays.copyOf(bytes, length)))
          .isInstanceOf(DamagedFileException.class);
    }
  }

  /** A write through a link in another directory is as invisible as a fault of the device. */
  @Test
  void survivesFaultsOfMappedPagesInCompiledCode() throws IOException {
    for (int round = 0; round < 12; round++) {
      ChunkList chunks = TestFiles.writeRows(storage, round, ROW_COUNT, null);
      for (int count = 0; count < 60; count++) {
        // Odd rounds fault within the checksum of a first use.
        readAllColumns(round % 2 == 0 ? chunks : ChunkList.copyOf(chunks.subList(0, 1)));
      }
      Path link = Files.createLink(root.resolve("link" + round), getPath(chunks));
      try (RandomAccessFile file = new RandomAccessFile(link.toFile(), "rw")) {
        file.setLength(0);
      }

      Chunk chunk = chunks.getLast().chunk();
      int columnIndex = round % 4;
      assertThatThrownBy(() -> chunk.gatherColumn(columnIndex, new int[1000], 1000))
          .isInstanceOf(DamagedFileException.class)
          .hasCauseInstanceOf(InternalError.class);
      assertThat(chunks.hasDamagedFile()).isTrue();
    }
  }

  @Test
  void refusesAFileThatIsOverwrittenAfterItsVerification() throws Exception {
    ChunkList chunks = writeRows();
    readAllColumns(chunks);

    try (RandomAccessFile file = new RandomAccessFile(getPath(chunks).toFile(), "rw")) {
      file.seek(5000);
      file.writeLong(-1);
    }

    while (!chunks.hasDamagedFile()) {
      Thread.sleep(1);
    }
    assertThatThrownBy(() -> TestFiles.findIds(chunks)).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void replacesADamagedIndex() throws IOException {
    ChunkList chunks = writeRows();
    Constraint constraint = TestFiles.selectValue(CUSTOMER, 7L);
    long[] expectedIds = TestFiles.findIds(chunks, constraint);
    TestFiles.requestIndex(chunks, CUSTOMER);
    FileIndex index = getFile(chunks).getIndexes().findIndex(CUSTOMER);

    var _ = index.file().getBytes().reportDamage("a test", null);

    assertThat(TestFiles.findIds(chunks, constraint)).isEqualTo(expectedIds).isNotEmpty();
    TestFiles.requestIndex(chunks, CUSTOMER);
    assertThat(getFile(chunks).getIndexes().findIndex(CUSTOMER)).isNotNull().isNotSameAs(index);
    assertThat(TestFiles.listFiles(directory)).hasSize(2);
  }

  @Test
  void deletesAFileWithItsLastListAndKeepsItReadable() throws IOException {
    ChunkList chunks = writeRows();
    ChunkList successor = ChunkList.copyOf(chunks.subList(0, 1));
    chunks.retainFiles();
    TestFiles.requestIndex(chunks, CUSTOMER);
    successor.retainFiles();
    chunks.releaseFiles();
    assertThat(TestFiles.listFiles(directory)).hasSize(2);

    successor.releaseFiles();
    System.gc();

    TestFiles.requestIndex(chunks, NAME);
    assertThat(TestFiles.listFiles(directory)).isEmpty();
    assertThat(TestFiles.findIds(chunks)).isEqualTo(ALL_IDS);
  }

  @Test
  void keepsTheNameOfAnEqualFile() {
    ChunkList first = writeRows();
    ChunkList second = writeRows();
    first.retainFiles();
    second.retainFiles();

    first.releaseFiles();

    assertThat(getPath(second)).exists();
    second.releaseFiles();
    assertThat(getPath(second)).doesNotExist();
  }

  @Test
  void freesTheSpaceOfAnUnreachableFile() throws Exception {
    long freeByteCount = storage.getFreeDiskByteCount();
    assertThat(writeRows().getDiskByteCount()).isPositive();

    while (storage.getFreeDiskByteCount() < freeByteCount) {
      System.gc();
      Thread.sleep(10);
    }

    assertThat(TestFiles.listFiles(directory)).isEmpty();
  }

  @Test
  void continuesOnTheHeapWhenTheDiskLimitIsReached() throws IOException {
    storage = TestFiles.createStorage(directory, 900_000);

    ChunkList chunks = TestFiles.writeRows(storage, 0, 3 * ROW_COUNT, null);
    TestFiles.requestIndex(chunks, CUSTOMER);

    assertThat(chunks.getDiskByteCount()).isBetween(400_000L, 900_000L);
    assertThat(
            TestFiles.listFiles(directory).stream().mapToLong(path -> path.toFile().length()).sum())
        .isEqualTo(chunks.getDiskByteCount());
    assertThat(TestFiles.findIds(chunks)).isEqualTo(LongStream.range(0, 3 * ROW_COUNT).toArray());
  }

  @Test
  void continuesOnTheHeapAfterAFailedWrite() throws IOException {
    Files.createFile(directory);

    assertThatThrownBy(this::writeRows)
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getState()).isEqualTo(SqlState.DISK_FULL));

    ChunkList chunks = writeRows();
    assertThat(chunks.getDiskByteCount()).isZero();
    assertThat(TestFiles.findIds(chunks)).isEqualTo(ALL_IDS);
    storage.updateDiskLimit();
    assertThat(storage.getByteLimit()).isEqualTo(storage.getMemoryByteLimit());
  }

  @Test
  void deletesTheFilesOfAnUnfinishedWriter() throws IOException {
    storage = TestFiles.createStorage(directory, 16 << 20);
    ChunkList source = TestFiles.writeRows(FileStorage.IN_MEMORY, 0, 3 * ROW_COUNT, null);
    try (DataFileWriter writer = new DataFileWriter(storage, "", TestFiles.COLUMNS)) {
      source.forEach(rows -> writer.appendChunk(rows.chunk()));
      assertThat(TestFiles.listFiles(directory)).hasSizeGreaterThan(1);
    }

    assertThat(TestFiles.listFiles(directory)).isEmpty();
  }

  @Test
  void deletesTheFilesOfAnEarlierProcessAlsoIfCopiesAreForbidden() throws IOException {
    ChunkList chunks = writeRows();

    try (FileStorage successor = new FileStorage(new CopyLimits(0, directory, null))) {
      assertThat(TestFiles.listFiles(directory)).isEmpty();
      assertThat(successor.getByteLimit()).isZero();
    }
    assertThat(TestFiles.findIds(chunks, TestFiles.selectValue(ID, 5L))).containsExactly(5);
  }

  @Test
  void passesIntactRecordsAndTheirFilesToTheNextProcess() throws IOException {
    ChunkList chunks = writeRows();
    storage.saveRecord("first", new byte[] {1});
    storage.saveRecord("first", new byte[] {2, 2});
    storage.saveRecord("second", new byte[] {3});
    storage.close();
    for (Path path : TestFiles.listFiles(directory)) {
      if (Files.size(path) == 2) {
        Files.write(path, new byte[] {2, 4});
      }
    }

    storage = TestFiles.createStorage(directory, 1 << 30);

    assertThat(storage.takeRecords("first")).containsExactly(new byte[] {1});
    assertThat(storage.takeRecords("first")).isEmpty();
    StoredFile claimed = storage.claimInheritedFile(getFile(chunks).getId());
    storage.deleteInheritedFiles();
    assertThat(TestFiles.listFiles(directory)).containsExactly(getPath(chunks));
    assertThat(claimed.isReadable()).isTrue();
  }

  private ChunkList writeRows() {
    return TestFiles.writeRows(storage, 0, ROW_COUNT, null);
  }

  private Path getPath(ChunkList chunks) {
    return directory.resolve(getFile(chunks).getId().toString());
  }

  private static DataFile getFile(ChunkList chunks) {
    return chunks.getFirst().chunk().getFile();
  }

  private static ChunkList openBytes(byte[] bytes) {
    DataFile file = new DataFile(StoredFile.wrapBytes(bytes), FileStorage.IN_MEMORY);
    return ChunkList.copyOf(
        IntStream.range(0, file.getChunkCount())
            .mapToObj(ordinal -> new VisibleRows(file.getChunk(ordinal), null))
            .toList());
  }

  private static void readAllColumns(ChunkList chunks) {
    int[] rows = IntStream.range(0, 4000).toArray();
    for (VisibleRows visible : chunks) {
      TestFiles.COLUMNS.stream()
          .forEach(columnIndex -> visible.chunk().gatherColumn(columnIndex, rows, rows.length));
    }
  }
}
