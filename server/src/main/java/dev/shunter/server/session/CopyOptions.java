package dev.shunter.server.session;

import com.google.common.base.Splitter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgwire.ClientEncoding;
import dev.shunter.pgwire.CopyFormat;
import dev.shunter.pgwire.CopyFormat.Kind;
import dev.shunter.pgwire.CopyRequest;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Validates the options of COPY. */
final class CopyOptions {
  private static final Set<String> TEXT_OPTIONS =
      Set.of("format", "encoding", "header", "delimiter", "null");
  private static final Set<String> CSV_OPTIONS = Set.of("quote", "escape", "force_quote");

  private static final Set<String> UNSUPPORTED_INPUT_OPTIONS =
      Set.of("default", "log_verbosity", "reject_limit", "force_quote");

  private CopyOptions() {}

  /** Validates the options of COPY FROM, whose data has {@code columns}. */
  static CopyRequest createRequest(
      Map<String, String> options,
      String tableName,
      List<ResultColumn> columns,
      ClientEncoding clientEncoding) {
    Map<String, String> common = new HashMap<>(options);
    common.remove("freeze");
    common.remove("on_error", "stop");
    for (String name : common.keySet()) {
      if (name.equals("on_error") || UNSUPPORTED_INPUT_OPTIONS.contains(name)) {
        throw SqlException.createUnsupported("the option " + name + " of COPY FROM");
      }
    }
    boolean isHeaderMatched = common.replace("header", "match", "true");
    String notNullNames = common.remove("force_not_null");
    String nullNames = common.remove("force_null");
    List<String> names = columns.stream().map(ResultColumn::name).toList();
    CopyFormat format = createFormat(common, names);
    if (format.kind() != Kind.CSV && (notNullNames != null || nullNames != null)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "COPY FORCE_NULL and FORCE_NOT_NULL require CSV mode");
    }
    return new CopyRequest(
        tableName,
        columns,
        format,
        Objects.requireNonNullElse(format.encoding(), clientEncoding),
        isHeaderMatched,
        notNullNames == null ? Set.of() : findColumns(notNullNames, names),
        nullNames == null ? Set.of() : findColumns(nullNames, names));
  }

  static CopyFormat createFormat(Map<String, String> options, List<String> columnNames) {
    Kind kind = parseKind(options.getOrDefault("format", "text"));
    options.keySet().forEach(name -> requireApplicable(name, kind));
    boolean isCsv = kind == Kind.CSV;
    char delimiter = getCharacter(options, "delimiter", isCsv ? ',' : '\t');
    char quote = getCharacter(options, "quote", '"');
    // PostgreSQL reads a list as a qualified name.
    String nullText =
        options
            .getOrDefault("null", isCsv ? "" : "\\N")
            .replace(Statement.OPTION_LIST_SEPARATOR, ".");
    if (isCsv ? delimiter == quote : Character.toString(delimiter).matches("[\\\\.a-z0-9]")) {
      throw createInvalidOption("COPY delimiter cannot be \"" + delimiter + "\"");
    }
    if (nullText.chars().anyMatch(unit -> unit == delimiter || unit == '\r' || unit == '\n')) {
      throw createInvalidOption("COPY null representation cannot contain a delimiter or newline");
    }
    return new CopyFormat(
        kind,
        parseHeader(options.getOrDefault("header", "false")),
        delimiter,
        nullText,
        quote,
        getCharacter(options, "escape", quote),
        options.containsKey("force_quote")
            ? findColumns(options.get("force_quote"), columnNames)
            : Set.of(),
        options.containsKey("encoding") ? parseEncoding(options.get("encoding")) : null);
  }

  private static Kind parseKind(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "text" -> Kind.TEXT;
      case "csv" -> Kind.CSV;
      case "binary" -> Kind.BINARY;
      default -> throw createInvalidOption("COPY format \"" + name + "\" not recognized");
    };
  }

  private static ClientEncoding parseEncoding(String name) {
    return ClientEncoding.findByName(name)
        .orElseThrow(() -> SqlException.createUnsupported("the COPY encoding \"" + name + "\""));
  }

  private static void requireApplicable(String name, Kind kind) {
    if (!TEXT_OPTIONS.contains(name) && !CSV_OPTIONS.contains(name)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
    }
    if (kind == Kind.BINARY
        ? !name.equals("format")
        : kind == Kind.TEXT && CSV_OPTIONS.contains(name)) {
      throw SqlException.createUnsupported("the COPY option " + name + " in " + kind + " mode");
    }
  }

  private static boolean parseHeader(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default -> throw new SqlException(SqlState.SYNTAX_ERROR, "header requires a Boolean value");
    };
  }

  private static char getCharacter(Map<String, String> options, String name, char defaultValue) {
    String value = options.getOrDefault(name, Character.toString(defaultValue));
    if (!value.matches("[\\x01-\\x7f&&[^\r\n]]")) {
      throw createInvalidOption(
          "COPY " + name + " must be a single one-byte character other than a newline");
    }
    return value.charAt(0);
  }

  private static Set<Integer> findColumns(String list, List<String> columnNames) {
    if (list.equals("*")) {
      return IntStream.range(0, columnNames.size()).boxed().collect(Collectors.toSet());
    }
    Set<Integer> indexes = new HashSet<>();
    for (String name : Splitter.on(Statement.OPTION_LIST_SEPARATOR).split(list)) {
      if (!columnNames.contains(name)) {
        throw new SqlException(SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist");
      }
      indexes.add(columnNames.indexOf(name));
    }
    return indexes;
  }

  private static SqlException createInvalidOption(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
