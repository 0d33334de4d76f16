package dev.shunter.sandbox.machine;

import com.sun.net.httpserver.HttpServer;
import dev.shunter.sandbox.support.Http;
import dev.shunter.sandbox.support.Json;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;

/** The HTTP endpoint that serves one machine's {@link MachineCounters}. */
public record MachineMonitor(String host, int port) {
  /** Takes the host and the port. */
  public static void main(String[] arguments) throws IOException {
    new MachineMonitor(arguments[0], Integer.parseInt(arguments[1])).startServer();
  }

  /** Listens on this machine, until the returned server is stopped. */
  public HttpServer startServer() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(host, port), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body = Json.MAPPER.writeValueAsBytes(MachineCounters.readCounters(host));
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    return server;
  }

  public MachineCounters fetchCounters() throws IOException, InterruptedException {
    return Json.MAPPER.readValue(
        Http.getText("http://" + host + ":" + port + "/"), MachineCounters.class);
  }
}
