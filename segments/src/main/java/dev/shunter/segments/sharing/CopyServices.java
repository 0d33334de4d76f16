package dev.shunter.segments.sharing;

import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.load.BudgetClaim;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.transfer.ChunkReader;
import java.util.List;
import java.util.function.Consumer;

/**
 * The planner's store and files, which have threads of their own, and which a simulation replaces.
 * Thread-safe, and no method blocks.
 */
public interface CopyServices {
  void startPublishing(BackendCopies copies, Consumer<BudgetClaim> claimSink);

  void stopPublishing(BackendCopies copies);

  /** Takes over the segments of {@code copy}, which another publisher has loaded. */
  void adoptCopy(BackendCopies copies, TableCopy copy);

  FileStorage getStorage();

  void recordMiss(BackendCopies copies, Miss miss);

  void receiveClaim(BudgetClaim claim);

  /** Keeps the files of {@code versions} for a while, since their successors may list them. */
  void keepFiles(List<TableVersion> versions);

  /** Creates the reader for one message of the planner {@code publisherName}. */
  ChunkReader createChunkReader(String publisherName);
}
