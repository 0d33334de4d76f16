package dev.shunter.connector.mongodb.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.InferredSchema;
import java.util.List;
import java.util.function.Supplier;
import org.bson.RawBsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class InferredFieldsTest {
  private final DocumentReader reader =
      new DocumentReader(
          () -> {
            throw new AssertionError("unexpected database access");
          },
          () -> {},
          Supplier::get);
  private final InferredSchema schema =
      new CollectionSampler(
              reader,
              1,
              exception -> {
                throw exception;
              })
          .getSchema();

  /** DOC95. */
  @ParameterizedTest
  @CsvSource({"true, user_id_", "false, user_id"})
  void inheritsOnlyTheSuffixOfADiscoveredColumn(boolean isDiscovered, String expectedName) {
    InferredFields former = new InferredFields(schema, "former");
    addDocument(former, "{user_id: 1}");
    former.listFields("events", false);
    addDocument(former, "{user: {id: 1}}");
    if (isDiscovered) {
      former.listFields("events", false);
    }
    InferredFields current = new InferredFields(schema, "current");
    addDocument(current, "{user: {id: 1}}");

    current.inheritNames(former);

    assertThat(current.listFields("events", false)).map(Field::name).containsExactly(expectedName);
  }

  private static void addDocument(InferredFields fields, String json) {
    Shape sample = fields.createSample(List.of());
    sample.addDocument(RawBsonDocument.parse(json));
    fields.addSample(sample);
  }
}
