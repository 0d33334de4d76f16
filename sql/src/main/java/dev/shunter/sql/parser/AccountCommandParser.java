package dev.shunter.sql.parser;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;

import dev.shunter.core.error.SqlState;
import dev.shunter.sql.AccountStatement;
import dev.shunter.sql.AccountStatement.ObjectKind;
import dev.shunter.sql.AccountStatement.Privilege;
import dev.shunter.sql.AccountStatement.RoleOptions;
import dev.shunter.sql.Statement.ViewName;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the {@link AccountStatement}s. */
record AccountCommandParser(TokenCursor cursor) {
  private static final Set<String> ROLE_KEYWORDS = Set.of("user", "role", "group");

  /** The options that state what holds for every role. */
  private static final Set<String> DEFAULT_OPTIONS =
      Keywords.splitWords("inherit nocreatedb nocreaterole noreplication nobypassrls");

  private static final Set<String> UNSUPPORTED_OPTIONS =
      Keywords.splitWords(
          "noinherit createdb createrole replication bypassrls valid admin sysid rename");
  private static final Set<String> UNSUPPORTED_OBJECT_KINDS =
      Keywords.splitWords(
          "procedure routine sequence type domain language tablespace parameter foreign large");
  private static final Set<String> CURRENT_USER_KEYWORDS = Set.of("current_user", "current_role");

  /** Returns null, and consumes nothing, for another statement. */
  @Nullable AccountStatement parseCommand() {
    AccountStatement statement = parseStatement();
    if (statement != null) {
      cursor.expectKind(Token.Kind.END);
    }
    return statement;
  }

  private @Nullable AccountStatement parseStatement() {
    if (cursor.isAt("grant") || cursor.isAt("revoke")) {
      return parseGrant(cursor.advance().matches("grant"));
    }
    if (cursor.isAt("alter", "default", "privileges")) {
      throw createUnsupported(cursor.getOffset(), "ALTER DEFAULT PRIVILEGES")
          .withHint("GRANT SELECT ON SCHEMA covers a schema's present and future tables.");
    }
    if (cursor.accept("drop", "owned", "by")) {
      List<String> names = parseNames();
      return new AccountStatement.DropOwned(names, TableCommandParser.parseCascade(cursor));
    }
    for (String keyword : ROLE_KEYWORDS) {
      if (cursor.isAt(cursor.peek().text(), "user", "mapping", "for")) {
        return null;
      }
      if (cursor.accept("create", keyword)) {
        String name = cursor.parseName();
        RoleOptions options = parseOptions();
        return new AccountStatement.CreateRole(
            name, Objects.requireNonNullElse(options.canLogIn(), keyword.equals("user")), options);
      }
      if (cursor.accept("alter", keyword)) {
        return parseAlter();
      }
      if (cursor.accept("drop", keyword)) {
        boolean isMissingAllowed = cursor.accept("if", "exists");
        return new AccountStatement.DropRole(parseNames(), isMissingAllowed);
      }
    }
    return null;
  }

  private AccountStatement parseAlter() {
    if (cursor.isAtAny(CURRENT_USER_KEYWORDS)) {
      cursor.advance();
      return new AccountStatement.AlterRole(null, parseOptions());
    }
    String name = cursor.parseName();
    if (cursor.isAt("add", "user") || cursor.isAt("drop", "user")) {
      boolean isGrant = cursor.advance().matches("add");
      cursor.advance();
      return new AccountStatement.ChangeMembership(isGrant, List.of(name), parseNames());
    }
    if (cursor.accept("reset")) {
      return new AccountStatement.SetRoleLimit(
          name, cursor.accept("all") ? null : parseSettingName(), null);
    }
    if (cursor.accept("set")) {
      String setting = parseSettingName();
      if (!cursor.accept("=")) {
        cursor.expect("to");
      }
      return new AccountStatement.SetRoleLimit(
          name,
          setting,
          cursor.accept("default")
              ? null
              : String.join(", ", cursor.parseList(new SessionCommandParser(cursor)::parseValue)));
    }
    return new AccountStatement.AlterRole(name, parseOptions());
  }

  private RoleOptions parseOptions() {
    cursor.accept("with");
    Map<String, String> values = new HashMap<>();
    List<String> parentRoles = new ArrayList<>();
    List<String> members = new ArrayList<>();
    while (!cursor.isAtEnd()) {
      int offset = cursor.getOffset();
      if (cursor.isAtAny(UNSUPPORTED_OPTIONS)) {
        throw createUnsupported(
            offset, "the role option " + cursor.peek().text().toUpperCase(Locale.ROOT));
      } else if (cursor.isAtAny(DEFAULT_OPTIONS)) {
        cursor.advance();
      } else if (cursor.accept("in", "role") || cursor.accept("in", "group")) {
        parentRoles.addAll(parseNames());
      } else if (cursor.accept("role") || cursor.accept("user")) {
        members.addAll(parseNames());
      } else {
        Map.Entry<String, String> option = parseValueOption();
        if (values.put(option.getKey(), option.getValue()) != null) {
          throw createSyntaxError(offset, "conflicting or redundant options");
        }
      }
    }
    return new RoleOptions(
        values.get("login") instanceof String text ? Boolean.valueOf(text) : null,
        values.get("superuser") instanceof String text ? Boolean.valueOf(text) : null,
        values.get("limit") instanceof String text ? Integer.valueOf(text) : null,
        values.get("password"),
        parentRoles,
        members);
  }

