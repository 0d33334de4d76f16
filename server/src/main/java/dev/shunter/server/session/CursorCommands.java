package dev.shunter.server.session;

import dev.shunter.core.vector.BatchSource;
import dev.shunter.pgwire.Cursor;
import dev.shunter.pgwire.StatementRegistry;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sql.Statement;
import org.jspecify.annotations.Nullable;

/** FETCH, MOVE and CLOSE. Every cursor can scroll, because its result is complete. */
final class CursorCommands {
  private CursorCommands() {}

  static StatementResult fetchRows(
      StatementRegistry registry, Statement.Fetch fetch, StatementRecorder recorder) {
    Cursor cursor = registry.getCursor(fetch.name());
    long distanceLimit = cursor.getRowCount() + 1;
    long count = Math.clamp(fetch.count(), -distanceLimit, distanceLimit);
    long position = cursor.getPosition();
    BatchSource rows =
        switch (fetch.direction()) {
          case FORWARD -> count == 0 ? fetchRowAt(cursor, position) : cursor.fetchForward(count);
          case BACKWARD -> count == 0 ? fetchRowAt(cursor, position) : cursor.fetchBackward(count);
          case ABSOLUTE -> fetchRowAt(cursor, count < 0 ? distanceLimit + count : count);
          case RELATIVE -> fetchRowAt(cursor, position + count);
        };
    recorder.recordSuccessOrUndo(
        fetch.isMove() ? 0 : rows.getRowCount(),
        () -> {
          rows.close();
          cursor.setPosition(position);
        });
    if (!fetch.isMove()) {
      return new StatementResult.Rows("FETCH", cursor.getColumns(), rows);
    }
    try (rows) {
      return new StatementResult.Command("MOVE " + rows.getRowCount());
    }
  }

  static StatementResult closeCursor(
      StatementRegistry registry, @Nullable String name, StatementRecorder recorder) {
    if (name == null) {
      recorder.recordSuccess(0);
      registry.closeCursors();
      return new StatementResult.Command("CLOSE CURSOR ALL");
    }
    registry.requireCursor(name);
    recorder.recordSuccess(0);
    registry.closePortal(name);
    return new StatementResult.Command("CLOSE CURSOR");
  }

  private static BatchSource fetchRowAt(Cursor cursor, long position) {
    cursor.setPosition(position - 1);
    return cursor.fetchForward(position < 1 ? 0 : 1);
  }
}
