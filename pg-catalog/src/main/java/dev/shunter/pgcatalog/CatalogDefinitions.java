package dev.shunter.pgcatalog;

import com.google.common.io.Resources;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.ZeroBasedList;
import dev.shunter.pgcatalog.SystemTable.SystemColumn;
import dev.shunter.pgwire.CatalogVectors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The columns and the constant rows of pg_catalog and information_schema, from two resources. */
final class CatalogDefinitions {
  record Definition(String qualifiedName, long oid, List<SystemColumn> columns) {}

  private static final Map<String, Definition> DEFINITIONS = new LinkedHashMap<>();
  private static final Map<String, List<Row>> CONSTANT_ROWS = new HashMap<>();

  static {
    for (String paragraph : readParagraphs("/system-tables.txt")) {
      List<String> words = splitWords(paragraph);
      DEFINITIONS.put(
          words.getFirst(),
          new Definition(
              words.getFirst(),
              Long.parseLong(words.get(1)),
              words.stream().skip(2).map(CatalogDefinitions::parseColumn).toList()));
    }
    for (String paragraph : readParagraphs("/system-rows.txt")) {
      List<List<String>> lines =
          paragraph.strip().lines().map(CatalogDefinitions::splitWords).toList();
      List<String> header = lines.getFirst();
      Map<String, Type> types =
          Objects.requireNonNull(DEFINITIONS.get(header.getFirst())).columns().stream()
              .collect(Collectors.toMap(SystemColumn::name, SystemColumn::type));
      CONSTANT_ROWS.put(
          header.getFirst(),
          lines.stream()
              .skip(1)
              .map(line -> parseRow(header.subList(1, header.size()), types, line))
              .toList());
    }
  }

  private CatalogDefinitions() {}

  static List<Definition> listDefinitions() {
    return List.copyOf(DEFINITIONS.values());
  }

  /** Returns rows that all sessions share, and that must not be modified. */
  static List<Row> getConstantRows(String qualifiedName) {
    return CONSTANT_ROWS.getOrDefault(qualifiedName, List.of());
  }

  /** Returns the {@link #getConstantRows} of a table of pg_catalog by their {@code keyColumn}. */
  static Map<Object, Row> indexConstantRows(String tableName, String keyColumn) {
    return getConstantRows("pg_catalog." + tableName).stream()
        .collect(Collectors.toUnmodifiableMap(row -> row.requireValue(keyColumn), row -> row));
  }

  /** Returns the OIDs of the {@link #getConstantRows} of a table of pg_catalog by their names. */
  static Map<String, Long> indexOids(String tableName, String nameColumn) {
    return getConstantRows("pg_catalog." + tableName).stream()
        .collect(
            Collectors.toUnmodifiableMap(
                row -> (String) row.requireValue(nameColumn),
                row -> (Long) row.requireValue("oid")));
  }

  private static SystemColumn parseColumn(String definition) {
    String[] parts = definition.split("[:=]", 3);
    Type type = parseType(parts[1]);
    return new SystemColumn(parts[0], type, parts.length < 3 ? null : parseValue(type, parts[2]));
  }

  private static Row parseRow(
      List<String> columnNames, Map<String, Type> types, List<String> texts) {
    Row row = new Row();
    for (int index = 0; index < columnNames.size(); index++) {
      String name = columnNames.get(index);
      String text = texts.get(index);
      row.set(
          name,
          text.equals("-") ? null : parseValue(Objects.requireNonNull(types.get(name)), text));
    }
    return row;
  }

  private static Object parseValue(Type type, String text) {
    Object value = TextCodec.parse(type, text, ZoneOffset.UTC);
    return CatalogVectors.isVector(type) ? new ZeroBasedList((List<?>) value) : value;
  }

  private static Type parseType(String name) {
    if (name.endsWith("vector")) {
      return name.equals("oidvector") ? CatalogVectors.OID_VECTOR : CatalogVectors.INT2_VECTOR;
    }
    if (name.endsWith("[]")) {
      return Type.createArray(parseType(name.substring(0, name.length() - 2)));
    }
    return Arrays.stream(TypeKind.values())
        .filter(kind -> kind.getCatalogName().equals(name))
        .map(Type::of)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown type " + name));
  }

  private static List<String> splitWords(String text) {
    return List.of(text.strip().split("\\s+"));
  }

  private static String[] readParagraphs(String resourceName) {
    try {
      return Resources.toString(
              Resources.getResource(CatalogDefinitions.class, resourceName), StandardCharsets.UTF_8)
          .replaceAll("(?m)^#.*$", "")
          .strip()
          .split("\n(?=\\S)");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
