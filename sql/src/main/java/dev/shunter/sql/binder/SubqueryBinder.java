package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.LazyEvaluation;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.OrderedPlan;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.binder.OperatorBinder.Operand;
import dev.shunter.sql.syntax.Query;
import dev.shunter.sql.syntax.Term;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Binds subqueries in expressions to pending joins. */
final class SubqueryBinder {
  private final TermBinder terms;

  SubqueryBinder(TermBinder terms) {
    this.terms = terms;
  }

  Expression bindSubquery(Term.Subquery subquery) {
    BoundQuery query = bindQuery(subquery.query());
    PlanNode plan = query.projectOutputs(QueryOutput.SCALAR_VALUE, terms.context);
    if (subquery.kind() == Term.SubqueryKind.EXISTS) {
      return terms.addPending("exists", Type.BOOLEAN, new Pending.MarkSubquery(plan, Literal.TRUE));
    }
    if (plan.columns().size() != 1) {
      throw createSyntaxError(subquery.offset(), "subquery must return only one column");
    }
    terms.context.recordOutputName(subquery, query.names().getFirst());
    return subquery.kind() == Term.SubqueryKind.ARRAY
        ? collectArray(plan)
        : addScalarSubquery(pinRowLimit(plan)).getFirst();
  }

  /** Binds the subquery that a row is compared with. */
  List<Expression> bindRowSubquery(Term.Subquery subquery) {
    return addScalarSubquery(bindQuery(subquery.query()).projectOutputs(terms.context));
  }

  Expression bindTest(Term.SubqueryTest test) {
    return bindTest(test, _ -> {});
  }

  /** Binds {@code x = ANY (ARRAY(query))} as {@code x = ANY (query)}, which becomes a join. */
  Expression bindElementTest(Term.SubqueryTest test) {
    return bindTest(test, type -> CompositeBinder.createArrayType(type.withoutModifiers()));
  }

  private Expression bindTest(Term.SubqueryTest test, Consumer<Type> columnValidator) {
    OperatorBinder operators = new OperatorBinder(terms);
    Operand written = operators.bindOperand(test.left());
    Operand left =
        new Operand(written.values().stream().map(terms::shareValue).toList(), written.isRow());
    PlanNode plan = bindQuery(test.query()).projectOutputs(terms.context);
    int excess = plan.columns().size() - left.values().size();
    if (excess != 0) {
      throw createSyntaxError(
          test.offset(), "subquery has too " + (excess > 0 ? "many" : "few") + " columns");
    }
    plan.columns().forEach(column -> columnValidator.accept(column.type()));
    Expression comparison =
        operators.createOperation(
            test.symbol(), left, new Operand(Nodes.createReferences(plan.columns()), left.isRow()));
    return createQuantifiedTest(
        plan,
        terms.coercer.coerceArgument(comparison, Type.BOOLEAN, "ANY or ALL", test.offset()),
        test.isAll());
  }

  /** Tests {@code condition} on any or all rows of {@code plan}; ALL is the negation of ANY NOT. */
  Expression createQuantifiedTest(PlanNode plan, Expression condition, boolean isAll) {
    Expression mark =
        terms.addPending(
            "any",
            Type.BOOLEAN,
            new Pending.MarkSubquery(plan, isAll ? Predicates.negate(condition) : condition));
    return isAll ? Predicates.negate(mark) : mark;
  }

  /** Makes LIMIT 1 part of the template, so that the subquery is known not to raise 21000. */
  private PlanNode pinRowLimit(PlanNode plan) {
    return switch (plan) {
      case Project _ -> Plans.mapChildren(plan, this::pinRowLimit);
      case Limit(var input, var count, var offset, var tieKeys) ->
          new Limit(input, terms.context.getParameters().pinLiterals(count), offset, tieKeys);
      default -> plan;
    };
  }

  private BoundQuery bindQuery(Query query) {
    return new QueryBinder(terms.context).bindQuery(query, terms.scope);
  }

  private List<Expression> addScalarSubquery(PlanNode plan) {
    PlanFactory factory = terms.context.getFactory();
    if (factory.getLaziness() != Laziness.NONE && !PlanProperties.isUnique(plan, Set.of())) {
      AggregateCall rowCount = factory.createAggregateCall("count");
      List<AggregateCall> values =
          plan.columns().stream()
              .map(
                  column ->
                      new AggregateCall(
                          factory.copyColumn(column),
                          factory.createAggregateCall("any_value", column).function(),
                          List.of(column),
                          false,
                          null,
                          List.of()))
              .toList();
      addScalarSubquery(
          new Aggregate(plan, List.of(), Nodes.concatenate(List.of(rowCount), values)));
      return values.stream()
          .map(value -> LazyEvaluation.requireOneRow(rowCount.output(), value.output()))
          .toList();
    }
    Pending subquery = new Pending.ScalarSubquery(plan);
    plan.columns().forEach(column -> terms.scope.block().addPending(column, subquery));
    return Nodes.createReferences(plan.columns());
  }

  private Expression collectArray(PlanNode plan) {
    Column element = plan.columns().getFirst();
    Type arrayType = CompositeBinder.createArrayType(element.type().withoutModifiers());
    OrderedPlan ordered = OrderedPlan.exposeOrder(plan, terms.context.getFactory());
    AggregateCall plain = terms.context.getFactory().createAggregateCall("array_agg", element);
    AggregateCall call =
        new AggregateCall(
            plain.output(), plain.function(), plain.arguments(), false, null, ordered.keys());
    Expression array =
        addScalarSubquery(new Aggregate(ordered.plan(), List.of(), List.of(call))).getFirst();
    return new Coalesce(List.of(array, new Literal(List.of(), arrayType)), arrayType);
  }
}
