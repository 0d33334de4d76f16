package dev.shunter.server.session;

import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.account.AccountService;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgwire.ClientConnection;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The user of one session, which follows the changes of its account. Thread-safe. */
final class SessionUser {
  private record State(@Nullable UserDirectory users, User user, boolean isRemoved) {}

  /** {@code user} is the result of SET ROLE in {@code state}. */
  private record Assumed(State state, User user) {}

  private final AccountService accounts;
  private final ClientConnection connection;
  private final Supplier<@Nullable String> role;
  private volatile State state;
  private volatile @Nullable Assumed assumed;

  /** The owner of the materialized view whose query is running. */
  private volatile @Nullable User queryOwner;

  SessionUser(
      AccountService accounts,
      ClientConnection connection,
      User user,
      Supplier<@Nullable String> role) {
    this.role = role;
    this.accounts = accounts;
    this.connection = connection;
    state = new State(null, user, false);
  }

  /** Returns the user who signed in, as this planner knows it. A removed one has no rights. */
  User getSessionUser() {
    return getState().user();
  }

  /** Returns the current user, without I/O. It has no rights under a role that was revoked. */
  User getUser() {
    return queryOwner instanceof User owner
        ? Objects.requireNonNullElseGet(
            accounts.getUsers().findAccount(owner.accountId()), owner::withoutRights)
        : getUser(role.get());
  }

  /** Returns the value of {@code session_user}, by which a view can filter rows. */
  String getSessionUserName() {
    return Objects.requireNonNullElseGet(queryOwner, this::getSessionUser).name();
  }

  /** Returns the user whose sessions and query history the current user may see. */
  User getActivityUser() {
    User current = getUser();
    return current.isRole() && queryOwner == null ? getSessionUser().withoutRights() : current;
  }

  /**
   * Runs {@code query} with the rights of {@code owner} alone, since the owner reads its result.
   * The caller has checked that the current user has the owner's rights.
   */
  <T> T runAsOwner(User owner, Supplier<T> query) {
    queryOwner = owner;
    try {
      return query.get();
    } finally {
      queryOwner = null;
    }
  }

  /** Returns the later states of the current user, whatever role the session has by then. */
  Supplier<User> captureUser() {
    String name = role.get();
    return () -> getUser(name);
  }

  @SuppressWarnings("ReferenceEquality")
  private User getUser(@Nullable String name) {
    State current = getState();
    if (name == null) {
      return current.user();
    }
    Assumed cached = assumed;
    if (cached == null || cached.state() != current || !cached.user().name().equals(name)) {
      UserDirectory users = Objects.requireNonNull(current.users());
      User user;
      try {
        user = users.assumeRole(current.user(), name);
      } catch (SqlException _) {
        user = users.createRevokedRole(name);
      }
      cached = new Assumed(current, user);
      assumed = cached;
    }
    return cached.user();
  }

  /** Returns the user whose limits, queues and history apply: never a role without sign-in. */
  User getAccountUser() {
    if (role.get() == null) {
      return getSessionUser();
    }
    User user = getUser(role.get());
    // A revoked role has no owner ids.
    return user.isRole() || user.ownerIds().isEmpty() ? getSessionUser() : user;
  }

  /** Throws unless SET ROLE may choose {@code name}. */
  void requireRole(String name) {
    accounts.readCurrentUsers().assumeRole(getSessionUser(), name);
  }

  /** Ends the session and throws 28000 if its account was removed. */
  void requireAccount() {
    if (getState().isRemoved()) {
      // A planner that replays its log can lack the account for a moment.
      accounts.readCurrentUsers();
      if (getState().isRemoved()) {
        var error =
            new SqlException(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                "role \"" + getSessionUser().name() + "\" was removed");
        connection.terminate(error);
        throw error;
      }
    }
  }

  private State getState() {
    UserDirectory users = accounts.getUsers();
    State current = state;
    if (!users.equals(current.users())) {
      current =
          users.findSuccessor(current.user()) instanceof User user
              ? new State(users, user, false)
              : new State(users, current.user().withoutRights(), true);
      state = current;
    }
    return current;
  }
}
