package dev.shunter.connector.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.shunter.connector.lake.store.ByteRange;
import dev.shunter.connector.lake.store.DirectoryStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.connector.Connector;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Serves a directory as the bucket {@code bucket}, two keys per listing page, with injected faults.
 */
final class MockS3Server implements AutoCloseable {
  private static final String BUCKET_PATH = "/bucket";
  private static final int PAGE_SIZE = 2;

  /** The name of a directory that stands for an empty segment of a key. */
  static final String EMPTY_SEGMENT = "EMPTY";

  /** A response that is computed, and then withheld until {@code released} completes. */
  record Pause(boolean isRead, CompletableFuture<Void> reached, CompletableFuture<Void> released) {}

  /** Runs before each page of a listing. */
  interface PageListener {
    void preparePage(boolean isFirstPage) throws IOException;
  }

  private final DirectoryStore files;
  private final HttpServer server;
  private final Queue<Long> readLengths = new ConcurrentLinkedQueue<>();
  private final AtomicReference<Pause> nextPause = new AtomicReference<>();
  private final Queue<String> listedPrefixes = new ConcurrentLinkedQueue<>();
  private final Queue<String> exchanges = new ConcurrentLinkedQueue<>();
  private final AtomicInteger cutCount = new AtomicInteger();

  private final Queue<Integer> errorStatuses = new ConcurrentLinkedQueue<>();

  private final Set<InetSocketAddress> clientAddresses = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> droppedRequest = new CompletableFuture<>();
  private final CompletableFuture<Void> closure = new CompletableFuture<>();

