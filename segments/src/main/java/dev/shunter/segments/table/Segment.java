package dev.shunter.segments.table;

import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.VisibleRows;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Some columns of all rows of a region, in the current state of its {@link TableCopy}. */
public final class Segment {
  /** Work must pay for itself within this many times the period that benefits are summed over. */
  public static final int PAYBACK_RATIO = 4;

  private static final int OVERHEAD_BYTE_COUNT = 256;

  private final Region region;
  private final BitSet columns;
  private final AtomicLong benefitNanos = new AtomicLong();
  private volatile ChunkList chunks = ChunkList.EMPTY;
  private volatile @Nullable TableState firstState;
  private volatile boolean isDropped;

  /** {@code columns} is never modified. */
  public Segment(Region region, BitSet columns) {
    this.region = region;
    this.columns = columns;
  }

  public Region getRegion() {
    return region;
  }

  public BitSet getColumns() {
    return columns;
  }

  public boolean hasColumns(BitSet neededColumns) {
    for (int index = neededColumns.nextSetBit(0);
        index >= 0;
        index = neededColumns.nextSetBit(index + 1)) {
      if (!columns.get(index)) {
        return false;
      }
    }
    return true;
  }

  public long getByteCount() {
    return OVERHEAD_BYTE_COUNT + chunks.getByteCount();
  }

  public long getRowCount() {
    return chunks.getRowCount();
  }

  /** Returns the backend time that the segment has recently saved, less that of its upkeep. */
  public long getBenefitNanos() {
    return benefitNanos.get();
  }

  public void addBenefit(long nanos) {
    benefitNanos.addAndGet(nanos);
  }

  void chargeUpkeep(long nanos) {
    addBenefit(-nanos / PAYBACK_RATIO);
  }

  /** Returns an immutable list, which is the same instance for as long as the rows are the same. */
  ChunkList getChunks() {
    return chunks;
  }

  void setChunks(List<VisibleRows> newChunks) {
    chunks = ChunkList.copyOf(newChunks);
  }

  /** Returns the state in which the segment was added to its table. */
  TableState getFirstState() {
    return Objects.requireNonNull(firstState);
  }

  void setFirstState(TableState state) {
    firstState = state;
  }

  /** Tests whether changes are no longer applied to the segment. */
  boolean isDropped() {
    return isDropped;
  }

  void markDropped() {
    isDropped = true;
  }
}
