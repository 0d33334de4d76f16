package dev.shunter.access.command;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.shunter.access.Account;
import dev.shunter.access.AccountEdit;
import dev.shunter.access.GrantNames;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.access.UsersFile.UserEntry;
import dev.shunter.access.account.AccountWriter;
import dev.shunter.access.account.GrantRemoval;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.sql.AccountStatement;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One session's uncommitted changes of users, roles and grants. */
public final class SessionAccounts {
  private static final int EDIT_LIMIT = 10_000;

  /** An edit, and the users whose rights it needs when it is committed. */
  private record PendingEdit(AccountEdit edit, List<User> authors, boolean needsAdministrator) {}

  /** The accounts of {@code base} after the first {@code editCount} edits. */
  private record Preview(
      UserDirectory base,
      int editCount,
      Map<String, UserEntry> users,
      Map<String, RoleEntry> roles) {}

  private final Supplier<AccountWriter> writerSource;
  private final List<PendingEdit> edits = new ArrayList<>(0);
  private @Nullable AccountWriter writer;
  private @Nullable Preview preview;

  public SessionAccounts(Supplier<AccountWriter> writerSource) {
    this.writerSource = writerSource;
  }

  /** Returns what a savepoint restores. */
  public int getEditCount() {
    return edits.size();
  }

  /** Keeps only the first {@code editCount} edits. */
  public void discardEdits(int editCount) {
    if (editCount < edits.size()) {
      edits.subList(editCount, edits.size()).clear();
    }
    preview = null;
  }

  public boolean hasUncommittedChanges() {
    return !edits.isEmpty();
  }

