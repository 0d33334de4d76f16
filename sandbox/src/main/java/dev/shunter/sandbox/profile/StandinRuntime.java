package dev.shunter.sandbox.profile;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** What every stand-in process has: a profile, workers, accounting and an HTTP control port. */
public final class StandinRuntime {
  public static final String PROFILE_FILE_NAME = "profile.json";

  private final Path profileFile;
  private final Accounting accounting = new Accounting();
  private final ThreadPoolExecutor workers;
  private volatile Profile profile;

  /** Reads the profile from the stand-in's directory. */
  public StandinRuntime(Path directory) {
    profileFile = directory.resolve(PROFILE_FILE_NAME);
    profile = Json.readFile(profileFile, Profile.class);
    // With an unbounded queue, the core size alone limits the threads.
    workers =
        new ThreadPoolExecutor(
            profile.workerCount(),
            Integer.MAX_VALUE,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("worker-", 1).factory());
  }

  public Profile getProfile() {
    return profile;
  }

  public Accounting getAccounting() {
    return accounting;
  }

  /** Returns the worker slots. They are platform threads, which may call native code. */
  public ThreadPoolExecutor getWorkers() {
    return workers;
  }

  /**
   * Starts the control port, which signals that the stand-in is ready.
   *
   * @param profileListener runs after the profile file was read again
   * @param rowLoader appends the rows of a directory of Parquet files
   * @param writeHandler commits the write in a request
   */
  public void startControlServer(
      InetSocketAddress address,
      Tasks.Action profileListener,
      Tasks.ElementAction<Path> rowLoader,
      Tasks.ElementAction<HttpExchange> writeHandler)
      throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server = HttpServer.create(address, 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            try {
              sendResponse(
                  exchange,
                  200,
                  Json.MAPPER.writeValueAsString(
                      handleRequest(exchange, profileListener, rowLoader, writeHandler)));
            } catch (Exception exception) {
              sendResponse(exchange, 500, exception.toString());
            }
          }
        });
    server.start();
  }

  private Object handleRequest(
      HttpExchange exchange,
      Tasks.Action profileListener,
      Tasks.ElementAction<Path> rowLoader,
      Tasks.ElementAction<HttpExchange> writeHandler)
      throws Exception {
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
    switch (request) {
      case "GET /activity" -> {
        return accounting.getActivity();
      }
      case "GET /statements" -> {
        String query = exchange.getRequestURI().getQuery();
        return accounting.getRecords(
            query == null ? 0 : Long.parseLong(query.replace("after=", "")));
      }
      case "GET /profile" -> {
        return profile;
      }
      case "POST /profile" -> {
        Json.writeFile(
            profileFile, Json.MAPPER.readValue(exchange.getRequestBody(), Profile.class));
        reloadProfile(profileListener);
      }
      case "POST /reload" -> reloadProfile(profileListener);
      case "POST /write" -> writeHandler.run(exchange);
      case "POST /rows" ->
          rowLoader.run(
              Path.of(
                  new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
      default -> throw new IllegalArgumentException("unknown request " + request);
    }
    return "done";
  }

  private synchronized void reloadProfile(Tasks.Action profileListener) throws Exception {
    profile = Json.readFile(profileFile, Profile.class);
    workers.setCorePoolSize(profile.workerCount());
    profileListener.run();
  }

  private static void sendResponse(HttpExchange exchange, int status, String text)
      throws IOException {
    byte[] body = text.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
