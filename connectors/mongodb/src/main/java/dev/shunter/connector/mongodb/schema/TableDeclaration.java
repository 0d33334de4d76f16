package dev.shunter.connector.mongodb.schema;

import dev.shunter.connector.mongodb.schema.Field.Encoding;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A table whose columns the configuration declares instead of sampling.
 *
 * @param collection omitted: the table's name
 * @param primaryKey names of columns that a unique index covers; otherwise it is not used
 */
public record TableDeclaration(
    @Nullable String collection, List<ColumnDeclaration> columns, List<String> primaryKey) {
  public TableDeclaration {
    List<String> names = columns.stream().map(ColumnDeclaration::name).toList();
    if (names.isEmpty() || names.stream().distinct().count() < names.size()) {
      throw new IllegalArgumentException("columns must have distinct names, but has " + names);
    }
    if (!names.containsAll(primaryKey)) {
      throw new IllegalArgumentException("primary_key " + primaryKey + " is not among " + names);
    }
  }

  public List<Field> createFields(String table) {
    return columns.stream()
        .map(column -> column.createField(table, primaryKey.contains(column.name())))
        .toList();
  }

  /**
   * One column.
   *
   * @param type a SQL type, or {@code objectid}
   * @param path omitted: the column's name
   * @param nullable omitted: true, except in the primary key
   */
  public record ColumnDeclaration(
      String name, String type, @Nullable String path, @Nullable Boolean nullable) {
    private static final String OBJECT_ID = "objectid";
    private static final int MAXIMUM_DECIMAL_PRECISION = 34;
    private static final Pattern TYPE_SYNTAX =
        Pattern.compile("([a-z0-9 ]+?) *(?:\\((\\d{1,4}(?:, *\\d{1,4})?)\\))?(\\[])?");

    public ColumnDeclaration {
      parseType(type);
      String fullPath = path == null ? name : path;
      if (!Arrays.stream(fullPath.split("\\.", -1)).allMatch(Shape::isAddressable)) {
        throw new IllegalArgumentException(
            "path \"" + fullPath + "\" has an empty field name or one that starts with $");
      }
    }

    Field createField(String table, boolean isKey) {
      return new Field(
          table,
          name,
          path == null ? name : path,
          parseType(type),
          type.toLowerCase(Locale.ROOT).contains(OBJECT_ID) ? Encoding.OBJECT_ID : Encoding.NATIVE,
          nullable == null ? !isKey : nullable);
    }

    private static Type parseType(String text) {
      Matcher matcher =
          TYPE_SYNTAX.matcher(text.strip().toLowerCase(Locale.ROOT).replace(OBJECT_ID, "text"));
      Type type = matcher.matches() ? Types.findByName(matcher.group(1)) : null;
      if (type != null && matcher.group(2) != null) {
        type = type.kind() == TypeKind.NUMERIC ? constrainNumeric(matcher.group(2)) : null;
      }
      if (type == null || !isSupported(type)) {
        throw new IllegalArgumentException(
            "type \"%s\" is not one of boolean, smallint, integer, bigint, double precision,"
                    .formatted(text)
                + " numeric[(p,s)] with s <= p <= 34, text, objectid, date, timestamp,"
                + " timestamptz, uuid, bytea and jsonb, or an array of those");
      }
      return matcher.group(3) == null ? type : Type.createArray(type);
    }

    private static @Nullable Type constrainNumeric(String modifiers) {
      try {
        Type type =
            Types.applyModifiers(
                Type.NUMERIC, Arrays.stream(modifiers.split(", *")).map(Integer::valueOf).toList());
        return type.precision() <= MAXIMUM_DECIMAL_PRECISION && type.scale() <= type.precision()
            ? type
            : null;
      } catch (SqlException _) {
        return null;
      }
    }

    private static boolean isSupported(Type type) {
      return Field.createComputed(type, true).isComparable()
          || List.of(Type.UUID, Type.BYTEA, Type.JSONB).contains(type);
    }
  }
}
