package dev.shunter.access.command;

import com.google.common.base.Preconditions;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.sql.AccountStatement;
import dev.shunter.sql.lexer.Lexer;
import dev.shunter.sql.lexer.Token;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The passwords of CREATE ROLE and ALTER ROLE. */
public final class Passwords {
  private static final Pattern COMMAND = Pattern.compile("(?i)\\b(create|alter)\\b");

  /** Ends before the first string of a statement on a role, or of one whose verb is mistyped. */
  private static final Pattern BEFORE_STRING =
      Pattern.compile(
          "(?i)\\b(?:create|alter)\\W++(?:user|role|group)\\b[^'$]*+|\\bpassword\\s*+(?=e?['$])");

  private static final Pattern KEYWORD = Pattern.compile("(?i)\\bpassword\\b");
  private static final int VERIFIER_LENGTH_LIMIT = 512;

  /** The console derives a key from each password that it is sent, before any authentication. */
  private static final int ITERATION_LIMIT = 100_000;

  private Passwords() {}

  /** Returns the {@code text} of {@code statement} without its password, and with all else. */
  public static String redactStatement(AccountStatement statement, String text) {
    StringBuilder redacted = new StringBuilder(text);
    if (statement instanceof AccountStatement.CreateRole
        || statement instanceof AccountStatement.AlterRole) {
      for (Token token : Lexer.tokenize(text, 0, text.length()).reversed()) {
        if (token.kind() == Token.Kind.STRING) {
          redacted.replace(token.start(), token.end(), "<redacted>");
        }
      }
    }
    return redacted.toString();
  }

  /** Returns a {@code text} that could not be analyzed, up to what can be a password. */
  public static String redactText(String text) {
    Matcher command = COMMAND.matcher(text);
    Matcher keyword = KEYWORD.matcher(text);
    Matcher prefix = BEFORE_STRING.matcher(text);
    int end =
        Math.min(
            command.find() && keyword.find(command.end()) ? keyword.end() : text.length(),
            prefix.find() ? prefix.end() : text.length());
    return end == text.length() ? text : text.substring(0, end).stripTrailing() + " <redacted>";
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
