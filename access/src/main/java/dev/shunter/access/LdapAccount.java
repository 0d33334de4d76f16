package dev.shunter.access;

import com.google.common.hash.Hashing;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.LDAPException;
import dev.shunter.catalog.AccountId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/**
 * A user of the LDAP server, as a planner last read it.
 *
 * @param entryId the value of {@code idAttribute}, in Base64
 * @param groupHashes identify all its groups, so that a changed mapping needs no search
 */
public record LdapAccount(
    String name, String idAttribute, String entryId, List<String> groupHashes) {

  /** See {@link AccountId}. */
  public String formatId() {
    return AccountId.formatId(
        name, UUID.nameUUIDFromBytes(entryId.getBytes(StandardCharsets.UTF_8)));
  }

  public String formatKey() {
    return AccountId.getKey(formatId());
  }

  /** Returns 128 bits, which are a quarter of the size of a typical distinguished name. */
  static String hashGroup(DN group) {
    byte[] hash =
        Hashing.sha256().hashString(group.toNormalizedString(), StandardCharsets.UTF_8).asBytes();
    return Base64.getEncoder().withoutPadding().encodeToString(Arrays.copyOf(hash, 16));
  }

  static String hashGroup(String groupDn) {
    try {
      return hashGroup(new DN(groupDn));
    } catch (LDAPException exception) {
      throw new IllegalArgumentException(
          "\"" + groupDn + "\" is not a distinguished name", exception);
    }
  }
}
