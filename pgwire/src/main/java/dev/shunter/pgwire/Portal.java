package dev.shunter.pgwire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound statement or a declared cursor, with the result once there is one. */
final class Portal {
  final @Nullable SharedStatement statement;
  final List<@Nullable Object> parameters;
  final FormatCodes resultFormats;
  final boolean isHoldable;
  boolean isCommitted;
  @Nullable Cursor cursor;
  String tag = "SELECT";
  boolean isStarted;
  long id;
  long reservedByteCount;

  Portal(
      @Nullable SharedStatement statement,
      List<@Nullable Object> parameters,
      FormatCodes resultFormats,
      boolean isHoldable) {
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
    this.isHoldable = isHoldable;
  }

  @Nullable List<ResultColumn> getColumns() {
    if (cursor != null) {
      return cursor.getColumns();
    }
    return statement == null ? null : statement.get().getColumns();
  }

  /** A Bind with one format code per column depends on the expected columns. */
  boolean hasProvisionalColumns() {
    return !isStarted
        && statement != null
        && !resultFormats.hasCodePerValue()
        && statement.get().hasProvisionalColumns();
  }

  String getText() {
    return statement == null ? "" : statement.get().getText();
  }

  /** Tests whether SQL commands can name this portal: it has a result, or has not run yet. */
  boolean isCursor() {
    return cursor != null || !isStarted;
  }

  /** Runs {@code onRelease} once the result is freed, which a suspended FETCH can delay. */
  void close(Runnable onRelease) {
    if (cursor == null) {
      onRelease.run();
    } else {
      cursor.close(onRelease);
    }
    if (statement != null) {
      statement.release();
    }
  }
}
