package dev.shunter.server.security;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.server.configuration.LdapConfiguration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks passwords with an LDAP server, and tracks the groups of the users who have signed in. */
public final class LdapUsers {
  private static final Logger LOGGER = LoggerFactory.getLogger(LdapUsers.class);

  /**
   * @param groups the normalized distinguished names of a user's groups
   * @param readAt when the server was asked for them; null in a record that does not say
   */
  public record Membership(List<String> groups, @Nullable Instant readAt) {
    public Membership {
      Objects.requireNonNull(groups, "the property \"groups\" is missing");
    }

    /** Returns the later record, or the common groups if the two records have no order. */
    public Membership mergeWith(Membership other) {
      if (readAt != null && other.readAt != null && !readAt.equals(other.readAt)) {
        return readAt.isAfter(other.readAt) ? this : other;
      }
      return new Membership(
          groups.stream().filter(other.groups::contains).toList(),
          other.readAt == null ? null : readAt);
    }

    private boolean hasGroup(@Nullable String groupDn) {
      try {
        return groupDn != null && groups.contains(DN.normalize(groupDn));
      } catch (LDAPException exception) {
        throw new IllegalArgumentException(
            "\"" + groupDn + "\" is not a distinguished name", exception);
      }
    }
  }

  /** What a user's groups give under the current settings. */
  record Rights(boolean isAdministrator, List<String> roles) {}

  private static final Membership NO_GROUP = new Membership(List.of(), null);

  private volatile LdapSettings settings;
  private volatile Function<String, @Nullable Membership> peerSearch = _ -> null;

  /** From before the start. An entry counts only while the server has not answered for it. */
  private final Map<String, Membership> storedMemberships = new ConcurrentHashMap<>();

  private final Map<String, Membership> memberships = new ConcurrentHashMap<>();

  public LdapUsers(LdapConfiguration configuration) {
    settings = LdapSettings.load(configuration);
  }

  public LdapSettings getSettings() {
    return settings;
  }

  public void setSettings(LdapSettings newSettings) {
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

  /** Replaces each stored membership with the latest that any planner knows. */
  public void updateStoredMemberships() {
    for (String userName : storedMemberships.keySet()) {
      if (peerSearch.apply(userName) instanceof Membership latest) {
        storedMemberships.replace(userName, latest);
        memberships.computeIfPresent(
            userName, (_, current) -> storedMemberships.containsKey(userName) ? latest : current);
      }
    }
  }

  /**
   * Reads the groups of the tracked users again. An error is no revocation: that user keeps the
   * last known groups, and the other users are still refreshed.
   */
  public void refreshMemberships() {
    LdapSettings current = settings;
    LDAPException failure = null;
    try (LDAPConnection connection = current.openConnection()) {
      LdapSearch search = new LdapSearch(connection, current.keys());
      for (String userName : memberships.keySet()) {
        try {
          storeMembership(userName, search.searchMembership(search.searchUser(userName)));
        } catch (LDAPException exception) {
          if (!exception.getResultCode().isConnectionUsable()) {
            throw exception;
          }
          failure = exception;
        }
      }
    } catch (LDAPException exception) {
      failure = exception;
    }
    if (failure != null) {
      LOGGER.warn("Cannot refresh the LDAP groups: {}", failure.getMessage());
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
    LdapSettings current = settings;
    try (LDAPConnection connection = current.openConnection()) {
      LdapSearch search = new LdapSearch(connection, current.keys());
      String userDn = search.searchUser(userName);
      Membership membership = search.searchMembership(userDn);
      if (mapGroups(membership, current.keys()) == null) {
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
    LdapSettings current = settings;
    try (LDAPConnection connection = current.openConnection()) {
      LdapSearch search = new LdapSearch(connection, current.keys());
      storeMembership(userName, search.searchMembership(search.searchUser(userName)));
    } catch (LDAPException exception) {
      Membership lastKnown =
          memberships.containsKey(userName)
              ? memberships.get(userName)
              : peerSearch.apply(userName);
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

  /** Returns null for a user who is not tracked or is in no configured group. */
  @Nullable Rights findRights(String userName) {
    return mapGroups(memberships.getOrDefault(userName, NO_GROUP), settings.keys());
  }

  private static @Nullable Rights mapGroups(Membership membership, LdapConfiguration keys) {
    boolean isAdministrator = membership.hasGroup(keys.administratorGroup());
    List<String> roles =
        keys.roles().keySet().stream()
            .filter(role -> membership.hasGroup(keys.roles().get(role)))
            .toList();
    return isAdministrator || !roles.isEmpty() ? new Rights(isAdministrator, roles) : null;
  }

  private void storeMembership(String userName, Membership membership) {
    storedMemberships.remove(userName);
    memberships.put(userName, membership);
  }
}
