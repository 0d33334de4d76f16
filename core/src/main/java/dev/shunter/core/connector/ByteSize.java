package dev.shunter.core.connector;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An amount of memory or disk space. As in PostgreSQL, the units are powers of 1,024. */
public record ByteSize(long byteCount) {
  private static final Pattern FORMAT = Pattern.compile("(0|[1-9][0-9]{0,5}) *([KMGT])I?B");

  /** Parses a text such as {@code 512MB} or {@code 4GiB}. */
  public static ByteSize parse(String text) {
    Matcher matcher = FORMAT.matcher(text.toUpperCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected a size such as 512MB or 4GB");
    }
    int shift = 10 * ("KMGT".indexOf(matcher.group(2)) + 1);
    return new ByteSize(Long.parseLong(matcher.group(1)) << shift);
  }
}
