package dev.shunter.sql.parser;

import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.lexer.Lexer;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.syntax.TypeName;
import java.util.List;

/** Parses a statement and the queries in it, without a catalog. */
public final class SyntaxCheck {
  /** Ends the parser at an embedded query, which it analyzes after reading all other tokens. */
  private static final class EndOfSyntaxException extends RuntimeException {
    EndOfSyntaxException() {
      super(null, null, false, false);
    }
  }

  private SyntaxCheck() {}

  /** Throws the parser's first error in {@code tokens}, which form one utility statement. */
  public static void checkUtilityStatement(String source, List<Token> tokens) {
    try {
      checkParts(
          source, new StatementParser(source, tokens, SyntaxCheck::endAtQuery).parseStatement());
    } catch (EndOfSyntaxException _) {
      // The whole statement has been parsed.
    }
  }

  /** As {@link #checkUtilityStatement}, for a query, a write or SELECT INTO. */
  public static void checkCommand(StatementText text, List<Token> tokens) {
    try {
      QueryParser.parseWholeCommand(text.source(), tokens);
    } catch (MisplacedIntoException error) {
      try {
        SelectIntoParser.parseStatement(text, tokens, SyntaxCheck::endAtQuery);
        throw error;
      } catch (EndOfSyntaxException _) {
        // The query without its INTO clause has been parsed.
      }
    }
  }

  private static void checkParts(String source, Statement statement) {
    switch (statement) {
      case Statement.CreateView create -> checkQuery(create.query());
      case Statement.Explain explain -> checkParts(source, explain.target());
      case Statement.Execute execute -> {
        for (StatementText argument : execute.arguments()) {
          QueryParser.parseWholeTerm(source, tokenizeText(argument));
        }
      }
      default -> {}
    }
  }

  private static PreparedQuery endAtQuery(StatementText text, List<TypeName> unusedTypes) {
    QueryParser.parseWholeCommand(text.source(), tokenizeText(text));
    throw new EndOfSyntaxException();
  }

  private static void checkQuery(StatementText text) {
    QueryParser.parseWholeQuery(text.source(), tokenizeText(text));
  }

  private static List<Token> tokenizeText(StatementText text) {
    return Lexer.tokenize(text.source(), text.start(), text.end());
  }
}
