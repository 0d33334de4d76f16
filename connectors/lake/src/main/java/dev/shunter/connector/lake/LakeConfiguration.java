package dev.shunter.connector.lake;

import com.google.common.collect.Maps;
import dev.shunter.connector.lake.iceberg.IcebergCatalog;
import dev.shunter.connector.lake.store.S3Options;
import dev.shunter.connector.lake.table.DataPaths;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ByteSize;
import dev.shunter.core.type.DeclaredTypes;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.net.URI;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * The configuration of a lake backend.
 *
 * @param location a directory, or {@code s3://bucket/prefix}
 * @param endpoint the URL of an S3-compatible server; Amazon S3 in {@code region} if omitted
 * @param accessKey requests are anonymous without it or {@code awsCredentialChain}
 * @param awsCredentialChain whether the AWS SDK finds the credentials; not the default, which would
 *     send the machine's credentials to an endpoint that is configured as anonymous
 * @param authorityFile PEM certificates to trust instead of the JVM's
 * @param icebergAssumeCommitted whether the newest metadata file of a catalog's table is current
 *     without asking the catalog; off, since a failed commit leaves such a file. For copied tables,
 *     and catalogs without REST. See journal/lake-table-formats.md.
 * @param tablePerDirectory whether each directory is one table, whatever the names of its files;
 *     off, since repeated full exports would be added up. See journal/lake-table-rule.md.
 * @param copies whether planners may hold copies of the tables; true if omitted
 * @param copyMemory zero forbids copies; any other value has no effect
 * @param tables what Parquet files cannot declare, by table name
 */
public record LakeConfiguration(
    URI location,
    @Nullable String endpoint,
    @Nullable String region,
    @Nullable String accessKey,
    @Nullable String secretKey,
    @Nullable String sessionToken,
    boolean awsCredentialChain,
    @Nullable Path authorityFile,
    IcebergCatalog.@Nullable Options icebergCatalog,
    boolean icebergAssumeCommitted,
    boolean tablePerDirectory,
    @Nullable Boolean copies,
    @Nullable ByteSize copyMemory,
    Map<String, TableDeclaration> tables) {
  /**
   * What the configuration says about a table. The keys affect plans, never answers.
   *
   * @param path its directory or file, relative to the location
   * @param files patterns for the names of its files under {@code path}; if empty, it has all
   * @param format {@code parquet} reads the files as they are, even if they belong to a table
   *     format
   * @param primaryKey the columns by which single rows are looked up
   * @param sortedBy the columns by which rows are clustered
   * @param partitionedBy the columns that directories define; if omitted, those that a file lacks
   * @param columns all columns of a plain table; if empty, the union of those of its files
   */
  public record TableDeclaration(
      @Nullable String path,
      List<String> files,
      @Nullable String format,
      List<String> primaryKey,
      List<String> sortedBy,
      @Nullable List<String> partitionedBy,
      List<ColumnDeclaration> columns) {
    public TableDeclaration {
      if (columns.stream().map(ColumnDeclaration::name).distinct().count() < columns.size()) {
        throw new IllegalArgumentException("two entries of columns have the same name");
      }
      if (path == null && !files.isEmpty()) {
        throw new IllegalArgumentException("files needs a path, which is the files' directory");
      }
      if (format != null && (path == null || !format.equals("parquet"))) {
        throw new IllegalArgumentException(
            "format needs a path, and can only be parquet; Delta Lake and Iceberg tables need no format");
      }
      for (String pattern : files) {
        if (!pattern.matches("[^/|]+")) {
          throw new IllegalArgumentException(
              "an entry of files must be a pattern for a file's name, without / or |, but is \"%s\""
                  .formatted(pattern));
        }
      }
      if (path != null) {
        if (path.matches("/.*|.*//.*|(.*/)?\\.\\.(/.*)?|.*\\*.*")) {
          throw new IllegalArgumentException(
              "path must be a directory or a file inside location, relative to it, but is "
                  + path
                  + (path.contains("*") ? "; put patterns in files" : ""));
        }
        path = path.replaceFirst("^\\.(/|$)", "").replaceFirst("/$", "");
      }
    }

    private @Nullable String createPrefix() {
      return path == null || files.isEmpty() ? path : DataPaths.createPatternPrefix(path, files);
    }

    List<TableColumn> createColumns() {
      return columns.stream()
          .map(
              column ->
                  new TableColumn(column.name(), ColumnDeclaration.parseType(column.type()), true))
          .toList();
    }
  }

  /** A column with its SQL {@code type}, such as {@code numeric(12,2)} or {@code text[]}. */
  public record ColumnDeclaration(String name, String type) {
    private static final Set<TypeKind> SUPPORTED_KINDS =
        EnumSet.of(
            TypeKind.BOOLEAN,
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.REAL,
            TypeKind.DOUBLE,
            TypeKind.NUMERIC,
            TypeKind.TEXT,
            TypeKind.DATE,
            TypeKind.TIME,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.INTERVAL,
            TypeKind.UUID,
            TypeKind.BYTEA,
            TypeKind.JSON,
            TypeKind.JSONB);

    public ColumnDeclaration {
      Type _ = parseType(type);
    }

    private static Type parseType(String text) {
      return DeclaredTypes.parseType(text, SUPPORTED_KINDS);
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
        tables.values().stream()
            .map(TableDeclaration::createPrefix)
            .filter(Objects::nonNull)
            .toList();
    if (Set.copyOf(paths).size() < paths.size()) {
      throw new IllegalArgumentException(
          "two entries of tables have the same path; use a view for a second name");
    }
    if (awsCredentialChain && (!isS3 || accessKey != null)) {
      throw new IllegalArgumentException(
          "aws_credential_chain needs an s3:// location and no access_key");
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
    tables.forEach((name, table) -> paths.compute(name, (_, _) -> table.createPrefix()));
    return paths;
  }

  Set<String> getPlainParquetNames() {
    return Set.copyOf(Maps.filterValues(tables, table -> table.format() != null).keySet());
  }

  Map<String, List<String>> getDeclaredPartitionNames() {
    Map<String, List<String>> names = new HashMap<>();
    tables.forEach((name, table) -> names.compute(name, (_, _) -> table.partitionedBy()));
    return names;
  }

  boolean allowsCopies() {
    return !Objects.equals(copies, false) && (copyMemory == null || copyMemory.byteCount() > 0);
  }

  S3Options createS3Options() {
    AwsCredentialsProvider credentials = null;
    if (awsCredentialChain) {
      credentials = DefaultCredentialsProvider.builder().build();
    } else if (accessKey != null) {
      credentials =
          StaticCredentialsProvider.create(
              sessionToken == null
                  ? AwsBasicCredentials.create(accessKey, secretKey)
                  : AwsSessionCredentials.create(accessKey, secretKey, sessionToken));
    }
    String regionName = Objects.requireNonNullElse(region, "us-east-1");
    URI endpointUri =
        URI.create(
            Objects.requireNonNullElse(endpoint, "https://s3." + regionName + ".amazonaws.com"));
    return new S3Options(location, endpointUri, regionName, credentials, authorityFile);
  }

  boolean isS3() {
    return location.getScheme().equals("s3");
  }

  @Override
  public String toString() {
    return "LakeConfiguration[location=" + location + ", endpoint=" + endpoint + "]";
  }
}
