package dev.shunter.pgwire;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.core.vector.BatchWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * A session with a tiny command language: {@code series N}, {@code echo $1 ...}, {@code block},
 * {@code copy KIND}, {@code fail}, {@code crash}, and transaction control.
 */
final class ScriptedSession implements Session {
  /** What the sessions of one server share with the test. */
  static final class Probe {
    final BlockingQueue<CompletableFuture<SqlException>> blockedStatements =
        new LinkedBlockingQueue<>();
    final AtomicInteger openResourceCount = new AtomicInteger();
  }

  private final Probe probe;
  private TransactionStatus status = TransactionStatus.IDLE;

  ScriptedSession(Probe probe) {
    this.probe = probe;
    probe.openResourceCount.incrementAndGet();
  }

  @Override
  public PreparedStatement prepareStatement(String text, List<Type> parameterTypes) {
    String[] words = text.trim().split(" +");
    List<ResultColumn> columns =
        switch (words[0]) {
          case "series" -> List.of(new ResultColumn("n", Type.BIGINT));
          case "echo" -> parameterTypes.stream().map(type -> new ResultColumn("v", type)).toList();
          default -> null;
        };
    probe.openResourceCount.incrementAndGet();
    return new PreparedStatement() {
      @Override
      public List<Type> getParameterTypes() {
        return parameterTypes;
      }

      @Override
      public List<ResultColumn> getColumns() {
        return columns;
      }

      @Override
      public StatementResult execute(List<Object> parameters, CancellationToken cancellation) {
        return executeCommand(words, columns, parameters, cancellation);
      }

      @Override
      public void close() {
        probe.openResourceCount.decrementAndGet();
      }
    };
  }

  private StatementResult executeCommand(
      String[] words, List<ResultColumn> columns, List<Object> values, CancellationToken token) {
    switch (words[0]) {
      case "series" -> {
        if (words.length != 2 || !words[1].matches("[0-9]{1,6}")) {
          throw new SqlException(SqlState.SYNTAX_ERROR, "expected a row count");
        }
        List<List<Object>> rows =
            LongStream.rangeClosed(1, Long.parseLong(words[1])).mapToObj(List::<Object>of).toList();
        return new StatementResult.Rows(columns, createSource(columns, rows));
      }
      case "echo" -> {
        return new StatementResult.Rows(columns, createSource(columns, List.of(values)));
      }
      case "copy" -> {
        return createCopyResult(words.length > 1 && words[1].equals("csv"));
      }
      case "block" -> {
        CompletableFuture<SqlException> reason = new CompletableFuture<>();
        token.addListener(reason::complete);
        probe.blockedStatements.add(reason);
        SqlException error = reason.join();
        if (error != null) {
          throw error;
        }
      }
      case "fail" -> throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
      case "crash" -> throw new IllegalStateException("confidential detail");
      case "BEGIN" -> status = TransactionStatus.IN_TRANSACTION;
      case "COMMIT", "ROLLBACK" -> status = TransactionStatus.IDLE;
      case "" -> {
        return new StatementResult.Empty();
      }
      default -> {}
    }
    return new StatementResult.Command(words[0]);
  }

  private StatementResult createCopyResult(boolean isCsv) {
    List<ResultColumn> columns =
        List.of(new ResultColumn("id", Type.BIGINT), new ResultColumn("a,b", Type.TEXT));
    List<List<Object>> rows =
        List.of(List.of(1L, "tab\t\\ \"é\"\n"), List.of(2L, ""), Arrays.asList(3L, null));
    CopyFormat format =
        isCsv
            ? new CopyFormat(CopyFormat.Kind.CSV, true, ',', "", '"', '"', Set.of(), null)
            : new CopyFormat(CopyFormat.Kind.TEXT, false, '\t', "\\N", '"', '"', Set.of(), null);
    return new StatementResult.CopyOut(columns, createSource(columns, rows), format);
  }

  BatchSource createSource(List<ResultColumn> columns, List<List<Object>> rows) {
    List<Batch> batches = new ArrayList<>();
    BatchWriter writer =
        new BatchWriter(columns.stream().map(ResultColumn::type).toList(), batches::add);
    for (List<Object> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        writer.getColumn(column).appendValue(row.get(column));
      }
      writer.endRow();
    }
    writer.finish();
    probe.openResourceCount.incrementAndGet();
    return new BatchSource() {
      @Override
      public long getRowCount() {
        return rows.size();
      }

      @Override
      public Iterator<Batch> readBatches() {
        return batches.iterator();
      }

      @Override
      public void close() {
        probe.openResourceCount.decrementAndGet();
      }
    };
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return status;
  }

  @Override
  public void handleError(SqlException error, String statementText) {
    if (status == TransactionStatus.IN_TRANSACTION) {
      status = TransactionStatus.FAILED;
    }
  }

  @Override
  public void close() {
    probe.openResourceCount.decrementAndGet();
  }
}
