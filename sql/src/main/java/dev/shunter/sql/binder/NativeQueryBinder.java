package dev.shunter.sql.binder;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.parameter.ParameterTable;
import dev.shunter.sql.syntax.FromItem;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Binds {@code BACKEND.native_query(text, arguments...) AS alias(column definitions)}. */
final class NativeQueryBinder {
  private NativeQueryBinder() {}

  static boolean isNativeQuery(Term.FunctionCall call) {
    return call.schema() != null && call.name().equals(NativeQuery.FUNCTION_NAME);
  }

  static Source bindCall(TermBinder terms, Term.FunctionCall call, FromItem.RecordTable table) {
    BindingContext context = terms.context;
    if (call.form() != Term.CallForm.PLAIN
        || !call.ordering().isEmpty()
        || call.filter() != null
        || call.window() != null) {
      throw SqlErrors.createError(
          SqlState.WRONG_OBJECT_TYPE, call.offset(), "native_query is not an aggregate function");
    }
    List<Expression> values =
        terms.bindTerms(call.arguments()).stream().map(terms.coercer::resolveUnknown).toList();
    if (values.isEmpty()
        || !(context.getParameters().pinLiterals(values.getFirst())
                instanceof Expression.Literal literal
            && literal.value() instanceof String text
            && Types.isString(literal.type()))) {
      throw SqlErrors.createUnsupported(
          call.offset(), "a native query whose first argument is not a string literal");
    }
    List<TableColumn> definitions = new ArrayList<>();
    List<Column> columns = new ArrayList<>();
    for (String name : table.columnNames()) {
      Type type = Coercer.resolveType(table.columnTypes().get(columns.size()));
      definitions.add(new TableColumn(name, type, true));
      columns.add(context.getFactory().createColumn(name, type));
    }
    View.Creation creation = context.findViewCreation();
    NativeQuery query =
        new NativeQuery(
            Objects.requireNonNull(call.schema()),
            text,
            values.stream().skip(1).map(value -> bindArgument(context, value, call)).toList(),
            definitions,
            creation == null ? null : creation.owner(),
            context.isInView() && creation == null);
    PlanNode scan =
        new PlanNode.Scan(
            query.createTable(), columns, IntStream.range(0, columns.size()).boxed().toList());
    // Each evaluation has its own snapshot, so a subquery or a recursion must not repeat it.
    return Source.createRelation(
        null, call.name(), context.addStatementRelation(scan), table.columnNames(), columns);
  }

  private static Expression bindArgument(
      BindingContext context, Expression value, Term.FunctionCall call) {
    ParameterTable parameters = context.getParameters();
    if (ExpressionProperties.isVolatile(value)
        || Expressions.containsMatch(
            value,
            node -> node instanceof Expression.ColumnReference || parameters.isCorrelation(node))) {
      throw SqlErrors.createUnsupported(
          call.offset(),
          "a column, a subquery or a volatile function in the arguments of a native query");
    }
    return parameters.deriveRetainedValue(value);
  }
}
