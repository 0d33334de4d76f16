package dev.shunter.core.error;

/** The 0A000 error of an operation on an opaque type. Its message quotes no value. */
public final class OpaqueTypeException extends SqlException {
  public OpaqueTypeException(String typeName, String operation) {
    super(
        SqlState.FEATURE_NOT_SUPPORTED,
        "%s is not supported for type %s; cast the value with ::text to use its text form"
            .formatted(operation, typeName));
  }
}
