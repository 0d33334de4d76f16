package dev.shunter.connector.postgresql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.connector.sql.RowCollector;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.connector.NativeRowWriter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.BatchSink;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a native query in a read-only transaction that is never committed. */
final class NativeStatements {
  private static final WireSession.RunOptions RUN_OPTIONS =
      new WireSession.RunOptions(false, "UTC", null);

  /** Fixes the text of values, and lists the functions with side effects whose name is in $1. */
  private static final String PREPARATION_QUERY =
      """
      SELECT pg_catalog.set_config('IntervalStyle', 'postgres', true),
        pg_catalog.set_config('extra_float_digits', '3', true),
        ARRAY(SELECT DISTINCT n.name
          FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = p.prolang,
            pg_catalog.lower(pg_catalog.replace(p.proname::text, '"', '""') COLLATE "C") AS n(name)
          WHERE (p.provolatile = 'v' OR (p.provolatile = 's' AND p.proretset AND l.lanname = 'c'))
            AND pg_catalog.strpos(pg_catalog.lower($1 COLLATE "C"), n.name) > 0)
      """;

  /** The volatile built-in functions that have no effect outside their result. */
  private static final Pattern EFFECT_FREE_NAME =
      Pattern.compile(
          "random(_normal)?|gen_random_uuid|uuidv[47]|array_(sample|shuffle)|clock_timestamp|timeofday"
              + "|system|bernoulli|pg_sleep(_for|_until)?|pg_(database|indexes|relation|table|tablespace|total_relation)_size|pg_partition_(tree|ancestors)");

  private static final int MAXIMUM_NAME_BYTE_COUNT = 63;

  private NativeStatements() {}

  static void runQuery(
      WireSession session, NativeFragment fragment, FragmentArguments arguments, BatchSink sink) {
    NativeQuery query = fragment.query();
    List<Type> parameterTypes = query.arguments().stream().map(Expression::type).toList();
    for (Type type : parameterTypes) {
      if (type.containsKind(TypeKind.RECORD)
          || (type.kind() == TypeKind.ARRAY ? type.getElementType() : type).kind().isSentAsText()) {
        throw query.createUnsupportedArgument(type);
      }
    }
    requireNoSideEffects(session, query);
    NativeRowWriter writer = new NativeRowWriter(fragment, arguments.context(), sink);
    // Whatever the text is, the server accepts only one statement, which is then a SELECT.
    String text =
        "SELECT %s FROM (%s) AS %s"
            .formatted(
                query.columns().stream()
                    .map(NativeStatements::formatColumn)
                    .collect(Collectors.joining(", ")),
                query.getSubqueryText(),
                chooseAlias(query));
    session.runStatement(
        new WireStatement(
            text,
            parameterTypes,
            query.getArgumentValues(arguments.context()),
            Collections.nCopies(query.columns().size(), Type.TEXT),
            false),
        RUN_OPTIONS,
        writer::appendRows);
    writer.finish();
  }

  /** Returns null for a timeout, a lack of resources and a lost connection. */
  static @Nullable SqlException translateError(String backendName, ServerErrorException error) {
    // The server reports a parameter without a value as a protocol violation.
    if (!error.getCode().equals("08P01")
        && (error.isConnectionFailure() || error.getCode().matches("53...|57014|25P0[34]"))) {
      return null;
    }
    SqlState state =
        switch (error.getCode()) {
          case "25006" -> SqlState.READ_ONLY_SQL_TRANSACTION;
          case "42501" -> SqlState.INSUFFICIENT_PRIVILEGE;
          default -> SqlState.FDW_ERROR;
        };
    SqlException failure =
        NativeQuery.createFailure(
            state, backendName, error.getMessage() + " (" + error.getCode() + ")");
    return error.getCode().equals("42601") ? failure.withHint(NativeQuery.SYNTAX_HINT) : failure;
  }

  /**
   * A read-only transaction still permits functions such as {@code pg_terminate_backend} and {@code
   * dblink_exec}, and any volatile function may call them. So may the SQL text that an extension's
   * stable set-returning function runs, as {@code crosstab} does. Every word of the query counts as
   * a name, so the test does not depend on how the server parses it.
   */
  private static void requireNoSideEffects(WireSession session, NativeQuery query) {
    String text = query.text();
    if (text.toLowerCase(Locale.ROOT).contains("u&\"")) {
      throw SqlException.createUnsupported("an identifier with Unicode escapes in a native query");
    }
    RowCollector rows = new RowCollector();
    session.runStatement(
        new WireStatement(
            PREPARATION_QUERY,
            List.of(Type.TEXT),
            List.of(text),
            List.of(Type.TEXT, Type.TEXT, Type.createArray(Type.TEXT)),
            false),
        RUN_OPTIONS,
        rows);
    Object names = rows.getRows().getFirst().batch().getColumn(2).getValue(0);
    for (Object element : (List<?>) Objects.requireNonNull(names)) {
      String name = (String) element;
      if (!EFFECT_FREE_NAME.matcher(name).matches() && containsName(text, name)) {
        throw query
            .createSideEffectError(name)
            .withHint(
                "Declare a function that only reads as STABLE. If the word is part of a string, pass that string as a parameter.");
      }
    }
  }

  /** The server truncates a long name at a character boundary. */
  private static boolean containsName(String text, String name) {
    boolean mayBeTruncated = name.getBytes(UTF_8).length > MAXIMUM_NAME_BYTE_COUNT - 4;
    return Pattern.compile(
            "(?i)(?<![a-z_])" + Pattern.quote(name) + (mayBeTruncated ? "" : "(?!\\w)"))
        .matcher(text)
        .find();
  }

  /** A declared name that equals the alias would select the whole row. */
  private static String chooseAlias(NativeQuery query) {
    List<String> names = query.columns().stream().map(TableColumn::name).toList();
    int suffix = 0;
    while (names.contains("q" + suffix)) {
      suffix++;
    }
    return "q" + suffix;
  }

  /**
   * The name has no qualifier, since {@code q.count} means {@code count(q)} without that column.
   */
  private static String formatColumn(TableColumn column) {
    return "pg_catalog.to_json(%s%s)::pg_catalog.text"
        .formatted(
            SqlText.quoteIdentifier(column.name()),
            Types.isString(column.type()) ? "::pg_catalog.text" : "");
  }
}
