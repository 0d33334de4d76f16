package dev.shunter.server.console;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.shunter.core.error.SqlException;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.server.monitoring.NodeMetrics;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP port: health checks for everyone, metrics for users, the console for administrators. */
public final class ConsoleServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConsoleServer.class);
  private static final Pattern ASSET_PATH = Pattern.compile("/[a-z-]+\\.(html|css|js|svg)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  static {
    // The JDK's server reads its limits from system properties, and has none by default.
    // It refuses new sockets at its limit, so silent ones are closed soon, for health checks to
    // pass.
    System.setProperty("jdk.httpserver.maxConnections", "16384");
    System.setProperty("sun.net.httpserver.maxReqTime", "3");
    System.setProperty("sun.net.httpserver.clockTick", "500");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final NodeServices services;
  private final NodeMetrics metrics;
  private final Supplier<Optional<String>> auditFailure;
  private final ConsoleAccess access;
  private final ConsoleApi api;
  private final HttpServer server;
  private volatile boolean isAcceptingConnections;

  /** Starts to listen, with TLS if there is a {@code tlsContext}. */
  public ConsoleServer(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      NodeServices services,
      NodeMetrics metrics,
      Supplier<Optional<String>> auditFailure)
      throws IOException {
    this.auditFailure = auditFailure;
    this.services = services;
    this.metrics = metrics;
    access = new ConsoleAccess(services.accounts());
    api = new ConsoleApi(services, metrics);
    if (tlsContext == null) {
      server = HttpServer.create(address, 0);
    } else {
      HttpsServer tlsServer = HttpsServer.create(address, 0);
      tlsServer.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
      server = tlsServer;
    }
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  /** Sets whether the SQL port accepts connections, which readiness requires. */
  public void setAcceptingConnections(boolean isAccepting) {
    isAcceptingConnections = isAccepting;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response;
      try {
        response = createResponse(exchange);
      } catch (SqlException exception) {
        response = Response.createText(503, String.valueOf(exception.getMessage()));
      } catch (RuntimeException exception) {
        LOGGER.error("Console request failed", exception);
        response = Response.createText(500, "Internal error; see the server log.");
      }
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType() + "; charset=utf-8");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      byte[] body = response.encodeBody();
      boolean isHead = exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(response.status(), isHead ? -1 : body.length);
      if (!isHead) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  private Response createResponse(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    boolean isCancel = path.equals("/api/cancel");
    if (!exchange.getRequestMethod().matches(isCancel ? "POST" : "GET|HEAD")) {
      return Response.createText(
          405, isCancel ? "Only POST is supported." : "Only GET and HEAD are supported.");
    }
    if (path.equals("/health")) {
      return Response.createText(200, "alive");
    }
    if (path.equals("/ready")) {
      if (!isAcceptingConnections) {
        return Response.createText(503, "not ready: starting or draining");
      }
      if (auditFailure.get().isPresent()) {
        return Response.createText(503, "not ready: the audit log cannot be written");
      }
      return services.cluster().isReady()
          ? Response.createText(200, "ready")
          : Response.createText(503, "not ready");
    }
    boolean isMetrics = path.equals("/metrics");
    return access.handleRequest(
        exchange,
        !isMetrics,
        user ->
            isMetrics
                ? new Response(200, "text/plain; version=0.0.4", metrics.formatMetrics(user))
                : createConsoleResponse(exchange, path, isCancel));
  }

  private Response createConsoleResponse(HttpExchange exchange, String path, boolean isCancel)
      throws IOException {
    Map<String, String> parameters = parseParameters(exchange.getRequestURI().getRawQuery());
    Set<String> warnings = new HashSet<>();
    Consumer<String> warningListener =
        warning -> {
          if (warnings.add(warning)) {
            exchange.getResponseHeaders().add("Shunter-Warning", warning);
          }
        };
    if (isCancel) {
      // A page of another origin cannot set this header, though the browser adds the credentials.
      return exchange.getRequestHeaders().containsKey("Shunter-Console")
          ? api.cancelStatement(parameters, warningListener)
          : Response.createText(403, "The header Shunter-Console is required.");
    }
    Response response =
        path.startsWith("/api/")
            ? api.findResource(path.substring("/api/".length()), parameters, warningListener)
            : findAsset(path.equals("/") ? "/index.html" : path);
    return response != null ? response : Response.createText(404, "Not found.");
  }

  private static Map<String, String> parseParameters(@Nullable String rawQuery) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : Splitter.on('&').split(Strings.nullToEmpty(rawQuery))) {
      String[] parts = pair.split("=", 2);
      parameters.put(
          parts[0], parts.length < 2 ? "" : URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
    }
    return parameters;
  }

  private static @Nullable Response findAsset(String path) throws IOException {
    Matcher matcher = ASSET_PATH.matcher(path);
    if (!matcher.matches()) {
      return null;
    }
    try (InputStream input = ConsoleServer.class.getResourceAsStream("/console" + path)) {
      return input == null
          ? null
          : new Response(
              200,
              CONTENT_TYPES.getOrDefault(matcher.group(1), "text/plain"),
              new String(input.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
