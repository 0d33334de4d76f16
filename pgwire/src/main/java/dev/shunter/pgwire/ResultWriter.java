package dev.shunter.pgwire;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the messages that carry a statement's result. */
final class ResultWriter {
  /** Lets a read that waits for a disk notice the statement's cancellation or timeout. */
  private final class ReadMeter extends WorkMeter {
    private final CancellationToken cancellation;

    ReadMeter(CancellationToken cancellation) {
      this.cancellation = cancellation;
    }

    <T> T runRead(Supplier<T> read) {
      return runAsCurrent(read);
    }

    @Override
    public void throwIfCancelled() {
      cancellation.throwIfCancelled();
      checkTimeout();
    }
  }

  private final MessageWriter writer;
  private final Session session;
  private final LongSupplier statementStartNanos;

  ResultWriter(MessageWriter writer, Session session, LongSupplier statementStartNanos) {
    this.statementStartNanos = statementStartNanos;
    this.writer = writer;
    this.session = session;
  }

  /** Writes a whole result as the simple protocol does, and closes its rows. */
  void writeResult(StatementResult result, CancellationToken cancellation) throws IOException {
    switch (result) {
      case StatementResult.Empty _ -> writer.begin('I').end();
      case StatementResult.Command(String tag) -> writer.begin('C').writeString(tag).end();
      case StatementResult.Rows(String tag, List<ResultColumn> columns, BatchSource rows) -> {
        try (rows) {
          FormatCodes formats =
              Cursor.isFromBinaryCursor(rows) ? FormatCodes.BINARY : FormatCodes.TEXT;
          writeRowDescription(columns, formats);
          writeCompletion(tag, writeRows(columns, rows.readBatches(), formats, cancellation));
        }
      }
      case StatementResult.CopyOut copy -> {
        try (BatchSource rows = copy.rows()) {
          CopyWriter copyWriter = new CopyWriter(writer, copy, session.getEvaluationContext());
          copyWriter.writeStart();
          long rowCount =
              writeEachRow(
                  rows.readBatches(),
                  new BatchSender(
                      writer,
                      copyWriter::writeRow,
                      target -> copyWriter.createContinuation(target)::writeRow),
                  cancellation);
          copyWriter.writeEnd();
          writeCompletion("COPY", rowCount);
        }
      }
    }
  }

  /** Writes RowDescription, or NoData if {@code columns} is null. */
  void writeRowDescription(@Nullable List<ResultColumn> columns, FormatCodes formats) {
    if (columns == null) {
      writer.begin('n').end();
      return;
    }
    formats.requireValueCount(columns.size(), "result column");
    writer.begin('T').writeInt16(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      Type type = columns.get(index).type();
      writer
          .writeString(columns.get(index).name())
          .writeInt32((int) columns.get(index).tableOid())
          .writeInt16(columns.get(index).columnNumber())
          .writeInt32(CatalogVectors.getOid(type))
          .writeInt16(Types.getLength(type))
          .writeInt32(Types.getTypeModifier(type))
          .writeInt16(formats.isBinary(index) ? 1 : 0);
    }
    writer.end();
  }

  /** Writes DataRow messages and returns their number. */
  long writeRows(
      List<ResultColumn> columns,
      Iterator<Batch> batches,
      FormatCodes formats,
      CancellationToken cancellation)
      throws IOException {
    formats.requireValueCount(columns.size(), "result column");
    ValueEncoder encoder =
        new ValueEncoder(columns, formats, session.getEvaluationContext(), writer.getEncoding());
    Function<MessageWriter, BatchSender.RowWriter> writerFactory =
        target ->
            (batch, row) -> {
              encoder.writeTuple(batch, row, target.begin('D').getBuffer());
              target.end();
            };
    return writeEachRow(
        batches, new BatchSender(writer, writerFactory.apply(writer), writerFactory), cancellation);
  }

  void writeCompletion(String tag, long rowCount) {
    boolean hasCount = tag.equals("SELECT") || tag.equals("FETCH") || tag.equals("COPY");
    writer.begin('C').writeString(hasCount ? tag + " " + rowCount : tag).end();
  }

  private long writeEachRow(
      Iterator<Batch> batches, BatchSender sender, CancellationToken cancellation)
      throws IOException {
    try (sender) {
      while (new ReadMeter(cancellation).runRead(batches::hasNext)) {
        cancellation.throwIfCancelled();
        if (sender.getRowCount() > 0) {
          checkTimeout();
        }
        sender.addBatch(new ReadMeter(cancellation).runRead(batches::next));
        if (sender.getRowCount() >= Batch.TARGET_ROW_COUNT) {
          // Virtual threads are not preempted: a large result must not occupy a carrier thread.
          Thread.yield();
        }
      }
      sender.sendAllPending();
      return sender.getRowCount();
    }
  }

  private void checkTimeout() {
    Duration timeout = session.getStatementTimeout();
    if (!timeout.isZero()
        && System.nanoTime() - statementStartNanos.getAsLong() > timeout.toNanos()) {
      throw SqlException.createStatementTimeout();
    }
  }
}
