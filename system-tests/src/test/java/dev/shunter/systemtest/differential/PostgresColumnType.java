package dev.shunter.systemtest.differential;

import java.util.List;

/**
 * A PostgreSQL column type with awkward values.
 *
 * @param declaration the type in the backend's CREATE TABLE
 * @param exposedType the type that clients see
 * @param successorType an exposed type to which ALTER TABLE can cast every value
 */
record PostgresColumnType(
    String declaration, String exposedType, String successorType, List<String> values) {
  /** Defines the types that both the backend and the reference need. */
  static final String DEFINITIONS =
      """
      CREATE EXTENSION citext;
      CREATE TYPE priority AS ENUM ('low', 'medium', 'high', 'Z "x", y', '');
      CREATE DOMAIN rank AS priority;
      CREATE DOMAIN email AS citext;
      CREATE DOMAIN price AS numeric(8,2);
      CREATE DOMAIN title AS text COLLATE pg_c_utf8
      """;

  private static final String WORDS = "|a|A|a |b|B|Zürich|ZÜRICH|ß|é|_|10|9|\\|NULL|it's|🚚";
  private static final String LABELS = "low|medium|high|Z \"x\", y|";
  private static final String AMOUNTS = "0|9|1000|-0.01|999999.99|2.5";
  private static final String TIMES =
      "1970-01-01 00:00|2024-10-27 00:30|2024-10-27 01:30|2024-03-31 23:59:59.999999|1900-01-01 12:00|2018-11-04 02:59";

  static final List<PostgresColumnType> ALL =
      List.of(
          createType("smallint", "numeric", "0|1|-1|2|32767|-32768"),
          createType("integer", "bigint", "0|1|2|3|7|2147483647|-2147483648"),
          createType("bigint", "text", "0|1|2|9007199254740993|-9223372036854775808"),
          createType("numeric", "text", "0|1|1.5|-2.25|1e30|0.000000000000000000001|NaN"),
          createType("numeric(8,2)", "numeric(12,4)", AMOUNTS),
          createType("double precision", "text", "0|0.5|-2|1e300|NaN|Infinity"),
          createType("boolean", "integer", "true|false"),
          createType("text", "citext", WORDS),
          createType("varchar(8)", "text", WORDS),
          createType("char(7)", "text", WORDS),
          createType("citext", "text", WORDS),
          createType("priority", "text", LABELS),
          createType("money", "numeric", AMOUNTS),
          createType("inet", "text", "10.0.0.1|9.0.0.1|10.0.0.1/8|::1|::ffff:1.2.3.4|0.0.0.0/0"),
          createType("cidr", "inet", "10.0.0.0/8|9.0.0.1|10.1.0.0/16|2001:db8::/32"),
          createType(
              "uuid",
              "text",
              "00000000-0000-0000-0000-000000000001|ffffffff-0000-0000-8000-000000000000"),
          createType("date", "timestamp", "1970-01-01|2024-02-29|2018-11-04|1582-10-10|infinity"),
          createType("timestamp", "timestamptz", TIMES),
          createType("timestamptz", "timestamp", TIMES + "|-infinity"),
          createType("bytea", "text", "\\x|\\x00|\\xff|\\x7f00"),
          createType("jsonb", "text", "null|1|\"a\"|\"B\"|[1]|{\"a\": 2}"),
          createType("priority[]", "text[]", "{}|{low}|{high,low}|{medium,NULL}"),
          createType("citext[]", "text[]", "{}|{a}|{A}|{B,a}|{NULL}"),
          createType("inet[]", "text[]", "{}|{10.0.0.1}|{9.0.0.1/8,NULL}"),
          createAlias("price", "numeric(8,2)", AMOUNTS),
          createAlias("rank", "priority", LABELS),
          createAlias("rank[]", "priority[]", "{}|{low}|{high,low}"),
          createAlias("email", "citext", WORDS),
          createAlias("title", "text", WORDS),
          createAlias("text COLLATE pg_c_utf8", "text", WORDS),
          createAlias("citext COLLATE pg_c_utf8", "citext", WORDS));

  private static PostgresColumnType createType(String name, String successorType, String values) {
    return new PostgresColumnType(name, name, successorType, List.of(values.split("\\|", -1)));
  }

  private static PostgresColumnType createAlias(
      String declaration, String exposedType, String values) {
    return new PostgresColumnType(
        declaration, exposedType, "text", List.of(values.split("\\|", -1)));
  }
}
