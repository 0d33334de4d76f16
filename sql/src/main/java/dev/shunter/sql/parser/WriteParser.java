package dev.shunter.sql.parser;

import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.syntax.FromItem;
import dev.shunter.sql.syntax.Query;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.Write;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, UPDATE and DELETE. */
record WriteParser(TokenCursor cursor, QueryParser queries) {
  static final Set<String> COMMANDS = Set.of("insert", "update", "delete");

  private record Assignment(Term.Name column, Optional<Term> value) {}

  Write parseWrite(List<Query.CommonTable> commonTables) {
    if (cursor.accept("insert")) {
      cursor.expect("into");
      return parseInsert(commonTables);
    }
    boolean isUpdate = cursor.accept("update");
    if (!isUpdate) {
      cursor.expect("delete", "from");
    }
    FromParser fromParser = new FromParser(cursor, queries);
    FromItem.NamedRelation table = FromParser.parseRelationName(cursor, cursor.accept("only"));
    String alias =
        cursor.accept("as") || (cursor.isAtName() && !cursor.isAt("set"))
            ? cursor.parseName()
            : null;
    List<Assignment> assignments = List.of();
    if (isUpdate) {
      cursor.expect("set");
      assignments =
          cursor.parseList(this::parseAssignments).stream().flatMap(List::stream).toList();
    }
    List<FromItem> from =
        cursor.accept(isUpdate ? "from" : "using")
            ? cursor.parseList(fromParser::parseItem)
            : List.of();
    cursor.rejectUnsupported("WHERE CURRENT OF", "where", "current", "of");
    Term where = cursor.accept("where") ? queries.parseTerm() : null;
    return new Write(
        commonTables,
        table,
        assignments.stream().map(Assignment::column).toList(),
        new Write.ChangedRows(assignments.stream().map(Assignment::value).toList(), from, where),
        new Write.Options(alias, false, null, parseReturning()));
  }

  private Write parseInsert(List<Query.CommonTable> commonTables) {
    FromItem.NamedRelation table = FromParser.parseRelationName(cursor, false);
    String alias = cursor.accept("as") ? cursor.parseName() : null;
    List<Term.Name> columnNames =
        cursor.isAt("(") && !cursor.isAtQuery()
            ? cursor.parseParenthesizedList(this::parseColumnName)
            : List.of();
    cursor.rejectUnsupported("OVERRIDING USER VALUE", "overriding", "user");
    boolean overridesIdentity = cursor.accept("overriding", "system", "value");
    Write.Rows rows =
        columnNames.isEmpty() && cursor.accept("default", "values")
            ? new Write.InsertedValues(List.of(List.of()))
            : parseInsertedRows();
    return new Write(
        commonTables,
        table,
        columnNames,
        rows,
        new Write.Options(alias, overridesIdentity, parseConflictClause(), parseReturning()));
  }

  private Write.Rows parseInsertedRows() {
    int start = cursor.getIndex();
    if (cursor.accept("values")) {
      var rows = cursor.parseList(() -> cursor.parseParenthesizedList(this::parseValue));
      if (cursor.isAtEnd() || cursor.isAt("on") || cursor.isAt("returning")) {
        return new Write.InsertedValues(rows);
      }
      cursor.rewindTo(start);
    }
    return new Write.InsertedQuery(queries.parseQuery());
  }

  private @Nullable List<String> parseConflictClause() {
    if (!cursor.accept("on", "conflict")) {
      return null;
    }
    cursor.rejectUnsupported("ON CONFLICT ON CONSTRAINT", "on", "constraint");
    List<String> columnNames = cursor.parseOptionalNames();
    cursor.rejectUnsupported("ON CONFLICT DO UPDATE", "do", "update");
    cursor.expect("do", "nothing");
    return columnNames;
  }

  private List<Assignment> parseAssignments() {
    if (!cursor.isAt("(")) {
      Term.Name column = parseColumnName();
      cursor.expect("=");
      return List.of(new Assignment(column, parseValue()));
    }
    List<Term.Name> columns = cursor.parseParenthesizedList(this::parseColumnName);
    cursor.expect("=");
    int offset = cursor.getOffset();
    if (cursor.isAtParenthesizedQuery()) {
      throw SqlErrors.createUnsupported(offset, "an assignment of several columns from a subquery")
          .withHint("Use UPDATE ... FROM.");
    }
    cursor.accept("row");
    List<Optional<Term>> values = cursor.parseParenthesizedList(this::parseValue);
    if (values.size() != columns.size()) {
      throw SqlErrors.createSyntaxError(
          offset, "number of columns does not match number of values");
    }
    return IntStream.range(0, columns.size())
        .mapToObj(index -> new Assignment(columns.get(index), values.get(index)))
        .toList();
  }

  private Term.Name parseColumnName() {
    int offset = cursor.getOffset();
    String name = cursor.parseName();
    cursor.rejectUnsupported("an assignment to an array element", "[");
    return new Term.Name(List.of(name), offset);
  }

  private Optional<Term> parseValue() {
    return cursor.accept("default") ? Optional.empty() : Optional.of(queries.parseTerm());
  }

  private @Nullable String parseReturning() {
    return cursor.accept("returning")
        ? cursor.captureText(() -> cursor.parseList(queries::parseSelectItem))
        : null;
  }
}
