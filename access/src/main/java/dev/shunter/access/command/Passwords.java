package dev.shunter.access.command;

import com.google.common.base.Preconditions;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgwire.ScramVerifier;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The passwords of CREATE ROLE and ALTER ROLE. */
public final class Passwords {
  private static final Pattern COMMAND = Pattern.compile("(?i)\\b(create|alter)\\b");
  private static final Pattern KEYWORD = Pattern.compile("(?i)\\bpassword\\b");
  private static final int VERIFIER_LENGTH_LIMIT = 512;

  /** The console derives a key from each password that it is sent, before any authentication. */
  private static final int ITERATION_LIMIT = 100_000;

  private Passwords() {}

  /** Returns {@code text} without what can be a password. It need not be a valid statement. */
  public static String redactText(String text) {
    Matcher command = COMMAND.matcher(text);
    Matcher keyword = KEYWORD.matcher(text);
    return command.find() && keyword.find(command.end())
        ? text.substring(0, keyword.end()) + " <redacted>"
        : text;
  }

  /** Converts a password, a verifier, or the empty text that stands for no password. */
  static ScramVerifier createVerifier(String text) {
    if (text.matches("md5[0-9a-f]{32}")) {
      throw SqlException.createUnsupported("an MD5 password hash")
          .withHint("Give the password, or its SCRAM-SHA-256 verifier.");
    }
    if (!text.startsWith("SCRAM-SHA-256$")) {
      return text.isEmpty() ? createUnusable() : ScramVerifier.createFromPassword(text);
    }
    try {
      Preconditions.checkArgument(
          text.length() <= VERIFIER_LENGTH_LIMIT,
          "a verifier can have at most %s characters",
          VERIFIER_LENGTH_LIMIT);
      ScramVerifier verifier = ScramVerifier.parse(text);
      Preconditions.checkArgument(
          verifier.getIterationCount() <= ITERATION_LIMIT,
          "a verifier can have at most %s iterations",
          ITERATION_LIMIT);
      return verifier;
    } catch (IllegalArgumentException exception) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid password: " + exception.getMessage());
    }
  }

  /** Returns the verifier of a random password that nobody learns. */
  static ScramVerifier createUnusable() {
    return ScramVerifier.createFromPassword(UUID.randomUUID().toString());
  }
}
