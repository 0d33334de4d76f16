package dev.shunter.tables.workspace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.core.vector.Vector;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetRoundTripTest {
  /** Each case repeats its values and NULL over several batches. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          BOOLEAN     | false | t;f
          SMALLINT    | false | -32768;32767
          INTEGER     | false | -2147483648;2147483647
          BIGINT      | false | -9223372036854775808;9223372036854775807
          REAL        | false | NaN;-0;-Infinity;1.1754944e-38
          DOUBLE      | false | NaN;-0;Infinity;5e-324
          NUMERIC     | false | 1.50;-9999999999999999.99
          NUMERIC     | false | 1.5;1.50;123456789012345678901234567890
          NUMERIC     | false | 9000000000000000000;1
          MONEY       | false | 1.25;-92233720368547758.08
          TEXT        | false | ;ä😀;NULL
          BYTEA       | false | \\x;\\x00ff
          DATE        | false | -infinity;infinity;4713-01-01 BC;5874897-12-31
          TIME        | false | 00:00:00;24:00:00
          TIMESTAMP   | false | -infinity;infinity;0001-01-01 00:00:00.000001
          TIMESTAMPTZ | false | infinity;2025-03-30 01:30:00+02
          INTERVAL    | false | 1 mon -1 day 00:00:00.000001;30 days
          UUID        | false | ffffffff-0000-0000-0000-000000000001
          JSON        | false | {"b": 1,  "a": 1.0}
          JSONB       | false | {"b": 1,  "a": 1.0}
          TSTZRANGE   | false | empty;["2025-01-01 00:00+05",)
          INET        | false | 10.0.0.1/8;::1
          TEXT        | true  | {};{"NULL",NULL,"a,\\"b"}
          NUMERIC     | true  | {1.0,1.00,NULL}
          TIMESTAMPTZ | true  | {infinity,"2025-01-01 00:00:00+05"}
          """)
  void restoresEveryValue(TypeKind kind, boolean isArray, String texts) throws IOException {
    Type type = isArray ? Type.createArray(Type.of(kind)) : Type.of(kind);
    List<Batch> batches = new ArrayList<>();
    BatchWriter writer = new BatchWriter(List.of(type), batches::add);
    for (int repetition = 0; repetition < Batch.TARGET_ROW_COUNT; repetition++) {
      for (String text : texts.split(";", -1)) {
        writer.getColumn(0).appendValue(TextCodec.parse(type, text, ZoneOffset.UTC));
        writer.endRow();
      }
      writer.getColumn(0).appendNull();
      writer.endRow();
    }
    writer.finish();

    byte[] content = ParquetEncoder.encodeFile(List.of(new TableColumn("a", type, true)), batches);

    assertThat(formatValues(type, ParquetDecoder.decodeColumns(content, Map.of(0, type)).get(0)))
        .isEqualTo(formatValues(type, batches.stream().map(batch -> batch.getColumn(0)).toList()));
  }

  private static List<@Nullable String> formatValues(Type type, List<Vector> vectors) {
    List<@Nullable String> texts = new ArrayList<>();
    for (Vector vector : vectors) {
      for (int row = 0; row < vector.size(); row++) {
        Object value = vector.getValue(row);
        texts.add(value == null ? null : TextCodec.format(type, value, ZoneOffset.UTC));
      }
    }
    return texts;
  }
}