  /**
   * Adds the edit of {@code statement} if it is valid after the earlier ones. The caller has
   * awaited the majority's accounts.
   *
   * @param user the current user
   * @param sessionUser the user who signed in
   */
  public void runStatement(
      AccountStatement statement, User user, User sessionUser, GrantTargets targets) {
    boolean needsAdministrator = !isOwnPasswordChange(statement, user, sessionUser);
    if (needsAdministrator) {
      requireAdministrator(user);
    }
    if (edits.size() == EDIT_LIMIT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + EDIT_LIMIT + " changes of roles and grants");
    }
    Consumer<RoleStatements> change = translateStatement(statement, user, targets);
    AccountEdit edit = (users, roles) -> change.accept(new RoleStatements(users, roles));
    AccountWriter current = writerSource.get();
    writer = current;
    if (statement instanceof AccountStatement.DropRole(var names, _)) {
      if (names.contains(user.name()) || names.contains(sessionUser.name())) {
        throw new SqlException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
      }
      // The commit checks the objects that this transaction leaves.
      if (!targets.hasUncommittedObjects()) {
        current.requireNoObjects(listOwnerIds(names, current.getUsers()));
      }
    }
    try {
      extendPreview(edit, current);
    } catch (SqlException refusal) {
      if (needsAdministrator) {
        current.recordRefusal(refusal);
      }
      throw refusal;
    }
    edits.add(new PendingEdit(edit, List.of(user, sessionUser), needsAdministrator));
  }

  /**
   * Adds the edits to {@code transaction}, which has all other changes, unless an author has lost
   * the needed right. Then revokes the grants on {@code droppedRelations}.
   */
  public void writeChanges(List<RelationName> droppedRelations, CatalogTransaction transaction) {
    GrantRemoval removal = new GrantRemoval(droppedRelations);
    if (edits.isEmpty()) {
      if (removal.hasGrantees(transaction)) {
        writerSource.get().writeEdits(List.of(removal), transaction);
      }
      return;
    }
    AccountWriter current = Objects.requireNonNull(writer);
    UserDirectory users = current.getUsers();
    for (PendingEdit pending : edits) {
      for (User author : pending.authors()) {
        if (!(users.findSuccessor(author) instanceof User successor)) {
          throw new SqlException(
              SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
              "role \"" + author.name() + "\" was removed");
        }
        if (pending.needsAdministrator()) {
          requireAdministrator(successor);
        }
      }
    }
    current.writeEdits(
        Stream.concat(edits.stream().map(PendingEdit::edit), Stream.of(removal)).toList(),
        transaction);
  }

  /** Applies the earlier edits again only after another session's commit, or after an error. */
  private void extendPreview(AccountEdit edit, AccountWriter current) {
    UserDirectory base = current.getUsers();
    Preview previous =
        preview != null && preview.base().equals(base)
            ? preview
            : new Preview(
                base, 0, Maps.transformValues(base.getAccounts(), Account::entry), base.getRoles());
    Map<String, UserEntry> users = new HashMap<>(previous.users());
    Map<String, RoleEntry> roles = new HashMap<>(previous.roles());
    for (PendingEdit earlier : edits.subList(previous.editCount(), edits.size())) {
      earlier.edit().applyTo(users, roles);
    }
    edit.applyTo(users, roles);
    Stream.concat(
            Sets.difference(users.entrySet(), previous.users().entrySet()).stream()
                .map(user -> GrantNames.listFeatures(user.getValue().grants())),
            Sets.difference(roles.entrySet(), previous.roles().entrySet()).stream()
                .map(role -> role.getValue().listFeatures()))
        .forEach(features -> features.forEach(current::requireFeature));
    preview = new Preview(base, edits.size() + 1, users, roles);
  }

  private static Set<String> listOwnerIds(List<String> names, UserDirectory users) {
    return names.stream()
        .flatMap(name -> Stream.ofNullable(users.findOwner(name)))
        .map(User::accountId)
        .collect(Collectors.toSet());
  }

  /** SET ROLE does not allow a change of the other user's password. */
  private static boolean isOwnPasswordChange(
      AccountStatement statement, User user, User sessionUser) {
    return statement instanceof AccountStatement.AlterRole(var name, var options)
        && user.name().equals(sessionUser.name())
        && (name == null || name.equals(user.name()))
        && options.equals(
            new AccountStatement.RoleOptions(
                null, null, null, options.password(), List.of(), List.of()));
  }

  private static void requireAdministrator(User user) {
    if (!user.isAdministrator()) {
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to change roles and grants")
          .withHint("Only an administrator may. Users may change their own password.");
    }
  }

  private static Consumer<RoleStatements> translateStatement(
      AccountStatement statement, User user, GrantTargets targets) {
    return switch (statement) {
      case AccountStatement.CreateRole create -> {
        ScramVerifier verifier = createVerifier(create.options());
        yield roles -> roles.createRole(create, verifier);
      }
      case AccountStatement.AlterRole(var name, var options) -> {
        ScramVerifier verifier = createVerifier(options);
        yield roles ->
            roles.alterRole(Objects.requireNonNullElse(name, user.name()), options, verifier);
      }
      case AccountStatement.SetRoleLimit set -> roles -> roles.setLimit(set);
      case AccountStatement.DropRole(var names, var isMissingAllowed) ->
          roles -> names.forEach(name -> roles.dropRole(name, isMissingAllowed));
      case AccountStatement.DropOwned(var names, _) ->
          roles -> names.forEach(name -> roles.editGrants(name, _ -> Set.of()));
      case AccountStatement.ChangeMembership(var isGrant, var names, var grantees) ->
          roles ->
              names.forEach(
                  name ->
                      grantees.forEach(grantee -> roles.changeMembership(isGrant, name, grantee)));
      case AccountStatement.ChangePrivileges change -> translatePrivileges(change, targets);
    };
  }

  private static Consumer<RoleStatements> translatePrivileges(
      AccountStatement.ChangePrivileges statement, GrantTargets targets) {
    if (statement.isGrant() && statement.grantees().contains(RoleStatements.PUBLIC)) {
      throw SqlException.createUnsupported("GRANT TO PUBLIC")
          .withHint("Grant to a role that all users have.");
    }
    List<String> grantees =
        statement.grantees().stream().filter(name -> !name.equals(RoleStatements.PUBLIC)).toList();
    if (statement.kind() == AccountStatement.ObjectKind.ROLE
        && statement
            .privileges()
            .equals(List.of(new AccountStatement.Privilege("impersonate", List.of())))) {
      return roles -> {
        for (Statement.ViewName target : statement.objects()) {
          roles.requireRole(target.name());
          grantees.forEach(
              grantee -> roles.changeImpersonation(statement.isGrant(), target.name(), grantee));
        }
      };
    }
    PrivilegeChange change = new PrivilegeChange(statement, targets);
    return roles ->
        grantees.forEach(
            grantee -> roles.editGrants(grantee, grants -> change.applyTo(grants, grantee)));
  }

  private static @Nullable ScramVerifier createVerifier(AccountStatement.RoleOptions options) {
    return options.password() instanceof String text ? Passwords.createVerifier(text) : null;
  }
}
