package dev.shunter.server.catalog;

import java.time.Instant;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text that identifies an account in views, sessions and the query history: {@code NAME:UUID},
 * or {@code NAME:CREATED_AT} for an entry of a users file. A record from before the import of the
 * users can have only {@code NAME}.
 */
public final class AccountId {
  private static final Pattern ID =
      Pattern.compile(
          "(.*):(?:[-+0-9]+T[0-9:.]+Z|(\\p{XDigit}{8}-[-\\p{XDigit}]{27}))", Pattern.DOTALL);

  private AccountId() {}

  public static String formatId(String userName, Instant createdAt) {
    return userName + ":" + createdAt;
  }

  public static String formatId(String userName, UUID uuid) {
    return userName + ":" + uuid;
  }

  /** Returns the owner of a record that has only {@code userName}, and that no account adopted. */
  public static String formatUnadoptedId(String userName) {
    return formatId(userName, new UUID(0, 0));
  }

  public static String getUserName(String accountId) {
    Matcher matcher = ID.matcher(accountId);
    return matcher.matches() ? matcher.group(1) : accountId;
  }

  public static boolean isPlainName(String accountId) {
    return !ID.matcher(accountId).matches();
  }

  /** Returns the part of {@code accountId} that stays the same if its account is renamed. */
  public static String getKey(String accountId) {
    Matcher matcher = ID.matcher(accountId);
    return matcher.matches() && matcher.group(2) != null ? matcher.group(2) : accountId;
  }
}
