package dev.shunter.configuration;

import dev.shunter.core.connector.ByteSize;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The {@code workspace} section: where saved tables have their files.
 *
 * @param location a directory that all planners share, or {@code s3://bucket/prefix}
 * @param endpoint the URL of an S3-compatible server; Amazon S3 in {@code region} if omitted
 * @param accessKey requests are anonymous without it or {@code awsCredentialChain}
 * @param userSize the limit of the files of the tables that one user owns
 */
public record WorkspaceConfiguration(
    URI location,
    @Nullable String endpoint,
    @Default("us-east-1") String region,
    @Nullable String accessKey,
    @Nullable String secretKey,
    boolean awsCredentialChain,
    @Default("10GB") ByteSize userSize) {
  /** The file that an operator creates in a directory, which proves that its volume is mounted. */
  public static final String MARKER_NAME = ".shunter-workspace";

  public WorkspaceConfiguration {
    boolean isS3 = "s3".equals(location.getScheme()) && location.getAuthority() != null;
    if (!isS3 && !"file".equals(location.getScheme())) {
      throw new IllegalArgumentException("location must be a directory or s3://bucket/prefix");
    }
    if ((accessKey == null) != (secretKey == null)) {
      throw new IllegalArgumentException("access_key and secret_key must be given together");
    }
    if (accessKey != null && awsCredentialChain) {
      throw new IllegalArgumentException("aws_credential_chain excludes access_key");
    }
    if (endpoint != null && !endpoint.matches("https?://[^/\\s]+/?")) {
      throw new IllegalArgumentException("endpoint must have the form https://host:port");
    }
  }

  @Override
  public String toString() {
    return "WorkspaceConfiguration[location=" + location + "]";
  }
}
