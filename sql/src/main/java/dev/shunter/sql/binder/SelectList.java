package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.locateErrors;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.Type;
import dev.shunter.sql.binder.NameResolver.NamedValue;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.syntax.Query.SelectItem;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The entries of a select list, followed by the hidden entries that ORDER BY and DISTINCT ON add.
 * It resolves the references of those clauses, and of GROUP BY, by name and by position.
 */
final class SelectList {
  private final TermBinder terms;
  private final List<String> names = new ArrayList<>();
  private final List<Expression> values = new ArrayList<>();
  private final Set<Integer> groupedIndexes = new HashSet<>();
  private final boolean hasExpansion;

  SelectList(TermBinder terms, List<SelectItem> items) {
    this.terms = terms;
    for (SelectItem item : items) {
      for (NamedValue entry :
          terms.scope.block().bindInClause(Clause.SELECT_LIST, () -> bindItem(item))) {
        names.add(entry.name());
        values.add(entry.value());
      }
      SqlLimit.OUTPUT_COLUMNS.checkCount(names.size());
    }
    hasExpansion =
        names.size() != items.size()
            || items.stream().anyMatch(item -> item.term() instanceof Term.Star);
  }

  List<String> getNames() {
    return names;
  }

  Expression getValue(int index) {
    return values.get(index);
  }

  /** Returns the value of entry {@code index} as a key that needs {@code operator}. */
  Expression requireOrderable(int index, String operator) {
    values.set(index, terms.coercer.requireOrderable(values.get(index), operator));
    return values.get(index);
  }

  /**
   * Returns the entry that an item of ORDER BY or DISTINCT ON means, adding a hidden one if needed.
   */
  int resolveSortKey(Term term, String clause) {
    int index = findReferencedEntry(term, clause);
    if (index < 0) {
      Expression value = terms.bindInClause(Clause.SELECT_LIST, term);
      index = findEquivalentEntry(value);
      if (index < 0) {
        index = values.size();
        values.add(value);
        SqlLimit.OUTPUT_COLUMNS.checkCount(values.size());
      }
    }
    int found = index;
    locateErrors(term.offset(), () -> requireOrderable(found, "ordering"));
    return found;
  }

  /**
   * Binds an item of GROUP BY, where a column of the FROM clause takes precedence over an output
   * name.
   */
  Expression resolveGroupKey(Term term, boolean hasSeveralSets) {
    boolean namesInput =
        term instanceof Term.Name(var parts, _)
            && terms.scope.source().fields().stream()
                .anyMatch(field -> field.name().equals(parts.getFirst()));
    int index = namesInput ? -1 : findReferencedEntry(term, "GROUP BY");
    if (index < 0) {
      Expression key =
          locateErrors(
              term.offset(),
              () ->
                  terms.coercer.requireOrderable(
                      terms.bindInClause(Clause.GROUP_BY, term), "equality"));
      if (hasSeveralSets && !terms.scope.block().readsColumns(key, terms.scope.source())) {
        terms.scope.block().startMatchingLiterals();
        index = findEquivalentEntry(key);
      }
      if (index < 0) {
        int equalIndex =
            (hasSeveralSets && terms.matcher.hasPlaceholder(key))
                ? IntStream.range(0, values.size())
                    .filter(each -> terms.matcher.areEquivalent(values.get(each), key))
                    .findFirst()
                    .orElse(-1)
                : values.indexOf(key);
        if (equalIndex >= 0) {
          groupedIndexes.add(equalIndex);
        }
        return key;
      }
    }
    if (!namesInput && term instanceof Term.Name(var parts, _) && parts.size() == 1) {
      new AbsentNames(terms.context, terms.scope).recordLookup(terms.scope, null, parts.getFirst());
    }
    for (var column : Expressions.collectColumns(values.get(index))) {
      switch (terms.scope.block().findPending(column)) {
        case Pending.AggregateUse _, Pending.GroupingMask _ ->
            throw createError(
                SqlState.GROUPING_ERROR,
                term.offset(),
                "aggregate functions are not allowed in GROUP BY");
        case Pending.WindowUse _ ->
            throw createError(
                SqlState.WINDOWING_ERROR,
                term.offset(),
                "window functions are not allowed in GROUP BY");
        case null, default -> {}
      }
    }
    Expression key = requireOrderable(index, "equality");
    // Equal entries are separate keys, since a grouping set can omit one and not the other.
    if (hasSeveralSets
        && !groupedIndexes.contains(index)
        && groupedIndexes.stream()
            .anyMatch(other -> terms.matcher.areEquivalent(values.get(other), key))) {
      values.set(
          index, terms.addPending(names.get(index), key.type(), new Pending.SharedValue(key)));
    }
    groupedIndexes.add(index);
    return values.get(index);
  }

  /** Returns the entry that {@code term} names or numbers, or -1 if it is an expression. */
  private int findReferencedEntry(Term term, String clause) {
    if (term instanceof Term.Constant || term instanceof Term.KeywordConstant) {
      Expression constant = terms.context.getParameters().pinLiterals(terms.bindTerm(term));
      if (!(constant instanceof Literal(Long position, var type)) || !type.equals(Type.INTEGER)) {
        throw createSyntaxError(term.offset(), "non-integer constant in " + clause);
      }
      if (position < 1 || position > names.size()) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            term.offset(),
            clause + " position " + position + " is not in select list");
      }
      if (hasExpansion) {
        new AbsentNames(terms.context, terms.scope).recordPositions();
      }
      return position.intValue() - 1;
    }
    if (!(term instanceof Term.Name(var parts, var offset)) || parts.size() > 1) {
      return -1;
    }
    int first = names.indexOf(parts.getFirst());
    for (int index = first + 1; first >= 0 && index < names.size(); index++) {
      if (names.get(index).equals(parts.getFirst())
          && !terms.matcher.areEquivalent(values.get(first), values.get(index))) {
        throw createError(
            SqlState.AMBIGUOUS_COLUMN,
            offset,
            clause + " " + quote(parts.getFirst()) + " is ambiguous");
      }
    }
    return first;
  }

  private int findEquivalentEntry(Expression value) {
    // Elsewhere a second evaluation gives the same value, so the template need not depend on
    // literals.
    boolean isMatchingLiterals =
        terms.scope.block().isMatchingLiterals() || terms.matcher.isVolatile(value);
    for (int index = 0; index < values.size(); index++) {
      Expression entry = values.get(index);
      if (isMatchingLiterals ? terms.matcher.areEquivalent(entry, value) : entry.equals(value)) {
        return index;
      }
    }
    return -1;
  }

  private List<NamedValue> bindItem(SelectItem item) {
    List<NamedValue> expanded = new CompositeBinder(terms).expandWildcard(item.term());
    if (expanded != null) {
      return expanded;
    }
    Expression value = terms.bindTerm(item.term());
    return List.of(
        new NamedValue(
            item.alias() == null
                ? OutputNames.deriveName(item.term(), terms.context)
                : item.alias(),
            value));
  }
}
