package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.FileStorage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file of a table that has no feed, and that no query reads. */
final class CopyRefreshTest {
  private volatile ChangeTracking tracking = ChangeTracking.Coarse.VERSION;
  private volatile boolean isGranted = true;

  private final MemoryFeed feed =
      new MemoryFeed() {
        @Override
        public ChangeTracking findTracking(Table table) {
          return tracking;
        }

        @Override
        public Map<CopySource.Scope, TableState> readBarrier(
            Set<CopySource.Scope> scopes, long deadlineNanos) {
          return isGranted ? Maps.toMap(scopes, _ -> position) : Map.of();
        }
      };
  private final BackendCopies copies = feed.createCopies();
  private final TableCopy copy = copies.findCopy(RepeatedRunTest.TABLE);
  private FileStorage storage;
  private Path file;

  @BeforeEach
  void loadTable(@TempDir Path directory) {
    storage = new FileStorage(new CopyLimits(1 << 30, directory, 1L << 30), Runnable::run);
    feed.rows = new Random(1).longs(40_000).mapToObj(id -> List.<Object>of(id)).toList();
    Segment segment = new Segment(Region.WHOLE_TABLE, BitSet.valueOf(new long[] {1}), storage);
    copy.loadSegments(
        new SegmentLoad(
            List.of(segment), 1 << 30, System.nanoTime() + Duration.ofMinutes(5).toNanos()));
    file = directory.resolve(segment.getChunks().getFirst().chunk().getFile().getId().toString());
    CopyRefresh.refreshCopy(copies, copy);
    assertThat(file).exists();
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @Test
  void deletesItAfterARevocation() {
    isGranted = false;
    CopyRefresh.refreshCopy(copies, copy);
    assertThat(file).doesNotExist();
  }

  @Test
  void deletesItAfterAWrite() {
    feed.position = new MemoryFeed.Sequence(1);
    CopyRefresh.refreshCopy(copies, copy);
    assertThat(file).doesNotExist();
  }

  @Test
  void deletesItOnceTheTableCannotBeCopied() {
    tracking = null;
    CopyRefresh.refreshCopy(copies, copy);
    assertThat(file).doesNotExist();
  }
}
