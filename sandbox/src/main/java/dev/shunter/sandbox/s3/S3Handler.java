package dev.shunter.sandbox.s3;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.shunter.sandbox.profile.Accounting;
import dev.shunter.sandbox.profile.Profile;
import dev.shunter.sandbox.profile.StandinRuntime;
import dev.shunter.sandbox.profile.StatementRecord.Outcome;
import dev.shunter.sandbox.profile.WorkUnit;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Serves path-style ListObjectsV2, GetObject and HeadObject. Signatures are not checked. */
final class S3Handler implements HttpHandler {
  private static final Pattern OBJECT_PATH =
      Pattern.compile("/([a-z0-9][a-z0-9.-]*)/?(.*)", Pattern.DOTALL);
  private static final Pattern RANGE =
      Pattern.compile("bytes=(?:(\\d{1,18})-(\\d{1,18})?|-(\\d{1,18}))");
  private static final int CHUNK_BYTE_COUNT = 256 << 10;

  /** The bytes from {@code start} up to, and excluding, {@code end}. */
  private record ByteRange(long start, long end) {}

  private final Path bucketsDirectory;
  private final StandinRuntime runtime;

  S3Handler(Path bucketsDirectory, StandinRuntime runtime) {
    this.bucketsDirectory = bucketsDirectory;
    this.runtime = runtime;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        routeRequest(exchange);
      } catch (S3Exception exception) {
        sendXml(
            exchange,
            exception.getStatus(),
            "<Error><Code>" + exception.getMessage() + "</Code></Error>");
      }
    }
  }

  private void routeRequest(HttpExchange exchange) throws IOException, S3Exception {
    if (!exchange.getRequestMethod().equals("GET") && !isHead(exchange)) {
      throw new S3Exception(405, "MethodNotAllowed");
    }
    Matcher path = OBJECT_PATH.matcher(exchange.getRequestURI().getPath());
    if (!path.matches() || !Files.isDirectory(bucketsDirectory.resolve(path.group(1)))) {
      throw new S3Exception(404, "NoSuchBucket");
    }
    Bucket bucket = new Bucket(bucketsDirectory.resolve(path.group(1)));
    if (path.group(2).isEmpty()) {
      sendXml(
          exchange,
          200,
          isHead(exchange)
              ? ""
              : bucket.formatListing(parseQuery(exchange.getRequestURI().getRawQuery())));
      return;
    }
    Path file = bucket.resolveKey(path.group(2));
    try {
      while (true) {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        try (FileChannel channel = FileChannel.open(file)) {
          // The attributes describe the open file only if the object was not replaced meanwhile.
          if (attributes.lastModifiedTime().equals(Files.getLastModifiedTime(file))) {
            sendObject(exchange, channel, attributes);
            return;
          }
        }
      }
    } catch (NoSuchFileException exception) {
      throw new S3Exception(404, "NoSuchKey");
    }
  }

  private void sendObject(
      HttpExchange exchange, FileChannel channel, BasicFileAttributes attributes)
      throws IOException, S3Exception {
    if (!attributes.isRegularFile()) {
      throw new S3Exception(404, "NoSuchKey");
    }
    String entityTag = Bucket.formatEntityTag(attributes);
    String expectedTag = exchange.getRequestHeaders().getFirst("If-Match");
    if (expectedTag != null && !expectedTag.equals("*") && !expectedTag.equals(entityTag)) {
      throw new S3Exception(412, "PreconditionFailed");
    }
    exchange.getResponseHeaders().set("ETag", entityTag);
    if (isHead(exchange) || attributes.size() == 0) {
      exchange.getResponseHeaders().set("Content-Length", Long.toString(attributes.size()));
      exchange.sendResponseHeaders(200, -1);
      return;
    }
    ByteRange range = parseRange(exchange.getRequestHeaders().getFirst("Range"), attributes.size());
    if (range == null) {
      sendBytes(exchange, 200, channel, new ByteRange(0, attributes.size()));
    } else {
      exchange
          .getResponseHeaders()
          .set(
              "Content-Range",
              "bytes " + range.start + "-" + (range.end - 1) + "/" + attributes.size());
      sendBytes(exchange, 206, channel, range);
    }
  }

  /** Sends the range no sooner than the profile allows. */
  private void sendBytes(HttpExchange exchange, int status, FileChannel channel, ByteRange range)
      throws IOException {
    long startNanos = System.nanoTime();
    Accounting.Entry entry =
        runtime.getAccounting().addStatement(exchange.getRequestURI().getPath().intern(), 0);
    entry.markStarted();
    Profile profile = runtime.getProfile();
    double costMicros = profile.computeMicros(WorkUnit.SEEK, 1);
    long byteCount = range.end - range.start;
    long sentByteCount = 0;
    try {
      byte[] chunk = new byte[(int) Math.min(CHUNK_BYTE_COUNT, byteCount)];
      channel.position(range.start);
      while (sentByteCount < byteCount) {
        int chunkByteCount = (int) Math.min(chunk.length, byteCount - sentByteCount);
        IOUtils.readFully(channel, ByteBuffer.wrap(chunk, 0, chunkByteCount));
        costMicros +=
            profile.computeMicros(WorkUnit.TRANSFERRED_VALUE, (double) chunkByteCount / Long.BYTES);
        long dueNanos = startNanos + (long) (costMicros * 1000);
        while (System.nanoTime() < dueNanos) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        if (sentByteCount == 0) {
          exchange.sendResponseHeaders(status, byteCount);
        }
        exchange.getResponseBody().write(chunk, 0, chunkByteCount);
        sentByteCount += chunkByteCount;
      }
    } finally {
      entry.markFinished(
          sentByteCount == byteCount ? Outcome.COMPLETED : Outcome.CANCELLED,
          costMicros,
          sentByteCount);
    }
  }

  /** Returns null for an absent or malformed header, which HTTP ignores. */
  private static @Nullable ByteRange parseRange(@Nullable String header, long size)
      throws S3Exception {
    Matcher matcher = RANGE.matcher(header == null ? "" : header);
    if (!matcher.matches()) {
      return null;
    }
    long start =
        matcher.group(3) == null
            ? Long.parseLong(matcher.group(1))
            : Math.max(0, size - Long.parseLong(matcher.group(3)));
    long end =
        matcher.group(2) == null ? size : Math.min(size, Long.parseLong(matcher.group(2)) + 1);
    if (start >= end) {
      throw new S3Exception(416, "InvalidRange");
    }
    return new ByteRange(start, end);
  }

  private static Map<String, String> parseQuery(@Nullable String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : query == null ? new String[0] : query.split("&")) {
      String[] parts = parameter.split("=", 2);
      parameters.put(
          parts[0], parts.length == 1 ? "" : URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
    }
    return parameters;
  }

  private static void sendXml(HttpExchange exchange, int status, String xml) throws IOException {
    byte[] body = xml.getBytes(StandardCharsets.UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "application/xml");
    exchange.sendResponseHeaders(status, isHead(exchange) ? -1 : body.length);
    if (!isHead(exchange)) {
      exchange.getResponseBody().write(body);
    }
  }

  private static boolean isHead(HttpExchange exchange) {
    return exchange.getRequestMethod().equals("HEAD");
  }
}
