package dev.shunter.core.error;

/** A value does not fit the type that a view keeps for its readers. The message quotes no value. */
public final class ViewTypeException extends SqlException {
  public ViewTypeException(String viewName, String typeName) {
    super(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        ("a value does not fit type %s, which an inferred column had when view \"%s\" was created;"
                + " the view's owner must run CREATE OR REPLACE VIEW to adopt the current type")
            .formatted(typeName, viewName));
  }
}
