package dev.shunter.connector.lake.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.TlsTrust;
import dev.shunter.core.error.SqlException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.IdleConnectionEvictor;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.utils.IoUtils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Sends signed, path-style GET requests to one bucket. It follows no redirect. */
final class S3Client implements AutoCloseable {
  private static final int MAXIMUM_ATTEMPT_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Timeout CONNECT_TIMEOUT = Timeout.ofSeconds(2);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);
  private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();

  record Response(int status, @Nullable String entityTag, byte[] body) {
    boolean isClockSkewed() {
      return status == HttpStatus.SC_FORBIDDEN
          && new String(body, StandardCharsets.UTF_8).contains("RequestTimeTooSkewed");
    }
  }

  private record Resource(
      String key,
      Map<String, String> parameters,
      @Nullable AwsCredentialsIdentity identity,
      Duration clockOffset) {}

  private record SignedRequest(URI uri, Map<String, List<String>> headers) {}

  private record PendingRequest(HttpGet request, ReadScope scope, AtomicBoolean isDropped) {
    void cancelAsDropped() {
      isDropped.set(true);
      request.cancel();
    }
  }

  /** A signature covers neither Range nor If-Match, and S3 accepts it for 15 minutes. */
  private final Cache<Resource, SignedRequest> signedRequests =
      Caffeine.newBuilder()
          .maximumSize(10_000)
          .expireAfterWrite(Duration.ofMinutes(1))
          .executor(Runnable::run)
          .build();

  /** The server's time less this machine's, once the server has refused a signature's time. */
  private volatile Duration clockOffset = Duration.ZERO;

  private volatile long lastResponseNanos = System.nanoTime();

  /** The requests that have no response header yet and can be repeated. */
  private final Set<PendingRequest> pendingRequests = ConcurrentHashMap.newKeySet();

  private final String backendName;
  private final String region;
  private final SdkHttpRequest bucketRequest;
  private final @Nullable AwsCredentialsProvider credentials;
  private final PoolingHttpClientConnectionManager connections;
  private final CloseableHttpClient client;
  private final IdleConnectionEvictor evictor;

  S3Client(String backendName, S3Options options) {
    this.backendName = backendName;
    region = options.region();
    bucketRequest =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.GET)
            .uri(options.endpoint().resolve("/" + options.location().getAuthority()))
            .build();
    credentials = options.credentials();
    PoolingHttpClientConnectionManagerBuilder pool =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setMaxConnPerRoute(Integer.MAX_VALUE)
            .setMaxConnTotal(Integer.MAX_VALUE)
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(CONNECT_TIMEOUT)
                    .setValidateAfterInactivity(TimeValue.NEG_ONE_MILLISECOND)
                    .build());
    if (options.authorityFile() != null) {
      pool.setTlsSocketStrategy(
          new DefaultClientTlsStrategy(TlsTrust.createContext(options.authorityFile())));
    }
    connections = pool.build();
    // The minimal client has no retries, redirects, cookies or compression.
    client = HttpClients.createMinimal(connections);
    evictor = new IdleConnectionEvictor(connections, TimeValue.ofSeconds(15));
    evictor.start();
  }

  /**
   * Gets an object, or the bucket if {@code key} is empty. Retries lost connections, 429, 5xx and
   * clock skew. One restart by {@link #replaceDroppedConnections} is allowed, and counts as no
   * attempt.
   */
  Response sendGet(
      String key, Map<String, String> parameters, Map<String, String> headers, ReadScope scope) {
    int attempt = 1;
    boolean isRestarted = false;
    while (true) {
      SignedRequest signedRequest =
          signedRequests.get(
              new Resource(key, Map.copyOf(parameters), resolveIdentity(), clockOffset),
              this::signRequest);
      HttpGet request = new HttpGet(signedRequest.uri());
      signedRequest.headers().forEach((name, values) -> request.setHeader(name, values.getFirst()));
      headers.forEach(request::setHeader);
      long timeoutMillis =
          Math.min(
              SILENCE_TIMEOUT.toMillis(), Math.max(0, scope.getRemainingNanos()) / 1_000_000 + 2);
      request.setConfig(
          RequestConfig.custom().setResponseTimeout(timeoutMillis, TimeUnit.MILLISECONDS).build());
      PendingRequest pending = new PendingRequest(request, scope, new AtomicBoolean());
      if (!isRestarted) {
        pendingRequests.add(pending);
      }
      try {
        Response response = scope.runAbortable(request::cancel, () -> executeRequest(pending));
        if (response.status() < HttpStatus.SC_REDIRECTION) {
          lastResponseNanos = System.nanoTime();
        }
        boolean isTransient =
            response.isClockSkewed()
                || response.status() == HttpStatus.SC_TOO_MANY_REQUESTS
                || response.status() >= HttpStatus.SC_SERVER_ERROR;
        if (!isTransient || attempt == MAXIMUM_ATTEMPT_COUNT) {
          return response;
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos() * attempt);
      } catch (UncheckedIOException e) {
        if (pending.isDropped.get()) {
          isRestarted = true;
          continue;
        }
        // The idle connections probably ended with this one.
        connections.closeIdle(TimeValue.ZERO_MILLISECONDS);
        if (attempt == MAXIMUM_ATTEMPT_COUNT || e.getCause() instanceof InterruptedIOException) {
          throw new BackendUnavailableException(backendName, String.valueOf(e.getMessage()), e);
        }
      } catch (IllegalStateException e) {
        // HttpClient reports a cancellation in this way before it has sent the request.
        if (!pending.isDropped.get()) {
          throw e;
        }
        isRestarted = true;
        continue;
      } finally {
        pendingRequests.remove(pending);
      }
      attempt++;
    }
  }

  /**
   * Closes the idle connections, and repeats a silent listing of {@code scope} on a new one. If
   * that is answered before {@code scope} ends, a firewall has probably dropped the older
   * connections, so the requests of other scopes that still wait on them are repeated too.
   */
  void replaceDroppedConnections(Map<String, String> listParameters, ReadScope scope) {
    connections.closeIdle(TimeValue.ZERO_MILLISECONDS);
    List<PendingRequest> olderRequests =
        pendingRequests.stream().filter(pending -> !pending.scope.equals(scope)).toList();
    try {
      if (sendGet("", listParameters, Map.of(), scope).status() == HttpStatus.SC_OK) {
        olderRequests.stream()
            .filter(pendingRequests::contains)
            .forEach(PendingRequest::cancelAsDropped);
      }
    } catch (SqlException | IllegalStateException _) {
      // The silent listing reports the state of the store, or this client is closed.
    }
  }

  long getLastResponseNanos() {
    return lastResponseNanos;
  }

  @Override
  public void close() {
    IoUtils.closeIfCloseable(credentials, null);
    evictor.shutdown();
    client.close(CloseMode.IMMEDIATE);
  }

  private Response executeRequest(PendingRequest pending) {
    try {
      return client.execute(
          pending.request,
          response -> {
            pendingRequests.remove(pending);
            return readResponse(response);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private Response readResponse(ClassicHttpResponse response) throws IOException {
    HttpEntity entity = response.getEntity();
    byte[] body =
        new byte[entity == null ? 0 : Math.toIntExact(Math.max(0, entity.getContentLength()))];
    if (entity != null) {
      try (InputStream content = entity.getContent()) {
        if (entity.getContentLength() < 0) {
          body = content.readAllBytes();
        } else if (content.readNBytes(body, 0, body.length) < body.length) {
          throw new EOFException("the response ended before its " + body.length + " bytes");
        }
      }
    }
    Header entityTag = response.getFirstHeader("ETag");
    Response result =
        new Response(response.getCode(), entityTag == null ? null : entityTag.getValue(), body);
    if (result.isClockSkewed()
        && DateUtils.parseStandardDate(response, "Date") instanceof Instant serverTime) {
      clockOffset = Duration.between(Instant.now(), serverTime);
    }
    return result;
  }

  private SignedRequest signRequest(Resource resource) {
    String key = resource.key();
    SdkHttpRequest.Builder builder = bucketRequest.toBuilder();
    if (!key.isEmpty()) {
      builder.encodedPath(
          bucketRequest.encodedPath() + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key));
    }
    new TreeMap<>(resource.parameters()).forEach(builder::putRawQueryParameter);
    SdkHttpRequest request = builder.build();
    AwsCredentialsIdentity identity = resource.identity();
    SdkHttpRequest signed =
        identity == null
            ? request
            : SIGNER
                .sign(
                    signing ->
                        signing
                            .identity(identity)
                            .putProperty(
                                HttpSigner.SIGNING_CLOCK,
                                Clock.offset(Clock.systemUTC(), resource.clockOffset()))
                            .request(request)
                            .putProperty(AwsV4FamilyHttpSigner.SERVICE_SIGNING_NAME, "s3")
                            .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                            .putProperty(AwsV4FamilyHttpSigner.DOUBLE_URL_ENCODE, false)
                            .putProperty(AwsV4FamilyHttpSigner.NORMALIZE_PATH, false))
                .request();
    return new SignedRequest(signed.getUri(), signed.headers());
  }

  /** The provider caches credentials, and renews them before they expire. */
  private @Nullable AwsCredentialsIdentity resolveIdentity() {
    try {
      return credentials == null ? null : credentials.resolveCredentials();
    } catch (SdkException e) {
      throw new BackendUnavailableException(
          backendName, "no AWS credentials: " + e.getMessage(), e);
    }
  }
}
