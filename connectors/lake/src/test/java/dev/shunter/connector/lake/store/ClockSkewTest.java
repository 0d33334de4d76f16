package dev.shunter.connector.lake.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.URI;
import java.util.Map;
import org.apache.hc.core5.http.impl.bootstrap.HttpServer;
import org.apache.hc.core5.http.impl.bootstrap.ServerBootstrap;
import org.apache.hc.core5.http.io.HttpRequestHandler;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

final class ClockSkewTest {
  @Test
  void signsWithTheTimeOfTheServerAfterARefusal() throws Exception {
    HttpRequestHandler handler =
        (request, response, _) -> {
          response.setHeader("Date", "Mon, 01 Jan 2001 12:00:00 GMT");
          if (!request.getHeader("X-Amz-Date").getValue().startsWith("20010101T12")) {
            response.setCode(403);
            response.setEntity(new StringEntity("<Code>RequestTimeTooSkewed</Code>", UTF_8));
          }
        };
    try (HttpServer server =
        ServerBootstrap.bootstrap()
            .setLocalAddress(InetAddress.getLoopbackAddress())
            .setRequestRouter((_, _) -> handler)
            .create()) {
      server.start();
      URI endpoint = URI.create("http://127.0.0.1:" + server.getLocalPort());
      try (S3Client client =
          new S3Client(
              "lake",
              new S3Options(
                  URI.create("s3://bucket"),
                  endpoint,
                  "us-east-1",
                  () -> AwsBasicCredentials.create("key", "secret"),
                  null))) {
        assertThat(
                client.sendGet("", Map.of(), Map.of(), ReadScope.createWithoutDeadline()).status())
            .isEqualTo(200);
      }
    }
  }
}
