package dev.shunter.sql.parser;

import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableCommand.Check;
import dev.shunter.sql.TableCommand.ColumnClause;
import dev.shunter.sql.TableCommand.Element;
import dev.shunter.sql.TableCommand.Identity;
import dev.shunter.sql.TableCommand.Index;
import dev.shunter.sql.TableCommand.IndexKind;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the columns and constraints of CREATE TABLE and ALTER TABLE. */
record TableElementParser(TokenCursor cursor) {
  private static final Set<String> CONSTRAINT_STARTS =
      Keywords.splitWords("constraint primary unique check foreign");
  private static final Map<String, String> SERIAL_TYPES =
      Map.of(
          "smallserial", "int2",
          "serial2", "int2",
          "serial", "int4",
          "serial4", "int4",
          "bigserial", "int8",
          "serial8", "int8");

  /** Parses one element; a column is followed by its constraints. */
  List<Element> parseElement() {
    if (cursor.accept("like")) {
      Element like = new TableCommand.LikeClause(TableCommandParser.parseTableName(cursor));
      cursor.rejectUnsupported("LIKE with INCLUDING", "including");
      return List.of(like);
    }
    return cursor.isAtAny(CONSTRAINT_STARTS)
        ? List.of(parseConstraint(parseConstraintName(), null))
        : parseColumn();
  }

  private List<Element> parseColumn() {
    String name = cursor.parseName();
    TypeName type = new TypeParser(cursor).parseTypeName();
    if (!type.intervalFields().isEmpty()) {
      throw SqlErrors.createUnsupported(type.offset(), "a column of an interval type with fields");
    }
    Identity identity = Identity.NONE;
    if (SERIAL_TYPES.get(type.name()) instanceof String integerName && !type.isArray()) {
      type = new TypeName(integerName, type.modifiers(), List.of(), false, type.offset());
      identity = Identity.SERIAL;
    }
    List<Element> elements = new ArrayList<>();
    boolean isNotNull = false;
    String defaultText = null;
    while (!cursor.isAtEnd() && !cursor.isAt(",") && !cursor.isAt(")")) {
      String constraintName = parseConstraintName();
      cursor.rejectUnsupported("a column with COLLATE", "collate");
      if ((cursor.isAt("default") || cursor.isAt("generated"))
          && (defaultText != null || identity != Identity.NONE)) {
        throw SqlErrors.createSyntaxError(
            cursor.getOffset(), "multiple default values specified for column \"" + name + "\"");
      }
      if (cursor.accept("not", "null")) {
        isNotNull = true;
      } else if (cursor.accept("default")) {
        defaultText = parseExpressionText();
      } else if (cursor.accept("generated")) {
        identity = parseIdentity();
      } else if (!cursor.accept("null")) {
        elements.add(parseConstraint(constraintName, name));
      }
    }
    elements.addFirst(
        new ColumnClause(
            name, type, isNotNull || identity != Identity.NONE, defaultText, identity));
    return elements;
  }

  private Identity parseIdentity() {
    boolean isAlways = cursor.accept("always");
    if (!isAlways) {
      cursor.expect("by", "default");
    }
    cursor.rejectUnsupported("a generated column", "as", "(");
    cursor.expect("as", "identity");
    cursor.rejectUnsupported("an identity column with sequence options", "(");
    return isAlways ? Identity.ALWAYS : Identity.BY_DEFAULT;
  }

  private String parseConstraintName() {
    return cursor.accept("constraint") ? cursor.parseName() : "";
  }

  /** {@code columnName} is null for a constraint of the table. */
  private Element parseConstraint(String name, @Nullable String columnName) {
    cursor.rejectUnsupported("a foreign key", columnName == null ? "foreign" : "references");
    if (cursor.accept("check")) {
      return new Check(name, cursor.parseParenthesized(this::parseExpressionText));
    }
    boolean isPrimary = cursor.accept("primary", "key");
    if (!isPrimary) {
      cursor.expect("unique");
    }
    boolean areNullsDistinct = isPrimary || parseNullsDistinct();
    List<String> columnNames =
        columnName == null ? cursor.parseParenthesizedList(cursor::parseName) : List.of(columnName);
    cursor.rejectUnsupported("a deferrable constraint", "deferrable");
    cursor.accept("not", "deferrable");
    return new Index(
        name,
        isPrimary ? IndexKind.PRIMARY_KEY : IndexKind.UNIQUE_CONSTRAINT,
        columnNames,
        areNullsDistinct);
  }

  boolean parseNullsDistinct() {
    return cursor.accept("nulls", "distinct") || !cursor.accept("nulls", "not", "distinct");
  }

  private String parseExpressionText() {
    return cursor.captureText(new QueryParser(cursor)::parseTerm);
  }
}
