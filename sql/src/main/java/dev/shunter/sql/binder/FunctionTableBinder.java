package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;
import static dev.shunter.sql.lexer.SqlErrors.locateErrors;

import dev.shunter.core.conversion.JsonRecordFunction;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeDefinition.RelationRow;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.binder.NameResolver.NamedValue;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.FromItem.FunctionTable;
import dev.shunter.sql.syntax.FromItem.RecordTable;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds function calls in FROM. */
final class FunctionTableBinder {
  private final TermBinder terms;
  private final CallBinder calls;
  private final PlanFactory factory;
  private final PlanBuilder builder;

  FunctionTableBinder(TermBinder terms) {
    this.terms = terms;
    calls = new CallBinder(terms);
    factory = terms.context.getFactory();
    builder = new PlanBuilder(terms.context, terms.scope.block(), Nodes.ONE_ROW);
  }

  Source bindTable(FunctionTable table, @Nullable String alias) {
    String functionName = OutputNames.deriveName(table.calls().getFirst(), terms.context);
    Column ordinality =
        table.hasOrdinality() ? factory.createColumn("ordinality", Type.BIGINT) : null;
    List<Generator> generators = new ArrayList<>();
    List<Column> columns = new ArrayList<>();
    PlanNode plan;
    if (table.calls().stream().allMatch(this::isSetReturning)) {
      table
          .calls()
          .forEach(
              call ->
                  generators.addAll(
                      locateErrors(call.offset(), () -> bindGenerators((Term.FunctionCall) call))));
      generators.forEach(generator -> columns.addAll(generator.outputs()));
      plan = new Expand(builder.getPlan(), generators, ordinality, false);
    } else if (table.calls().size() == 1) {
      Expression value =
          builder.prepareValue(
              terms.coercer.resolveUnknown(terms.bindTerm(table.calls().getFirst())));
      columns.add(factory.createColumn(functionName, value.type()));
      plan =
          ordinality == null
              ? Nodes.createProject(builder.getPlan(), List.copyOf(columns), List.of(value))
              : Nodes.createProject(
                  builder.getPlan(),
                  List.of(columns.getFirst(), ordinality),
                  List.of(value, Constants.createBigint(1)));
    } else {
      throw createUnsupported(
          table.calls().getFirst().offset(), "a function that does not return a set in ROWS FROM");
    }
    if (columns.stream().anyMatch(FunctionTableBinder::isComposite)) {
      return expandComposites(plan, columns, ordinality, functionName);
    }
    List<String> names = new ArrayList<>(columns.stream().map(Column::name).toList());
    if (alias != null && names.equals(List.of(functionName))) {
      names.set(0, alias);
    }
    if (ordinality != null) {
      columns.add(ordinality);
      names.add(ordinality.name());
    }
    if (!terms.context.hasCollations()) {
      return createScalarSource(functionName, plan, names, columns);
    }
    PlanNode outputs =
        new BoundQuery(plan, names, Nodes.createReferences(columns)).projectOutputs(terms.context);
    return createScalarSource(functionName, outputs, names, outputs.columns());
  }

  private static Source createScalarSource(
      String name, PlanNode plan, List<String> names, List<Column> columns) {
    return Source.createRelation(null, name, plan, names, columns)
        .mapVariables(RangeVariable::markScalar);
  }

  private static boolean isComposite(Column column) {
    return !column.type().fieldNames().isEmpty();
  }

