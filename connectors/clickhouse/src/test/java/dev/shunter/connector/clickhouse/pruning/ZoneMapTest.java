package dev.shunter.connector.clickhouse.pruning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.pruning.ZoneMap.Zone;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Part;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ZoneMapTest {
  private static final Part LARGE_PART = new Part("all_1_1_0", "all", 1, 1, 0, 1_000_000, "");
  private static final Part SMALL_PART = new Part("all_2_2_0", "all", 2, 2, 0, 1, "");

  /** Zone i has the key i and the values from 10 i to 10 i + 9. */
  private static final ZoneMap MAP =
      ZoneMap.EMPTY.extendTo(
          new ChangeToken("", List.of(LARGE_PART)),
          Map.of(
              LARGE_PART.name(),
              LongStream.range(0, 100)
                  .mapToObj(key -> new Zone(key, key, 10 * key, 10 * key + 9, 10_000))
                  .toList()));

  @Test
  void coversEveryValueWithFewRanges() {
    List<KeyRange> values =
        LongStream.range(0, 30).mapToObj(index -> new KeyRange(30 * index, 30 * index)).toList();
    List<KeyRange> ranges = MAP.findKeyRanges(values);
    assertThat(ranges).hasSize(16);
    assertThat(values)
        .allMatch(
            value ->
                ranges.stream()
                    .anyMatch(
                        range ->
                            range.minimumKey() * 10 <= value.minimumKey()
                                && value.minimumKey() <= range.maximumKey() * 10));
    assertThat(MAP.findKeyRanges(List.of(new KeyRange(0, 900)))).isNull();
  }

  @Test
  void followsAnInsertAndAMerge() {
    ChangeToken inserted = new ChangeToken("", List.of(LARGE_PART, SMALL_PART));
    assertThat(MAP.listUnmappedParts(inserted)).containsExactly(SMALL_PART);
    assertThat(MAP.extendTo(inserted, Map.of()).getToken()).isEqualTo(MAP.getToken());
    ZoneMap extended =
        MAP.extendTo(inserted, Map.of(SMALL_PART.name(), List.of(new Zone(70, 70, 15, 15, 1))));
    ChangeToken merged =
        new ChangeToken("", List.of(new Part("all_1_2_1", "all", 1, 2, 0, 1_000_001, "")));
    assertThat(extended.findKeyRanges(List.of(new KeyRange(15, 15))))
        .containsExactly(new KeyRange(1, 1), new KeyRange(70, 70));
    assertThat(extended.listUnmappedParts(merged)).isEqualTo(merged.parts());
  }

  @Test
  void reusesNothingForAReplacedTable() {
    assertThat(MAP.listUnmappedParts(new ChangeToken("other", List.of(LARGE_PART))))
        .containsExactly(LARGE_PART);
  }
}
