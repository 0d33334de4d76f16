package dev.shunter.segments.file;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** A file of a copy cannot be read. The backend still has its rows, so no client sees this. */
public final class DamagedFileException extends SqlException {
  DamagedFileException(String reason, @Nullable Throwable cause) {
    super(SqlState.DATA_CORRUPTED, "could not read a file of a copy: " + reason, cause);
  }
}
