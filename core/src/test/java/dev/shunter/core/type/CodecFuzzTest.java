package dev.shunter.core.type;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.conversion.BinaryCodec;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Malformed input from a client must raise a SQL error, never another exception. */
class CodecFuzzTest {
  private static final Map<Type, String> VALID_TEXTS =
      Map.of(
          Type.NUMERIC,
          "-12345.678e2",
          Type.DOUBLE,
          "1.5e-3",
          Type.DATE,
          "Jan 8, 1999",
          Type.TIME,
          "10:20:30.5 pm",
          Type.TIMESTAMPTZ,
          "2024-02-29 13:45:59.999+05:30",
          Type.INTERVAL,
          "1 year 2-3 4 days 05:06:07.8",
          Type.BYTEA,
          "a\\001\\\\",
          Type.JSONB,
          "{\"a\": [1.5, \"\\u00e9\", null]}",
          Type.createArray(Type.BIGINT),
          "{1,\"2\",NULL}",
          Type.createRecord(List.of(Type.TEXT, Type.createArray(Type.NUMERIC)), List.of()),
          "(a,\"{1.5,2}\")");

  @Test
  void mutatedInputIsRejectedOrRoundTrips() {
    VALID_TEXTS.forEach(
        (type, text) -> {
          Random random = new Random(1);
          byte[] binary = BinaryCodec.encode(type, TextCodec.parse(type, text, ZoneOffset.UTC));
          for (int iteration = 0; iteration < 3000; iteration++) {
            StringBuilder mutatedText = new StringBuilder(text);
            mutatedText.insert(
                random.nextInt(text.length()),
                String.valueOf(text.charAt(random.nextInt(text.length())))
                    .repeat(random.nextInt(12)));
            mutatedText.deleteCharAt(random.nextInt(mutatedText.length()));
            checkRoundTrip(
                type, () -> TextCodec.parse(type, mutatedText.toString(), ZoneOffset.UTC));
            byte[] mutatedBinary =
                Arrays.copyOf(
                    binary, binary.length + random.nextInt(-1, 8) / 7 - random.nextInt(8) / 7);
            mutatedBinary[random.nextInt(mutatedBinary.length)] = (byte) random.nextInt();
            checkRoundTrip(type, () -> BinaryCodec.decode(type, mutatedBinary));
          }
        });
  }

  private static void checkRoundTrip(Type type, Supplier<Object> decoder) {
    Object value;
    try {
      value = decoder.get();
    } catch (SqlException error) {
      assertThat(error.getState()).isNotEqualTo(SqlState.INTERNAL_ERROR);
      return;
    }
    assertThat(
            TextCodec.format(
                type, BinaryCodec.decode(type, BinaryCodec.encode(type, value)), ZoneOffset.UTC))
        .isEqualTo(TextCodec.format(type, value, ZoneOffset.UTC));
  }
}
