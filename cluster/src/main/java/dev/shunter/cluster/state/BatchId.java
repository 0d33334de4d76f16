package dev.shunter.cluster.state;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies a batch in the whole history of a cluster.
 *
 * @param stream the origin's incarnation: random, so that a restored disk cannot repeat it
 * @param sequence from {@link #FIRST_RECORD_SEQUENCE}, the number of the batch's first record,
 *     which the others follow. Protocol format 1 has one lower number for all of a batch's records.
 */
public record BatchId(long stream, long sequence) {
  public static final long FIRST_RECORD_SEQUENCE = 1_000_000_000_000_000_000L;

  private static final Pattern RECORD_ID =
      Pattern.compile("([0-9a-f]{16})-(\\d{1,18})(-\\d{1,9})?");

  /** Returns the number of a record that {@link #formatRecordId} named. */
  public static BatchId parseRecordId(String recordId) {
    Matcher matcher = RECORD_ID.matcher(recordId);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("malformed observation id \"" + recordId + "\"");
    }
    long offset = matcher.group(3) == null ? FIRST_RECORD_SEQUENCE : 0;
    return new BatchId(
        HexFormat.fromHexDigitsToLong(matcher.group(1)), offset + Long.parseLong(matcher.group(2)));
  }

  /** Returns the number under which a {@link BatchSet} lists one of this batch's records. */
  public BatchId getRecordNumber(int recordIndex) {
    return sequence < FIRST_RECORD_SEQUENCE ? this : new BatchId(stream, sequence + recordIndex);
  }

  public String formatRecordId(int recordIndex) {
    String prefix = HexFormat.of().toHexDigits(stream) + "-";
    return sequence < FIRST_RECORD_SEQUENCE
        ? prefix + sequence + "-" + recordIndex
        : prefix + (sequence - FIRST_RECORD_SEQUENCE + recordIndex);
  }
}
