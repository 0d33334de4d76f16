package dev.shunter.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.peers.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredTableTest {
  /** Clusters store entries of this form, so every later release must read it. */
  private static final String ENTRY =
      """
      {"version":"v","userVersion":"u","id":"i","schema":"reports","name":"m","owner":"ana","isOwnerExact":true,
      "changedAt":"2027-01-09T20:00:00Z","columns":[{"name":"a","type":{"kind":"VARCHAR","precision":5,
      "isArray":true},"isNotNull":true,"defaultValue":
      {"text":"'{}'","tableName":"m","searchPath":[],"timeZone":"UTC","timeMicros":1,"isDayFirst":true},
      "identity":"ALWAYS","collation":{"name":"C","isDeterministic":true,"fields":[]}},
      {"name":"b","type":{"kind":"NUMERIC","precision":3,"scale":0}}],"indexes":[{"name":"k","kind":"UNIQUE_INDEX","columnNames":["a"],
      "areNullsDistinct":true}],"checks":[{"name":"c","condition":{"text":"true","tableName":"m",
      "searchPath":["reports"],"timeZone":"Asia/Tokyo","timeMicros":2,"isDayFirst":false}}],"materialization":
      {"queryText":"TABLE t","creation":{"owner":"ana","columnNames":["a"],"searchPath":["reports"],
      "dependencies":[{"schema":"reports","name":"t","columnNames":["a"],"tableId":"t",
      "inferredTypes":{"a":"bigint"}}],"timeZone":"UTC","timeMicros":1,"isDayFirst":true},
      "refreshInterval":"PT5M","isPopulated":true},"comments":{"":"text"},"sequences":{"a":3},
      "files":[{"name":"d/f.parquet","rowCount":2,"byteCount":400,"valueByteCount":90,"checksum":-7}]}"""
          .replace("\n", "");

  @Test
  void keepsEveryPropertyOfAStoredEntry() {
    StoredTable table = Json.decodeValue(ENTRY.getBytes(UTF_8), StoredTable.class);
    assertThat(new String(Json.encodeValue(table), UTF_8)).isEqualTo(ENTRY);
    assertThat(table.columns().getFirst().type().resolveType())
        .isEqualTo(Type.createArray(new Type(TypeKind.VARCHAR, 5, -1, List.of())));
    assertThat(table.columns().getLast().type().resolveType())
        .isEqualTo(new Type(TypeKind.NUMERIC, 3, 0, List.of()));
  }
}
