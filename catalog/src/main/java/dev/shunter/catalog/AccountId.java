package dev.shunter.catalog;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text that identifies an account in views, sessions and the query history: {@code NAME:UUID},
 * or {@code NAME:CREATED_AT} for an entry of a users file. A record from before the import of the
 * users can have only {@code NAME}. A role that owns objects has such an id too.
 */
public final class AccountId {
  private static final Pattern ID =
      Pattern.compile(
          "(.*):(?:[-+0-9]+T[0-9:.]+Z|(\\p{XDigit}{8}-[-\\p{XDigit}]{27}))", Pattern.DOTALL);

  /** The UUID version for custom formats, which no random id and no LDAP account has. */
  private static final int VERIFIER_UUID_VERSION = 8;

  /** A UUID version that no standard assigns. */
  private static final int ROLE_UUID_VERSION = 15;

  private static final int NAME_BASED_UUID_VERSION = 3;

  private AccountId() {}

  public static String formatId(String userName, Instant createdAt) {
    return userName + ":" + createdAt;
  }

  public static String formatId(String userName, UUID uuid) {
    return userName + ":" + uuid;
  }

  /** Returns the id of a hand-written entry of a users file. */
  public static String formatVerifierId(String userName, String verifier) {
    return formatHashedId(userName, verifier + userName, VERIFIER_UUID_VERSION);
  }

  /** A role cannot be removed while it owns an object, so its name identifies it. */
  public static String formatRoleId(String roleName) {
    return formatHashedId(roleName, roleName, ROLE_UUID_VERSION);
  }

  public static boolean isRoleId(String accountId) {
    return hasUuidVersion(accountId, ROLE_UUID_VERSION);
  }

  private static String formatHashedId(String name, String text, int version) {
    UUID hash = UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    long highBits = (hash.getMostSignificantBits() & ~0xF000L) | ((long) version << 12);
    return formatId(name, new UUID(highBits, hash.getLeastSignificantBits()));
  }

  /** Tests whether {@code accountId} is a result of {@link #formatVerifierId}. */
  public static boolean isVerifierId(String accountId) {
    return hasUuidVersion(accountId, VERIFIER_UUID_VERSION);
  }

  /** Tests whether {@code accountId} has a name-based UUID, which only an LDAP account has. */
  public static boolean isLdapId(String accountId) {
    return hasUuidVersion(accountId, NAME_BASED_UUID_VERSION);
  }

  private static boolean hasUuidVersion(String accountId, int version) {
    String key = getKey(accountId);
    return !key.equals(accountId) && UUID.fromString(key).version() == version;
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
