package dev.shunter.connector.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunter.core.connector.Connector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The AWS SDK's credential chain, confined to a process that the test defines. */
final class CredentialChainTest {
  private static final Duration LIFETIME = Duration.ofMillis(500);

  @TempDir Path directory;

  @Test
  void signsWithRenewedCredentials() throws Exception {
    Path output = directory.resolve("_credentials.json");
    Path profile =
        Files.writeString(
            directory.resolve("_profile"), "[default]\ncredential_process = cat " + output);
    Map<String, String> properties =
        Map.of(
            "aws.disableEc2Metadata",
            "true",
            "aws.profile",
            "default",
            "aws.configFile",
            profile.toString(),
            "aws.sharedCredentialsFile",
            profile.toString());
    System.getProperties().putAll(properties);
    try (MockS3Server server = new MockS3Server(directory);
        Connector connector = server.openConnector(Map.of("awsCredentialChain", true))) {
      assertThatThrownBy(connector::checkHealth).hasMessageContaining("no AWS credentials");
      for (String accessKey : List.of("first", "second")) {
        new ObjectMapper()
            .writeValue(
                output.toFile(),
                Map.of(
                    "Version",
                    1,
                    "AccessKeyId",
                    accessKey,
                    "SecretAccessKey",
                    "secret",
                    "SessionToken",
                    "token",
                    "Expiration",
                    Instant.now().plus(LIFETIME).toString()));
        connector.checkHealth();
        assertThat(server.getLastAuthorization()).contains("Credential=" + accessKey);
        Thread.sleep(LIFETIME);
      }
    } finally {
      properties.keySet().forEach(System::clearProperty);
    }
  }
}
