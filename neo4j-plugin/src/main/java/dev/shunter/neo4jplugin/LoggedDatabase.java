package dev.shunter.neo4jplugin;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.neo4j.configuration.GraphDatabaseSettings;
import org.neo4j.graphdb.event.TransactionEventListener;
import org.neo4j.internal.schema.SchemaState;
import org.neo4j.kernel.internal.GraphDatabaseAPI;
import org.neo4j.kernel.internal.event.GlobalTransactionEventListeners;
import org.neo4j.kernel.lifecycle.LifecycleAdapter;
import org.neo4j.values.ElementIdMapper;

/** The change log of one database, from its start to its shutdown. Thread-safe. */
final class LoggedDatabase extends LifecycleAdapter {
  private static final long LOG_BYTE_LIMIT = Runtime.getRuntime().maxMemory() / 32;
  private static final String SIGNATURE_ALGORITHM = "HmacSHA256";
  private static final Map<String, LoggedDatabase> DATABASES = new ConcurrentHashMap<>();

  private final ChangeLog log = new ChangeLog(LOG_BYTE_LIMIT);
  private final String epoch = UUID.randomUUID().toString();
  private final byte[] signatureKey = new byte[32];
  private final AtomicLong schemaVersion = new AtomicLong();
  private final GraphDatabaseAPI database;
  private final GlobalTransactionEventListeners listeners;
  private final CommitListener listener;
  private final int denseNodeThreshold;

  LoggedDatabase(ChangeLogExtension.Dependencies dependencies) {
    database = dependencies.getDatabase();
    listeners = dependencies.getListeners();
    listener =
        new CommitListener(
            log, LOG_BYTE_LIMIT / 2, dependencies.getLogService().getUserLog(CommitListener.class));
    denseNodeThreshold =
        dependencies.getConfiguration().get(GraphDatabaseSettings.dense_node_threshold);
    new SecureRandom().nextBytes(signatureKey);
  }

  /** Returns null if there is no log, or if an earlier listener could write without its notice. */
  static @Nullable LoggedDatabase findDatabase(String name) {
    LoggedDatabase database = DATABASES.get(name);
    return database != null && database.listPluginListeners().indexOf(database.listener) == 0
        ? database
        : null;
  }

  static @Nullable ChangeLog findLog(String databaseName) {
    LoggedDatabase database = DATABASES.get(databaseName);
    return database == null ? null : database.log;
  }

  @Override
  public void init() {
    listeners.registerTransactionEventListener(database.databaseName(), listener);
    DATABASES.put(database.databaseName(), this);
  }

  @Override
  public void shutdown() {
    DATABASES.remove(database.databaseName(), this);
    listeners.unregisterTransactionEventListener(database.databaseName(), listener);
  }

  ChangeLog getLog() {
    return log;
  }

  String getEpoch() {
    return epoch;
  }

  int getDenseNodeThreshold() {
    return denseNodeThreshold;
  }

  ElementIdMapper getIdMapper() {
    return database.getDependencyResolver().resolveDependency(ElementIdMapper.class);
  }

  /** Neo4j clears its schema state whenever an index or a constraint is dropped. */
  long getSchemaVersion() {
    return database
        .getDependencyResolver()
        .resolveDependency(SchemaState.class)
        .getOrCreate(schemaVersion, AtomicLong::incrementAndGet);
  }

  /** Returns the proof that a client has had access since the state {@code sequence}. */
  long signSequence(long sequence) {
    try {
      Mac mac = Mac.getInstance(SIGNATURE_ALGORITHM);
      mac.init(new SecretKeySpec(signatureKey, SIGNATURE_ALGORITHM));
      byte[] message = ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
      return ByteBuffer.wrap(mac.doFinal(message)).getLong();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Tests whether the log has held all changes after {@code sequence} that a read has seen. */
  boolean confirmCoverage(long sequence, Runnable cancellationCheck) {
    if (listPluginListeners().size() > 1) {
      log.waitForPendingTransactions(cancellationCheck);
    }
    return log.covers(sequence);
  }

  /** Omits Neo4j's own listeners, which change no data. */
  private List<TransactionEventListener<?>> listPluginListeners() {
    return listeners.getDatabaseTransactionEventListeners(database.databaseName()).stream()
        .filter(other -> !other.getClass().getName().startsWith("org.neo4j."))
        .toList();
  }
}
