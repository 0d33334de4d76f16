package dev.shunter.segments.table;

import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.file.FileStorage;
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
  private final FileStorage storage;
  private final AtomicLong benefitNanos = new AtomicLong();
  private volatile ChunkList chunks = ChunkList.EMPTY;
  private volatile boolean isDropped;
  private volatile long nanosPerHit;

  /** Creates a segment whose files stay on the heap. */
  public Segment(Region region, BitSet columns) {
    this(region, columns, FileStorage.IN_MEMORY);
  }

  /** {@code columns} is never modified. */
  public Segment(Region region, BitSet columns, FileStorage storage) {
    this.storage = storage;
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

  public long getHeapByteCount() {
    return OVERHEAD_BYTE_COUNT + chunks.getHeapByteCount();
  }

  public FileStorage getStorage() {
    return storage;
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

  /** Sets the mean time of the misses that the segment prevents. */
  public void setNanosPerHit(long nanos) {
    nanosPerHit = nanos;
  }

  /** Adds the time that {@code hits} have saved, and returns it. */
  long creditHits(SegmentHits hits) {
    long nanos = Math.max(hits.savedNanos(), (long) (hits.count() * nanosPerHit));
    addBenefit(nanos);
    return nanos;
  }

  void chargeUpkeep(long nanos) {
    addBenefit(-nanos / PAYBACK_RATIO);
  }

  /** Returns an immutable list, which is the same instance for as long as the rows are the same. */
  public ChunkList getChunks() {
    return chunks;
  }

  /** A file stays on disk while a segment that is not dropped lists it. */
  synchronized void setChunks(List<VisibleRows> newChunks) {
    ChunkList oldChunks = chunks;
    chunks = ChunkList.copyOf(newChunks);
    chunks.retainFiles();
    (isDropped ? chunks : oldChunks).releaseFiles();
  }

  /** Tests whether changes are no longer applied to the segment. */
  public boolean isDropped() {
    return isDropped;
  }

  synchronized void markDropped() {
    if (!isDropped) {
      isDropped = true;
      chunks.releaseFiles();
    }
  }
}
