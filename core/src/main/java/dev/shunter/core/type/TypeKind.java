package dev.shunter.core.type;

import org.jspecify.annotations.Nullable;

/**
 * The built-in types. Each constant documents the class of its boxed values, which is the only
 * representation that crosses a module boundary outside a vector. SQL NULL is Java null.
 */
public enum TypeKind {
  /** {@code Boolean}. */
  BOOLEAN("boolean", "bool", 16, 1000, Storage.LONG),
  /** {@code Long}. */
  SMALLINT("smallint", "int2", 21, 1005, Storage.LONG),
  /** {@code Long}. */
  INTEGER("integer", "int4", 23, 1007, Storage.LONG),
  /** {@code Long}. */
  BIGINT("bigint", "int8", 20, 1016, Storage.LONG),
  /** {@code Double} that holds a float value exactly. */
  REAL("real", "float4", 700, 1021, Storage.DOUBLE),
  /** {@code Double}. */
  DOUBLE("double precision", "float8", 701, 1022, Storage.DOUBLE),
  /** {@code BigDecimal} whose scale, never negative, is PostgreSQL's display scale. */
  NUMERIC("numeric", "numeric", 1700, 1231, Storage.DECIMAL),
  /** {@code String}; ordered by code point. */
  TEXT("text", "text", 25, 1009, Storage.OBJECT),
  /** {@code String}. */
  VARCHAR("character varying", "varchar", 1043, 1015, Storage.OBJECT),
  /** {@code String} with its padding; comparisons ignore trailing spaces. */
  BPCHAR("character", "bpchar", 1042, 1014, Storage.OBJECT),
  /** {@code String}. */
  NAME("name", "name", 19, 1003, Storage.OBJECT),
  /** {@code String} of at most one character: the catalogs' single-byte type. */
  CHAR("\"char\"", "char", 18, 1002, Storage.OBJECT),
  /** {@code Long}: days since 1970-01-01. The extreme long values are the infinities. */
  DATE("date", "date", 1082, 1182, Storage.LONG),
  /** {@code Long}: microseconds since midnight. */
  TIME("time without time zone", "time", 1083, 1183, Storage.LONG),
  /** {@code Long}: microseconds since 1970-01-01. The extreme long values are the infinities. */
  TIMESTAMP("timestamp without time zone", "timestamp", 1114, 1115, Storage.LONG),
  /** {@code Long}: as {@link #TIMESTAMP}, in UTC. */
  TIMESTAMPTZ("timestamp with time zone", "timestamptz", 1184, 1185, Storage.LONG),
  /** {@link Interval}. */
  INTERVAL("interval", "interval", 1186, 1187, Storage.OBJECT),
  /** {@code java.util.UUID}. */
  UUID("uuid", "uuid", 2950, 2951, Storage.OBJECT),
  /** {@code byte[]}, never modified. */
  BYTEA("bytea", "bytea", 17, 1001, Storage.OBJECT),
  /** {@code String}: the text as written. */
  JSON("json", "json", 114, 199, Storage.OBJECT),
  /** {@code String}: the text that PostgreSQL prints for the value. */
  JSONB("jsonb", "jsonb", 3802, 3807, Storage.OBJECT),
  /** {@code String}; compared by its lower-case form. */
  CITEXT("citext", "citext", 25, 1009, Storage.OBJECT),
  /** {@code String}: the label; ordered by its position in {@link Type#getLabels}. */
  ENUM("anyenum", "anyenum", 25, 1009, Storage.OBJECT),
  /** {@code String}: the backend's text of a value that Shunter cannot compare. */
  OPAQUE("opaque", "opaque", 25, 1009, Storage.OBJECT),
  /** {@code String}: the text that PostgreSQL prints for the value. */
  INET("inet", "inet", 869, 1041, Storage.OBJECT),
  /** {@code String}: the text that PostgreSQL prints for the value. */
  CIDR("cidr", "cidr", 650, 651, Storage.OBJECT),
  /** {@code String}: the text that PostgreSQL prints for the value. */
  INT4RANGE("int4range", "int4range", 3904, 3905, Storage.OBJECT),
  /** {@code String}: the text that PostgreSQL prints for the value. */
  INT8RANGE("int8range", "int8range", 3926, 3927, Storage.OBJECT),
  /** {@code String}: the text that PostgreSQL prints for the value. */
  NUMRANGE("numrange", "numrange", 3906, 3907, Storage.OBJECT),
  /** {@code String}: the text that PostgreSQL prints for the value. */
  DATERANGE("daterange", "daterange", 3912, 3913, Storage.OBJECT),
  /** {@code String}: the text that PostgreSQL prints for the value. */
  TSRANGE("tsrange", "tsrange", 3908, 3909, Storage.OBJECT),
  /** {@code String}: the text that PostgreSQL prints for the value in UTC. */
  TSTZRANGE("tstzrange", "tstzrange", 3910, 3911, Storage.OBJECT),
  /** {@code Long}: cents. */
  MONEY("money", "money", 790, 791, Storage.LONG),
  /** {@code Long}. */
  OID("oid", "oid", 26, 1028, Storage.LONG),
  /** {@code Long}. */
  REGCLASS("regclass", "regclass", 2205, 2210, Storage.LONG),
  /** {@code Long}. */
  REGTYPE("regtype", "regtype", 2206, 2211, Storage.LONG),
  /** {@code Long}. */
  REGPROC("regproc", "regproc", 24, 1008, Storage.LONG),
  /** {@code Long}. */
  REGNAMESPACE("regnamespace", "regnamespace", 4089, 4090, Storage.LONG),
  /** {@code List<@Nullable Object>} of boxed elements: one dimension, lower bound 1. */
  ARRAY("anyarray", "anyarray", 2277, 0, Storage.OBJECT),
  /** {@code List<@Nullable Object>} of boxed fields. */
  RECORD("record", "record", 2249, 2287, Storage.OBJECT),
  /** {@code String}: a literal or parameter whose type the binder has not resolved yet. */
  UNKNOWN("unknown", "unknown", 705, 0, Storage.OBJECT);

