package dev.shunter.connector.mongodb;

import com.mongodb.MongoClientSettings;
import com.mongodb.ServerAddress;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.connection.ClusterSettings;
import dev.shunter.connector.mongodb.stream.StreamPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/**
 * Proves that a primary has no successor with an acknowledged write. A partitioned primary answers
 * {@code hello} until it steps down, so every other electable member is asked at the same time for
 * the term of its last write. If one gives no such proof, a majority must acknowledge a no-op
 * instead. See journal/mongodb-snapshots.md. Thread-safe.
 */
final class PrimaryCheck implements AutoCloseable {
  /** The wait for the members before the no-op, which it only delays. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(100);

  private static final BsonDocument NO_RESPONSE = new BsonDocument();

  private final MongoClientSettings settings;
  private final String databaseName;
  private final Map<String, Member> membersByAddress = new HashMap<>();
  private boolean isClosed;

  PrimaryCheck(MongoClientSettings settings, String databaseName) {
    this.settings = settings;
    this.databaseName = databaseName;
  }

  /**
   * Returns a response of {@code helloCommand}. If it is that of a primary, it covers every write
   * that was acknowledged before this call.
   */
  BsonDocument readConfirmedHello(MongoClient client, Supplier<BsonDocument> helloCommand) {
    Map<String, CompletableFuture<BsonDocument>> responses = askMembers();
    BsonDocument hello = helloCommand.get();
    while (hello.containsKey("setName")
        && BsonBoolean.TRUE.equals(hello.get("isWritablePrimary"))) {
      Set<String> addresses = listOtherElectableMembers(hello);
      if (!addresses.equals(responses.keySet())) {
        replaceMembers(addresses);
        responses = askMembers();
      }
      if (addresses.equals(responses.keySet()) && excludeSuccessor(responses, hello)) {
        break;
      }
      EmptyTransaction.runTransaction(
          client, databaseName, WriteConcern.MAJORITY, ClientSession::commitTransaction);
      // The driver may have sent the transaction to a successor, and then stays with that.
      BsonDocument primaryId = StreamPosition.getPrimaryId(hello);
      hello = helloCommand.get();
      if (StreamPosition.getPrimaryId(hello).equals(primaryId)) {
        break;
      }
    }
    return hello;
  }

  @Override
  public synchronized void close() {
    replaceMembers(Set.of());
    isClosed = true;
  }

  /** A new primary writes a no-op in its term before it accepts a write. */
  private static boolean excludeSuccessor(
      Map<String, CompletableFuture<BsonDocument>> responses, BsonDocument primary) {
    long deadlineNanos = System.nanoTime() + RESPONSE_TIMEOUT.toNanos();
    for (CompletableFuture<BsonDocument> response : responses.values()) {
      Futures.waitUntilDone(
          response, Duration.ofNanos(deadlineNanos - System.nanoTime()), () -> {});
      BsonDocument member = response.getNow(NO_RESPONSE);
      if (!BsonBoolean.TRUE.equals(member.get("secondary"))
          || !Objects.equals(member.get("setName"), primary.get("setName"))
          || getWriteTerm(member, Long.MAX_VALUE) > getWriteTerm(primary, Long.MIN_VALUE)) {
        return false;
      }
    }
    return true;
  }

  private static long getWriteTerm(BsonDocument hello, long defaultTerm) {
    return hello
        .getDocument("lastWrite", NO_RESPONSE)
        .getDocument("opTime", NO_RESPONSE)
        .getNumber("t", new BsonInt64(defaultTerm))
        .longValue();
  }

  /** Passive and hidden members and arbiters are not in {@code hosts}. */
  private static Set<String> listOtherElectableMembers(BsonDocument hello) {
    return hello.getArray("hosts", new BsonArray()).stream()
        .filter(host -> !host.equals(hello.get("me")))
        .map(host -> host.asString().getValue())
        .collect(Collectors.toSet());
  }

  private synchronized Map<String, CompletableFuture<BsonDocument>> askMembers() {
    Map<String, CompletableFuture<BsonDocument>> responses = new HashMap<>();
    membersByAddress.forEach((address, member) -> responses.put(address, member.sendHello()));
    return responses;
  }

  private synchronized void replaceMembers(Set<String> addresses) {
    for (String address : List.copyOf(membersByAddress.keySet())) {
      if (!addresses.contains(address) && membersByAddress.remove(address) instanceof Member old) {
        Thread.startVirtualThread(old.client::close);
      }
    }
    if (!isClosed) {
      addresses.forEach(address -> membersByAddress.computeIfAbsent(address, this::createMember));
    }
  }

  private Member createMember(String address) {
    ClusterSettings cluster =
        ClusterSettings.builder()
            .hosts(List.of(new ServerAddress(address)))
            .mode(ClusterConnectionMode.SINGLE)
            .build();
    return new Member(
        SocketTransport.createClient(
            MongoClientSettings.builder(settings)
                .applyToClusterSettings(builder -> builder.applySettings(cluster))
                .build()));
  }

  /** A direct connection with at most one running command. */
  private static final class Member {
    final MongoClient client;
    private CompletableFuture<BsonDocument> response =
        CompletableFuture.completedFuture(NO_RESPONSE);

    Member(MongoClient client) {
      this.client = client;
    }

    /** An earlier command proves nothing, and nobody waits for a member that is still silent. */
    CompletableFuture<BsonDocument> sendHello() {
      if (!response.isDone()) {
        return CompletableFuture.completedFuture(NO_RESPONSE);
      }
      response =
          Futures.startTask(
                  () ->
                      client
                          .getDatabase("admin")
                          .withTimeout(BoundedRead.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                          .runCommand(ClusterClock.HELLO, BsonDocument.class))
              .exceptionally(_ -> NO_RESPONSE);
      return response;
    }
  }
}
