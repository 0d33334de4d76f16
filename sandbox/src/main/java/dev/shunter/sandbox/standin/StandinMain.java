package dev.shunter.sandbox.standin;

import dev.shunter.pgwire.PgServer;
import dev.shunter.pgwire.PgServerOptions;
import dev.shunter.sandbox.profile.StandinRuntime;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;

/** The process of a DuckDB stand-in. Takes its directory, the host and the port. */
public final class StandinMain {
  private StandinMain() {}

  public static void main(String[] arguments) throws IOException, SQLException {
    Path directory = Path.of(arguments[0]);
    int port = Integer.parseInt(arguments[2]);
    StandinRuntime runtime = new StandinRuntime(directory);
    StandinDatabase database = new StandinDatabase(directory);
    database.publishCapabilities(runtime.getProfile());
    StatementClassifier classifier = new StatementClassifier(database);
    PgServer.start(
        new PgServerOptions(new InetSocketAddress(arguments[1], port)),
        _ -> _ -> new StandinSession(database, classifier, runtime));
    runtime.startControlServer(
        new InetSocketAddress(arguments[1], port + 1),
        () -> database.publishCapabilities(runtime.getProfile()),
        database::addRows,
        request ->
            database.executeTransaction(
                new String(request.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
  }
}
