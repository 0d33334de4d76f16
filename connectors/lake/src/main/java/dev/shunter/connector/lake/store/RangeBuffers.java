package dev.shunter.connector.lake.store;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The bytes of several ranges of one object, fetched with few requests. */
public final class RangeBuffers {
  /** A request costs about as much as transferring this many unneeded bytes. */
  private static final long MAXIMUM_GAP = 512 << 10;

  /** Ranges of more bytes in total are read in windows, as they are decoded. */
  public static final int MAXIMUM_REQUEST_LENGTH = 16 << 20;

  private static final int MINIMUM_WINDOW_LENGTH = 256 << 10;

  private final ObjectStore store;
  private final StoredObject object;
  private final ReadScope scope;
  private final Map<ByteRange, ByteBuffer> contents = new HashMap<>();

  /** Zero if all ranges are in memory. */
  private final int windowLength;

  private RangeBuffers(ObjectStore store, StoredObject object, ReadScope scope, int windowLength) {
    this.store = store;
    this.object = object;
    this.scope = scope;
    this.windowLength = windowLength;
  }

  /** Reads all of {@code ranges} now. */
  public static RangeBuffers fetchRanges(
      ObjectStore store, StoredObject object, List<ByteRange> ranges, ReadScope scope) {
    RangeBuffers buffers = new RangeBuffers(store, object, scope, 0);
    TreeMap<Long, byte[]> responses = new TreeMap<>();
    for (ByteRange request : coalesceRanges(ranges)) {
      responses.put(request.start(), store.readRange(object, request, scope));
    }
    for (ByteRange range : ranges) {
      Map.Entry<Long, byte[]> response = requireNonNull(responses.floorEntry(range.start()));
      ByteBuffer content =
          ByteBuffer.wrap(response.getValue())
              .slice((int) (range.start() - response.getKey()), range.length());
      buffers.contents.put(range, content);
    }
    return buffers;
  }

  /** As {@link #fetchRanges}, but leaves large ranges to {@link #readPrefix}. */
  public static RangeBuffers openRanges(
      ObjectStore store, StoredObject object, List<ByteRange> ranges, ReadScope scope) {

    // The gaps between coalesced ranges stay in memory too.
    return ByteRange.sumLengths(ranges) <= MAXIMUM_REQUEST_LENGTH
            && ByteRange.sumLengths(coalesceRanges(ranges)) <= 2L * MAXIMUM_REQUEST_LENGTH
        ? fetchRanges(store, object, ranges, scope)
        : new RangeBuffers(
            store,
            object,
            scope,
            Math.max(MINIMUM_WINDOW_LENGTH, MAXIMUM_REQUEST_LENGTH / ranges.size()));
  }

  public boolean isInMemory() {
    return windowLength == 0;
  }

  public boolean containsRange(ByteRange range) {
    return contents.containsKey(range);
  }

  /** Returns how many bytes {@link #readPrefix} allocates for the same arguments. */
  public long getWindowLength(ByteRange range, int minimumLength) {
    return isInMemory()
        ? 0
        : Math.min(range.end() - range.start(), (long) minimumLength + windowLength);
  }

  /** Returns the bytes of one of the fetched ranges. */
  public ByteBuffer getBytes(ByteRange range) {
    return requireNonNull(contents.get(range)).duplicate();
  }

  /** Reads all of {@code range}, or its first bytes, more than {@code minimumLength}. */
  public ByteBuffer readPrefix(ByteRange range, int minimumLength) {
    long end = range.start() + getWindowLength(range, minimumLength);
    return ByteBuffer.wrap(store.readRange(object, new ByteRange(range.start(), end), scope));
  }

  static List<ByteRange> coalesceRanges(List<ByteRange> ranges) {
    List<ByteRange> requests = new ArrayList<>();
    for (ByteRange range :
        ranges.stream().sorted(Comparator.comparingLong(ByteRange::start)).toList()) {
      ByteRange last = requests.isEmpty() ? null : requests.getLast();
      if (last != null
          && (range.start() < last.end()
              || (range.start() - last.end() <= MAXIMUM_GAP
                  && range.end() - last.start() <= MAXIMUM_REQUEST_LENGTH))) {
        requests.set(
            requests.size() - 1, new ByteRange(last.start(), Math.max(last.end(), range.end())));
      } else {
        requests.add(range);
      }
    }
    return requests;
  }
}
