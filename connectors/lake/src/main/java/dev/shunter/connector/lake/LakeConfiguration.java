package dev.shunter.connector.lake;

import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a lake backend.
 *
 * @param location a directory, or {@code s3://bucket/prefix}
 * @param endpoint the URL of an S3-compatible server; Amazon S3 in {@code region} if omitted
 * @param accessKey requests are anonymous if omitted; credentials come from no other source
 * @param authorityFile PEM certificates to trust instead of the JVM's
 * @param tables what Parquet files cannot declare, by table name
 */
public record LakeConfiguration(
    URI location,
    @Nullable String endpoint,
    @Nullable String region,
    @Nullable String accessKey,
    @Nullable String secretKey,
    @Nullable String sessionToken,
    @Nullable Path authorityFile,
    Map<String, TableDeclaration> tables) {
  /**
   * What the configuration says about a table. The keys affect plans, never answers.
   *
   * @param path its directory or file, relative to the location
   * @param primaryKey the columns by which single rows are looked up
   * @param sortedBy the columns by which rows are clustered
   */
  public record TableDeclaration(
      @Nullable String path, List<String> primaryKey, List<String> sortedBy) {
    public TableDeclaration {
      if (path != null) {
        if (path.matches("/.*|.*//.*|(.*/)?\\.\\.(/.*)?|.*\\*.*")) {
          throw new IllegalArgumentException(
              "path must be a directory or a file inside location, relative to it, but is " + path);
        }
        path = path.replaceFirst("^\\.(/|$)", "").replaceFirst("/$", "");
      }
    }
  }

  public LakeConfiguration {
    boolean isS3 = "s3".equals(location.getScheme()) && location.getAuthority() != null;
    if (!isS3 && !"file".equals(location.getScheme())) {
      throw new IllegalArgumentException(
          "location must be a directory or s3://bucket/prefix, but is " + location);
    }
    if (!isS3 && (endpoint != null || accessKey != null)) {
      throw new IllegalArgumentException(
          "endpoint and access_key need an s3:// location, but location is " + location);
    }
    List<String> paths =
        tables.values().stream().map(TableDeclaration::path).filter(Objects::nonNull).toList();
    if (Set.copyOf(paths).size() < paths.size()) {
      throw new IllegalArgumentException(
          "two entries of tables have the same path; use a view for a second name");
    }
    if ((accessKey == null) != (secretKey == null)) {
      throw new IllegalArgumentException("access_key and secret_key must be set together");
    }
    if (endpoint != null && !endpoint.matches("https?://[^/?#@\\s]+/?")) {
      throw new IllegalArgumentException(
          "endpoint must have the form http[s]://host[:port], but is " + endpoint);
    }
  }

  Map<String, String> getDeclaredPaths() {
    Map<String, String> paths = new HashMap<>();
    tables.forEach((name, table) -> paths.compute(name, (_, _) -> table.path()));
    return paths;
  }

  boolean isS3() {
    return location.getScheme().equals("s3");
  }

  @Override
  public String toString() {
    return "LakeConfiguration[location=" + location + ", endpoint=" + endpoint + "]";
  }
}
