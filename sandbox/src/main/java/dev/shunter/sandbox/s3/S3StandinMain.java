package dev.shunter.sandbox.s3;

import com.sun.net.httpserver.HttpServer;
import dev.shunter.sandbox.profile.StandinRuntime;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** The process of the lake's stand-in. Takes its directory, the host and the port. */
public final class S3StandinMain {
  public static final String BUCKETS_DIRECTORY_NAME = "buckets";

  private static final int BACKLOG = 1024;

  private S3StandinMain() {}

  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
    System.setProperty("sun.net.httpserver.idleInterval", "3600");
    Path directory = Path.of(arguments[0]);
    int port = Integer.parseInt(arguments[2]);
    StandinRuntime runtime = new StandinRuntime(directory);
    HttpServer server = HttpServer.create(new InetSocketAddress(arguments[1], port), BACKLOG);
    server.setExecutor(runtime.getWorkers());
    server.createContext("/", new S3Handler(directory.resolve(BUCKETS_DIRECTORY_NAME), runtime));
    server.start();
    runtime.startControlServer(
        new InetSocketAddress(arguments[1], port + 1),
        () -> {},
        _ -> {
          throw new UnsupportedOperationException(
              "the lake grows by files in its bucket directory");
        },
        request ->
            new Bucket(directory.resolve(BUCKETS_DIRECTORY_NAME))
                .putObject(request.getRequestURI().getQuery(), request.getRequestBody()));
  }
}
