package dev.shunter.connector.mongodb;

import dev.shunter.connector.mongodb.codec.NativeValues;
import dev.shunter.connector.mongodb.pipeline.Command;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import org.bson.BSONException;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.codecs.DecoderContext;
import org.bson.json.JsonParseException;
import org.bson.json.JsonReader;
import org.jspecify.annotations.Nullable;

/** Turns the text of a native query into an aggregation that cannot write. */
final class NativePipeline {
  private NativePipeline() {}

  static Command.Aggregation createCommand(NativeQuery query, EvaluationContext context) {
    BsonDocument command = parseCommand(query);
    if (command.size() != 2
        || !(command.get("aggregate") instanceof BsonString collection)
        || collection.getValue().isEmpty()
        || !(command.get("pipeline") instanceof BsonArray pipeline)
        || !pipeline.stream().allMatch(BsonValue::isDocument)) {
      throw createSyntaxError(
          query,
          "expected a collection in \"aggregate\", an array of documents in \"pipeline\", and no other field");
    }
    List<BsonDocument> stages = new ArrayList<>();
    pipeline.forEach(stage -> stages.add(stage.asDocument()));
    // The server accepts $out and $merge only as the last stage of the outermost pipeline.
    stages.add(new BsonDocument("$match", new BsonDocument()));
    BsonDocument variables = new BsonDocument();
    List<@Nullable Object> values = query.getArgumentValues(context);
    for (int index = 0; index < values.size(); index++) {
      BsonValue value =
          NativeValues.encodeArgument(
              query, query.arguments().get(index).type(), values.get(index));
      variables.append("p" + (index + 1), new BsonDocument("$literal", value));
    }
    return new Command.Aggregation(collection.getValue(), stages, variables);
  }

  private static BsonDocument parseCommand(NativeQuery query) {
    try (JsonReader reader = new JsonReader(query.text())) {
      BsonDocument command =
          new BsonDocumentCodec().decode(reader, DecoderContext.builder().build());
      if (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
        throw createSyntaxError(query, "text follows the command");
      }
      return command;
    } catch (JsonParseException | BSONException | IllegalArgumentException exception) {
      throw createSyntaxError(query, String.valueOf(exception.getMessage()));
    }
  }

  private static SqlException createSyntaxError(NativeQuery query, String reason) {
    return NativeQuery.createFailure(SqlState.FDW_ERROR, query.backend(), reason)
        .withHint("Write {aggregate: \"COLLECTION\", pipeline: [STAGE, ...]}.");
  }
}
