package dev.shunter.sandbox.profile;

import dev.shunter.sandbox.support.SandboxException;
import java.util.Arrays;
import java.util.Locale;

/** The kinds of work whose speed can be changed in a running stand-in. */
public enum Operator {
  SCAN,
  FILTER,
  JOIN,
  AGGREGATE,
  SORT,
  TRANSFER;

  public static Operator parse(String name) {
    for (Operator operator : values()) {
      if (operator.name().equalsIgnoreCase(name)) {
        return operator;
      }
    }
    throw new SandboxException(
        "unknown operator \""
            + name
            + "\"; expected one of "
            + Arrays.toString(values()).toLowerCase(Locale.ROOT));
  }
}
