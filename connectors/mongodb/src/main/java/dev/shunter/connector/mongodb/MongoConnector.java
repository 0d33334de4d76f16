package dev.shunter.connector.mongodb;

import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.client.MongoDatabase;
import dev.shunter.connector.mongodb.pipeline.PlanTranslator;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.CollectionSampler;
import dev.shunter.connector.mongodb.schema.DocumentReader;
import dev.shunter.connector.mongodb.schema.TableDeclaration;
import dev.shunter.connector.mongodb.stream.ChangeFeed;
import dev.shunter.connector.mongodb.stream.StreamPosition;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.text.Texts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import org.bson.Document;
import org.jspecify.annotations.Nullable;

/** One database of a MongoDB deployment. */
final class MongoConnector implements Connector {
  private static final int DEFAULT_SAMPLE_SIZE = 1000;

  private static final int MINIMUM_MAJOR_VERSION = 6;
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(20);

  private final String backend;
  private final ReplaceableClient client;
  private final PrimaryCheck primaryCheck;
  private final ClusterClock clock;
  private final Map<String, TableDeclaration> declarations;
  private final CollectionSampler sampler;
  private final MongoBackend sharedState;
  private final CopySource copySource;

  MongoConnector(String backend, MongoClientSettings settings, MongoConfiguration configuration) {
    this.backend = backend;
    client = new ReplaceableClient(backend, settings, configuration.database());
    ChangeFeed feed = new ChangeFeed(client::getClient, configuration.database());
    primaryCheck = new PrimaryCheck(settings, configuration.database());
    clock = new ClusterClock(backend, new JournalFlusher(client), primaryCheck, feed);
    declarations = configuration.tables();
    sampler =
        new CollectionSampler(
            new DocumentReader(client::getDatabase, this::checkHealth, client::runUntilAnswered),
            Objects.requireNonNullElse(configuration.sampleSize(), DEFAULT_SAMPLE_SIZE),
            exception -> MongoErrors.translate(backend, null, exception));
    sharedState =
        new MongoBackend(
            backend,
            client,
            sampler,
            new IndexChecks(backend, client, sampler, feed),
            clock,
            feed,
            Boolean.TRUE.equals(configuration.allowTornReads()),
            configuration.findCommandTimeout());
    copySource = new MongoCopySource(sharedState);
  }

  @Override
  public CopySource findCopySource() {
    return copySource;
  }

  @Override
  public InferredSchema findInferredSchema() {
    return sampler.getSchema();
  }

  @Override
  public @Nullable PinnedSnapshot pinSnapshot(List<Table> tables) {
    List<CollectionHandle> collections =
        tables.stream()
            .map(table -> (CollectionHandle) Objects.requireNonNull(table.handle()))
            .toList();
    if (!collections.getFirst().supportsSnapshots()) {
      return null;
    }
    StreamPosition position;
    try {
      position = clock.readPosition(client::getClient, System.nanoTime(), () -> {});
    } catch (SnapshotChangedException _) {
      // The server has left its replica set. The query's own session starts the discovery.
      return null;
    }
    // A search of a snapshot that no majority has would time out, as if the table were too large.
    collections.stream()
        .flatMap(collection -> collection.sourceNames().stream())
        .distinct()
        .forEach(
            name -> sharedState.indexChecks().waitForSnapshot(name, position.time(), () -> {}));
    return new PinnedSnapshot(
        MongoSession.formatSnapshotId(position.time()),
        options -> new MongoSession(sharedState, options, position, List.of()));
  }

  @Override
  public void verifyRowsRetained(Table table, String snapshotId) {
    new WriteCounters(backend, client)
        .verifyOnlyInserts((CollectionHandle) Objects.requireNonNull(table.handle()), snapshotId);
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return readCatalog(catalog -> catalog.discoverRelations(filter));
  }

  @Override
  public Discovery readRelations(RelationFilter filter, Set<ExposedName> names) {
    return readCatalog(
        catalog -> catalog.readRelations(filter, ExposedName.selectNames(names, backend)));
  }

  @Override
  public RelationListing listRelations(RelationFilter filter) {
    return readCatalog(catalog -> catalog.listRelations(filter));
  }

  private <T> T readCatalog(Function<MongoCatalog, T> reader) {
    checkHealth();
    try {
      requireSupportedVersion();
      return reader.apply(
          new MongoCatalog(
              backend,
              client.getDatabase(DISCOVERY_TIMEOUT),
              declarations,
              sampler,
              this::checkHealth));
    } catch (MongoException exception) {
      throw new BackendUnavailableException(backend, MongoErrors.describe(exception), exception);
    }
  }

  @Override
  public boolean mayHaveRelation(String schema, String name) {
    return !searchRelations(Set.of(new ExposedName(schema, name))).isEmpty();
  }

  @Override
  public Set<ExposedName> searchRelations(Set<ExposedName> names) {
    if (ExposedName.selectNames(names, backend).isEmpty()) {
      return Set.of();
    }
    List<String> collections =
        BoundedRead.runAttempts(
            backend,
            "the names of its collections",
            () -> {},
            () ->
                client
                    .getDatabase(BoundedRead.TIMEOUT)
                    .listCollectionNames()
                    .authorizedCollections(true)
                    .into(new ArrayList<String>()));
    Set<String> found = new HashSet<>();
    collections.forEach(collection -> found.add(Texts.truncateName(collection)));
    declarations.forEach(
        (name, declaration) -> {
          if (collections.contains(Objects.requireNonNullElse(declaration.collection(), name))) {
            found.add(name);
          }
        });
    return ExposedName.retainNames(names, backend, found);
  }

  @Override
  public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
    return PlanTranslator.translateFragment(backend, fragment);
  }

  @Override
  public @Nullable PreparedFragment prepareRowEstimate(Table table) {
    return table.handle() instanceof CollectionHandle handle && !handle.isView()
        ? new MongoSession.DocumentCount(handle.name())
        : null;
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return new MongoSession(sharedState, options, null, List.of());
  }

  @Override
  public OptionalInt readCoreCount() {
    try {
      MongoDatabase database = client.getDatabase(DISCOVERY_TIMEOUT);
      // A router's cores say nothing about those of its shards.
      if ("isdbgrid".equals(database.runCommand(new Document("hello", 1)).get("msg"))) {
        return OptionalInt.empty();
      }
      Document system =
          database.runCommand(new Document("hostInfo", 1)).get("system", new Document());
      return system.get("numCoresAvailableToProcess") instanceof Number count
              && count.intValue() > 0
          ? OptionalInt.of(count.intValue())
          : OptionalInt.empty();
    } catch (MongoCommandException _) {
      // The user lacks the privilege hostInfo.
      return OptionalInt.empty();
    }
  }

  @Override
  public void checkHealth() {
    try {
      client.checkClient(candidate -> clock.queryTime(candidate, HEALTH_TIMEOUT));
    } catch (MongoException exception) {
      throw new BackendUnavailableException(backend, MongoErrors.describe(exception), exception);
    }
  }

  @Override
  public void close() {
    sharedState.feed().close();
    primaryCheck.close();
    client.close();
  }

  private void requireSupportedVersion() {
    Document build = client.getDatabase(DISCOVERY_TIMEOUT).runCommand(new Document("buildInfo", 1));
    if (build.getList("versionArray", Number.class).getFirst().intValue() < MINIMUM_MAJOR_VERSION) {
      throw new BackendUnavailableException(
          backend,
          "MongoDB %d.0 or later is required, not %s"
              .formatted(MINIMUM_MAJOR_VERSION, build.get("version")),
          null);
    }
  }
}
