package dev.shunter.connector.neo4j.cypher;

import dev.shunter.connector.neo4j.cypher.Term.Origin;
import dev.shunter.connector.neo4j.schema.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the list of a row's values. */
final class RowExpression {
  private RowExpression() {}

  static String formatLiteral(List<Term> terms) {
    return terms.stream().map(Term::getOutputText).collect(Collectors.joining(", ", "[", "]"));
  }

  /**
   * Passes the names of returned properties as parameters, so that Neo4j compiles one statement for
   * all selections of them; see journal/neo4j-compilation.md.
   */
  static String formatParameterized(List<Term> terms, StatementContext context) {
    StringJoiner lists = new StringJoiner(" + ").setEmptyValue("[]");
    for (int start = 0, end = 0; start < terms.size(); start = end) {
      String variable = findEntityVariable(terms.get(start));
      while (end < terms.size() && Objects.equals(variable, findEntityVariable(terms.get(end)))) {
        end++;
      }
      List<Term> run = terms.subList(start, end);
      lists.add(variable == null ? formatLiteral(run) : formatProperties(variable, run, context));
    }
    return lists.toString();
  }

  private static String formatProperties(
      String variable, List<Term> terms, StatementContext context) {
    List<@Nullable Object> names = new ArrayList<>(terms.size());
    terms.forEach(term -> names.add(Objects.requireNonNull(term.origin()).column().property()));
    return "[name IN " + context.addKeyList(names) + " | " + variable + "[name]]";
  }

  /** Neo4j reads an endpoint's property once per node, but only if the text names it. */
  private static @Nullable String findEntityVariable(Term term) {
    return term.origin() instanceof Origin origin
            && origin.column().source() == Source.ENTITY
            && !term.isElementId()
            && !origin.column().isRowId()
            && origin.formatAccess().equals(term.uncheckedText())
        ? origin.variable()
        : null;
  }
}
