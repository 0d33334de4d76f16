package dev.shunter.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.Type;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentWriterTest {
  @Test
  void rewritesOnlyTheSegmentsWithRemovedRows() {
    Segment untouched = TestSegment.create(Type.BIGINT, List.of(3L, 4L));
    List<Segment> source =
        List.of(
            TestSegment.create(Type.BIGINT, List.of(0L, 1L, 2L)),
            untouched,
            TestSegment.create(Type.BIGINT, List.of(5L)),
            TestSegment.create(Type.BIGINT, List.of(6L, 7L)));
    SegmentWriter writer = new SegmentWriter(TestSegment::new);

    writer.addRemainingRows(source, LongList.of(0, 2, 5, 7).iterator());

    List<Segment> remaining = writer.finishSegments();
    assertThat(TestSegment.listValues(remaining)).containsExactly(1L, 3L, 4L, 6L);
    assertThat(remaining).hasSize(3).contains(untouched);
  }
}
