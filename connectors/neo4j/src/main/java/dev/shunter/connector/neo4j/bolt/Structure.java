package dev.shunter.connector.neo4j.bolt;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A PackStream structure: a Bolt message, or a value such as a date. */
public record Structure(int tag, List<@Nullable Object> fields) {
  /** Days since 1970. */
  public static final int DATE = 'D';

  /** Nanoseconds since midnight. */
  public static final int LOCAL_TIME = 't';

  /** Nanoseconds since local midnight, and the offset in seconds. */
  public static final int ZONED_TIME = 'T';

  /** Seconds since 1970, and nanoseconds. */
  public static final int LOCAL_DATE_TIME = 'd';

  /** Seconds since 1970 in UTC, nanoseconds, and the offset. */
  public static final int OFFSET_DATE_TIME = 'I';

  /** Seconds since 1970 in UTC, nanoseconds, and the zone's name. */
  public static final int ZONED_DATE_TIME = 'i';

  /** Months, days, seconds and nanoseconds. */
  public static final int DURATION = 'E';

  /** The reference system, and the coordinates. */
  public static final int POINT_2D = 'X';

  public static final int POINT_3D = 'Y';

  /** The id, the labels and the properties. */
  public static final int NODE = 'N';

  /** The id, the ids of both nodes, the type and the properties. */
  public static final int RELATIONSHIP = 'R';

  /** The id, the type and the properties. */
  public static final int UNBOUND_RELATIONSHIP = 'r';

  /** The nodes, the unbound relationships, and indexes into both lists. */
  public static final int PATH = 'P';

  public static Structure create(int tag, Object... fields) {
    return new Structure(tag, Arrays.asList(fields));
  }

  public long getLong(int index) {
    return (Long) requireNonNull(fields.get(index));
  }
}
