package dev.shunter.sql.parser;

import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.TableWrite;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.syntax.TypeName;
import java.util.List;

/** Analyzes a query that is part of a utility statement. */
public interface QueryAnalysis {
  /** Analyzes {@code text}; {@code parameterTypes} are those that PREPARE declares. */
  PreparedQuery analyzeQuery(StatementText text, List<TypeName> parameterTypes);

  /** Analyzes a query of a statement that cannot run INSERT, UPDATE or DELETE. */
  default PreparedQuery analyzeSelect(StatementText text) {
    PreparedQuery query = analyzeQuery(text, List.of());
    if (query.getTemplate().findWrite() instanceof TableWrite write) {
      throw SqlErrors.createUnsupported(text.start(), write.kind() + " within another statement");
    }
    return query;
  }
}
