package dev.shunter.configuration;

import com.unboundid.ldap.sdk.DN;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code security.ldap} section.
 *
 * @param bindDn the account that searches for users and groups; anonymous if omitted
 * @param baseDn the subtree that holds the users and the groups
 * @param idAttribute identifies a user's entry across renames, and is never reused
 * @param roles the distinguished name of the group for each role
 */
public record LdapConfiguration(
    URI url,
    @Nullable Path authorityFile,
    @Nullable String bindDn,
    @Nullable String bindPassword,
    String baseDn,
    @Default("uid") String userAttribute,
    @Default("member") String memberAttribute,
    @Nullable String idAttribute,
    Map<String, String> roles,
    @Nullable String administratorGroup) {
  public LdapConfiguration {
    if (!url.toString().matches("ldaps?://[^/@]+/?") || url.getHost() == null) {
      throw new IllegalArgumentException("url must have the form ldap[s]://host[:port]");
    }
    if ((bindDn == null) != (bindPassword == null)) {
      throw new IllegalArgumentException("bind_dn and bind_password must be set together");
    }
    if (roles.isEmpty() && administratorGroup == null) {
      throw new IllegalArgumentException(
          "without roles or administrator_group, no user could sign in");
    }
    for (String name :
        Stream.concat(roles.values().stream(), Stream.of(baseDn, administratorGroup)).toList()) {
      if (name != null && !DN.isValidDN(name)) {
        throw new IllegalArgumentException("\"" + name + "\" is not a distinguished name");
      }
    }
  }

  /** Returns the distinguished names of the groups of all roles and of the administrators. */
  public List<String> listGroups() {
    return Stream.concat(roles.values().stream(), Stream.ofNullable(administratorGroup)).toList();
  }

  /** Returns the attributes that may identify an entry, in the order of preference. */
  public List<String> listIdAttributes() {
    return idAttribute == null ? List.of("entryUUID", "objectGUID") : List.of(idAttribute);
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "LdapConfiguration[url=" + url + "]";
  }
}
