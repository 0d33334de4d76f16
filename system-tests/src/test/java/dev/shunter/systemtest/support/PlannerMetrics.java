package dev.shunter.systemtest.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxSecrets;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.Base64;

/** Reads the Prometheus metrics of a sandbox's first planner. */
public final class PlannerMetrics {
  private PlannerMetrics() {}

  /** Returns the number of reruns after {@code backend} rejected a statement. */
  public static double fetchRejectionCount(Sandbox sandbox, String backend) throws IOException {
    URLConnection request =
        URI.create(sandbox.getCluster().planners().getFirst().consoleUrl())
            .resolve("/metrics")
            .toURL()
            .openConnection();
    String credentials = SandboxSecrets.ADMINISTRATOR + ":" + sandbox.getSecrets().readPassword();
    request.setRequestProperty(
        "Authorization",
        "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    String series = "shunter_backend_retries_total{backend=\"" + backend + "\",cause=\"rejection\"";
    try (InputStream body = request.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(series))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }
}
