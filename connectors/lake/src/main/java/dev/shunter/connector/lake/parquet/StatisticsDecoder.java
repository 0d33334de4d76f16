package dev.shunter.connector.lake.parquet;

import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.Page.BooleanPage;
import dev.hardwood.internal.reader.Page.ByteArrayPage;
import dev.hardwood.internal.reader.Page.DoublePage;
import dev.hardwood.internal.reader.Page.FloatPage;
import dev.hardwood.internal.reader.Page.IntPage;
import dev.hardwood.internal.reader.Page.LongPage;
import dev.hardwood.metadata.ColumnIndex;
import dev.hardwood.metadata.ColumnOrder;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.schema.ColumnSchema;
import dev.shunter.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns Parquet statistics into ranges under PostgreSQL's ordering, dropping unreliable bounds. */
record StatisticsDecoder(ColumnSchema schema, ValueDecoder decoder, @Nullable ColumnOrder order) {
  ValueRange decodeStatistics(Statistics statistics, int rowCount) {
    boolean isUsable = hasUsableBounds(statistics);
    return createRange(
        isUsable ? statistics.minValue() : null,
        isUsable ? statistics.maxValue() : null,
        statistics.nullCount(),
        statistics.minValue() != null
            || statistics.maxValue() != null
            || !isRowCount(statistics.nullCount(), rowCount));
  }

  /** Returns the bound of all values but NaN, which the range of a floating-point column lacks. */
  @Nullable Object decodeMaximum(Statistics statistics) {
    return hasUsableBounds(statistics) ? decodeBound(statistics.maxValue()) : null;
  }

  /** The deprecated fields were computed with signed comparison, whatever the logical type. */
  private boolean hasUsableBounds(Statistics statistics) {
    return !statistics.isMinMaxDeprecated() || hasSignedOrder();
  }

  ValueRange decodePageEntry(ColumnIndex index, int pageIndex, int rowCount) {
    Long nullCount =
        index.nullCounts() == null || index.nullCounts().isEmpty()
            ? null
            : index.nullCounts().get(pageIndex);
    boolean isNullPage = index.nullPages().get(pageIndex);
    // Some writers mark a page as all NULL when they have no statistics; the count disambiguates.
    return createRange(
        isNullPage ? null : index.minValues().get(pageIndex),
        isNullPage ? null : index.maxValues().get(pageIndex),
        nullCount,
        !isNullPage || !isRowCount(nullCount, rowCount));
  }

  /** The count alone proves nothing, since some writers overstate it. */
  private static boolean isRowCount(@Nullable Long nullCount, int rowCount) {
    return nullCount != null && nullCount == rowCount;
  }

  private ValueRange createRange(
      byte @Nullable [] minimumBytes,
      byte @Nullable [] maximumBytes,
      @Nullable Long nullCount,
      boolean canHaveValue) {
    Object minimum = decodeBound(minimumBytes);
    Object maximum = decodeBound(maximumBytes);
    if (decoder.type().kind().getStorage() == TypeKind.Storage.DOUBLE) {
      // Statistics omit NaN, which PostgreSQL orders above every number.
      boolean hasNanBound =
          Objects.equals(minimum, Double.NaN) || Objects.equals(maximum, Double.NaN);
      minimum = hasNanBound ? null : minimum;
      maximum = null;
    }
    return new ValueRange(minimum, maximum, nullCount == null || nullCount != 0, canHaveValue);
  }

  /**
   * The format leaves bounds undefined without a column order; all writers agree on signed ones.
   */
  private boolean hasKnownOrder() {
    return order == null ? hasSignedOrder() : order != ColumnOrder.UNKNOWN;
  }

  private boolean hasSignedOrder() {
    boolean isUnsigned =
        schema.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned();
    return !isUnsigned
        && schema.type() != PhysicalType.BYTE_ARRAY
        && schema.type() != PhysicalType.FIXED_LEN_BYTE_ARRAY;
  }

  private @Nullable Object decodeBound(byte @Nullable [] bytes) {
    if (bytes == null || bytes.length == 0 || !hasKnownOrder() || !decoder.isOrderPreserving()) {
      return null;
    }
    try {
      ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
      Page page =
          switch (schema.type()) {
            case BOOLEAN -> new BooleanPage(new boolean[] {bytes[0] != 0}, null, null, 0, 1);
            case INT32 -> new IntPage(new int[] {buffer.getInt()}, null, null, 0, 1);
            case INT64 -> new LongPage(new long[] {buffer.getLong()}, null, null, 0, 1);
            case FLOAT -> new FloatPage(new float[] {buffer.getFloat()}, null, null, 0, 1);
            case DOUBLE -> new DoublePage(new double[] {buffer.getDouble()}, null, null, 0, 1);
            case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
                new ByteArrayPage(new byte[][] {bytes}, null, null, 0, 1);
          };
      return decoder.decodeValue(page, 0);
    } catch (RuntimeException _) {
      // A truncated bound need not be a valid value, such as text cut inside a character.
      return null;
    }
  }
}
