package dev.shunter.sql.binder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The built-in objects of PostgreSQL that Shunter lacks. Their use is 0A000, not an undefined name.
 */
final class UnsupportedBuiltIns {
  private static final Set<String> TYPES =
      splitWords(
          """
      aclitem bit box cid circle datemultirange int2vector int4multirange
      int8multirange jsonpath line lseg macaddr macaddr8 nummultirange oidvector path
      pg_lsn pg_snapshot point polygon refcursor regcollation regconfig regdictionary regoper
      regoperator regprocedure regrole tid timetz tsmultirange tsquery tstzmultirange
      tsvector txid_snapshot varbit xid xid8 xml
      """);
  private static final Set<String> SYSTEM_COLUMNS = splitWords("cmax cmin ctid tableoid xmax xmin");

  /**
   * Names of functions, and single overloads as NAME/ARGUMENT_COUNT or NAME/FIRST_ARGUMENT_TYPE.
   */
  private static final Set<String> FUNCTIONS = readFunctions();

  /** The functions that implement a type's operators, aggregates and wire forms. */
  private static final Pattern SUPPORT_FUNCTION =
      Pattern.compile(
          "(hash|bt)?(any\\w+|array|bool|bpchar|bytea|cash|date|float[48]+|int[248]+|interval|name|numeric|oid|text|time|timestamp|timestamptz|uuid|xid8)_?"
              + "(eq|ne|lt|le|gt|ge|cmp|pl|mi|mul|div|inc|larger|smaller|in|out|send|recv|hash|(regr_)?(accum|combine)|(and|or)_statefunc)|hash(int[248]|float[48]|text)");

  private UnsupportedBuiltIns() {}

  static boolean hasType(String name) {
    return TYPES.contains(name);
  }

  static boolean hasColumn(String name) {
    return SYSTEM_COLUMNS.contains(name);
  }

  /**
   * Throws 0A000 if a backend defines {@code name}, for which Shunter found no {@code kind} of
   * object.
   */
  static void rejectBackendObject(Catalog catalog, String kind, String name) {
    if (catalog.hasBackendObject(name.substring(name.lastIndexOf('.') + 1))) {
      throw SqlException.createUnsupported("a backend's own " + kind + " " + name)
          .withHint("Use it in a view in that backend, and query the view.");
    }
  }

  /**
   * Applies {@code resolver}, and turns its 42883 into 0A000 if PostgreSQL or a backend has the
   * function.
   */
  static <T> T resolveFunction(
      BindingContext context,
      String name,
      List<Type> types,
      BiFunction<String, List<Type>, T> resolver) {
    try {
      return resolver.apply(name, types);
    } catch (SqlException error) {
      FunctionRegistry functions = context.getFactory().getFunctions();
      if (!functions.isScalar(name) && !functions.isAggregate(name)) {
        rejectBackendObject(context.getAnalysis().catalog(), "function", name);
      }
      boolean isBuiltIn =
          hasType(name)
              || FUNCTIONS.contains(name)
              || SUPPORT_FUNCTION.matcher(name).matches()
              || FUNCTIONS.contains(name + "/" + types.size())
              || (!types.isEmpty()
                  && FUNCTIONS.contains(
                      name
                          + "/"
                          + (types.getFirst().kind() == TypeKind.RECORD
                              ? "record"
                              : types.getFirst())));
      throw isBuiltIn && error.getState() == SqlState.UNDEFINED_FUNCTION
          ? SqlException.createUnsupported(
              types.stream()
                  .map(Type::toString)
                  .collect(Collectors.joining(", ", "function " + name + "(", ")")))
          : error;
    }
  }

  private static Set<String> readFunctions() {
    try (InputStream input =
        requireNonNull(
            UnsupportedBuiltIns.class.getResourceAsStream("unsupported-functions.txt"))) {
      return splitWords(new String(input.readAllBytes(), UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Set<String> splitWords(String text) {
    return Set.of(text.split("\\s+"));
  }
}
