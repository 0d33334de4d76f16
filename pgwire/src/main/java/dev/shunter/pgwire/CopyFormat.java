package dev.shunter.pgwire;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The options of COPY.
 *
 * @param delimiter an ASCII character, as are {@code quote} and {@code escape}
 * @param quotedColumns the indexes of the columns of FORCE_QUOTE
 * @param encoding null for the client's encoding
 */
public record CopyFormat(
    Kind kind,
    boolean hasHeader,
    char delimiter,
    String nullText,
    char quote,
    char escape,
    Set<Integer> quotedColumns,
    @Nullable ClientEncoding encoding) {
  /** The value of the FORMAT option. */
  public enum Kind {
    TEXT,
    CSV,
    BINARY
  }
}
