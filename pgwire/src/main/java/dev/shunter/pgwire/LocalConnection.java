package dev.shunter.pgwire;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;

/** The connection of a session that the server opens for one statement of its own. */
public final class LocalConnection implements ClientConnection {
  private static final long MEMORY_BYTE_LIMIT = 64 << 20;

  private final long arrivalNanos = System.nanoTime();
  private final int processId;
  private final Map<String, String> startupParameters;
  private final CancellationToken cancellation = new CancellationToken();
  private final StatementRegistry registry =
      new StatementRegistry(new MemoryBudget(MEMORY_BYTE_LIMIT).openAccount(""));

  public LocalConnection(int processId, Map<String, String> startupParameters) {
    this.processId = processId;
    this.startupParameters = startupParameters;
  }

  /** Runs and commits {@code text}, which returns no rows. */
  public void runCommand(Session session, String text) {
    try {
      session.beginMessage();
      session.prepareStatement(text, List.of()).execute(List.of(), cancellation);
      session.finishRequest();
    } catch (SqlException error) {
      session.handleError(error, text);
      throw error;
    }
  }

  @Override
  public Map<String, String> getStartupParameters() {
    return startupParameters;
  }

  @Override
  public int getProcessId() {
    return processId;
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public StatementRegistry getRegistry() {
    return registry;
  }

  @Override
  public void reportParameter(String name, String value) {}

  @Override
  public void sendWarning(SqlState state, String message) {}

  @Override
  public long getArrivalNanos() {
    return arrivalNanos;
  }

  @Override
  public void receiveCopy(CopyReader copy, BatchSink sink) {
    throw SqlException.createUnsupported("COPY without a client");
  }

  @Override
  public void cancelStatement() {
    terminate(Connection.createCancelError());
  }

  @Override
  public OptionalLong findRequestNumber(int secretKey) {
    return OptionalLong.empty();
  }

  @Override
  public void cancelRequest(long number) {}

  @Override
  public void terminate(SqlException reason) {
    cancellation.cancel(reason);
  }

  @Override
  public <T> T runCancellable(Function<CancellationToken, T> analysis) {
    return analysis.apply(cancellation);
  }
}
