package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.compareColumn;
import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.findReasons;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PreparedFragment;
import dev.shunter.core.connector.SplittingConnector;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Delta Lake tables on S3. */
final class DeltaTest extends MockS3Suite {
  private static final ObjectMapper JSON = new ObjectMapper();

  private Path tableDirectory;
  private int version;

  @BeforeEach
  void createLog() throws IOException {
    tableDirectory =
        Files.createDirectories(directory.resolve("silver/rates/_delta_log")).getParent();
  }

  @Test
  void followsCommitsAndPrunesByTheLog() throws Exception {
    commitActions(
        createProtocol(),
        createMetadata("none", "id", "id"),
        addFile("p=a b/1.parquet", "SELECT unnest([1, 2, 3]) AS id", "a b"),
        addFile("4.parquet", "SELECT 4 AS id", ""));
    Scan scan = createScan(connector, "silver_rates");
    addFile("uncommitted.parquet", "SELECT 9 AS id", "");
    commitActions(
        Map.of("remove", Map.of("path", "p=a%20b/1.parquet", "dataChange", true)),
        addFile("2.parquet", "SELECT unnest([2, 3]) AS id", "a b"));
    assertThat(readRows(connector, scan)).containsExactly("2|a b", "3|a b", "4|NULL");

    Files.delete(tableDirectory.resolve("4.parquet"));
    assertThat(
            readRows(
                connector,
                new Filter(scan, compareColumn(scan, "p", ComparisonOperator.EQUAL, "a b"))))
        .hasSize(2);
    assertThatThrownBy(() -> readRows(connector, scan))
        .hasMessageContainingAll("4.parquet", "missing");
  }

  @Test
  void followsARenamedColumn() throws Exception {
    commitActions(
        createProtocol("columnMapping"),
        createMetadata("name", "id", "c1"),
        addFile("1.parquet", "SELECT 1 AS c1, 2 AS key", "x"));
    Scan outdatedScan = createScan(connector, "silver_rates");
    commitActions(createMetadata("name", "key", "c1"));
    assertThatThrownBy(() -> readRows(connector, outdatedScan))
        .hasMessageContaining("schema has changed");
    Scan scan = createScan(connector, "silver_rates");
    assertThat(scan.columns().getFirst().name()).isEqualTo("key");
    assertThat(readRows(connector, scan)).containsExactly("1|x");
  }

  @Test
  void appliesADeletionVector() throws Exception {
    RoaringBitmap positions = RoaringBitmap.bitmapOf(0, 2);
    ByteBuffer vector =
        ByteBuffer.allocate(16 + positions.serializedSizeInBytes()).order(ByteOrder.LITTLE_ENDIAN);
    positions.serialize(vector.putInt(1_681_511_377).putLong(1).putInt(0));
    CRC32 checksum = new CRC32();
    checksum.update(vector.array());
    Files.write(
        tableDirectory.resolve("vector.bin"),
        ByteBuffer.allocate(vector.capacity() + 9)
            .put((byte) 1)
            .putInt(vector.capacity())
            .put(vector.array())
            .putInt((int) checksum.getValue())
            .array());
    Map<String, Map<String, Object>> action =
        addFile("1.parquet", "SELECT range AS id FROM range(4)", "x");
    action
        .get("add")
        .put(
            "deletionVector",
            Map.of(
                "storageType",
                "p",
                "pathOrInlineDv",
                "s3://bucket/silver/rates/vector.bin",
                "offset",
                1,
                "sizeInBytes",
                vector.capacity(),
                "cardinality",
                2));
    commitActions(createProtocol("deletionVectors"), createMetadata("none", "id", "id"), action);
    assertThat(readRows(connector, createScan(connector, "silver_rates")))
        .containsExactly("1|x", "3|x");
  }

  @Test
  void readsASplitOnAnotherPlannerAtTheListedVersion() throws Exception {
    commitActions(
        createProtocol(),
        createMetadata("none", "id", "id"),
        addFile("1.parquet", "SELECT 1 AS id", "x"));
    Scan scan = createScan(connector, "silver_rates");
    PreparedFragment listing =
        ((SplittingConnector) connector).prepareSplitListing(connector.prepareFragment(scan), 2);
    byte[] split = (byte[]) Iterables.getOnlyElement(readFirstValues(connector, listing));
    commitActions(
        Map.of("remove", Map.of("path", "1.parquet", "dataChange", true)),
        addFile("2.parquet", "SELECT 2 AS id", "x"));
    try (SplittingConnector peer = (SplittingConnector) server.openConnector()) {
      assertThat(readFirstValues(peer, peer.prepareSplit(peer.prepareFragment(scan), split)))
          .containsExactly(1L);
    }
  }

