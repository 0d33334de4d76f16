package dev.shunter.connector.neo4j.cypher;

import dev.shunter.connector.neo4j.cypher.Term.Origin;
import dev.shunter.connector.neo4j.schema.GraphIndex;
import dev.shunter.connector.neo4j.schema.UniqueKey;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Translates the conjuncts of filters and joins so that Neo4j can search an index for them, which
 * needs the bare property instead of its checked value.
 */
final class PredicateTranslator {
  private final StatementContext context;
  private final ExpressionTranslator translator;

  PredicateTranslator(StatementContext context, Map<Column, Term> columns) {
    this.context = context;
    translator = new ExpressionTranslator(context, columns);
  }

  /** Tests whether a term is a column that Neo4j can search with SQL's comparisons. */
  static boolean isSearchable(Term term) {
    Origin origin = term.origin();
    if (origin == null || (origin.column().index() == null && !origin.column().isElementId())) {
      return false;
    }
    return switch (term.getKind()) {
      case SMALLINT, INTEGER, BIGINT, TEXT, DATE, TIMESTAMP -> true;
      default -> false;
    };
  }

  Term translateOperand(Expression expression) {
    return translator.translate(expression);
  }

  String translateConjunct(Expression conjunct) {
    if (!(conjunct instanceof Expression.Or)) {
      return translateCondition(conjunct, false);
    }
    // Neo4j searches an index for each alternative of a disjunction, if all allow it.
    String checkedText = translator.translateToText(conjunct);
    List<List<Expression>> alternatives = findSearches(conjunct);
    return alternatives.isEmpty()
        ? checkedText
        : Block.joinOperands(
                alternatives,
                tests -> Block.joinOperands(tests, test -> translateCondition(test, true), " AND "),
                " OR ")
            + " AND "
            + checkedText;
  }

