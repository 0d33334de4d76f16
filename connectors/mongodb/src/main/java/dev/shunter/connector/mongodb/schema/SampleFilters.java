package dev.shunter.connector.mongodb.schema;

import com.mongodb.client.model.Filters;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonNull;
import org.bson.Document;
import org.bson.conversions.Bson;

/** The queries with which samples search for documents by one path, which may be literal. */
final class SampleFilters {
  private SampleFilters() {}

  static Bson selectPresence(String path) {
    return Field.isLiteral(path)
        ? Filters.expr(
            new Document(
                "$ne", List.of(new Document("$type", Field.createExpression(path)), "missing")))
        : Filters.exists(path);
  }

  /** Selects the documents with something other than null or an empty array at {@code path}. */
  static Bson selectValues(String path) {
    Document value = new Document("$ifNull", List.of(Field.createExpression(path), List.of()));
    return Field.isLiteral(path)
        ? Filters.expr(new Document("$ne", List.of(value, List.of())))
        : Filters.nin(path, BsonNull.VALUE, new BsonArray());
  }

  /** Selects the documents with a fraction at {@code path}, or in an array there. */
  static Bson selectFractions(String path) {
    Object value = Field.createExpression(path);
    Document elements =
        new Document("$cond", List.of(new Document("$isArray", value), value, List.of(value)));
    Document remainder =
        Document.parse("{$cond: [{$isNumber: '$$this'}, {$mod: ['$$this', 1]}, false]}");
    Bson hasFraction =
        Filters.expr(
            new Document(
                "$anyElementTrue",
                new Document("$map", new Document("input", elements).append("in", remainder))));
    return Field.isLiteral(path)
        ? hasFraction
        : Filters.and(
            new Document(path, new Document("$type", List.of("double", "decimal"))), hasFraction);
  }
}
