package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.Query.CommonTable;
import dev.shunter.sql.syntax.Query.CycleClause;
import dev.shunter.sql.syntax.Query.SearchClause;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds the columns of the SEARCH and CYCLE clauses to both terms of a recursive query. */
final class TraversalBinder {
  private final TermBinder terms;
  private final CommonTable table;
  private final List<String> columnNames;
  private final List<Type> columnTypes;

  TraversalBinder(
      TermBinder terms, CommonTable table, List<String> columnNames, List<Type> columnTypes) {
    this.terms = terms;
    this.table = table;
    this.columnNames = columnNames;
    this.columnTypes = columnTypes;
  }

  static boolean hasClauses(CommonTable table) {
    return table.search() != null || table.cycle() != null;
  }

  /** Returns the names of the added columns, in order. */
  static List<String> getAddedNames(CommonTable table) {
    List<String> names = new ArrayList<>();
    if (table.search() != null) {
      names.add(table.search().sequenceName());
    }
    if (table.cycle() != null) {
      names.addAll(List.of(table.cycle().markName(), table.cycle().pathName()));
    }
    return names;
  }

  BoundQuery extendInitial(BoundQuery initial) {
    Set<String> usedNames = new HashSet<>(columnNames);
    for (String name : getAddedNames(table)) {
      if (!usedNames.add(name)) {
        throw createSyntaxError(
            table.offset(), "search or cycle column name " + quote(name) + " is already used");
      }
    }
    return extendTerm(initial, List.of());
  }

  /** Extends the recursive term, which reads the working table through {@code working}. */
  BoundQuery extendStep(BoundQuery step, Reference working) {
    List<Column> previous = working.columns().subList(columnNames.size(), working.columns().size());
    if (!step.input().columns().containsAll(previous)) {
      throw createUnsupported(
          table.offset(),
          "SEARCH or CYCLE with a recursive reference that is not at the top level of a plain SELECT");
    }
    PlanNode input = step.input();
    CycleClause cycle = table.cycle();
    if (cycle != null) {
      Expression mark = new ColumnReference(previous.get(previous.size() - 2));
      Expression isOpen =
          new Comparison(ComparisonOperator.NOT_EQUAL, mark, bindMarks(cycle).getFirst());
      input =
          CommonTables.replaceReferences(
              input, working.relationId(), reference -> new Filter(reference, isOpen));
    }
    return extendTerm(
        new BoundQuery(input, step.names(), step.outputs()), Nodes.createReferences(previous));
  }

  /**
   * Appends the added columns, given their {@code previous} values, of which the first term has
   * none.
   */
  private BoundQuery extendTerm(BoundQuery term, List<Expression> previous) {
    List<Column> columns =
        new SetOperationBinder(terms.context).createColumns(columnNames, columnTypes);
    List<Expression> values = terms.coercer.coerceEach(term.outputs(), columnTypes);
    List<Assignment> assignments =
        IntStream.range(0, columns.size())
            .mapToObj(index -> new Assignment(columns.get(index), values.get(index)))
            .toList();
    List<Expression> outputs = new ArrayList<>(Nodes.createReferences(columns));
    SearchClause search = table.search();
    if (search != null) {
      List<Expression> keys = findKeys(search.columnNames(), columns);
      Expression sequence = previous.isEmpty() ? null : previous.getFirst();
      outputs.add(
          search.isDepthFirst()
              ? appendToPath(sequence, createRow(keys, search.columnNames()))
              : createRow(
                  Nodes.concatenate(List.of(computeDepth(sequence)), keys),
                  Nodes.concatenate(List.of("*DEPTH*"), search.columnNames())));
    }
    CycleClause cycle = table.cycle();
    if (cycle != null) {
      Expression row = createRow(findKeys(cycle.columnNames(), columns), cycle.columnNames());
      Expression path = previous.isEmpty() ? null : previous.getLast();
      Expression isRepeated =
          path == null
              ? Literal.FALSE
              : new ArrayComparison(ComparisonOperator.EQUAL, false, row, path);
      List<Expression> marks = bindMarks(cycle);
      outputs.add(Predicates.createIf(isRepeated, marks.getFirst(), marks.getLast()));
      outputs.add(appendToPath(path, row));
    }
    return new BoundQuery(
        Nodes.addColumns(term.input(), assignments),
        Nodes.concatenate(columnNames, getAddedNames(table)),
        outputs);
  }

  private List<Expression> findKeys(List<String> names, List<Column> columns) {
    for (String name : names) {
      if (names.indexOf(name) != names.lastIndexOf(name)) {
        throw SqlErrors.createError(
            SqlState.DUPLICATE_COLUMN,
            table.offset(),
            "search or cycle column " + quote(name) + " specified more than once");
      }
      if (!columnNames.contains(name)) {
        throw createSyntaxError(
            table.offset(),
            "search or cycle column " + quote(name) + " not in WITH query column list");
      }
    }
    return Nodes.createReferences(
        names.stream().map(name -> columns.get(columnNames.indexOf(name))).toList());
  }

  private Expression createRow(List<Expression> fields, List<String> names) {
    List<Type> types = Coercer.getTypes(fields).stream().map(Type::withoutModifiers).toList();
    types.forEach(type -> Coercer.requireOrderable(type, "equality"));
    return new Constructor(fields, Type.createRecord(types, names));
  }

  private Expression appendToPath(@Nullable Expression path, Expression row) {
    return path == null
        ? new Constructor(List.of(row), Type.createArray(row.type()))
        : terms.context.getFactory().createCall("array_append", path, row);
  }

  private Expression computeDepth(@Nullable Expression sequence) {
    return sequence == null
        ? Constants.createBigint(0)
        : terms
            .context
            .getFactory()
            .createCall(
                "+",
                new CompositeBinder(terms).extractFields(sequence).getFirst().value(),
                Constants.createBigint(1));
  }

  /** Returns the values of the mark column with and without a cycle. */
  private List<Expression> bindMarks(CycleClause cycle) {
    List<Expression> marks = terms.bindTerms(List.of(cycle.cycleValue(), cycle.defaultValue()));
    if (marks.stream().anyMatch(Constants::hasColumns)) {
      throw createSyntaxError(table.offset(), "the values of a cycle mark must be constants");
    }
    return terms.coercer.coerceAll(marks, Types.findCommonType(Coercer.getTypes(marks), "CYCLE"));
  }
}