  /**
   * Returns conjunctions of searchable tests, of which {@code condition} implies one; or nothing.
   */
  private List<List<Expression>> findSearches(Expression condition) {
    List<List<Expression>> alternatives = new ArrayList<>();
    if (condition instanceof Expression.Or(var operands)) {
      for (Expression operand : operands) {
        List<List<Expression>> searches = findSearches(operand);
        if (searches.isEmpty()) {
          return searches;
        }
        alternatives.addAll(searches);
      }
      return alternatives;
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(condition);
    List<Expression> tests = conjuncts.stream().filter(this::isSearch).toList();
    return tests.isEmpty()
        ? conjuncts.stream()
            .filter(Expression.Or.class::isInstance)
            .map(this::findSearches)
            .filter(searches -> !searches.isEmpty())
            .findFirst()
            .orElse(alternatives)
        : List.of(tests);
  }

  private boolean isSearch(Expression test) {
    return switch (test) {
      case Expression.ArrayComparison(var operator, boolean isAll, var value, var _) ->
          operator == ComparisonOperator.EQUAL
              && !isAll
              && value.type().kind() != TypeKind.TIMESTAMP
              && isSearchableColumn(value);
      case Expression.Comparison comparison ->
          allowsSearch(comparison)
              && (isSearchableColumn(comparison.left()) || isSearchableColumn(comparison.right()));
      default -> false;
    };
  }

  private boolean isSearchableColumn(Expression operand) {
    return operand instanceof Expression.ColumnReference
        && isSearchable(translator.translate(operand));
  }

  private boolean allowsSearch(Expression.Comparison comparison) {
    ComparisonOperator operator = comparison.operator();
    return operator != ComparisonOperator.DISTINCT
        && operator != ComparisonOperator.NOT_DISTINCT
        && operator != ComparisonOperator.NOT_EQUAL
        && !translator.isOrderAmbiguous(operator, comparison.left(), comparison.right());
  }

  /**
   * @param isAlternative whether {@code condition} is a search within a disjunction, which is
   *     checked separately
   */
  private String translateCondition(Expression condition, boolean isAlternative) {
    if (condition
            instanceof Expression.ArrayComparison(var operator, boolean isAll, var value, var array)
        && operator == ComparisonOperator.EQUAL
        && !isAll) {
      Term term = translator.translate(value);
      String keyList = translator.translateKeyList(array, term);
      if (!isAlternative && isSearchable(term) && term.getKind() != TypeKind.TIMESTAMP) {
        context.addSearchedKeyList(keyList);
      }
      String test = " IN " + keyList;
      return formatSearchOperand(term) + test + formatIdCheck(term, test);
    }
    if (!(condition instanceof Expression.Comparison comparison) || !allowsSearch(comparison)) {
      return translator.translateToText(condition);
    }
    ComparisonOperator operator = comparison.operator();
    Term left = translator.translate(comparison.left());
    Term right = translator.translate(comparison.right());
    if (left.getKind() == TypeKind.TIMESTAMP) {
      return formatTimeBounds(left, operator, right)
          + formatTimeBounds(right, operator.swapOperands(), left)
          + (isAlternative ? "true" : ExpressionTranslator.formatComparison(operator, left, right));
    }
    String checkedComparison = ExpressionTranslator.formatComparison(operator, left, right);
    if (!isSearchable(left) && !isSearchable(right)) {
      return checkedComparison;
    }
    String search =
        formatSearchOperand(left) + " " + operator.getSymbol() + " " + formatSearchOperand(right);
    // A range also contains fractions and out-of-range values, which the checked operands reject.
    if (isAlternative) {
      return search;
    }
    return operator == ComparisonOperator.EQUAL
        ? search
            + formatIdCheck(left, " = " + right.getText())
            + formatIdCheck(right, " = " + left.getText())
        : search + " AND " + checkedComparison;
  }

  /**
   * Translates an equality of two keys of the same kind of node by giving both patterns one
   * variable, so that Neo4j follows relationships. Returns null for any other pair of terms.
   *
   * @param inner a term of a pattern that comes after the one of {@code outer}
   */
  @Nullable String mergeNodes(Term outer, Term inner) {
    Origin first = outer.origin();
    Origin second = inner.origin();
    if (first == null
        || second == null
        || !isSearchable(outer)
        || outer.getKind() == TypeKind.TIMESTAMP) {
      return null;
    }
    GraphIndex index = first.column().index();
    boolean isSameKey =
        index != null
            && index.isNode()
            && index.isUnique()
            && index.equals(second.column().index());
    if (!isSameKey && !(first.isNodeId() && second.isNodeId())) {
      return null;
    }
    if (isSameKey && index != null) {
      context.addUniqueKey(new UniqueKey(true, index.name(), Set.of(index.property())));
    }
    context.mergeVariables(second.variable(), first.variable());
    return formatSearchOperand(outer) + " IS NOT NULL";
  }

  /** A search by element id parses the id, and so also accepts other spellings of it. */
  private static String formatIdCheck(Term term, String test) {
    return term.isElementId() ? " AND " + term.getText() + " + ''" + test : "";
  }

  private String formatSearchOperand(Term term) {
    Origin origin = term.origin();
    if (origin == null || !isSearchable(term) || term.getKind() == TypeKind.TIMESTAMP) {
      return term.getText();
    }
    context.addSearchedIndex(origin.column().index());
    return origin.formatAccess();
  }

  /** Returns bounds, each followed by AND, on a stored timestamp, which may have nanoseconds. */
  private String formatTimeBounds(Term column, ComparisonOperator operator, Term bound) {
    Origin origin = column.origin();
    if (origin == null || !isSearchable(column)) {
      return "";
    }
    context.addSearchedIndex(origin.column().index());
    String lowerBound = origin.formatAccess() + " >= " + bound.getText() + " AND ";
    String upperBound =
        origin.formatAccess() + " < " + bound.getText() + " + duration({microseconds: 1}) AND ";
    return switch (operator) {
      case GREATER, GREATER_OR_EQUAL -> lowerBound;
      case LESS, LESS_OR_EQUAL -> upperBound;
      default -> lowerBound + upperBound;
    };
  }
}
