package dev.shunter.cluster;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A model that counts how often each record, a long, was trained. Negative records are rejected.
 */
public class CountingMachine implements ModelMachine<SortedMap<Long, Integer>> {
  public static byte[] encodeRecord(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  public static long decodeRecord(byte[] record) {
    return ByteBuffer.wrap(record).getLong();
  }

  @Override
  public int getNewestFormat() {
    return 3;
  }

  @Override
  public SortedMap<Long, Integer> createInitialModel() {
    return new TreeMap<>();
  }

  @Override
  public SortedMap<Long, Integer> applyDelta(
      SortedMap<Long, Integer> model, long version, byte[] delta) {
    var next = new TreeMap<>(model);
    for (ByteBuffer input = ByteBuffer.wrap(delta); input.hasRemaining(); ) {
      next.merge(input.getLong(), input.getInt(), Integer::sum);
    }
    return next;
  }

  @Override
  public byte[] encodeModel(SortedMap<Long, Integer> model, int writeFormat) {
    ByteBuffer output = ByteBuffer.allocate(model.size() * (Long.BYTES + Integer.BYTES));
    model.forEach((record, count) -> output.putLong(record).putInt(count));
    return output.array();
  }

  @Override
  public SortedMap<Long, Integer> decodeModel(byte[] encoded) {
    return applyDelta(createInitialModel(), 0, encoded);
  }

  @Override
  public byte[] train(SortedMap<Long, Integer> current, List<byte[]> records, int writeFormat) {
    SortedMap<Long, Integer> counts = new TreeMap<>();
    for (byte[] record : records) {
      long value = decodeRecord(record);
      if (value < 0) {
        throw new IllegalArgumentException("negative record " + value);
      }
      counts.merge(value, 1, Integer::sum);
    }
    return encodeModel(counts, writeFormat);
  }
}
