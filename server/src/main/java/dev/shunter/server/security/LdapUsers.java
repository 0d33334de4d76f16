package dev.shunter.server.security;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import dev.shunter.core.connector.TlsTrust;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.server.configuration.ConfigurationException;
import dev.shunter.server.configuration.LdapConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks passwords with an LDAP server, and tracks the groups of the users who have signed in. */
public final class LdapUsers {
  private static final Logger LOGGER = LoggerFactory.getLogger(LdapUsers.class);
  private static final int TIMEOUT_MILLIS = 5000;

  /** What a user's groups give. */
  public record Membership(boolean isAdministrator, List<String> roles) {}

  /** The section {@code security.ldap}, with the authorities of its file. */
  public record Settings(LdapConfiguration keys, SSLContext tlsContext) {
    /** Reads {@code authority_file}, or throws {@link ConfigurationException}. */
    public static Settings load(LdapConfiguration keys) {
      try {
        return new Settings(keys, TlsTrust.createContext(keys.authorityFile()));
      } catch (IllegalArgumentException exception) {
        throw new ConfigurationException("security.ldap: " + exception.getMessage());
      }
    }
  }

  private volatile Settings settings;
  private volatile Function<String, @Nullable Membership> peerSearch = _ -> null;

  /** From before the start. An entry counts only while the server has not answered for it. */
  private final Map<String, Membership> storedMemberships = new ConcurrentHashMap<>();

  private final Map<String, Membership> memberships = new ConcurrentHashMap<>();

  public LdapUsers(LdapConfiguration configuration) {
    settings = Settings.load(configuration);
  }

  public void setSettings(Settings newSettings) {
    settings = newSettings;
  }

  /** Sets the last source of a view owner's groups while the server does not answer. */
  public void setPeerSearch(Function<String, @Nullable Membership> search) {
    peerSearch = search;
  }

  public void addStoredMemberships(Map<String, Membership> additions) {
    storedMemberships.putAll(additions);
  }

  public @Nullable Membership findLastKnownMembership(String userName) {
    return memberships.getOrDefault(userName, storedMemberships.get(userName));
  }

  /** Reads the groups of the signed-in users again. They are kept if the server is unreachable. */
  public void refreshMemberships() {
    try (LDAPConnection connection = openConnection()) {
      for (String userName : memberships.keySet()) {
        refreshMembership(connection, userName);
      }
    } catch (LDAPException exception) {
      LOGGER.warn("Cannot refresh the LDAP groups: {}", exception.getMessage());
    }
  }

  /** A user whose search the server refuses has no group, and does not affect other users. */
  private void refreshMembership(LDAPConnection connection, String userName) throws LDAPException {
    try {
      storeMembership(userName, searchMembership(connection, searchUser(connection, userName)));
    } catch (LDAPException exception) {
      if (!exception.getResultCode().isConnectionUsable()) {
        throw exception;
      }
      LOGGER.warn("Cannot read the LDAP groups of {}: {}", userName, exception.getMessage());
      storeMembership(userName, null);
    }
  }

  /** Returns the number of configured groups, or throws unless the server has each of them. */
  public int verifyGroups() {
    List<String> groups =
        Stream.concat(
                settings.keys().roles().values().stream(),
                Stream.ofNullable(settings.keys().administratorGroup()))
            .toList();
    try (LDAPConnection connection = openConnection()) {
      for (String group : groups) {
        if (!DN.isDescendantOf(group, settings.keys().baseDn(), true)
            || connection.getEntry(group, SearchRequest.NO_ATTRIBUTES) == null) {
          throw new ConfigurationException("there is no group \"" + group + "\" under base_dn");
        }
      }
      return groups.size();
    } catch (LDAPException exception) {
      throw new ConfigurationException(String.valueOf(exception.getMessage()));
    }
  }

  /**
   * Tests whether {@code password} is right and the user is in a configured group.
   *
   * @throws SqlException 57P03 if the server cannot tell
   */
  boolean signIn(String userName, String password) {
    // A bind with an empty password is anonymous, and succeeds.
    if (password.isEmpty()) {
      return false;
    }
    try (LDAPConnection connection = openConnection()) {
      String userDn = searchUser(connection, userName);
      Membership membership = searchMembership(connection, userDn);
      if (membership == null) {
        return false;
      }
      try {
        connection.bind(userDn, password);
      } catch (LDAPException exception) {
        if (exception.getResultCode().isClientSideResultCode()) {
          throw exception;
        }
        return false;
      }
      storeMembership(userName, membership);
      return true;
    } catch (LDAPException exception) {
      throw reportFailure(exception);
    }
  }

