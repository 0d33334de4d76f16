package dev.shunter.server.session;

import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.account.AccountService;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgwire.ClientConnection;
import dev.shunter.pgwire.Login;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.pgwire.Session;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The sign-in of one client, to the account that had its name when the sign-in began. */
final class AccountLogin implements Login {
  private final SessionManager manager;
  private final AccountService accounts;
  private final String userName;
  private final UserDirectory users;
  private @Nullable User candidate;

  /** Throws 57P03 unless this planner can learn the current accounts. */
  AccountLogin(SessionManager manager, AccountService accounts, String userName) {
    this.manager = manager;
    this.accounts = accounts;
    this.userName = userName;
    users = accounts.readCurrentUsers();
    candidate = users.findUser(userName);
  }

  @Override
  public boolean isPasswordRequired() {
    return users.isPasswordRequired();
  }

  @Override
  public @Nullable ScramVerifier findVerifier() {
    return candidate == null ? null : candidate.verifier();
  }

  @Override
  public @Nullable Predicate<String> findCleartextCheck() {
    if (!users.isLdapName(userName)) {
      return null;
    }
    return password -> {
      candidate = accounts.signInWithLdap(userName, password);
      return candidate != null;
    };
  }

  @Override
  public Session openSession(ClientConnection connection) {
    return manager.openSession(connection, this::getCurrentUser);
  }

  /** A client can delay the exchange until its account is replaced or has another password. */
  private User getCurrentUser() {
    User verified = Objects.requireNonNull(candidate);
    if (accounts.getUsers().findSuccessor(verified) instanceof User user
        && Objects.equals(user.verifier(), verified.verifier())) {
      return user;
    }
    throw new SqlException(
        SqlState.INVALID_PASSWORD,
        "the account of user \"" + userName + "\" changed during its authentication");
  }
}
