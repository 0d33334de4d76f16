package dev.shunter.connector.postgresql;

import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.connector.sql.network.FailoverConnector;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the accepted primary among a backend's hosts, and never a standby. */
final class PrimaryConnector extends FailoverConnector implements PrimaryTrackingConnector {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimaryConnector.class);
  private static final Duration SUCCESSOR_POLL_INTERVAL = Duration.ofMillis(200);

  private record SuccessorResponse(Thread watcher, long nanos) {}

  private final PrimaryRecord primaryRecord;
  private final PostgresCopySource copySource =
      new PostgresCopySource(
          this,
          () -> getConnector(getHost()).getBackend(),
          () -> getConnector(getHost()).getMajorVersion(),
          this::describeRecord);

  /** The process that new sessions expect; null before the first discovery. */
  private volatile @Nullable Primary selectedPrimary;

  /** Null between health checks. */
  private volatile @Nullable Thread successorWatcher;

  private volatile @Nullable SuccessorResponse successorResponse;

  PrimaryConnector(
      String backendName,
      List<Endpoint> endpoints,
      Function<Endpoint, PostgresConnector> connectorFactory) {
    super(backendName, endpoints, connectorFactory);
    primaryRecord =
        new PrimaryRecord(endpoints.stream().map(Endpoint::toString).collect(Collectors.toSet()));
  }

  @Override
  public CopySource findCopySource() {
    return copySource;
  }

  private String describeRecord() {
    return String.valueOf(primaryRecord.findPrimaries());
  }

  @Override
  public void close() {
    copySource.close();
    super.close();
  }

  @Override
  public void setPrimaryStore(PrimaryStore store) {
    primaryRecord.setStore(store);
  }

  @Override
  public String resetPrimary() {
    return resetRecord(null);
  }

  @Override
  public String repeatReset(String host) {
    return resetRecord(host);
  }

  private String resetRecord(@Nullable String expectedHost) {
    synchronized (primaryRecord) {
      primaryRecord.changePrimaries(
          recorded -> {
            HostRoles roles = readAllRoles();
            if (roles.listPrimaries().size() != 1) {
              throw new SqlException(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "backend \"%s\" must have exactly one running primary: %s"
                      .formatted(backendName, roles.describeRoles()));
            }
            if (expectedHost != null && roles.findPrimary(expectedHost) == null) {
              throw new SqlException(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "%s is not the primary of backend \"%s\": %s"
                      .formatted(expectedHost, backendName, roles.describeRoles()));
            }
            LOGGER.warn(
                "Backend {} resets its primary from {} to {}",
                backendName,
                recorded,
                roles.listPrimaries());
            return roles.listPrimaries();
          });
    }
    return selectPrimary().host();
  }

  @Override
  protected <T> T readCatalog(Function<Connector, T> reader) {
    if (selectedPrimary == null) {
      readAllRoles();
      selectPrimary();
    }
    return super.readCatalog(reader);
  }

  @Override
  public void checkHealth() {
    startOtherReadings();
    Thread watcher = Thread.startVirtualThread(this::watchForSuccessor);
    successorWatcher = watcher;
    try {
      replaceHostIfDown(Connector::checkHealth);
      selectPrimary();
    } finally {
      successorWatcher = null;
      watcher.interrupt();
    }
  }

  /** A promoted standby proves the backend alive while a check awaits the silent primary. */
  @Override
  public OptionalLong findLastResponseNanos() {
    return successorResponse instanceof SuccessorResponse response
            && response.watcher().equals(successorWatcher)
        ? OptionalLong.of(response.nanos())
        : OptionalLong.empty();
  }

  /** Reads the other hosts during one health check, until the current host has failed. */
  private void watchForSuccessor() {
    try {
      Thread.sleep(SUCCESSOR_POLL_INTERVAL);
      while (isServing() && selectedPrimary instanceof Primary current) {
        startOtherReadings();
        if (getLatestRoles().hasSuccessor(current)) {
          successorResponse = new SuccessorResponse(Thread.currentThread(), System.nanoTime());
        }
        Thread.sleep(SUCCESSOR_POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The check has ended.
    }
  }

  private void startOtherReadings() {
    for (Host host : hosts) {
      // The sessions verify the current host, except during a conflict, when none runs.
      if (!host.equals(getHost()) || !isServing()) {
        getRoleReader(host).startBackgroundReading();
      }
    }
  }

  @Override
  protected void replaceFailedHost(Host failedHost, BackendUnavailableException failure) {
    RoleReader failedReader = getRoleReader(failedHost);
    failedReader.recordFailure(failure);
    startReadings(
            host ->
                host.equals(failedHost)
                    ? !failedReader.hasTimedOut()
                    : getRoleReader(host).isResponding())
        .join();
    selectPrimary();
    if (failedHost.equals(getHost())) {
      throw failure;
    }
  }

  @Override
  protected HostSession createSession(Host host, SessionOptions options) {
    if (!(selectedPrimary instanceof Primary expected)) {
      throw new BackendUnavailableException(backendName, "its primary is not known yet", null);
    }
    ProcessCheck check = new ProcessCheck(backendName, expected);
    return new PrimarySession(host, getConnector(host).openCheckedSession(options, check), check);
  }

  /** Tests whether the record has one primary, and the current host was last seen as a primary. */
  private boolean isServing() {
    return getRoleReader(getHost()).getLatestRole() instanceof HostRole.Writable
        && primaryRecord.findPrimaries() instanceof List<Primary> recorded
        && getLatestRoles().selectConfigured(recorded).size() == 1;
  }

  /** Directs new sessions to the accepted primary, and returns it. */
  private synchronized Primary selectPrimary() {
    Primary accepted = resolvePrimary();
    HostRoles roles = getLatestRoles();
    Host current = getHost();
    Host target =
        Stream.concat(Stream.of(current), hosts.stream())
            .filter(
                host ->
                    roles.findPrimary(host.endpoint().toString()) instanceof Primary primary
                        && primary.isSameProcess(accepted))
            .findFirst()
            .orElseThrow(this::createNoPrimaryError);
    if (!target.equals(current)) {
      prepareHost(target);
    }
    selectedPrimary = accepted;
    replaceHost(current, target, "it is the primary on timeline " + accepted.timeline());
    return accepted;
  }

  /** Returns the accepted primary. Does I/O only if the latest roles change the record. */
  private Primary resolvePrimary() {
    List<Primary> recorded = findUnchangedRecord();
    if (recorded == null) {
      synchronized (primaryRecord) {
        // A change rests on roles that are newer than the record, and than the roles that caused
        // it.
        recorded =
            findUnchangedRecord() instanceof List<Primary> current
                ? current
                : primaryRecord.applyRoles(this::refreshRoles);
      }
    }
    List<Primary> primaries = getLatestRoles().selectConfigured(recorded);
    return switch (primaries.size()) {
      case 0 -> throw createNoPrimaryError();
      case 1 -> primaries.getFirst();
      default -> throw createConflictError(primaries);
    };
  }

  private @Nullable List<Primary> findUnchangedRecord() {
    return primaryRecord.findUnchangedPrimaries(getLatestRoles());
  }

  private HostRoles readAllRoles() {
    startReadings(_ -> true).join();
    return getLatestRoles();
  }

  /** Omits each host whose latest request has timed out, which the health checks keep probing. */
  private HostRoles refreshRoles() {
    startReadings(host -> !getRoleReader(host).hasTimedOut()).join();
    return getLatestRoles();
  }

  private CompletableFuture<?> startReadings(Predicate<Host> filter) {
    return CompletableFuture.allOf(
        hosts.stream()
            .filter(filter)
            .map(host -> getRoleReader(host).startReading())
            .toArray(CompletableFuture<?>[]::new));
  }

  private HostRoles getLatestRoles() {
    Map<String, HostRole> roles = new LinkedHashMap<>();
    hosts.forEach(
        host -> roles.put(host.endpoint().toString(), getRoleReader(host).getLatestRole()));
    return new HostRoles(roles);
  }

  private BackendUnavailableException createNoPrimaryError() {
    return new BackendUnavailableException(
        backendName, "no host responds as the primary: " + getLatestRoles().describeRoles(), null);
  }

  private BackendUnavailableException createConflictError(List<Primary> primaries) {
    String descriptions =
        primaries.stream()
            .map(
                primary ->
                    "%s (system %d, timeline %d)"
                        .formatted(primary.host(), primary.systemId(), primary.timeline()))
            .collect(Collectors.joining(" and "));
    return new BackendUnavailableException(
        backendName,
        """
        it has conflicting primaries, %s. Make the invalid one a standby of the valid one, \
        or remove it from host and failover_hosts, or stop it and run SELECT shunter.reset_primary('%s')\
        """
            .formatted(descriptions, backendName),
        null);
  }

  private static RoleReader getRoleReader(Host host) {
    return getConnector(host).getRoleReader();
  }

  private static PostgresConnector getConnector(Host host) {
    return (PostgresConnector) host.connector();
  }

  /** Reads the roles of the other responding hosts concurrently with its first statement. */
  private final class PrimarySession extends HostSession {
    private final ProcessCheck check;
    private @Nullable CompletableFuture<?> readings;

    PrimarySession(Host host, BackendSession session, ProcessCheck check) {
      super(host, session);
      this.check = check;
    }

    @Override
    public void verifySnapshot() {
      super.verifySnapshot();
      verifyPrimary();
    }

    @Override
    protected void runOnHost(Runnable operation) {
      var _ = startReadingsOnce();
      try {
        super.runOnHost(operation);
      } catch (SnapshotChangedException change) {
        if (check.hasFailed()) {
          startReadings(other -> other.equals(host) || getRoleReader(other).isResponding()).join();
          selectPrimary();
        }
        throw change;
      }
    }

    private void verifyPrimary() {
      startReadingsOnce().join();
      if (!resolvePrimary().isSameProcess(check.getExpected())) {
        selectPrimary();
        throw new SnapshotChangedException(backendName);
      }
    }

    private synchronized CompletableFuture<?> startReadingsOnce() {
      if (readings == null) {
        readings =
            startReadings(other -> !other.equals(host) && getRoleReader(other).isResponding());
      }
      return readings;
    }
  }
}
