package dev.shunter.connector.lake.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableSortedSet;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;

/** The objects under a prefix of an S3 bucket. A version is an ETag, which every read asserts. */
public final class S3Store implements ObjectStore {
  /** A health check that is silent for this time may be waiting on a dropped connection. */
  private static final Duration DROP_PROBE_DELAY = Duration.ofSeconds(1);

  private final String backendName;
  private final String keyPrefix;
  private final S3Client client;
  private final ReadLatency latency = new ReadLatency();

  /** Keyed by the bytes of the response, so a hit saves the parsing and cannot be outdated. */
  private final Cache<ByteBuffer, S3Listing> parsedListings =
      Caffeine.newBuilder()
          .maximumWeight(4 << 20)
          .weigher((ByteBuffer body, S3Listing _) -> body.remaining())
          .executor(Runnable::run)
          .build();

  /** The objects of the last listing of the whole location. */
  private volatile NavigableSet<String> knownPaths = ImmutableSortedSet.of();

  public S3Store(String backendName, S3Options options) {
    this.backendName = backendName;
    String prefix = options.location().getPath().replaceFirst("^/", "");
    keyPrefix = prefix.isEmpty() || prefix.endsWith("/") ? prefix : prefix + "/";
    client = new S3Client(backendName, options);
  }

  @Override
  public List<StoredObject> listObjects(String prefix, boolean isRecursive) {
    List<StoredObject> objects = listAllPages(prefix, isRecursive);
    boolean isWholeLocation = prefix.isEmpty() && isRecursive;
    String omittedPath = null;
    if (objects.isEmpty()) {
      omittedPath = knownPaths.ceiling(prefix);
    } else if (isWholeLocation) {
      omittedPath = knownPaths.higher(objects.getLast().path());
    }
    if (omittedPath != null
        && omittedPath.startsWith(prefix)
        && hasObject(omittedPath, ReadScope.createWithoutDeadline())) {
      // The object may have been written again after the listing.
      objects = listAllPages(prefix, isRecursive);
      if (objects.isEmpty()
          || (isWholeLocation && objects.getLast().path().compareTo(omittedPath) < 0)) {
        throw createOmissionFailure(omittedPath);
      }
    }
    if (isWholeLocation) {
      knownPaths =
          objects.stream()
              .filter(object -> object.size() > 0)
              .map(StoredObject::path)
              .collect(ImmutableSortedSet.toImmutableSortedSet(Comparator.naturalOrder()));
    }
    return objects;
  }

  /**
   * Checks a listing that omits {@code path}, since SeaweedFS ends its listings early while it
   * shuts down.
   */
  private boolean hasObject(String path, ReadScope scope) {
    S3Client.Response response =
        client.sendGet(keyPrefix + path, Map.of(), Map.of("Range", "bytes=0-0"), scope);
    return switch (response.status()) {
      case 200, 206, 416 -> true;
      // S3 reports a missing object as forbidden to a user who may list only a prefix.
      case 403, 404 -> false;
      default -> throw createFailure("reading \"" + path + "\"", response);
    };
  }

  private SqlException createOmissionFailure(String path) {
    return new BackendUnavailableException(
        backendName, "the store's listing omits the existing object \"" + path + "\"", null);
  }

  private List<StoredObject> listAllPages(String prefix, boolean isRecursive) {
    List<StoredObject> objects = new ArrayList<>();
    Map<String, String> parameters = createListParameters(prefix);
    if (!isRecursive) {
      parameters.put("delimiter", "/");
    }
    while (true) {
      S3Listing listing = requestListing(parameters, ReadScope.createWithoutDeadline());
      for (StoredObject object : listing.objects()) {
        objects.add(object.withPath(object.path().substring(keyPrefix.length())));
      }
      String token = listing.continuationToken();
      if (token == null) {
        objects.sort(Comparator.comparing(StoredObject::path));
        return objects;
      }
      parameters.put("continuation-token", token);
    }
  }