  /** Starts to track the groups of a user who has not signed in. */
  void loadMembership(String userName) {
    try (LDAPConnection connection = openConnection()) {
      storeMembership(userName, searchMembership(connection, searchUser(connection, userName)));
    } catch (LDAPException exception) {
      Membership stored = findLastKnownMembership(userName);
      Membership lastKnown = stored != null ? stored : peerSearch.apply(userName);
      if (lastKnown == null) {
        throw reportFailure(exception);
      }
      memberships.putIfAbsent(userName, lastKnown);
    }
  }

  private static SqlException reportFailure(LDAPException exception) {
    LOGGER.warn("The LDAP server failed: {}", exception.getMessage());
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW, "the LDAP server is unavailable", exception);
  }

  @Nullable Membership findMembership(String userName) {
    return memberships.get(userName);
  }

  private void storeMembership(String userName, @Nullable Membership membership) {
    storedMemberships.remove(userName);
    memberships.compute(userName, (_, _) -> membership);
  }

  /** LDAP ignores case and spaces, but limits and the audit log need one name per user. */
  private @Nullable String searchUser(LDAPConnection connection, String userName)
      throws LDAPException {
    String attribute = settings.keys().userAttribute();
    List<SearchResultEntry> entries =
        connection
            .search(
                settings.keys().baseDn(),
                SearchScope.SUB,
                Filter.createEqualityFilter(attribute, userName),
                attribute)
            .getSearchEntries();
    return entries.size() == 1
            && entries.getFirst().getAttributeValue(attribute) instanceof String value
            && value.toLowerCase(Locale.ROOT).equals(userName)
        ? entries.getFirst().getDN()
        : null;
  }

  private @Nullable Membership searchMembership(LDAPConnection connection, @Nullable String userDn)
      throws LDAPException {
    if (userDn == null) {
      return null;
    }
    boolean isAdministrator =
        settings.keys().administratorGroup() instanceof String group
            && isMember(connection, userDn, group);
    List<String> roles = new ArrayList<>();
    for (Map.Entry<String, String> role : settings.keys().roles().entrySet()) {
      if (isMember(connection, userDn, role.getValue())) {
        roles.add(role.getKey());
      }
    }
    return isAdministrator || !roles.isEmpty() ? new Membership(isAdministrator, roles) : null;
  }

  /** A search for all groups of a user could exceed the server's size limit. */
  private boolean isMember(LDAPConnection connection, String userDn, String groupDn)
      throws LDAPException {
    Filter hasMember = Filter.createEqualityFilter(settings.keys().memberAttribute(), userDn);
    return DN.isDescendantOf(groupDn, settings.keys().baseDn(), true)
        && connection.searchForEntry(
                groupDn, SearchScope.BASE, hasMember, SearchRequest.NO_ATTRIBUTES)
            != null;
  }

  /** Passwords leave the machine only over TLS. */
  private LDAPConnection openConnection() throws LDAPException {
    Settings current = settings;
    LdapConfiguration configuration = current.keys();
    SSLContext tlsContext = current.tlsContext();
    LDAPURL url = new LDAPURL(configuration.url().toString());
    boolean isTls = url.getScheme().equals("ldaps");
    LDAPConnectionOptions options = new LDAPConnectionOptions();
    options.setConnectTimeoutMillis(TIMEOUT_MILLIS);
    options.setResponseTimeoutMillis(TIMEOUT_MILLIS);
    options.setUseSynchronousMode(true);
    options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true));
    LDAPConnection connection =
        new LDAPConnection(
            isTls ? new TimeoutSocketFactory(tlsContext.getSocketFactory(), TIMEOUT_MILLIS) : null,
            options,
            url.getHost(),
            url.getPort());
    try {
      if (!isTls
          && (configuration.authorityFile() != null
              || !connection.getConnectedInetAddress().isLoopbackAddress())) {
        ResultCode result =
            connection
                .processExtendedOperation(new StartTLSExtendedRequest(tlsContext))
                .getResultCode();
        if (!result.equals(ResultCode.SUCCESS)) {
          throw new LDAPException(result, "the server refused StartTLS");
        }
      }
      if (configuration.bindDn() != null) {
        connection.bind(configuration.bindDn(), configuration.bindPassword());
      }
      return connection;
    } catch (LDAPException exception) {
      connection.close();
      throw exception;
    }
  }
}
