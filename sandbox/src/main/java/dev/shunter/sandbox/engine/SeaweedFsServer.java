package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.Http;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;

/** SeaweedFS, the real S3 server of the lake. Objects are written through its filer. */
public final class SeaweedFsServer extends BackendServer implements LakeWriteSession.Bucket {
  /** Each component has an HTTP port and then a gRPC port. */
  private static final List<String> COMPONENTS = List.of("s3", "filer", "master", "volume");

  private static final int PUT_ATTEMPT_COUNT = 4;

  public SeaweedFsServer(ServerAddress address, DatasetSchema schema) {
    super(address, schema);
  }

  @Override
  public List<Integer> getPorts() {
    return listConsecutivePorts(2 * COMPONENTS.size());
  }

  @Override
  public void create(Dataset dataset) {
    start();
    Tasks.runStep("create the bucket", () -> Http.postText(formatObjectUrl(""), ""));
    addRows(dataset);
  }

  @Override
  public void start() {
    Path identityFile = address.directory().resolve("s3.json");
    Map<String, String> credentials =
        Map.of("accessKey", LakeLayout.ACCESS_KEY, "secretKey", LakeLayout.SECRET_KEY);
    Json.writeFile(
        identityFile,
        Map.of(
            "identities",
            List.of(
                Map.of(
                    "name",
                    "sandbox",
                    "credentials",
                    List.of(credentials),
                    "actions",
                    List.of("Admin", "Read", "Write", "List")))));
    List<String> portOptions = new ArrayList<>();
    for (String component : COMPONENTS) {
      portOptions.add("-" + component + ".port=" + getPort(component));
      portOptions.add("-" + component + ".port.grpc=" + (getPort(component) + 1));
    }
    process.launch(
        Commands.createCommand(
            EngineInstaller.createDefault().installSeaweedFs(),
            "-logtostderr=true",
            "server",
            "-dir=" + LocalFiles.createDirectories(address.directory().resolve("data")),
            "-ip=" + address.host(),
            "-ip.bind=" + address.host(),
            "-master.telemetry=false",
            "-master.peers=none",
            "-master.electionTimeout=1s",
            "-master.volumeSizeLimitMB=1024",
            "-volume.max=200",
            "-volume.minFreeSpace=0",
            "-volume.preStopSeconds=0",
            "-filer",
            "-s3",
            "-s3.port.iceberg=0",
            "-s3.config=" + identityFile,
            portOptions));
    process.waitUntilReady(
        () -> {
          // Reads and writes fail until the volume server has registered.
          if (!Http.getText(formatHttpUrl(getPort("master")) + "/dir/status")
              .contains(":" + getPort("volume"))) {
            throw new SandboxException("the volume server has not registered yet");
          }
          Http.getText(formatHttpUrl(getPort("filer")) + "/");
          new Socket(address.host(), address.port()).close();
        });
  }

  @Override
  public void addRows(Dataset rows) {
    LakeLayout.writeObjects(rows, address.directory(), this::putObject);
  }

  @Override
  public WriteSession openWriteSession() {
    return new LakeWriteSession(this);
  }

  @Override
  public Map<String, Object> createConnectorConfiguration(int port) {
    return LakeLayout.createConnectorConfiguration(schema, formatHttpUrl(port));
  }

  /** The orderly shutdown takes 15 s, and a kill loses no acknowledged write. */
  @Override
  public void stop() {
    process.kill();
    for (String component : COMPONENTS) {
      for (String suffix : List.of("-" + getPort(component), "-grpc-" + (getPort(component) + 1))) {
        FileUtils.deleteQuietly(new File("/tmp/seaweedfs-" + component + suffix + ".sock"));
      }
    }
  }

  /** Stores a file in the lake's bucket. Soon after a start, a write can fail transiently. */
  @Override
  public void putObject(String key, Path file) throws IOException, InterruptedException {
    for (int attempt = 1; attempt < PUT_ATTEMPT_COUNT; attempt++) {
      try {
        sendObject(key, file);
        return;
      } catch (IOException _) {
        Thread.sleep(Duration.ofSeconds(attempt));
      }
    }
    sendObject(key, file);
  }

  private void sendObject(String key, Path file) throws IOException, InterruptedException {
    // Without a content type, SeaweedFS compresses some chunks and inflates 4 MB per range read.
    Http.putBody(
        formatObjectUrl(key), "application/vnd.apache.parquet", BodyPublishers.ofFile(file));
  }

  @Override
  public List<String> listKeys(String directory) throws IOException, InterruptedException {
    return Http.getJson(formatObjectUrl(directory) + "?limit=100000")
        .findValuesAsText("FullPath")
        .stream()
        .map(path -> directory + path.substring(path.lastIndexOf('/') + 1))
        .toList();
  }

  @Override
  public void deleteObject(String key) throws IOException, InterruptedException {
    Http.deleteResource(formatObjectUrl(key));
  }

  @Override
  public String formatObjectUrl(String key) {
    return "%s/buckets/%s/%s"
        .formatted(formatHttpUrl(getPort("filer")), LakeLayout.BUCKET, key.replace("%", "%25"));
  }

  private int getPort(String component) {
    return address.port() + 2 * COMPONENTS.indexOf(component);
  }
}