  @Override
  public byte[] readRange(StoredObject object, ByteRange range, ReadScope scope) {
    long startNanos = System.nanoTime();
    Map<String, String> headers = new HashMap<>();
    headers.put("Range", "bytes=" + range.start() + "-" + (range.end() - 1));
    if (!object.isImmutable()) {
      headers.put("If-Match", object.version());
    }
    S3Client.Response response =
        client.sendGet(keyPrefix + object.path(), Map.of(), headers, scope);
    int status = response.status();
    boolean isSuccess = status == 200 || status == 206;
    // The ETag comparison covers servers that ignore If-Match.
    if (status == 404
        || status == 412
        || status == 416
        || (isSuccess && !isSameVersion(response.entityTag(), object))) {
      throw object.createMissingError(backendName);
    }
    if (!isSuccess || response.body().length != range.length()) {
      String action = "reading \"" + object.path() + "\"";
      // The listing has succeeded, so a refusal concerns only this object.
      throw status == 403
          ? new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "backend \"" + backendName + "\": " + describeFailure(action, response))
          : createFailure(action, response);
    }
    latency.recordRead(range, System.nanoTime() - startNanos, scope);
    return response.body();
  }

  @Override
  public boolean hasDirectoryVersions() {
    return false;
  }

  @Override
  public boolean hasPartialWrites() {
    return false;
  }

  @Override
  public long getLastResponseNanos() {
    return client.getLastResponseNanos();
  }

  @Override
  public void checkHealth() {
    Map<String, String> parameters = createListParameters("");
    parameters.put("max-keys", "1");
    ReadScope scope =
        ReadScope.createWithDeadline(System.nanoTime() + Connector.HEALTH_TIMEOUT.toNanos());
    Future<?> dropProbe =
        Timeouts.scheduleAction(
            () ->
                Thread.startVirtualThread(
                    () -> client.replaceDroppedConnections(parameters, scope)),
            DROP_PROBE_DELAY.toNanos());
    try {
      if (requestListing(parameters, scope).isEmpty()
          && knownPaths.ceiling("") instanceof String path
          && hasObject(path, scope)
          && requestListing(parameters, scope).isEmpty()) {
        throw createOmissionFailure(path);
      }
    } catch (BackendOverloadedException _) {
      // A store that throttles requests is reachable.
    } catch (SqlException e) {
      throw e.getState() == SqlState.QUERY_CANCELED
          ? new BackendUnavailableException(
              backendName, "no response within " + Connector.HEALTH_TIMEOUT.toSeconds() + " s", e)
          : e;
    } finally {
      if (!dropProbe.cancel(false)) {
        scope.abort(new SqlException(SqlState.QUERY_CANCELED, "the health check has ended"));
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private Map<String, String> createListParameters(String prefix) {
    return new TreeMap<>(
        Map.of("list-type", "2", "encoding-type", "url", "prefix", keyPrefix + prefix));
  }

  private S3Listing requestListing(Map<String, String> parameters, ReadScope scope) {
    S3Client.Response response = client.sendGet("", parameters, Map.of(), scope);
    if (response.status() != 200) {
      throw createFailure("listing the bucket", response);
    }
    return parsedListings.get(ByteBuffer.wrap(response.body()), this::parseListing);
  }

  private S3Listing parseListing(ByteBuffer body) {
    try {
      return S3Listing.parseListing(body.array());
    } catch (XMLStreamException | DateTimeException | IllegalArgumentException e) {
      throw new BackendUnavailableException(
          backendName, "the response is not an S3 object list: " + e.getMessage(), e);
    }
  }

  private static boolean isSameVersion(@Nullable String entityTag, StoredObject object) {
    return entityTag == null
        || object.isImmutable()
        || entityTag.replace("\"", "").equals(object.version().replace("\"", ""));
  }

  private static String describeFailure(String action, S3Client.Response response) {
    Matcher matcher =
        Pattern.compile("<Code>(\\w+)</Code>").matcher(new String(response.body(), UTF_8));
    String code = matcher.find() ? matcher.group(1) : "";
    return action
        + " returned HTTP status "
        + response.status()
        + (code.isEmpty() ? " with " + response.body().length + " bytes" : " (" + code + ")");
  }

  private SqlException createFailure(String action, S3Client.Response response) {
    String reason = describeFailure(action, response);
    return response.status() == 429 || reason.endsWith("(SlowDown)")
        ? new BackendOverloadedException(backendName, reason)
        : new BackendUnavailableException(backendName, reason, null);
  }
}
