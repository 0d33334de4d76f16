package dev.shunter.connector.clickhouse.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

final class NativeReaderTest {
  private static final int COLUMN_COUNT = 100;
  private static final int ROW_COUNT = 1 << 16;

  private static final class RecordingMeter extends WorkMeter {
    long reservedByteCount;

    @Override
    protected void reserveMemory(long byteCount) {
      reservedByteCount = byteCount;
    }

    Batch readBatch(NativeReader reader) {
      return runAsCurrent(
          () -> {
            try {
              return reader.readBatch();
            } catch (IOException exception) {
              throw new UncheckedIOException(exception);
            }
          });
    }
  }

  /** STR7. */
  @Test
  void reservesMemoryForColumnsOfAFixedWidth() {
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    // The counts are in the LEB128 encoding.
    block.writeBytes(new byte[] {COLUMN_COUNT, (byte) 0x80, (byte) 0x80, 4});
    for (int index = 0; index < COLUMN_COUNT; index++) {
      block.writeBytes("\1c\5UInt8".getBytes(US_ASCII));
      block.writeBytes(new byte[ROW_COUNT]);
    }
    NativeReader reader =
        new NativeReader(
            new NativeInput(new ByteArrayInputStream(block.toByteArray())),
            Collections.nCopies(COLUMN_COUNT, Type.SMALLINT),
            "store");
    RecordingMeter meter = new RecordingMeter();
    assertThat(meter.readBatch(reader).rowCount()).isEqualTo(ROW_COUNT);
    assertThat(meter.reservedByteCount)
        .isGreaterThan((long) Long.BYTES * COLUMN_COUNT * ROW_COUNT - Batch.TARGET_BYTE_COUNT);
  }
}
