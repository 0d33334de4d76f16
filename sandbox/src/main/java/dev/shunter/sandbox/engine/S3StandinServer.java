package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.s3.S3StandinMain;
import dev.shunter.sandbox.support.Http;
import dev.shunter.sandbox.support.LocalFiles;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stand-in of the lake: Parquet files behind a small S3 server. */
public final class S3StandinServer extends StandinServer {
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
    return new LakeWriteSession(
        (key, file) ->
            Http.postBody(
                formatControlUrl("/write?" + LakeLayout.BUCKET + "/" + key),
                BodyPublishers.ofFile(file)));
  }

  @Override
  public Map<String, Object> createConnectorConfiguration(int port) {
    return LakeLayout.createConnectorConfiguration(schema, formatHttpUrl(port));
  }
}
