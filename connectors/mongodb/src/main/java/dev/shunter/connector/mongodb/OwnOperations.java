package dev.shunter.connector.mongodb;

import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.connection.ServerDescription;
import dev.shunter.core.connector.Connector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;

/** Lists the user's own operations in one chosen server, which needs no privilege. */
final class OwnOperations {
  private OwnOperations() {}

  /** Returns the reachable servers to which {@code client} may send a read. */
  static List<ServerAddress> listServers(MongoClient client) {
    boolean readsSecondaries = client.getReadPreference().isSecondaryOk();
    return client.getClusterDescription().getServerDescriptions().stream()
        .filter(server -> server.isPrimary() || (readsSecondaries && server.isSecondary()))
        .map(ServerDescription::getAddress)
        .toList();
  }

  /** {@code stages} start with {@code $currentOp}. */
  static List<BsonDocument> runPipeline(
      MongoClient client, ClientSession session, ServerAddress server, List<BsonDocument> stages) {
    return ServerPin.runOnServer(
        server,
        () ->
            client
                .getDatabase("admin")
                .withReadPreference(ReadPreference.nearest())
                .withTimeout(Connector.HEALTH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .aggregate(session, stages, BsonDocument.class)
                .into(new ArrayList<>()));
  }
}
