package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.compareColumn;
import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.findReasons;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.shunter.connector.lake.iceberg.IcebergCatalog;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Iceberg tables whose metadata Apache Iceberg's library writes. */
final class IcebergTest {
  private static final Schema SCHEMA =
      new Schema(
          NestedField.optional(1, "id", Types.IntegerType.get()),
          NestedField.optional(2, "p", Types.StringType.get()),
          NestedField.optional(
              3, "s", Types.StructType.of(NestedField.optional(4, "a", Types.IntegerType.get()))));

  @TempDir Path directory;
  private final IcebergFixture fixture = new IcebergFixture();
  private Table table;
  private Connector connector;
  private int fileCount;

  @BeforeEach
  void createTable() {
    PartitionSpec partitioning = PartitionSpec.builderFor(SCHEMA).identity("p").build();
    fixture.commit(
        null,
        TableMetadata.newTableMetadata(
            SCHEMA, partitioning, directory.resolve("silver/rates").toString(), Map.of()));
    table = new BaseTable(fixture, "rates");
    connector =
        LakeFixture.openLake(Map.of("location", directory.toUri(), "icebergAssumeCommitted", true));
  }

  @Test
  void followsSnapshotsAndPrunesByTheManifests() throws Exception {
    Scan scan = createScan(connector, "silver_rates");
    assertThat(readRows(connector, scan)).isEmpty();
    DataFile replaced = appendRows(1, 4);
    table.newOverwrite().deleteFile(replaced).addFile(writeRows(2, 4)).commit();
    assertThat(readIds()).containsExactly("2", "3");
    Files.delete(Path.of(appendRows(7, 9).location()));
    assertThat(
            readRows(
                connector,
                new Filter(scan, compareColumn(scan, "id", ComparisonOperator.LESS, 3L))))
        .containsExactly("2|x|{\"a\": 5}");
  }

  @Test
  void readsByPathOnlyMetadataWhoseCreationIsTheCommit() throws Exception {
    appendRows(1, 2);
    connector = LakeFixture.openDirectory(directory);
    assertThat(findReasons(connector).get("silver_rates"))
        .contains("iceberg_catalog", "iceberg_assume_committed");
    Path metadataFile = Path.of(fixture.current().metadataFileLocation());
    Files.move(metadataFile, metadataFile.resolveSibling("v1.metadata.json"));
    assertThat(readIds()).containsExactly("1");
  }

  @Test
  void bindsColumnsByFieldId() throws Exception {
    appendRows(1, 2);
    table.updateProperties().set("format-version", "3").commit();
    table
        .updateSchema()
        .renameColumn("id", "key")
        .updateColumn("id", Types.LongType.get())
        .commit();
    table
        .updateSchema()
        .addColumn("id", Types.IntegerType.get(), org.apache.iceberg.expressions.Literal.of(7))
        .commit();
    assertThat(readRows(connector, createScan(connector, "silver_rates")))
        .containsExactly("1|x|{\"a\": 5}|7");
    table.updateSchema().deleteColumn("s.a").addColumn("s", "a", Types.IntegerType.get()).commit();
    assertThatThrownBy(this::readIds).hasMessageContaining("within a struct");
  }

  @Test
  void appliesEachKindOfDelete() throws Exception {
    DataFile first = appendRows(0, 5000);
    DataFile second = appendRows(5000, 5003);
    table
        .newRowDelta()
        .addDeletes(
            writeDeletes(
                    "SELECT '"
                        + first.location()
                        + "' AS file_path, unnest([0, 4097]::BIGINT[]) AS pos",
                    "auto")
                .ofPositionDeletes()
                .build())
        .addDeletes(
            writeDeletes("SELECT unnest([1, 5001]) AS id", "{id: 1}").ofEqualityDeletes(1).build())
        .addRows(writeRows(1, 2))
        .commit();
    table.updateProperties().set("format-version", "3").commit();
    BaseDVFileWriter vectors =
        new BaseDVFileWriter(
            OutputFileFactory.builderFor(table, 1, 1).format(FileFormat.PUFFIN).build(), _ -> null);
    try (vectors) {
      vectors.delete(second.location(), 2, table.spec(), second.partition());
    }
    table.newRowDelta().addDeletes(vectors.result().deleteFiles().getFirst()).commit();
    assertThat(readIds())
        .hasSize(4999)
        .containsOnlyOnce("1")
        .doesNotContain("0", "4097", "5001", "5002");
  }

  @Test
  void asksTheCatalogWhichMetadataIsCommitted() throws Exception {
    appendRows(1, 2);
    Files.writeString(
        Path.of(table.location(), "metadata", "00001-" + UUID.randomUUID() + ".metadata.json"),
        "{}");
    assertThat(findReasons(connector).get("silver_rates")).contains("iceberg_catalog");
    HttpServer catalog = fixture.startCatalog("secret");
    IcebergCatalog.Options options =
        new IcebergCatalog.Options(
            URI.create("http://127.0.0.1:" + catalog.getAddress().getPort()),
            null,
            "secret",
            null,
            null,
            null);
    try (Connector cataloged =
        LakeFixture.openLake(Map.of("location", directory.toUri(), "icebergCatalog", options))) {
      assertThat(cataloged.discoverTables()).hasSize(1);
      assertThat(findReasons(cataloged).get("payroll_*")).contains("Forbidden: refused");
      Scan scan = createScan(cataloged, "sales_rates");
      appendRows(2, 3);
      assertThat(readRows(cataloged, scan)).hasSize(2);
      catalog.stop(0);
      assertThatThrownBy(() -> readRows(cataloged, scan))
          .isInstanceOf(BackendUnavailableException.class);
    } finally {
      catalog.stop(0);
    }
  }

  private List<String> readIds() {
    return readRows(connector, createScan(connector, "silver_rates")).stream()
        .map(row -> row.substring(0, row.indexOf('|')))
        .toList();
  }

  private DataFile appendRows(int firstId, int endId) throws Exception {
    DataFile file = writeRows(firstId, endId);
    table.newAppend().appendFile(file).commit();
    return file;
  }

  private DataFile writeRows(int firstId, int endId) throws Exception {
    Path file =
        writeFile(
            "SELECT range::INT AS id, {a: 5} AS s FROM range(%d, %d)".formatted(firstId, endId),
            "{id: 1, s: {__duckdb_field_id: 3, a: 4}}");
    Map<Integer, ByteBuffer> lowerBounds =
        Map.of(1, Conversions.toByteBuffer(Types.IntegerType.get(), firstId));
    return DataFiles.builder(table.spec())
        .withInputFile(fixture.newInputFile(file.toString()))
        .withPartitionPath("p=x")
        .withMetrics(new Metrics((long) endId - firstId, null, null, null, null, lowerBounds, null))
        .build();
  }

  private FileMetadata.Builder writeDeletes(String query, String fieldIds) throws Exception {
    return FileMetadata.deleteFileBuilder(table.spec())
        .withInputFile(fixture.newInputFile(writeFile(query, fieldIds).toString()))
        .withPartitionPath("p=x")
        .withRecordCount(2);
  }

  private Path writeFile(String query, String fieldIds) throws Exception {
    Path file = Path.of(table.location(), "data", fileCount++ + ".parquet");
    writeQuery(file, query, "FIELD_IDS " + fieldIds, "ROW_GROUP_SIZE 2048");
    return file;
  }
}
