package dev.shunter.connector.mongodb.stream;

import dev.shunter.core.connector.History;
import dev.shunter.core.connector.TableState;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonTimestamp;

/**
 * The writes of a deployment up to and including {@code time}.
 *
 * @param history ends with each election and each restart, after which times can recur
 */
public record StreamPosition(History history, BsonTimestamp time) implements TableState.Position {
  public static StreamPosition decodeValues(List<?> values) {
    return new StreamPosition(
        History.createDecoded((String) values.get(0)), new BsonTimestamp((Long) values.get(1)));
  }

  public List<?> encodeValues() {
    return List.of(history.id(), time.getValue());
  }

  /** Identifies the process and the term of the primary that sent {@code hello}. */
  public static BsonDocument getPrimaryId(BsonDocument hello) {
    return new BsonDocument("election", hello.get("electionId", BsonNull.VALUE))
        .append(
            "process",
            hello
                .getDocument("topologyVersion", new BsonDocument())
                .get("processId", BsonNull.VALUE));
  }

  @Override
  public int compareTo(TableState.Position other) {
    StreamPosition position = (StreamPosition) other;
    return history.comparePositions(position.history, time.compareTo(position.time));
  }
}
