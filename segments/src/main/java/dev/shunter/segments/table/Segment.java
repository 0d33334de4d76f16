package dev.shunter.segments.table;

import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.VisibleRows;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Some columns of all rows of a region, in the current state of its {@link TableCopy}. */
public final class Segment implements SegmentShape {
  /** Work must pay for itself within this many times the period that benefits are summed over. */
  public static final int PAYBACK_RATIO = 4;

  private static final int OVERHEAD_BYTE_COUNT = 256;
  private static final AtomicLong LAST_ID = new AtomicLong();

  private final SegmentHeader header;
  private final AtomicLong benefitNanos = new AtomicLong();
  private volatile ChunkList chunks = ChunkList.EMPTY;
  private volatile boolean isDropped;

  /** {@code columns} is never modified. */
  public Segment(Region region, BitSet columns) {
    header = new SegmentHeader(LAST_ID.incrementAndGet(), region, columns);
  }

  public SegmentHeader getHeader() {
    return header;
  }

  @Override
  public Region getRegion() {
    return header.region();
  }

  @Override
  public BitSet getColumns() {
    return header.columns();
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

  /** Tests whether changes are no longer applied to the segment. */
  boolean isDropped() {
    return isDropped;
  }

  void markDropped() {
    isDropped = true;
  }
}
