package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.s3.S3StandinMain;
import dev.shunter.sandbox.support.Http;
import dev.shunter.sandbox.support.LocalFiles;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The stand-in of the lake: Parquet files behind a small S3 server. */
public final class S3StandinServer extends StandinServer implements LakeWriteSession.Bucket {
  private static final Pattern LISTED_KEY = Pattern.compile("<Key>([^<]*)</Key>");

  public S3StandinServer(ServerAddress address, DatasetSchema schema, @Nullable Long profileSeed) {
    super(address, schema, profileSeed, S3StandinMain.class);
  }

  /** Returns the directory of the bucket, in which files may be added while the server runs. */
  public Path getBucketDirectory() {
    return address
        .directory()
        .resolve(S3StandinMain.BUCKETS_DIRECTORY_NAME)
        .resolve(LakeLayout.BUCKET);
  }

  @Override
  public void create(Dataset dataset) {
    LocalFiles.createDirectories(getBucketDirectory());
    writeInitialProfile();
    addRows(dataset);
    start();
  }

  @Override
  public void addRows(Dataset rows) {
    LakeLayout.writeObjects(
        rows,
        address.directory(),
        (key, file) -> {
          Path target = getBucketDirectory().resolve(key);
          Files.createDirectories(target.getParent());
          Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
          LocalFiles.syncFile(target);
        });
  }

  @Override
  public WriteSession openWriteSession() {
    return new LakeWriteSession(this);
  }

  @Override
  public void putObject(String key, Path file) throws IOException, InterruptedException {
    Http.postBody(formatWriteUrl(key), BodyPublishers.ofFile(file));
  }

  @Override
  public void deleteObject(String key) throws IOException, InterruptedException {
    Http.postBody(formatWriteUrl(key), BodyPublishers.noBody());
  }

  @Override
  public List<String> listKeys(String directory) throws IOException, InterruptedException {
    return LISTED_KEY
        .matcher(
            Http.getText(
                formatObjectUrl(
                    "?list-type=2&delimiter=/&prefix="
                        + URLEncoder.encode(directory, StandardCharsets.UTF_8))))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  @Override
  public String formatObjectUrl(String key) {
    return formatHttpUrl(address.port()) + "/" + LakeLayout.BUCKET + "/" + key;
  }

  private String formatWriteUrl(String key) {
    return formatControlUrl("/write?" + LakeLayout.BUCKET + "/" + key);
  }

  @Override
  public Map<String, Object> createConnectorConfiguration(int port) {
    return LakeLayout.createConnectorConfiguration(schema, formatHttpUrl(port));
  }
}
