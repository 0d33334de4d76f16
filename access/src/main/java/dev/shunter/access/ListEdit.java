package dev.shunter.access;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.List;
import java.util.stream.Stream;

/** A change of the grants or the roles of a grantee. */
public record ListEdit(List<String> additions, List<String> removals) {
  /** Separates the elements of a list on the command line. */
  public static final String SEPARATOR_PATTERN = "\\s*,\\s*";

  public static final ListEdit NONE = new ListEdit(List.of(), List.of());

  /** Ignores the spaces before an option's first element, as {@link #SEPARATOR_PATTERN} does. */
  public static ListEdit createFromOptions(List<String> additions, List<String> removals) {
    return new ListEdit(additions.stream().map(String::stripLeading).toList(), removals);
  }

  /** Throws 42704 unless {@code values} has every removal, which may have been mistyped. */
  List<String> applyTo(List<String> values) {
    // Earlier releases stored elements with leading spaces.
    List<String> removedValues =
        removals.stream()
            .map(value -> values.contains(value) ? value : value.stripLeading())
            .toList();
    for (String removal : removedValues) {
      if (!values.contains(removal)) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "cannot remove \"" + removal + "\": it is not in " + values);
      }
    }
    return Stream.concat(values.stream(), additions.stream())
        .distinct()
        .filter(value -> !removedValues.contains(value))
        .toList();
  }

  /** As {@link #applyTo}, and throws 22023 for a malformed addition. */
  List<String> applyToGrants(List<String> grants) {
    for (String grant : additions) {
      if (GrantSyntax.findProblem(grant) instanceof String problem) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, problem);
      }
    }
    return applyTo(grants);
  }
}
