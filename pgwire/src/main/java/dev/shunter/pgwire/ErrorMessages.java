package dev.shunter.pgwire;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns exceptions into ErrorResponse and NoticeResponse messages. */
final class ErrorMessages {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErrorMessages.class);

  enum Severity {
    WARNING,
    ERROR,
    FATAL
  }

  private ErrorMessages() {}

  static SqlException convertToSqlException(Throwable failure) {
    return switch (failure) {
      case SqlException error -> error;
      case StackOverflowError _ ->
          new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
      default -> {
        // The exception's message may quote a backend's address or another user's value.
        LOGGER.error("Internal error", failure);
        yield new SqlException(
            SqlState.INTERNAL_ERROR,
            "internal error (" + failure.getClass().getSimpleName() + "); see the server log");
      }
    };
  }

  static void write(MessageWriter writer, Severity severity, SqlException error) {
    writer.begin(severity == Severity.WARNING ? 'N' : 'E');
    writeField(writer, 'S', severity.name());
    writeField(writer, 'V', severity.name());
    writeField(writer, 'C', error.getState().getCode());
    writeField(writer, 'M', String.valueOf(error.getMessage()));
    if (error.getDetail() instanceof String detail) {
      writeField(writer, 'D', detail);
    }
    if (error.getContext() instanceof String context && !context.isEmpty()) {
      writeField(writer, 'W', context);
    }
    String hint = error.getHint();
    if (hint != null) {
      writeField(writer, 'H', hint);
    }
    if (error.getPosition() > 0) {
      writeField(writer, 'P', Integer.toString(error.getPosition()));
    }
    if (error instanceof ResultTypeChangedException) {
      writeField(writer, 'R', "RevalidateCachedQuery");
    }
    writer.writeByte(0).end();
  }

  private static void writeField(MessageWriter writer, char code, String value) {
    writer.writeByte(code).writeString(value.replace('\0', ' '));
  }
}
