package dev.shunter.systemtest.differential;

import java.util.List;
import java.util.stream.Stream;

/**
 * A ClickHouse type of generated columns.
 *
 * @param referenceType the type that clients must see
 * @param textForm converts the value {@code #} to the input syntax of {@code referenceType}
 * @param keyForms the expressions of {@code #} that sort and partition keys use
 * @param values expressions that can be cast to the type
 */
record ClickHouseColumnType(
    String name,
    String referenceType,
    String textForm,
    List<String> keyForms,
    List<String> values) {
  private static final String TEXT = "toString(#)";
  private static final String TIME_KEYS =
      "#;toDate(#);toYYYYMM(#);toStartOfHour(#);toMonday(#);toStartOfDay(#)";
  private static final String DATE_KEYS = "#;toYYYYMM(#);toMonday(#);toStartOfMonth(#)";
  private static final String INSTANTS =
      "0;1;86399;1540090800;1550368799;1711846800;1729990799;1729990800;1730615400;1735689600;4294967295";

  static final List<ClickHouseColumnType> SCALARS =
      List.of(
          createType("Bool", "boolean", TEXT, "#", "true;false"),
          createInteger("Int8", "smallint", "-128;127;-1"),
          createInteger("UInt8", "smallint", "255"),
          createInteger("UInt16", "integer", "65535"),
          createInteger("Int32", "integer", "-2147483648;2147483647;-5"),
          createInteger("UInt32", "bigint", "4294967295"),
          createInteger(
              "Int64", "bigint", "'-9223372036854775807';'9223372036854775807';9007199254740993"),
          createInteger("UInt64", "numeric(20,0)", "18446744073709551615;9223372036854775808"),
          createInteger("Int128", "numeric(39,0)", "'-170141183460469231731687303715884105728';-1"),
          createInteger("UInt256", "numeric(78,0)", "-1"),
          createDecimal(9, 2, "'9999999.99';'-0.01';'2.75'"),
          createDecimal(18, 6, "'-999999999999.999999';'0.000001';'1.5'"),
          createDecimal(38, 0, "'200000000000000000000';'-99999999999999999999999999999999999999'"),
          createDecimal(50, 20, "'1.00000000000000000001';'-123456789012345678901234567890.5'"),
          createType("Float32", "real", TEXT, "#", "0;0.1;1.5;-2.5;nan;inf;-inf;16777217"),
          createType("Float64", "double precision", TEXT, "#", "0;0.1;1.5;-2.5;nan;inf;-inf;1e100"),
          createType(
              "String",
              "text",
              TEXT,
              "#;lower(#);substring(#, 1, 1)",
              "'';'a';'A';'a ';'ab';'50%';'É';'straße';'ΟΔΟΣ';'İ';'🚚';'x\\ny';'c\\\\d';'a b c'"),
          createType("FixedString(3)", "text", TEXT, "#", "'';'a';'ab';'abc';'é'"),
          createType(
              "UUID",
              "uuid",
              TEXT,
              "#",
              "'00000000-0000-0002-8000-000000000001';'00000000-0000-0001-9000-000000000002';'ffffffff-0000-0000-0000-000000000000'"),
          createType(
              "Enum8('low' = -1, 'it\\'s' = 2, 'high' = 5)",
              "store.enum8",
              TEXT,
              "#",
              "'low';'it\\'s';'high'"),
          createType("IPv4", "inet", TEXT, "#", "'0.0.0.0';'9.0.0.1';'10.0.0.1';'255.255.255.255'"),
          createType(
              "IPv6",
              "inet",
              TEXT,
              "#",
              "'::';'::1';'::ffff:9.0.0.1';'::1.2.3.4';'2001:db8:0:1:1:1:1:1';'fe80::1:0:0:0'"),
          createType(
              "Date",
              "date",
              TEXT,
              DATE_KEYS,
              "'1970-01-01';'2018-11-04';'2024-02-29';'2024-12-30';'2149-06-06'"),
          createType(
              "Date32",
              "date",
              TEXT,
              DATE_KEYS,
              "'1900-01-01';'1969-12-31';'1970-01-01';'2024-02-29';'2025-01-01';'2299-12-31'"),
          createInstant("DateTime", INSTANTS),
          createInstant("DateTime('America/Chicago')", INSTANTS),
          createInstant("DateTime('Asia/Tokyo')", INSTANTS),
          createInstant(
              "DateTime64(3, 'America/Chicago')",
              INSTANTS + ";-0.001;-2208900000;1709251199.999;10413700000"),
          createInstant(
              "DateTime64(6, 'UTC')", INSTANTS + ";-0.000001;-2208988800;10413791999.999999"),
          createInstant("DateTime64(9)", INSTANTS + ";-0.0000005;1709251199.999999999"));

  /** These cannot be wrapped in Nullable or LowCardinality. */
  static final List<ClickHouseColumnType> COMPOSITES =
      List.of(
          createType(
              "Array(Nullable(Int32))",
              "integer[]",
              "translate(toString(#), '[]', '{}')",
              "",
              "[];[1];[2, NULL, 2]"),
          createType(
              "Array(LowCardinality(String))",
              "text[]",
              "translate(toString(#), '[]\\'', '{}\"')",
              "",
              "[];[''];['a', 'É']"),
          createType(
              "Map(String, Int32)", "json", "toJSONString(#)", "", "map();map('a', 1, 'b', 2)"),
          createType(
              "Tuple(a Float64, b Nullable(String))",
              "json",
              "toJSONString(#)",
              "",
              "(1.5, 'x');(0, NULL)"));

  ClickHouseColumnType wrapIn(String wrapper) {
    return new ClickHouseColumnType(
        wrapper + "(" + name + ")",
        referenceType,
        textForm,
        keyForms,
        wrapper.equals("Nullable")
            ? Stream.concat(values.stream(), Stream.of("NULL", "NULL")).toList()
            : values);
  }

  private static ClickHouseColumnType createInteger(
      String name, String referenceType, String extremes) {
    return createType(name, referenceType, TEXT, "#;intDiv(#, 2);# % 3", "0;1;2;3;7;" + extremes);
  }

  private static ClickHouseColumnType createDecimal(int precision, int scale, String extremes) {
    return createType(
        "Decimal(%d, %d)".formatted(precision, scale),
        "numeric(%d,%d)".formatted(precision, scale),
        TEXT,
        "#",
        "0;1;2;" + extremes);
  }

  private static ClickHouseColumnType createInstant(String name, String epochSeconds) {
    return createType(
        name,
        "timestamptz",
        "concat(left(toString(#, 'UTC'), 26), '+00')",
        TIME_KEYS,
        epochSeconds.replaceAll("[^;]+", name.contains("64") ? "toDecimal128('$0', 9)" : "$0"));
  }

  private static ClickHouseColumnType createType(
      String name, String referenceType, String textForm, String keyForms, String values) {
    return new ClickHouseColumnType(
        name,
        referenceType,
        textForm,
        keyForms.isEmpty() ? List.of() : List.of(keyForms.split(";")),
        List.of(values.split(";")));
  }
}
