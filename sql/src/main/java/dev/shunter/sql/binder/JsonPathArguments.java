package dev.shunter.sql.binder;

import dev.shunter.sql.syntax.Term;
import java.util.regex.Pattern;

/** There is no type jsonpath, so a cast to it is accepted only where a function takes a path. */
final class JsonPathArguments {
  private static final Pattern NAME = Pattern.compile("jsonb_path_\\w+|@[?@]");

  private JsonPathArguments() {}

  /** Returns {@code argument} of the function or operator {@code name} without such a cast. */
  static Term removeCast(String name, Term argument) {
    return argument instanceof Term.TypeCast(var path, var type, _)
            && type.name().equals("jsonpath")
            && !type.isArray()
            && NAME.matcher(name).matches()
        ? path
        : argument;
  }
}
