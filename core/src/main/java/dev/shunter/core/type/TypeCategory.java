package dev.shunter.core.type;

/** PostgreSQL's type categories, which steer overload resolution and common types. */
public enum TypeCategory {
  BOOLEAN,
  NUMBER,
  STRING,
  DATETIME,
  TIMESPAN,
  ARRAY,
  RECORD,
  ENUM,
  NETWORK,
  RANGE,
  OTHER,
  INTERNAL,
  UNKNOWN;

  public static TypeCategory classify(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> BOOLEAN;
      case SMALLINT,
          INTEGER,
          BIGINT,
          REAL,
          DOUBLE,
          NUMERIC,
          MONEY,
          OID,
          REGCLASS,
          REGTYPE,
          REGPROC,
          REGNAMESPACE ->
          NUMBER;
      case TEXT, VARCHAR, BPCHAR, NAME, CITEXT -> STRING;
      case ENUM -> ENUM;
      case INET, CIDR -> NETWORK;
      case INT4RANGE, INT8RANGE, NUMRANGE, DATERANGE, TSRANGE, TSTZRANGE -> RANGE;
      case CHAR -> INTERNAL;
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DATETIME;
      case INTERVAL -> TIMESPAN;
      case UUID, BYTEA, JSON, JSONB, OPAQUE -> OTHER;
      case ARRAY -> ARRAY;
      case RECORD -> RECORD;
      case UNKNOWN -> UNKNOWN;
    };
  }

  /** Tests whether {@code type} wins ties within its category. */
  public static boolean isPreferred(Type type) {
    return switch (type.kind()) {
      case BOOLEAN, DOUBLE, OID, TEXT, TIMESTAMPTZ, INTERVAL, INET -> true;
      default -> false;
    };
  }
}
