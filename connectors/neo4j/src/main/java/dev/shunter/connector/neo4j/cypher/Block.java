package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.Objects.requireNonNull;

import dev.shunter.core.expression.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A relation under translation: finished clauses, then patterns and predicates that later operators
 * can still extend, and the term of each column.
 */
final class Block {
  /** Neo4j's planning time grows faster than linearly with the operands of AND and OR. */
  private static final int MAXIMUM_OPERAND_COUNT = 64;

  private final List<String> clauses = new ArrayList<>();
  private final List<String> patterns = new ArrayList<>();
  private final List<String> predicates = new ArrayList<>();
  private final Map<Column, Term> terms = new HashMap<>();
  private String orderClause = "";

  static <T> String joinOperands(
      List<T> operands, Function<T, String> translator, String connective) {
    checkOperandCount(operands.size());
    return operands.stream().map(translator).collect(Collectors.joining(connective, "(", ")"));
  }

  static void checkOperandCount(int operandCount) {
    requireSupport(operandCount <= MAXIMUM_OPERAND_COUNT, "a condition of this size");
  }

  /** Tests whether the block has only patterns and predicates, so that it can follow any other. */
  boolean isPattern() {
    return clauses.isEmpty();
  }

  Map<Column, Term> getTerms() {
    return terms;
  }

  Term getTerm(Column column) {
    return requireNonNull(terms.get(column));
  }

  void putTerm(Column column, Term term) {
    terms.put(column, term);
  }

  /** Returns the ORDER BY of the rows, with a leading space, or nothing. */
  String getOrderClause() {
    return orderClause;
  }

  void setOrderClause(String clause) {
    orderClause = clause;
  }

  void addPattern(String pattern) {
    patterns.add(pattern);
  }

  void addPredicate(String predicate) {
    requireSupport(predicates.size() < MAXIMUM_OPERAND_COUNT, "a conjunction of this size");
    predicates.add(predicate);
  }

  /** Adds the patterns, predicates and columns of a block that {@link #isPattern}. */
  void addPatternBlock(Block other) {
    patterns.addAll(other.patterns);
    predicates.addAll(other.predicates);
    terms.putAll(other.terms);
  }

  /** Appends a clause after the pending patterns and predicates. */
  void addClause(String clause) {
    flushPending();
    clauses.add(clause);
  }

  String formatClauses() {
    flushPending();
    return String.join("\n", clauses);
  }

  private void flushPending() {
    // Within one MATCH, two patterns never bind the same relationship, as a self-join must.
    patterns.forEach(pattern -> clauses.add("MATCH " + pattern));
    if (!predicates.isEmpty()) {
      clauses.add(
          (patterns.isEmpty() ? "WITH * WHERE " : "WHERE ") + String.join(" AND ", predicates));
    }
    patterns.clear();
    predicates.clear();
  }
}
