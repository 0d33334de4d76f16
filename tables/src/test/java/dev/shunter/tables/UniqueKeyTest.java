package dev.shunter.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.TableCommand;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UniqueKeyTest {
  @ParameterizedTest
  @CsvSource({
    "BIGINT,   1,     1,       true,  true",
    "BIGINT,   1,     2,       true,  false",
    "BIGINT,    ,      ,       true,  false",
    "BIGINT,    ,      ,       false, true",
    "BIGINT,   0,      ,       false, false",
    "NUMERIC,  1.0,   1.00,    true,  true",
    "DOUBLE,   0,     -0,      true,  true",
    "DOUBLE,   NaN,   NaN,     true,  true",
    "BPCHAR,   a,     'a  ',   true,  true",
    "TEXT,     a,     'a  ',   true,  false",
    "INTERVAL, 1 mon, 30 days, true,  true",
    "JSONB,    [1.0], [1],     true,  true"
  })
  void comparesKeysByTheirSqlEquality(
      TypeKind kind,
      @Nullable String existingText,
      @Nullable String addedText,
      boolean areNullsDistinct,
      boolean isDuplicate) {
    Type type = Type.of(kind);
    var index =
        new TableCommand.Index(
            "key", TableCommand.IndexKind.UNIQUE_INDEX, List.of("a"), areNullsDistinct);
    var table =
        new TableDefinition(
            "id",
            new RelationName("team", "t"),
            "ana",
            List.of(new TableDefinition.ColumnDefinition("a", type, false)),
            List.of(index),
            List.of(),
            TableCommand.CommitAction.PRESERVE_ROWS,
            null,
            Map.of());
    UniqueKey key = new UniqueKey(table, index, new KeyHashCache());
    TestSegment added = createSegment(type, addedText);

    key.findCandidates(List.of(createSegment(type, existingText)), List.of(added));

    assertThat(key.isDuplicate(added.batch(), 0)).isEqualTo(isDuplicate);
  }

  private static TestSegment createSegment(Type type, @Nullable String text) {
    return TestSegment.create(
        type,
        Collections.singletonList(
            text == null ? null : TextCodec.parse(type, text, ZoneOffset.UTC)));
  }
}
