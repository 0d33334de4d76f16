package dev.shunter.segments.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.segments.load.Selection.Group;
import dev.shunter.segments.load.Selection.Item;
import dev.shunter.segments.load.Selection.Quota;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SelectionTest {
  private static final long BYTE_LIMIT = 1000;
  private static final Quota UNLIMITED = new Quota("backend", BYTE_LIMIT);

  @Test
  void keepsALargeTableThatAFewDenserRangesWouldDisplace() {
    List<Item> items = createRanges(createGroup("ranged", 1e9), 20, 20);
    items.add(createWholeTable(createGroup("large", 0), 900, 900));

    assertThat(Selection.selectItems(items, BYTE_LIMIT)).contains("large").hasSize(11);
  }

  @Test
  void replacesALargeTableByRangesThatSaveMoreTogether() {
    List<Item> items = createRanges(createGroup("ranged", 1e9), 100, 20);
    items.add(createWholeTable(createGroup("large", 0), 900, 900));

    assertThat(Selection.selectItems(items, BYTE_LIMIT)).doesNotContain("large").hasSize(100);
  }

  @Test
  void prefersAWholeTableToItsRangesOnlyIfItsOtherRowsAreWorthTheirBytes() {
    Group group = createGroup("table", 600);
    List<Item> items = createRanges(group, 10, 50);
    items.add(createWholeTable(group, 800, 600));
    assertThat(Selection.selectItems(items, BYTE_LIMIT)).containsExactly("table");

    items.add(createWholeTable(createGroup("rival", 0), 800, 200));
    assertThat(Selection.selectItems(items, BYTE_LIMIT)).contains("rival").hasSize(11);
  }

  @Test
  void countsAMissOnceAlthoughRangesOfSeveralColumnsWouldServeIt() {
    List<Item> items = createRanges(createGroup("ranged", 400), 100, 20);
    items.add(createWholeTable(createGroup("large", 0), 900, 900));

    assertThat(Selection.selectItems(items, BYTE_LIMIT)).contains("large");
  }

  @Test
  void appliesTheQuotaOfABackend() {
    Group group = new Group("ranged", new Quota("limited", 35), 1e9);

    assertThat(Selection.selectItems(createRanges(group, 10, 20), BYTE_LIMIT)).hasSize(3);
  }

  private static Group createGroup(String table, double missedNanos) {
    return new Group(table, UNLIMITED, missedNanos);
  }

  private static Item createWholeTable(Group group, long byteCount, double benefitNanos) {
    return new Item(group.table(), group, true, false, byteCount, benefitNanos);
  }

  /** Each range has 10 bytes. */
  private static List<Item> createRanges(Group group, int count, double benefitNanos) {
    return new ArrayList<>(
        IntStream.range(0, count)
            .mapToObj(index -> new Item(index, group, false, false, 10, benefitNanos))
            .toList());
  }
}
