package dev.shunter.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResultWriterTest {
  private static final List<ResultColumn> COLUMNS = List.of(new ResultColumn("n", Type.BIGINT));

  /** Long values exceed the buffer of a batch that is encoded ahead, and the last has no LATIN1. */
  @Test
  void sendsTheRowsOfALargeResultInOrderUpToAnError() throws IOException {
    List<ResultColumn> columns = List.of(new ResultColumn("t", Type.TEXT));
    List<String> expectedValues =
        IntStream.range(0, 50_000)
            .mapToObj(row -> row + " ".repeat(row / 10_000 == 3 ? 400 : 0))
            .toList();
    ScriptedSession session = new ScriptedSession(new ScriptedSession.Probe());
    BatchSource source =
        session.createSource(
            columns,
            Stream.concat(expectedValues.stream(), Stream.of("\u20ac"))
                .map(List::<Object>of)
                .toList());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    MessageWriter messages = new MessageWriter();
    messages.setOutput(output);
    messages.setEncoding(ClientEncoding.LATIN1);
    ResultWriter writer = new ResultWriter(messages, session, System::nanoTime);

    assertThatThrownBy(
            () ->
                writer.writeRows(
                    columns, source.readBatches(), FormatCodes.TEXT, new CancellationToken()))
        .hasMessageContaining("no equivalent");
    messages.begin('E').end();
    messages.flush();
    List<String> values = new ArrayList<>();
    ByteBuffer sent = ByteBuffer.wrap(output.toByteArray());
    while (sent.get() == 'D') {
      byte[] value =
          new byte[sent.position(sent.position() + Integer.BYTES + Short.BYTES).getInt()];
      sent.get(value);
      values.add(new String(value, StandardCharsets.ISO_8859_1));
    }
    assertThat(values).isEqualTo(expectedValues);
  }

  /** ADM48. The read of the second batch polls its meter, as one that waits for a disk does. */
  @Test
  void cancelsAWaitingReadAndKeepsTheCursorsRows() {
    ScriptedSession session = new ScriptedSession(new ScriptedSession.Probe());
    List<Batch> batches = new ArrayList<>();
    session
        .createSource(COLUMNS, LongStream.range(0, 9000).mapToObj(List::<Object>of).toList())
        .readBatches()
        .forEachRemaining(batches::add);
    CancellationToken cancellation = new CancellationToken();
    SqlException reason = SqlException.createStatementTimeout();
    BatchSource source =
        new BatchSource() {
          @Override
          public long getRowCount() {
            return 9000;
          }

          @Override
          public Iterator<Batch> readBatches() {
            return IntStream.range(0, batches.size()).mapToObj(this::readBatch).iterator();
          }

          private Batch readBatch(int index) {
            if (index == 1) {
              cancellation.cancel(reason);
              WorkMeter.getCurrent().throwIfCancelled();
            }
            return batches.get(index);
          }

          @Override
          public void close() {}
        };
    Cursor cursor = new Cursor(COLUMNS, source, false);
    cursor.setPosition(Batch.TARGET_ROW_COUNT);
    ResultWriter writer = new ResultWriter(new MessageWriter(), session, System::nanoTime);

    assertThatThrownBy(
            () ->
                writer.writeRows(
                    COLUMNS, cursor.fetchForward(1).readBatches(), FormatCodes.TEXT, cancellation))
        .isSameAs(reason);
    assertThat(cursor.fetchForward(1).readBatches().next().getColumn(0).getValue(0))
        .isEqualTo(Batch.TARGET_ROW_COUNT + 1L);
  }
}
