package dev.shunter.sql.parser;

import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.lexer.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts SELECT INTO to CREATE TABLE AS. */
public final class SelectIntoParser {
  private SelectIntoParser() {}

  /** Returns null unless {@code tokens}, which start a query, have INTO after a select list. */
  public static @Nullable Statement parseStatement(
      StatementText text, List<Token> tokens, QueryAnalysis queries) {
    TokenCursor cursor = new TokenCursor(text.source(), tokens);
    while (!cursor.isAtEnd() && !cursor.isAt("into") && !cursor.isAt("from")) {
      if (cursor.isAt("insert", "into")) {
        return null;
      }
      // After these tokens, INTO and FROM are no clauses.
      if (cursor.isAt("as") || cursor.isAt(".") || cursor.isAt("distinct", "from")) {
        cursor.advance();
      }
      cursor.skipBalanced();
    }
    int start = cursor.getOffset();
    if (!cursor.accept("into")) {
      return null;
    }
    boolean isTemporary = TableCommandParser.parsePersistence(cursor);
    cursor.accept("table");
    var header =
        new TableCommand.Header(
            TableCommandParser.parseTableName(cursor),
            isTemporary,
            false,
            TableCommand.CommitAction.PRESERVE_ROWS);
    int end = cursor.getOffset();
    // Spaces replace the clause, so that the positions of errors stay the same.
    String source =
        text.source().substring(0, start) + " ".repeat(end - start) + text.source().substring(end);
    return new Statement.ChangeTable(
        new TableCommand.CreateAs(header, List.of(), true),
        queries.analyzeSelect(new StatementText(source, text.start(), text.end())));
  }
}