  /** The vector representation of a type. */
  public enum Storage {
    /** Always a {@code LongVector}; booleans are 0 and 1. */
    LONG,
    /** Always a {@code DoubleVector}. */
    DOUBLE,
    /**
     * A {@code DecimalVector}, or an {@code ObjectVector} if scales differ or a value overflows.
     */
    DECIMAL,
    /** Always an {@code ObjectVector}. */
    OBJECT
  }

  private final String sqlName;
  private final String catalogName;
  private final int oid;
  private final int arrayOid;
  private final Storage storage;

  TypeKind(String sqlName, String catalogName, int oid, int arrayOid, Storage storage) {
    this.sqlName = sqlName;
    this.catalogName = catalogName;
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.storage = storage;
  }

  /** Returns the name used in error messages, such as {@code double precision}. */
  public String getSqlName() {
    return sqlName;
  }

  /** Returns the name in {@code pg_type}, such as {@code float8}. */
  public String getCatalogName() {
    return catalogName;
  }

  /** Tests whether backends define the kind's types, whose binary form is their text. */
  public boolean isSentAsText() {
    return this == CITEXT || this == ENUM || this == OPAQUE;
  }

  /** Tests whether the kind alone, without an element type or a definition, is a type. */
  public boolean isCompleteType() {
    return this != ARRAY && this != ENUM && this != OPAQUE;
  }

  /** Returns the kind of a range's bounds, or null if this is no range. */
  public @Nullable TypeKind findBoundKind() {
    return switch (this) {
      case INT4RANGE -> INTEGER;
      case INT8RANGE -> BIGINT;
      case NUMRANGE -> NUMERIC;
      case DATERANGE -> DATE;
      case TSRANGE -> TIMESTAMP;
      case TSTZRANGE -> TIMESTAMPTZ;
      default -> null;
    };
  }

  public boolean isRange() {
    return findBoundKind() != null;
  }

  public int getOid() {
    return oid;
  }

  public int getArrayOid() {
    return arrayOid;
  }

  public Storage getStorage() {
    return storage;
  }
}
