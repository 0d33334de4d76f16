package dev.shunter.tables.workspace;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import dev.shunter.configuration.WorkspaceConfiguration;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Objects below a prefix of an S3 bucket. */
final class S3FileStore implements FileStore {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private final S3Client client;
  private final String bucket;
  private final String prefix;

  S3FileStore(WorkspaceConfiguration configuration) {
    bucket = configuration.location().getAuthority();
    String path = CharMatcher.is('/').trimFrom(configuration.location().getPath());
    prefix = path.isEmpty() ? "" : path + "/";
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(configuration.region()))
            .credentialsProvider(createCredentials(configuration))
            // Not every S3-compatible server accepts the newer checksums.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .overrideConfiguration(options -> options.apiCallTimeout(CALL_TIMEOUT));
    if (configuration.endpoint() instanceof String endpoint) {
      builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
    }
    client = builder.build();
  }

  @Override
  @SuppressWarnings("deprecation") // S3 defines Content-MD5.
  public void writeFile(String name, byte[] content) throws IOException {
    String digest = Base64.getEncoder().encodeToString(Hashing.md5().hashBytes(content).asBytes());
    callStore(
        () ->
            client.putObject(
                request -> request.bucket(bucket).key(prefix + name).contentMD5(digest),
                RequestBody.fromBytes(content)));
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return callStore(
        () ->
            client
                .getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name))
                .asByteArrayUnsafe());
  }

  @Override
  public List<String> listFiles(String directory) throws IOException {
    return callStore(
        () ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(prefix + directory + "/"))
                .contents()
                .stream()
                .map(object -> object.key().substring(prefix.length()))
                .toList());
  }

  @Override
  public void deleteFile(String name) throws IOException {
    callStore(() -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  @Override
  public void close() {
    client.close();
  }

  private static AwsCredentialsProvider createCredentials(WorkspaceConfiguration configuration) {
    if (configuration.accessKey() instanceof String accessKey) {
      return StaticCredentialsProvider.create(
          AwsBasicCredentials.create(accessKey, configuration.secretKey()));
    }
    return configuration.awsCredentialChain()
        ? DefaultCredentialsProvider.builder().build()
        : AnonymousCredentialsProvider.create();
  }

  private static <T> T callStore(Supplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (SdkException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }
}