  private volatile Set<InetSocketAddress> droppedAddresses = Set.of();
  private volatile String lastAuthorization;
  private volatile boolean hasEmptyListings;
  private volatile String forbiddenKeyPrefix;
  private volatile PageListener pageListener = _ -> {};

  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  MockS3Server(Path directory) throws IOException {
    files = new DirectoryStore("mock", directory);
    server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0), 0, BUCKET_PATH, this::handleRequest);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  Connector openConnector() {
    return openConnector(Map.of("accessKey", "access", "secretKey", "secret"));
  }

  Connector openConnector(Map<String, Object> components) {
    Map<String, Object> values = new HashMap<>(components);
    values.put("location", "s3://bucket");
    values.put("endpoint", "http://127.0.0.1:" + server.getAddress().getPort());
    return LakeFixture.openLake(values);
  }

  String getLastAuthorization() {
    return lastAuthorization;
  }

  /** Returns the lengths of the range reads since the last call. */
  List<Long> takeReadLengths() {
    return Stream.generate(readLengths::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Returns the prefixes listed since the last call; those of recursive listings end in a star. */
  List<String> takeListedPrefixes() {
    return Stream.generate(listedPrefixes::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Returns each distinct request since the last call, with the SHA-256 of its response. */
  Set<String> takeExchanges() {
    return Stream.generate(exchanges::poll).takeWhile(Objects::nonNull).collect(Collectors.toSet());
  }

  Pause pauseNextResponse(boolean isRead) {
    Pause pause = new Pause(isRead, new CompletableFuture<>(), new CompletableFuture<>());
    nextPause.set(pause);
    return pause;
  }

  void failNextRequests(Integer... statuses) {
    errorStatuses.addAll(List.of(statuses));
  }

  void setEmptyListings(boolean isEnabled) {
    hasEmptyListings = isEnabled;
  }

  void forbidReads() {
    forbidReads("");
  }

  void forbidReads(String keyPrefix) {
    forbiddenKeyPrefix = keyPrefix;
  }

  void setPageListener(PageListener listener) {
    pageListener = listener;
  }

  void cutNextReads(int count) {
    cutCount.set(count);
  }

  /** Stops responding on the open connections. The result completes at a request on one of them. */
  CompletableFuture<Void> dropConnections() {
    droppedAddresses = Set.copyOf(clientAddresses);
    return droppedRequest;
  }

  @Override
  public void close() {
    closure.complete(null);
    server.stop(0);
    files.close();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      clientAddresses.add(exchange.getRemoteAddress());
      if (droppedAddresses.contains(exchange.getRemoteAddress())) {
        droppedRequest.complete(null);
        closure.join();
        return;
      }
      lastAuthorization = exchange.getRequestHeaders().getFirst("Authorization");
      if (errorStatuses.poll() instanceof Integer status) {
        exchange.sendResponseHeaders(status, -1);
        return;
      }
      boolean isRead = !exchange.getRequestURI().getPath().equals(BUCKET_PATH);
      if (forbiddenKeyPrefix != null
          && exchange
              .getRequestURI()
              .getPath()
              .startsWith(BUCKET_PATH + "/" + forbiddenKeyPrefix)) {
        exchange.sendResponseHeaders(403, -1);
        return;
      }
      byte[] body =
          isRead ? readObject(exchange) : listObjects(exchange.getRequestURI().getQuery());
      exchanges.add(
          "%s %s %s"
              .formatted(
                  exchange.getRequestURI(),
                  exchange.getRequestHeaders().get("Range"),
                  Hashing.sha256().hashBytes(body)));
      Pause pause = nextPause.get();
      if (pause != null && pause.isRead() == isRead && nextPause.compareAndSet(pause, null)) {
        pause.reached().complete(null);
        pause.released().join();
      }
      exchange.sendResponseHeaders(
          body.length == 0
              ? (exchange.getRequestHeaders().containsKey("If-Match") ? 412 : 404)
              : isRead ? 206 : 200,
          body.length == 0 ? -1 : body.length);
      exchange
          .getResponseBody()
          .write(body, 0, isRead && cutCount.getAndDecrement() > 0 ? body.length / 2 : body.length);
    }
  }

  /** Returns no bytes if the precondition fails. */
  private byte[] readObject(HttpExchange exchange) {
    String[] bounds = exchange.getRequestHeaders().getFirst("Range").split("[=-]", -1);
    ByteRange range = new ByteRange(Long.parseLong(bounds[1]), Long.parseLong(bounds[2]) + 1);
    String expectedVersion = exchange.getRequestHeaders().getFirst("If-Match");
    readLengths.add((long) range.length());
    return files
        .listObjects(
            convertKeyToPath(
                exchange.getRequestURI().getPath().substring(BUCKET_PATH.length() + 1)),
            false)
        .stream()
        .filter(object -> expectedVersion == null || object.version().equals(expectedVersion))
        .findFirst()
        .map(object -> files.readRange(object, range, ReadScope.createWithoutDeadline()))
        .orElse(new byte[0]);
  }

  private byte[] listObjects(String query) throws IOException {
    Map<String, String> parameters =
        Arrays.stream(query.split("&", -1))
            .map(pair -> pair.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair.length == 2 ? pair[1] : ""));
    String prefix = convertKeyToPath(parameters.get("prefix"));
    boolean isRecursive = !parameters.containsKey("delimiter");
    listedPrefixes.add(isRecursive ? prefix + "*" : prefix);
    String startKey = parameters.getOrDefault("continuation-token", "");
    pageListener.preparePage(startKey.isEmpty());
    List<StoredObject> objects =
        files.listObjects(prefix, isRecursive).stream()
            .filter(
                object ->
                    !object.isDirectory()
                        || (!isRecursive && object.path().length() > prefix.length() + 1))
            .filter(object -> !hasEmptyListings && object.path().compareTo(startKey) > 0)
            .toList();
    String lastKey = startKey;
    StringBuilder xml = new StringBuilder("<ListBucketResult><EncodingType>url</EncodingType>");
    for (StoredObject object : objects.stream().limit(PAGE_SIZE).toList()) {
      lastKey = object.path();
      String key = URLEncoder.encode(lastKey.replace(EMPTY_SEGMENT, ""), UTF_8);
      xml.append(
          object.isDirectory()
              ? "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>".formatted(key)
              : "<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size><LastModified>%s</LastModified></Contents>"
                  .formatted(
                      key,
                      object.version(),
                      object.size(),
                      Instant.ofEpochMilli(object.modifiedMillis())));
    }
    return xml.append(
            "<IsTruncated>%s</IsTruncated><NextContinuationToken>%s</NextContinuationToken></ListBucketResult>"
                .formatted(objects.size() > PAGE_SIZE, lastKey))
        .toString()
        .getBytes(UTF_8);
  }

  private static String convertKeyToPath(String key) {
    return key.replace("//", "/" + EMPTY_SEGMENT + "/");
  }
}
