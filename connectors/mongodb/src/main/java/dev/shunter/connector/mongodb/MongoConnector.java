package dev.shunter.connector.mongodb;

import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import dev.shunter.connector.mongodb.pipeline.PlanTranslator;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.CollectionSampler;
import dev.shunter.connector.mongodb.schema.TableDeclaration;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.PreparedFragment;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.plan.PlanNode;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One database of a MongoDB deployment. */
final class MongoConnector implements Connector {
  private static final int DEFAULT_SAMPLE_SIZE = 1000;

  private static final int DISCOVERY_TIMEOUT_SECONDS = 20;

  private final String backend;
  private final MongoClient client;
  private final MongoDatabase database;
  private final MongoDatabase discoveryDatabase;
  private final Map<String, TableDeclaration> declarations;
  private final CollectionSampler sampler;
  private final MongoBackend sharedState;

  MongoConnector(String backend, MongoClient client, MongoConfiguration configuration) {
    this.backend = backend;
    this.client = client;

    database = client.getDatabase(configuration.database());
    discoveryDatabase = database.withTimeout(DISCOVERY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    declarations = configuration.tables();
    sampler =
        new CollectionSampler(
            discoveryDatabase,
            Objects.requireNonNullElse(configuration.sampleSize(), DEFAULT_SAMPLE_SIZE),
            exception -> MongoErrors.translate(backend, null, exception));
    sharedState =
        new MongoBackend(
            backend,
            client,
            database,
            sampler.getSchema(),
            new IndexChecks(backend, database),
            new ClusterClock(),
            new RangeLimiter(System::nanoTime),
            Boolean.TRUE.equals(configuration.allowTornReads()));
  }

  @Override
  public InferredSchema findInferredSchema() {
    return sampler.getSchema();
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    checkHealth();
    try {
      return new MongoCatalog(backend, discoveryDatabase, declarations, sampler)
          .discoverRelations(filter);
    } catch (MongoException exception) {
      throw new BackendUnavailableException(backend, MongoErrors.describe(exception), exception);
    }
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
    return new MongoSession(sharedState, options);
  }

  @Override
  public void checkHealth() {
    try {
      database
          .withTimeout(HEALTH_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .runCommand(MongoStatement.PING);
    } catch (MongoException exception) {
      throw new BackendUnavailableException(backend, MongoErrors.describe(exception), exception);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
