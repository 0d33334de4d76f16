package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.plan.WindowCall.Bound;
import dev.shunter.core.plan.WindowCall.BoundKind;
import dev.shunter.core.plan.WindowCall.Exclusion;
import dev.shunter.core.plan.WindowCall.Frame;
import dev.shunter.core.plan.WindowCall.Unit;
import dev.shunter.core.type.Type;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Allocates the column ids and relation ids of one template, and creates calls for rewrites. */
public final class PlanFactory {
  public static final Frame DEFAULT_FRAME =
      new Frame(
          Unit.RANGE,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.CURRENT_ROW, null),
          Exclusion.NO_OTHERS);

  private final FunctionRegistry functions;
  private final ParameterTable parameters;
  private final Laziness laziness;
  private final TypeDependencies typeDependencies = new TypeDependencies();
  private int columnCount;
  private int relationCount;
  private int repeatedNodeCount;
  private boolean hasImplicitColumns;

  public PlanFactory(FunctionRegistry functions, ParameterTable parameters, Laziness laziness) {
    this.laziness = laziness;
    this.functions = functions;
    this.parameters = parameters;
  }

  public FunctionRegistry getFunctions() {
    return functions;
  }

  public ParameterTable getParameters() {
    return parameters;
  }

  /** Records a {@code *}, a whole row or a natural join. */
  public void recordImplicitColumns() {
    hasImplicitColumns = true;
  }

  public boolean hasImplicitColumns() {
    return hasImplicitColumns;
  }

  public Laziness getLaziness() {
    return laziness;
  }

  /** Returns the graph to which the binder adds the dependencies that its plan does not show. */
  public TypeDependencies getTypeDependencies() {
    return typeDependencies;
  }

  public int getColumnCount() {
    return columnCount;
  }

  public Column createColumn(String name, Type type) {
    SqlLimit.PLAN_COLUMNS.checkCount(columnCount + 1L);
    return new Column(columnCount++, name, type);
  }

  /** Creates a column with the name and type of {@code column} and a new id. */
  public Column copyColumn(Column column) {
    return createColumn(column.name(), column.type());
  }

  public List<Column> copyColumns(List<Column> columns) {
    return columns.stream().map(this::copyColumn).toList();
  }

  /** Counts a further use of {@code expression}, since nested repetition grows exponentially. */
  public Expression repeatExpression(Expression expression) {
    countRepeatedNodes(Predicates.countNodes(expression, SqlLimit.REPEATED_NODES.getMaximum()));
    return expression;
  }

  void countRepeatedNodes(int nodeCount) {
    repeatedNodeCount += nodeCount;
    SqlLimit.REPEATED_NODES.checkCount(repeatedNodeCount);
  }

  public int createRelationId() {
    return relationCount++;
  }

  /** Creates a call of a scalar function or operator over arguments whose types are known. */
  public Expression createCall(String name, Expression... arguments) {
    List<Expression> given = List.of(arguments);
    var resolved = functions.resolveScalar(name, given.stream().map(Expression::type).toList());
    List<Expression> converted = new ArrayList<>();
    for (Expression argument : given) {
      converted.add(convertType(argument, resolved.argumentTypes().get(converted.size())));
    }
    return new Call(resolved.function(), converted, resolved.resultType());
  }

  /**
   * Creates a plain call of an aggregate that accepts the types of {@code arguments} as they are.
   */
  public AggregateCall createAggregateCall(String name, Column... arguments) {
    var resolved =
        functions.resolveAggregate(name, Stream.of(arguments).map(Column::type).toList());
    Column output = createColumn(name, resolved.resultType());
    return new AggregateCall(
        output, resolved.function(), List.of(arguments), false, null, List.of());
  }

  /** Creates a call of {@code row_number} or {@code rank}. */
  public WindowCall createNumbering(String name) {
    return new WindowCall(
        createColumn(name, Type.BIGINT), name, null, List.of(), null, DEFAULT_FRAME);
  }

  public WindowCall createLead(Column value, Column distance) {
    return new WindowCall(
        createColumn("lead", value.type()),
        "lead",
        null,
        List.of(value, distance),
        null,
        DEFAULT_FRAME);
  }

  /** Casts {@code expression} to {@code type}, unless only its modifiers would be removed. */
  public static Expression convertType(Expression expression, Type type) {
    return expression.type().equals(type) || expression.type().withoutModifiers().equals(type)
        ? expression
        : new Cast(expression, type);
  }
}
