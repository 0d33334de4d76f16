package dev.shunter.connector.mongodb;

import static java.util.stream.Collectors.toMap;

import com.mongodb.MongoClientSettings;
import com.mongodb.ServerAddress;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.connection.ClusterType;
import dev.shunter.core.connector.DropMonitor;
import dev.shunter.core.connector.SnapshotChangedException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** Tests whether the server runs an operation for the session of a slow call. */
record MongoRequests(
    String backend,
    MongoClientSettings settings,
    Supplier<MongoClient> clientSupplier,
    Collection<MongoStatement> statements)
    implements DropMonitor.Requests<MongoStatement.Call> {
  /**
   * A user needs no privilege to list their own operations. A router's idle sessions include every
   * pooled session that has run a transaction.
   */
  private static final List<BsonDocument> STAGES =
      List.of(
          BsonDocument.parse(
              "{$currentOp: {allUsers: false, localOps: true, idleSessions: false}}"),
          BsonDocument.parse("{$group: {_id: '$lsid.id'}}"));

  @Override
  public List<MongoStatement.Call> listRequests() {
    return statements.stream().flatMap(statement -> statement.findCall().stream()).toList();
  }

  /** The driver does not report the bytes that a call has received. */
  @Override
  public long getSilentNanos(MongoStatement.Call call) {
    return call.statement().findCall().filter(call::equals).isPresent()
        ? System.nanoTime() - call.startNanos()
        : 0;
  }

  /** Any large response on a slow link seems silent. */
  @Override
  public Object findBackoffKey(MongoStatement.Call call) {
    return backend;
  }

  @Override
  public Map<MongoStatement.Call, Boolean> lookUpRequests(List<MongoStatement.Call> calls) {
    MongoClient client = clientSupplier.get();
    if (client.getClusterDescription().getType() != ClusterType.LOAD_BALANCED) {
      return lookUpCalls(client, calls);
    }
    // Only a new connection can reach another router than the previous look-up.
    try (MongoClient newClient = SocketTransport.createClient(settings)) {
      return lookUpCalls(newClient, calls);
    }
  }

  @Override
  public void abortRequest(MongoStatement.Call call) {
    call.statement().abort(new SnapshotChangedException(backend));
  }

  private static Map<MongoStatement.Call, Boolean> lookUpCalls(
      MongoClient client, List<MongoStatement.Call> calls) {
    Set<BsonValue> sessionIds = new HashSet<>();
    RouterRecorder router = new RouterRecorder();
    try (ClientSession session = client.startSession()) {
      BsonValue ownId = session.getServerSession().getIdentifier().get("id");
      for (ServerAddress server : OwnOperations.listServers(client)) {
        router
            .runCall(() -> OwnOperations.runPipeline(client, session, server, STAGES))
            .forEach(group -> sessionIds.add(group.get("_id")));
        if (!sessionIds.remove(ownId)) {
          // The list omits this look-up too, so absence from it proves nothing.
          return Map.of();
        }
      }
    }
    return calls.stream()
        .filter(call -> Objects.equals(call.router().findRouterId(), router.findRouterId()))
        .collect(toMap(call -> call, call -> sessionIds.contains(call.statement().getSessionId())));
  }
}
