package dev.shunter.sql.parser;

import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableCommand.RelationKind;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses renames, changes of owners, comments, and the statements on schemas. */
record RelationCommandParser(TokenCursor cursor) {
  /** Returns null, possibly after consuming tokens, if the statement is none of them. */
  @Nullable TableCommand parseCommand() {
    if (cursor.accept("create", "schema")) {
      boolean isExistingAllowed = cursor.accept("if", "not", "exists");
      String name = cursor.isAt("authorization") ? "" : cursor.parseName();
      cursor.rejectUnsupported("a schema with an owner", "authorization");
      return new TableCommand.CreateSchema(name, isExistingAllowed);
    }
    if (cursor.accept("drop", "schema")) {
      boolean isMissingAllowed = cursor.accept("if", "exists");
      return new TableCommand.DropSchema(
          cursor.parseList(cursor::parseName),
          isMissingAllowed,
          TableCommandParser.parseCascade(cursor));
    }
    if (cursor.accept("reassign", "owned", "by")) {
      List<String> oldOwners = cursor.parseList(this::parseOwner);
      cursor.expect("to");
      return new TableCommand.ReassignOwned(oldOwners, parseOwner());
    }
    if (cursor.accept("comment", "on")) {
      return parseComment();
    }
    if (cursor.accept("alter") && parseKind() instanceof RelationKind kind) {
      boolean isMissingAllowed = cursor.accept("if", "exists");
      var target =
          new TableCommand.AlterTarget(
              kind, TableCommandParser.parseTableName(cursor), isMissingAllowed);
      if (cursor.accept("rename", "to")) {
        return new TableCommand.Rename(target, cursor.parseName());
      }
      if (cursor.accept("owner", "to")) {
        return new TableCommand.ChangeOwner(target, parseOwner());
      }
    }
    return null;
  }

  private String parseOwner() {
    return cursor.accept("current_user") || cursor.accept("current_role") ? "" : cursor.parseName();
  }

  private TableCommand parseComment() {
    int offset = cursor.getOffset();
    if (parseKind() instanceof RelationKind kind) {
      return new TableCommand.Comment(
          kind, TableCommandParser.parseTableName(cursor), "", parseText());
    }
    if (!cursor.accept("column")) {
      throw SqlErrors.createUnsupported(offset, "a comment on anything but a relation or a column");
    }
    List<String> parts = cursor.parseQualifiedName().reversed();
    if (parts.size() < 2 || parts.size() > 4) {
      throw SqlErrors.createSyntaxError(offset, "column name must be qualified");
    }
    return new TableCommand.Comment(
        null,
        new Statement.ViewName(parts.size() > 2 ? parts.get(2) : null, parts.get(1)),
        parts.getFirst(),
        parseText());
  }

  private String parseText() {
    cursor.expect("is");
    return cursor.accept("null") ? "" : cursor.expectKind(Token.Kind.STRING).text();
  }

  private @Nullable RelationKind parseKind() {
    if (cursor.accept("materialized", "view")) {
      return RelationKind.MATERIALIZED_VIEW;
    }
    return cursor.accept("view")
        ? RelationKind.VIEW
        : cursor.accept("table") ? RelationKind.TABLE : null;
  }
}
