package dev.shunter.connector.lake.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Page.ByteArrayPage;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a part of one page of PLAIN binary values. Hardwood would copy all of them at once, so it
 * gets the page's levels with empty values from this decompressor.
 */
final class PlainBinaryValues extends DecompressorFactory {
  private final DecompressorFactory decompressors;
  private final int levelSectionCount;
  private final int valueCount;

  /** The values, each after its length. Null until Hardwood has decompressed the page. */
  private @Nullable ByteBuffer content;

  PlainBinaryValues(
      DecompressorFactory decompressors, PageHeader header, ColumnSchema schema, int valueCount) {
    super(null);
    this.decompressors = decompressors;
    this.valueCount = valueCount;
    // Version 2 stores the levels outside the compressed bytes.
    levelSectionCount =
        header.type() == PageHeader.PageType.DATA_PAGE_V2
            ? 0
            : Math.min(1, schema.maxRepetitionLevel()) + Math.min(1, schema.maxDefinitionLevel());
  }

  /** Tests whether the page has such values, and Hardwood passes them through a decompressor. */
  static boolean canDecode(PageHeader header, ColumnSchema schema, Encoding encoding) {
    return encoding == Encoding.PLAIN
        && schema.type() == PhysicalType.BYTE_ARRAY
        && (header.type() == PageHeader.PageType.DATA_PAGE
            || header.dataPageHeaderV2().isCompressed());
  }

  @Override
  public Decompressor getDecompressor(CompressionCodec codec) {
    return new Decompressor() {
      @Override
      public byte[] decompress(ByteBuffer input, int outputLength) throws IOException {
        return removeValues(
            codec == CompressionCodec.UNCOMPRESSED
                ? input.slice()
                : ByteBuffer.wrap(
                    decompressors.getDecompressor(codec).decompress(input, outputLength),
                    0,
                    outputLength));
      }

      @Override
      public String getName() {
        return codec.name();
      }
    };
  }

  private byte[] removeValues(ByteBuffer input) {
    input.order(ByteOrder.LITTLE_ENDIAN);
    for (int section = 0; section < levelSectionCount; section++) {
      skipBytes(input, input.getInt());
    }
    content = input;
    byte[] output = new byte[input.position() + valueCount * Integer.BYTES];
    input.get(0, output, 0, input.position());
    return output;
  }

  private static void skipBytes(ByteBuffer input, int length) {
    if (length < 0 || length > input.remaining()) {
      throw new IllegalArgumentException(
          "a length of %d exceeds the %d remaining bytes of its page"
              .formatted(length, input.remaining()));
    }
    input.position(input.position() + length);
  }

  /**
   * Fills in the values of {@code page} from index {@code start}, until they have {@code byteLimit}
   * bytes with {@code overheadByteCount} each.
   */
  void restoreValues(ByteArrayPage page, int start, long byteLimit, int overheadByteCount) {
    byte[][] values = page.values();
    long byteCount = 0;
    for (int index = 0; index < valueCount && byteCount < byteLimit; index++) {
      if (values[index] != null) {
        ByteBuffer input = requireNonNull(content);
        int length = input.getInt();
        skipBytes(input, length);
        if (index >= start) {
          values[index] = new byte[length];
          input.get(input.position() - length, values[index]);
          byteCount += length + overheadByteCount;
        }
      }
    }
  }
}
