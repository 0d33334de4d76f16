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

  /**
   * An edit, and the users whose rights it needs when it is committed.
   *
   * @param changesOnlyPrivileges on tables and schemas, so it removes no account and needs no
   *     feature
   */
  private record PendingEdit(
      Consumer<AccountDraft> edit,
      boolean changesOnlyPrivileges,
      List<User> authors,
      boolean needsAdministrator) {}

  /** The accounts of {@code base} after all edits. */
  private record Preview(UserDirectory base, AccountDraft draft) {}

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
    PendingEdit edit =
        new PendingEdit(
            translateStatement(statement, user, targets),
            statement instanceof AccountStatement.ChangePrivileges change
                && change.kind() != AccountStatement.ObjectKind.ROLE
                && change.kind() != AccountStatement.ObjectKind.FUNCTION,
            List.of(user, sessionUser),
            needsAdministrator);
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
    edits.add(edit);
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
        Stream.concat(combineEdits().stream(), Stream.of(removal)).toList(), transaction);
  }

  /** The catalog compares the accounts after each edit, which changes of privileges do not need. */
  private List<AccountEdit> combineEdits() {
    List<AccountEdit> combined = new ArrayList<>();
    int startIndex = 0;
    for (int index = 0; index < edits.size(); index++) {
      if (!edits.get(index).changesOnlyPrivileges() || index == edits.size() - 1) {
        List<PendingEdit> series = edits.subList(startIndex, index + 1);
        combined.add((users, roles) -> applyEdits(series, users, roles).writeGrants());
        startIndex = index + 1;
      }
    }
    return combined;
  }

  private static AccountDraft applyEdits(
      List<PendingEdit> series, Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
    AccountDraft draft = new AccountDraft(users, roles);
    series.forEach(pending -> pending.edit().accept(draft));
    return draft;
  }

  /** Applies the earlier edits again only after another session's commit, or after an error. */
  private void extendPreview(PendingEdit pending, AccountWriter current) {
    UserDirectory base = current.getUsers();
    Preview previous = preview;
    preview = null;
    AccountDraft draft =
        previous != null && previous.base().equals(base)
            ? previous.draft()
            : applyEdits(
                edits,
                new HashMap<>(Maps.transformValues(base.getAccounts(), Account::entry)),
                new HashMap<>(base.getRoles()));
    if (pending.changesOnlyPrivileges()) {
      pending.edit().accept(draft);
    } else {
      RoleStatements accounts = draft.writeGrants();
      Map<String, UserEntry> users = new HashMap<>(accounts.users());
      Map<String, RoleEntry> roles = new HashMap<>(accounts.roles());
      pending.edit().accept(draft);
      draft.writeGrants();
      Stream.concat(
              Sets.difference(accounts.users().entrySet(), users.entrySet()).stream()
                  .map(user -> GrantNames.listFeatures(user.getValue().grants())),
              Sets.difference(accounts.roles().entrySet(), roles.entrySet()).stream()
                  .map(role -> role.getValue().listFeatures()))
          .forEach(features -> features.forEach(current::requireFeature));
    }
    preview = new Preview(base, draft);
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

  private static Consumer<AccountDraft> translateStatement(
      AccountStatement statement, User user, GrantTargets targets) {
    return switch (statement) {
      case AccountStatement.CreateRole create -> {
        ScramVerifier verifier = createVerifier(create.options());
        yield draft -> draft.writeGrants().createRole(create, verifier);
      }
      case AccountStatement.AlterRole(var name, var options) -> {
        ScramVerifier verifier = createVerifier(options);
        yield draft ->
            draft
                .writeGrants()
                .alterRole(Objects.requireNonNullElse(name, user.name()), options, verifier);
      }
      case AccountStatement.SetRoleLimit set -> draft -> draft.writeGrants().setLimit(set);
      case AccountStatement.DropRole(var names, var isMissingAllowed) ->
          draft -> names.forEach(name -> draft.writeGrants().dropRole(name, isMissingAllowed));
      case AccountStatement.DropOwned(var names, _) ->
          draft -> names.forEach(name -> draft.getGrants(name).clear());
      case AccountStatement.ChangeMembership(var isGrant, var names, var grantees) ->
          draft ->
              names.forEach(
                  name ->
                      grantees.forEach(
                          grantee -> draft.writeGrants().changeMembership(isGrant, name, grantee)));
      case AccountStatement.ChangePrivileges change -> translatePrivileges(change, targets);
    };
  }

  private static Consumer<AccountDraft> translatePrivileges(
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
      return draft -> {
        RoleStatements roles = draft.writeGrants();
        for (Statement.ViewName target : statement.objects()) {
          roles.requireRole(target.name());
          grantees.forEach(
              grantee -> roles.changeImpersonation(statement.isGrant(), target.name(), grantee));
        }
      };
    }
    PrivilegeChange change = new PrivilegeChange(statement, targets);
    return draft -> grantees.forEach(grantee -> change.applyTo(draft.getGrants(grantee), grantee));
  }

  private static @Nullable ScramVerifier createVerifier(AccountStatement.RoleOptions options) {
    return options.password() instanceof String text ? Passwords.createVerifier(text) : null;
  }
}
