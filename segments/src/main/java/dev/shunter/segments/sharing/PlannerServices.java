package dev.shunter.segments.sharing;

import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.load.BudgetClaim;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.transfer.ChunkReader;
import dev.shunter.segments.transfer.FileExchange;
import java.util.List;
import java.util.function.Consumer;

/** The services of a running planner. */
public record PlannerServices(SegmentStore store, FileExchange files) implements CopyServices {
  @Override
  public void startPublishing(BackendCopies copies, Consumer<BudgetClaim> claimSink) {
    store.startPublishing(copies, claimSink);
  }

  @Override
  public void stopPublishing(BackendCopies copies) {
    store.stopPublishing(copies);
  }

  @Override
  public void adoptCopy(BackendCopies copies, TableCopy copy) {
    store.adoptCopy(copies, copy);
  }

  @Override
  public FileStorage getStorage() {
    return store.getStorage();
  }

  @Override
  public void recordMiss(BackendCopies copies, Miss miss) {
    store.recordMiss(copies, miss);
  }

  @Override
  public void receiveClaim(BudgetClaim claim) {
    store.receiveClaim(claim);
  }

  @Override
  public void keepFiles(List<TableVersion> versions) {
    files.keepFiles(versions);
  }

  @Override
  public ChunkReader createChunkReader(String publisherName) {
    return files.createReader(publisherName);
  }
}
