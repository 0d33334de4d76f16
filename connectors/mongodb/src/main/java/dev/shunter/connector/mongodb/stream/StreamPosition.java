package dev.shunter.connector.mongodb.stream;

import dev.shunter.core.connector.TableState;
import java.util.Comparator;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonTimestamp;

/**
 * The writes of a deployment up to and including {@code time}.
 *
 * @param historyIndex grows with each election and each restart, after which times can recur
 */
public record StreamPosition(long historyIndex, BsonTimestamp time) implements TableState.Position {
  private static final Comparator<StreamPosition> ORDER =
      Comparator.comparingLong(StreamPosition::historyIndex).thenComparing(StreamPosition::time);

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
    return ORDER.compare(this, (StreamPosition) other);
  }
}