  private Map.Entry<String, String> parseValueOption() {
    for (String flag : List.of("login", "superuser")) {
      if (cursor.isAt(flag) || cursor.isAt("no" + flag)) {
        return Map.entry(flag, Boolean.toString(cursor.advance().matches(flag)));
      }
    }
    if (cursor.accept("connection", "limit")) {
      int offset = cursor.getOffset();
      String limit = new SessionCommandParser(cursor).parseValue();
      if (!limit.matches("-1|\\d{1,9}")) {
        throw SqlErrors.createError(
            SqlState.INVALID_PARAMETER_VALUE, offset, "invalid connection limit: " + limit);
      }
      return Map.entry("limit", limit);
    }
    cursor.accept("encrypted");
    cursor.expect("password");
    return Map.entry(
        "password", cursor.accept("null") ? "" : cursor.expectKind(Token.Kind.STRING).text());
  }

  private AccountStatement parseGrant(boolean isGrant) {
    cursor.rejectUnsupported("GRANT OPTION FOR", "grant", "option", "for");
    List<Privilege> privileges = cursor.parseList(this::parsePrivilege);
    if (!cursor.accept("on")) {
      if (privileges.stream().anyMatch(privilege -> !privilege.columnNames().isEmpty())) {
        throw cursor.createUnexpected();
      }
      return new AccountStatement.ChangeMembership(
          isGrant, privileges.stream().map(Privilege::name).toList(), parseGrantees(isGrant));
    }
    ObjectKind kind = parseObjectKind();
    List<ViewName> objects = cursor.parseList(() -> parseObjectName(kind));
    return new AccountStatement.ChangePrivileges(
        isGrant, privileges, kind, objects, parseGrantees(isGrant));
  }

  private ViewName parseObjectName(ObjectKind kind) {
    if (kind != ObjectKind.TABLE && kind != ObjectKind.FUNCTION) {
      return new ViewName(null, cursor.parseName());
    }
    ViewName name = ViewCommandParser.parseViewName(cursor);
    // One grant covers a native query with any argument types.
    if (kind == ObjectKind.FUNCTION && cursor.isAt("(")) {
      cursor.skipBalanced();
    }
    return name;
  }

  private Privilege parsePrivilege() {
    String name = cursor.accept("all", "privileges") ? "all" : cursor.parseLabel();
    return new Privilege(name, cursor.parseOptionalNames());
  }

  private ObjectKind parseObjectKind() {
    if (cursor.accept("all", "tables", "in", "schema")) {
      return ObjectKind.TABLES_IN_SCHEMA;
    }
    cursor.rejectUnsupported("a privilege on all objects of this kind", "all");
    for (ObjectKind kind :
        List.of(ObjectKind.SCHEMA, ObjectKind.DATABASE, ObjectKind.FUNCTION, ObjectKind.ROLE)) {
      if (!isAtTableName() && cursor.accept(kind.name().toLowerCase(Locale.ROOT))) {
        return kind;
      }
    }
    if (cursor.isAtAny(UNSUPPORTED_OBJECT_KINDS) && !isAtTableName()) {
      throw createUnsupported(
          cursor.getOffset(), "a privilege on " + cursor.peek().text().toUpperCase(Locale.ROOT));
    }
    cursor.accept("table");
    return ObjectKind.TABLE;
  }

  /** A table can have the name of a keyword. */
  private boolean isAtTableName() {
    return Stream.of(".", ",", "to", "from").anyMatch(cursor.peek(1)::matches);
  }

  private List<String> parseGrantees(boolean isGrant) {
    cursor.expect(isGrant ? "to" : "from");
    List<String> grantees =
        cursor.parseList(
            () -> {
              cursor.accept("group");
              return cursor.parseName();
            });
    if (isGrant) {
      cursor.rejectUnsupported("an option of GRANT", "with");
    } else {
      TableCommandParser.parseCascade(cursor);
    }
    return grantees;
  }

  /** No grant depends on another. */
  private List<String> parseNames() {
    return cursor.parseList(cursor::parseName);
  }

  private String parseSettingName() {
    return String.join(".", cursor.parseQualifiedName());
  }
}
