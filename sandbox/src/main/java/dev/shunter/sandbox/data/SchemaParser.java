package dev.shunter.sandbox.data;

import dev.shunter.sandbox.data.GraphMapping.Endpoint;
import dev.shunter.sandbox.support.SandboxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the DDL subset of freight/schema.sql, with the physical design in its comments. */
final class SchemaParser {
  private static final Pattern STATEMENT =
      compile(
          "^CREATE SCHEMA (\\w+);[ \\t]*(?:--(.*))?$"
              + "|^CREATE TABLE (\\w+)\\.(\\w+) \\((.*)\\n((?:.*\\n)*?)\\);.*$|^\\s*(?:--.*)?$");
  private static final Pattern COLUMN =
      compile("(\\w+)\\s+([a-z ]+?)(?:\\((\\d+), ?(\\d+)\\))?( NOT NULL)?( PRIMARY KEY)?,?");
  private static final Pattern PRIMARY_KEY = compile("^PRIMARY KEY \\(([\\w, ]+)\\)");
  private static final Pattern COLUMN_LIST = compile("\\(([\\w, ]+)\\)");
  private static final Pattern INDEXES = compile("indexes: ([^;]*)");
  private static final Pattern SORT_KEY = compile("sorted by \\(([\\w, ]+)\\)");
  private static final Pattern PARTITION_COLUMN = compile("one directory per (\\w+)");
  private static final Pattern FIXED = compile("\\b(fixed)\\b");
  private static final Pattern DOCUMENT_PATH = compile("stored as ([\\w.]+)");
  private static final Pattern NODE = compile("stored as \\(:(\\w+)\\)");
  private static final Pattern RELATIONSHIP =
      compile(
          "stored as \\(:(\\w+) \\{(\\w+): (\\w+)}\\)-\\[:(\\w+)]->\\(:(\\w+) \\{(\\w+): (\\w+)}\\)");

  private SchemaParser() {}

  static DatasetSchema parseSchema(String source) {
    String text = source.replace("\uFEFF", "").replace("\r\n", "\n");
    Map<String, BackendKind> backends = new LinkedHashMap<>();
    List<TableDefinition> tables = new ArrayList<>();
    Matcher statement = STATEMENT.matcher(text);
    for (int offset = 0; offset < text.length(); offset = statement.end() + 1) {
      if (!statement.region(offset, text.length()).lookingAt()) {
        throw new SandboxException(
            "unsupported statement in the schema: "
                + text.substring(offset).strip().lines().findFirst().orElse(""));
      }
      if (statement.group(1) != null) {
        backends.put(statement.group(1), parseKind(statement.group(1), statement.group(2)));
      } else if (statement.group(3) != null) {
        tables.add(
            parseTable(
                statement.group(3), statement.group(4), statement.group(5), statement.group(6)));
      }
    }
    DatasetSchema schema = new DatasetSchema(backends, tables);
    tables.forEach(table -> schema.getKind(table.backend()));
    return schema;
  }

  private static BackendKind parseKind(String backend, @Nullable String comment) {
    for (BackendKind kind : BackendKind.values()) {
      if (comment != null && comment.strip().equalsIgnoreCase(kind.getDescription())) {
        return kind;
      }
    }
    throw new SandboxException(
        "CREATE SCHEMA "
            + backend
            + " needs one of these comments: "
            + Arrays.stream(BackendKind.values()).map(BackendKind::getDescription).toList());
  }

  private static TableDefinition parseTable(
      String backend, String name, String header, String body) {
    List<ColumnDefinition> columns = new ArrayList<>();
    List<String> primaryKey = List.of();
    for (String line : body.lines().toList()) {
      String code = line.replaceFirst("--.*", "").strip();
      Matcher column = COLUMN.matcher(code);
      if (findGroup(PRIMARY_KEY, code) != null) {
        primaryKey = splitNames(findGroup(PRIMARY_KEY, code));
      } else if (column.matches()) {
        columns.add(parseColumn(column, findGroup(DOCUMENT_PATH, line)));
        primaryKey = column.group(6) == null ? primaryKey : List.of(column.group(1));
      } else if (!code.isEmpty()) {
        throw new SandboxException("unsupported column in " + backend + "." + name + ": " + code);
      }
    }
    String indexList = findGroup(INDEXES, header);
    List<List<String>> indexes =
        COLUMN_LIST
            .matcher(indexList == null ? "" : indexList)
            .results()
            .map(index -> splitNames(index.group(1)))
            .toList();
    TableDefinition table =
        new TableDefinition(
            backend,
            name,
            backend + "." + name,
            columns,
            primaryKey,
            indexes,
            splitNames(findGroup(SORT_KEY, header)),
            findGroup(PARTITION_COLUMN, header),
            findGroup(FIXED, header) != null,
            parseGraphMapping(name, header + "\n" + body));
    table.graphMapping().endpoints().forEach(endpoint -> table.getColumn(endpoint.column()));
    table.getAccessPaths().forEach(path -> path.forEach(table::getColumn));
    return table;
  }

  private static ColumnDefinition parseColumn(Matcher column, @Nullable String documentPath) {
    String typeName = column.group(2).toLowerCase(Locale.ROOT);
    boolean hasPrecision = column.group(3) != null;
    for (ColumnType type : ColumnType.values()) {
      if (type.getSqlName().equals(typeName) && hasPrecision == (type == ColumnType.NUMERIC)) {
        return new ColumnDefinition(
            column.group(1),
            type,
            hasPrecision ? Integer.parseInt(column.group(3)) : 0,
            hasPrecision ? Integer.parseInt(column.group(4)) : 0,
            column.group(5) == null && column.group(6) == null,
            documentPath == null ? column.group(1) : documentPath);
      }
    }
    throw new SandboxException(
        "unsupported type in \""
            + column.group()
            + "\"; the types are boolean, integer, bigint,"
            + " double precision, numeric(p,s), text, date and timestamp");
  }

  private static GraphMapping parseGraphMapping(String tableName, String text) {
    Matcher relationship = RELATIONSHIP.matcher(text);
    if (relationship.find()) {
      return new GraphMapping(
          relationship.group(4),
          List.of(
              new Endpoint(relationship.group(3), relationship.group(1), relationship.group(2)),
              new Endpoint(relationship.group(7), relationship.group(5), relationship.group(6))));
    }
    String label = findGroup(NODE, text);
    return new GraphMapping(label == null ? tableName : label, List.of());
  }

  private static @Nullable String findGroup(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    return matcher.find() ? matcher.group(1) : null;
  }

  private static List<String> splitNames(@Nullable String names) {
    return names == null ? List.of() : List.of(names.strip().split(" *, *"));
  }

  private static Pattern compile(String regex) {
    return Pattern.compile(regex, Pattern.MULTILINE | Pattern.CASE_INSENSITIVE);
  }
}
