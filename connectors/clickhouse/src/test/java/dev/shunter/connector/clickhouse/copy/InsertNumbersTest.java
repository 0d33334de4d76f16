package dev.shunter.connector.clickhouse.copy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.RangeSet;
import dev.shunter.connector.clickhouse.snapshot.Part;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class InsertNumbersTest {
  private final InsertNumbers numbers = new InsertNumbers();

  @Test
  void omitsTheInnerNumbersOfAMergedPart() {
    assertThat(addListing("a_1_1_0", "b_2_5_1")).containsExactly(1L, 2L, 5L);
  }

  @Test
  void keepsMergedInsertsAfterTheLargePartIsRenamed() {
    addListing("a_1_1_0", "b_3_3_0", "b_4_4_0", "b_5_5_0");
    addListing("a_1_1_0", "b_3_5_1");
    assertThat(addListing("a_1_1_0_2", "b_3_5_1")).containsExactly(3L, 4L, 5L);
  }

  @Test
  void omitsTheNumbersOfDroppedParts() {
    addListing("a_1_1_0", "b_2_2_0");
    assertThat(addListing("a_1_1_0")).containsExactly(1L);
  }

  @Test
  void discardsEarlierListingsWithoutACommonPart() {
    addListing("a_1_1_0", "a_2_2_0", "a_3_3_0");
    assertThat(addListing("a_1_3_1")).containsExactly(1L, 3L);
  }

  private List<Long> addListing(String... names) {
    RangeSet<Long> result =
        numbers.addListing(
            Stream.of(names).map(name -> new StoredPart("t", "", Part.parse(name, 1))).toList());
    return LongStream.range(0, 10).filter(result::contains).boxed().toList();
  }
}
