package dev.shunter.connector.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.Files;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Commits one Iceberg table to local files, and serves it as {@code sales.rates} over REST. */
final class IcebergFixture extends BaseMetastoreTableOperations implements FileIO {
  private volatile String metadataLocation;

  HttpServer startCatalog(String token) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                boolean isAuthorized =
                    ("Bearer " + token)
                        .equals(exchange.getRequestHeaders().getFirst("Authorization"));
                URI uri = exchange.getRequestURI();
                int status = isAuthorized ? getStatus(uri) : 401;
                String body =
                    status == 200
                        ? formatResponse(uri)
                        : "{\"error\":{\"message\":\"refused\",\"type\":\"Error\",\"code\":%d}}"
                            .formatted(status);
                exchange.sendResponseHeaders(status, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
              }
            });
    server.start();
    return server;
  }

  /** The namespace {@code payroll} is forbidden, and namespaces cannot be nested. */
  private static int getStatus(URI uri) {
    if (uri.getPath().contains("payroll")) {
      return 403;
    }
    return uri.toString().contains("parent=") ? 400 : 200;
  }

  private String formatResponse(URI uri) {
    return switch (uri.getPath()) {
      case "/v1/config" -> "{\"defaults\":{},\"overrides\":{\"io-impl\":\"absent.FileIO\"}}";
      case "/v1/namespaces" -> "{\"namespaces\":[[\"payroll\"],[\"sales\"]]}";
      case "/v1/namespaces/sales/tables" ->
          "{\"identifiers\":[{\"namespace\":[\"sales\"],\"name\":\"rates\"}]}";
      default ->
          "{\"metadata-location\":\"%s\",\"metadata\":%s}"
              .formatted(
                  metadataLocation,
                  TableMetadataParser.toJson(TableMetadataParser.read(this, metadataLocation)));
    };
  }

  @Override
  protected void doRefresh() {
    refreshFromMetadataLocation(metadataLocation);
  }

  @Override
  protected void doCommit(TableMetadata base, TableMetadata metadata) {
    metadataLocation = writeNewMetadata(metadata, currentVersion() + 1);
  }

  @Override
  protected String tableName() {
    return "rates";
  }

  @Override
  public FileIO io() {
    return this;
  }

  @Override
  public InputFile newInputFile(String location) {
    return Files.localInput(location);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return Files.localOutput(location);
  }

  @Override
  public void deleteFile(String location) {
    new File(location).delete();
  }
}