  @Test
  void startsFromACheckpoint() throws Exception {
    Object size = addFile("1.parquet", "SELECT 1 AS id", "x").get("add").get("size");
    writeQuery(
        tableDirectory.resolve("_delta_log/%020d.checkpoint.parquet".formatted(10)),
        """
        SELECT {minReaderVersion: 1, minWriterVersion: 2} AS protocol
        UNION ALL BY NAME SELECT {id: 'x', format: {provider: 'parquet'}, schemaString: '%s',
          partitionColumns: ['p'], configuration: MAP {'a': 'b'}} AS metaData
        UNION ALL BY NAME SELECT {path: '1.parquet', partitionValues: MAP {'p': 'x'},
          size: %s::BIGINT, modificationTime: 0::BIGINT, dataChange: true} AS "add"
        """
            .formatted(
                createMetadata("none", "id", "id").get("metaData").get("schemaString"), size));
    version = 10;
    commitActions(Map.of("commitInfo", Map.of()));
    commitActions(addFile("2.parquet", "SELECT 2 AS id", "y"));
    assertThat(readRows(connector, createScan(connector, "silver_rates")))
        .containsExactly("1|x", "2|y");
  }

  @Test
  void namesAnUnsupportedFeature() throws Exception {
    commitActions(createProtocol("futureFeature"), createMetadata("none", "id", "id"));
    assertThat(findReasons(connector).get("silver_rates")).contains("futureFeature");
  }

  private static List<Object> readFirstValues(Connector source, PreparedFragment fragment) {
    List<Object> values = new ArrayList<>();
    try (BackendSession session = LakeFixture.openSession(source, false)) {
      session.executeFragment(
          fragment,
          new FragmentArguments(
              new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null), List.of(), 1),
          batch -> values.add(batch.getColumn(0).getValue(0)));
    }
    return values;
  }

  private static Object createProtocol(String... features) {
    return Map.of(
        "protocol",
        Map.of(
            "minReaderVersion",
            3,
            "minWriterVersion",
            7,
            "readerFeatures",
            features,
            "writerFeatures",
            features));
  }

  /** Describes a table with one bigint column and the partition column {@code p}. */
  private static Map<String, Map<String, Object>> createMetadata(
      String mappingMode, String name, String physicalName) {
    String schema =
        "{\"type\":\"struct\",\"fields\":[%s,%s]}"
            .formatted(
                formatField(name, "long", 1, physicalName), formatField("p", "string", 2, "p"));
    return Map.of(
        "metaData",
        Map.of(
            "id",
            "x",
            "format",
            Map.of("provider", "parquet"),
            "schemaString",
            schema,
            "partitionColumns",
            List.of("p"),
            "configuration",
            Map.of("delta.columnMapping.mode", mappingMode)));
  }

  private static JsonNode formatField(String name, String type, int id, String physicalName) {
    Map<String, Object> mapping =
        Map.of("delta.columnMapping.id", id, "delta.columnMapping.physicalName", physicalName);
    return JSON.valueToTree(
        Map.of("name", name, "type", type, "nullable", true, "metadata", mapping));
  }

  private Map<String, Map<String, Object>> addFile(String path, String query, String partition)
      throws Exception {
    Path file = tableDirectory.resolve(path);
    writeQuery(file, query);
    return Map.of(
        "add",
        new HashMap<>(
            Map.of(
                "path",
                path.replace(" ", "%20"),
                "partitionValues",
                Map.of("p", partition),
                "size",
                Files.size(file),
                "modificationTime",
                0,
                "dataChange",
                true)));
  }

  private void commitActions(Object... actions) throws IOException {
    Files.write(
        tableDirectory.resolve("_delta_log/%020d.json".formatted(version++)),
        Stream.of(actions).map(action -> JSON.valueToTree(action).toString()).toList());
  }
}