  /** A function that returns a composite type has one column for each field. */
  private Source expandComposites(
      PlanNode plan, List<Column> columns, @Nullable Column ordinality, String functionName) {
    List<NamedValue> values = new ArrayList<>();
    for (Column column : Stream.concat(columns.stream(), Stream.ofNullable(ordinality)).toList()) {
      Expression value = new Expression.ColumnReference(column);
      values.addAll(
          isComposite(column)
              ? new CompositeBinder(terms).expandRecord(value)
              : List.of(new NamedValue(column.name(), value)));
    }
    // A sole result keeps its type, whose field names no alias changes.
    boolean isSoleResult = columns.size() == 1 && ordinality == null;
    List<Assignment> assignments = new ArrayList<>();
    List<Column> outputs = assignColumns(values, assignments);
    List<String> names = outputs.stream().map(Column::name).toList();
    List<Field> currentFields = new ArrayList<>();
    if (isSoleResult && columns.getFirst().type().definition() instanceof RelationRow row) {
      terms.context.recordFunctionRow(outputs.getFirst(), row);
      if (!columns.getFirst().type().fieldNames().equals(names)) {
        List<NamedValue> rowValues =
            new CompositeBinder(terms)
                .extractFields(new Expression.ColumnReference(columns.getFirst()));
        assignColumns(rowValues, assignments)
            .forEach(column -> currentFields.add(new Field(functionName, column.name(), column)));
      }
    }
    Column marker = factory.createColumn("is_present", Type.BOOLEAN);
    assignments.add(new Assignment(marker, Expression.Literal.TRUE));
    return Source.createRelation(
            null, functionName, new PlanNode.Project(plan, assignments), names, outputs)
        .mapVariables(
            variable ->
                variable
                    .withRowTypeNames(isSoleResult ? names : List.of())
                    .withRowMarker(marker)
                    .withCurrentFields(currentFields));
  }

  /** Appends an assignment of each of {@code values} to a new column, and returns the columns. */
  private List<Column> assignColumns(List<NamedValue> values, List<Assignment> assignments) {
    List<Column> columns = new ArrayList<>();
    for (NamedValue value : values) {
      columns.add(factory.createColumn(value.name(), value.value().type()));
      assignments.add(new Assignment(columns.getLast(), value.value()));
    }
    return columns;
  }

  Source bindRecords(RecordTable table) {
    if (table.call() instanceof Term.FunctionCall nativeCall
        && NativeQueryBinder.isNativeQuery(nativeCall)) {
      return NativeQueryBinder.bindCall(terms, nativeCall, table);
    }
    if (!(table.call() instanceof Term.FunctionCall call
        && JsonRecordFunction.hasName(calls.resolveFunctionName(call))
        && call.arguments().size() == 1)) {
      // Raises 0A000 for the other functions that return records.
      bindTable(new FunctionTable(List.of(table.call()), false), null);
      if (table.call() instanceof Term.FunctionCall other && other.name().equals("unnest")) {
        throw SqlErrors.createUnsupported(other.offset(), "a column definition list for unnest");
      }
      throw createSyntaxError(
          table.call().offset(),
          "a column definition list is only allowed for json[b]_to_record[set] of one argument");
    }
    JsonRecordFunction function =
        new JsonRecordFunction(
            calls.resolveFunctionName(call),
            table.columnNames(),
            table.columnTypes().stream().map(Coercer::resolveType).toList());
    Expression argument =
        builder.prepareValue(
            terms.coercer.coerceArgument(
                terms.bindTerm(call.arguments().getFirst()),
                function.getArgumentType(),
                function.name(),
                call.offset()));
    List<Column> columns = new ArrayList<>();
    for (Type type : function.columnTypes()) {
      columns.add(factory.createColumn(table.columnNames().get(columns.size()), type));
    }
    PlanNode plan =
        new Expand(
            builder.getPlan(),
            List.of(new Generator(function, List.of(argument), columns)),
            null,
            false);
    return Source.createRelation(null, function.name(), plan, table.columnNames(), columns);
  }

  private boolean isSetReturning(Term term) {
    return term instanceof Term.FunctionCall call
        && call.window() == null
        && factory.getFunctions().isTableFunction(calls.resolveFunctionName(call));
  }

  /** Binds one call; unnest of several arrays is one generator for each. */
  private List<Generator> bindGenerators(Term.FunctionCall call) {
    String name = calls.resolveFunctionName(call);
    List<Expression> arguments = calls.bindArguments(name, call);
    List<List<Expression>> argumentLists =
        name.equals("unnest") && !arguments.isEmpty()
            ? arguments.stream().map(List::of).toList()
            : List.of(arguments);
    return argumentLists.stream()
        .map(
            each ->
                PlanExpressions.mapArguments(
                    calls.createGenerator(name, each), builder::prepareValue))
        .toList();
  }
}
