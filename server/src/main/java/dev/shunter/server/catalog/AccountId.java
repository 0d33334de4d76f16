package dev.shunter.server.catalog;

import java.time.Instant;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The text that tells apart the successive accounts of one user name, and that a view stores as its
 * owner: {@code NAME:CREATED_AT}, or {@code NAME} for an account without {@code created_at}.
 */
public final class AccountId {
  private static final Pattern CREATION_SUFFIX = Pattern.compile(":[-+0-9]+T[0-9:.]+Z\\z");

  private AccountId() {}

  public static String formatId(String userName, @Nullable Instant createdAt) {
    return createdAt == null ? userName : userName + ":" + createdAt;
  }

  public static String getUserName(String accountId) {
    return accountId.endsWith("Z")
        ? CREATION_SUFFIX.matcher(accountId).replaceFirst("")
        : accountId;
  }
}
