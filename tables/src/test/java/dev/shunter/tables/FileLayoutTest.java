package dev.shunter.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.Type;
import dev.shunter.tables.workspace.StoredFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileLayoutTest {
  @Test
  void keepsLogarithmicallyManyFilesUnderSmallCommits() {
    List<Segment> files = new ArrayList<>();
    long writtenRowCount = 0;
    for (int commit = 0; commit < 1000; commit++) {
      files.add(TestSegment.create(Type.BIGINT, List.of(1L)));
      List<FileLayout.Group> groups = FileLayout.groupSegments(List.copyOf(files));
      writtenRowCount += Segment.countRows(groups.getLast().segments());
      files.clear();
      groups.forEach(
          group ->
              files.add(createFile(Segment.countRows(group.segments()), group.valueByteCount())));
      assertThat(files).hasSizeLessThanOrEqualTo(10);
    }
    assertThat(Segment.countRows(files)).isEqualTo(1000);
    assertThat(writtenRowCount).isLessThan(10 * 1000);
  }

  @Test
  void keepsTheOrderOfRowsAndRewritesNoFullFile() {
    Segment fullFile = createFile(1, 16 << 20);
    Segment large = TestSegment.create(Type.TEXT, Collections.nCopies(10, "x".repeat(1 << 20)));
    List<Segment> segments = new ArrayList<>(Collections.nCopies(9, large));
    segments.add(4, fullFile);

    List<FileLayout.Group> groups = FileLayout.groupSegments(segments);

    assertThat(groups).flatMap(FileLayout.Group::segments).isEqualTo(segments);
    assertThat(groups).map(FileLayout.Group::segments).contains(List.of(fullFile));
    assertThat(groups)
        .allMatch(group -> group.valueByteCount() < (16 << 20) + large.getByteCount());
  }

  private static Segment createFile(long rowCount, long valueByteCount) {
    return new FileSegment(
        () -> {
          throw new AssertionError("the layout must not read a file");
        },
        new StoredFile("file", rowCount, 1, valueByteCount, 0),
        List.of());
  }
}
