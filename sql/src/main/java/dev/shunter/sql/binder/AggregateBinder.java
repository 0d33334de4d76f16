package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;

import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.function.AggregateFunction;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.function.Resolved;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.binder.Pending.AggregateUse;
import dev.shunter.sql.binder.Pending.OrderItem;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.SortItem;
import dev.shunter.sql.syntax.Term.CallForm;
import dev.shunter.sql.syntax.Term.FunctionCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds calls of aggregates and of GROUPING. */
final class AggregateBinder {
  private static final int MAXIMUM_GROUPING_ARGUMENTS = 31;

  private final TermBinder terms;
  private final FunctionRegistry functions;

  AggregateBinder(TermBinder terms) {
    this.terms = terms;
    functions = terms.context.getFactory().getFunctions();
  }

  Expression bindAggregate(String name, FunctionCall call) {
    QueryBlock block = terms.scope.block();
    List<Expression> written =
        block.bindInClause(Clause.AGGREGATE_ARGUMENT, () -> terms.bindTerms(call.arguments()));
    if (name.equals("grouping")) {
      if (written.isEmpty() || written.size() > MAXIMUM_GROUPING_ARGUMENTS) {
        throw createError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            call.offset(),
            "GROUPING must have between 1 and 31 arguments");
      }
      return addPlaceholder(
          findBlock(written, call), name, Type.INTEGER, new Pending.GroupingMask(written));
    }
    checkForm(name, call);
    List<OrderItem> ordering =
        block.bindInClause(Clause.AGGREGATE_ARGUMENT, () -> bindOrdering(call.ordering()));
    boolean isOrderedSet = call.form() == CallForm.WITHIN_GROUP;
    List<Expression> given =
        isOrderedSet ? Nodes.concatenate(written, getValues(ordering)) : written;
    Resolved<AggregateFunction> resolved =
        UnsupportedBuiltIns.resolveFunction(
            terms.context, name, Coercer.getTypes(given), functions::resolveAggregate);
    List<Expression> arguments =
        new CallBinder(terms).coerceArguments(given, resolved.argumentTypes());
    boolean isDistinct = call.form() == CallForm.DISTINCT;
    if (isDistinct) {
      arguments.forEach(argument -> Coercer.requireOrderable(argument.type(), "equality"));
      ordering = ordering.stream().map(item -> matchArgument(item, arguments, call)).toList();
    } else if (isOrderedSet) {
      ordering = List.of(replaceValue(ordering.getFirst(), arguments.getLast()));
    }
    Expression filter = bindFilter(call, Clause.FILTER);
    int directCount = isOrderedSet ? written.size() : 0;
    AggregateUse use =
        new AggregateUse(
            resolved.function(),
            Nodes.concatenate(
                arguments.subList(0, directCount),
                arguments.stream()
                    .skip(directCount)
                    .map(argument -> guardArgument(argument, filter))
                    .toList()),
            isDistinct,
            filter,
            ordering.stream()
                .map(item -> replaceValue(item, guardArgument(item.value(), filter)))
                .toList());
    QueryBlock owner = findBlock(getInputs(use), call);
    if (isOrderedSet
        && filter == null
        && Constants.hasColumns(arguments.getLast())
        && !owner.equals(findBlock(List.of(arguments.getLast()), call))) {
      throw createError(
          SqlState.GROUPING_ERROR,
          call.offset(),
          "outer-level aggregate cannot contain a lower-level variable in its direct arguments");
    }
    for (Pending.Entry<AggregateUse> known : owner.getPending(AggregateUse.class)) {
      if (hasSameShape(known.pending(), use)
          && terms.areSameInputs(getInputs(known.pending()), getInputs(use))) {
        return new ColumnReference(known.column());
      }
    }
    return addPlaceholder(owner, name, resolved.resultType(), use);
  }

  void checkForm(String name, FunctionCall call) {
    boolean isOrderedSet = functions.isOrderedSetAggregate(name);
    if (isOrderedSet != (call.form() == CallForm.WITHIN_GROUP)
        || (isOrderedSet && call.ordering().size() != 1)) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          call.offset(),
          isOrderedSet
              ? "WITHIN GROUP with one sort key is required for ordered-set aggregate " + name
              : name + " is not an ordered-set aggregate, so it cannot have WITHIN GROUP");
    }
    if (name.equals("count") && call.arguments().isEmpty() && call.form() != CallForm.STAR) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          call.offset(),
          "count(*) must be used to call a parameterless aggregate function");
    }
  }

  List<OrderItem> bindOrdering(List<SortItem> items) {
    return items.stream()
        .map(
            item ->
                new OrderItem(
                    terms.coercer.requireOrderable(terms.bindTerm(item.term()), "ordering"),
                    item.isDescending(),
                    item.isNullsFirst()))
        .toList();
  }

  @Nullable Expression bindFilter(FunctionCall call, Clause clause) {
    return call.filter() == null ? null : terms.bindCondition(clause, call.filter(), "FILTER");
  }

  /**
   * Keeps an argument that can fail from being evaluated on the rows that {@code filter} rejects.
   */
  Expression guardArgument(Expression argument, @Nullable Expression filter) {
    PlanFactory factory = terms.context.getFactory();

    return (filter == null
            || !Constants.hasColumns(argument)
            || !(factory.getLaziness().needsGuard(argument)
                || new ExpressionMatcher(terms.context, terms.scope).hasPlaceholder(argument))
            || ExpressionProperties.isVolatile(filter))
        ? argument
        : Predicates.createGuarded(factory.repeatExpression(filter), argument);
  }

  static List<Expression> getValues(List<OrderItem> ordering) {
    return ordering.stream().map(OrderItem::value).toList();
  }

  static List<OrderItem> getDirections(List<OrderItem> ordering) {
    return ordering.stream().map(item -> replaceValue(item, Expression.Literal.TRUE)).toList();
  }

  static OrderItem replaceValue(OrderItem item, Expression value) {
    return new OrderItem(value, item.isDescending(), item.isNullsFirst());
  }

  private OrderItem matchArgument(OrderItem item, List<Expression> arguments, FunctionCall call) {
    for (Expression argument : arguments) {
      Expression uncast =
          argument instanceof Expression.Cast cast && Types.isString(cast.operand().type())
              ? cast.operand()
              : argument;
      if (terms.matcher.areEquivalent(argument, item.value())
          || terms.matcher.areEquivalent(uncast, item.value())) {
        return replaceValue(item, argument);
      }
    }
    throw createError(
        SqlState.INVALID_COLUMN_REFERENCE,
        call.ordering().getFirst().term().offset(),
        "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
  }

  private static boolean hasSameShape(AggregateUse first, AggregateUse second) {
    return first.function().equals(second.function())
        && first.isDistinct() == second.isDistinct()
        && getDirections(first.ordering()).equals(getDirections(second.ordering()));
  }

  private static List<Expression> getInputs(AggregateUse use) {
    List<Expression> inputs = new ArrayList<>(use.arguments());
    inputs.addAll(getValues(use.ordering()));
    if (use.filter() != null) {
      inputs.add(use.filter());
    }
    return inputs;
  }

  /** An aggregate belongs to the innermost block whose columns it uses, also in its subqueries. */
  private QueryBlock findBlock(List<Expression> inputs, FunctionCall call) {
    Map<Column, Pending> subqueries = new LinkedHashMap<>();
    Set<Column> columns =
        terms.scope.block().expandSubqueries(PlanExpressions.collectColumns(inputs), subqueries);
    QueryBlock block = terms.scope.findProvidingBlock(columns);
    if (!subqueries.isEmpty() && terms.scope.hasCommonTablesInside(block)) {
      throw SqlErrors.createUnsupported(
          call.offset(), "a subquery in an outer-level aggregate under a nested WITH clause");
    }
    subqueries.forEach(block::addPending);
    boolean isNested =
        columns.stream()
            .map(block::findPending)
            .anyMatch(part -> part instanceof AggregateUse || part instanceof Pending.GroupingMask);
    Clause clause = isNested ? Clause.AGGREGATE_ARGUMENT : block.getClause();
    if (!clause.allowsAggregates()) {
      throw createError(
          SqlState.GROUPING_ERROR,
          call.offset(),
          clause == Clause.AGGREGATE_ARGUMENT
              ? "aggregate function calls cannot be nested"
              : "aggregate functions are not allowed in " + clause.getDescription());
    }
    return block;
  }

  private Expression addPlaceholder(QueryBlock block, String name, Type type, Pending pending) {
    Column placeholder = terms.context.getFactory().createColumn(name, type);
    block.addPending(placeholder, pending);
    return new ColumnReference(placeholder);
  }
}
