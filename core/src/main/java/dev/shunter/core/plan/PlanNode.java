package dev.shunter.core.plan;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.TableFunction;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable relational operator with structural equality.
 *
 * <p>A logical plan has {@link Scan} leaves. The planner turns it into a physical plan, in which
 * every scan lies inside the fragment of a {@link Remote}, and all other nodes run in Shunter.
 *
 * <p>Row order is established by {@link Sort}, and is preserved only by {@link Project}, {@link
 * Filter}, {@link Limit}, {@link Expand}, the body of {@link With}, and the top of a fragment.
 */
public sealed interface PlanNode {
  /** Returns the output columns, in the order of a batch's vectors. May be empty. */
  List<Column> columns();

  /** Reads a table; {@code columnIndexes} gives the table column of each output column. */
  record Scan(Table table, List<Column> columns, List<Integer> columnIndexes) implements PlanNode {}

  /** Rows of expressions without input columns. */
  record Values(List<Column> columns, List<List<Expression>> rows) implements PlanNode {}

  record Filter(PlanNode input, Expression predicate) implements PlanNode {
    @Override
    public List<Column> columns() {
      return input.columns();
    }
  }

  record Project(PlanNode input, List<Assignment> assignments) implements PlanNode {
    @Override
    public List<Column> columns() {
      return assignments.stream().map(Assignment::column).toList();
    }
  }

  /**
   * Joins two inputs. The executor hashes on the equality conjuncts of {@code condition}, and
   * prefers to build the table from the right input.
   *
   * @param mark set exactly if the kind is MARK
   */
  record Join(
      JoinKind kind, PlanNode left, PlanNode right, Expression condition, @Nullable Mark mark)
      implements PlanNode {
    public Join(JoinKind kind, PlanNode left, PlanNode right, Expression condition) {
      this(kind, left, right, condition, null);
    }

    @Override
    public List<Column> columns() {
      return getJoinColumns(kind, left, right, mark);
    }
  }

  /**
   * The boolean output of a MARK join: the three-valued OR of {@code test} over the right rows that
   * satisfy the join condition, and false if there are none. EXISTS has the test TRUE; IN has the
   * equality.
   */
  record Mark(Column column, Expression test) {}

  /**
   * A join whose right input is evaluated for each left row, with the {@code correlation}
   * parameters set from that row. It remains only where decorrelation is impossible.
   */
  record Apply(
      JoinKind kind,
      PlanNode left,
      PlanNode right,
      List<Correlation> correlation,
      @Nullable Mark mark)
      implements PlanNode {
    @Override
    public List<Column> columns() {
      return getJoinColumns(kind, left, right, mark);
    }
  }

  /** Passes a left column of an {@link Apply} to its right input as a parameter. */
  record Correlation(Column column, int parameterIndex) {}

  /** Groups by {@code keys}, which pass through. Without keys it always yields one row. */
  record Aggregate(PlanNode input, List<Column> keys, List<AggregateCall> calls)
      implements PlanNode {
    @Override
    public List<Column> columns() {
      return concatenate(keys, calls.stream().map(AggregateCall::output).toList());
    }
  }

  /** Appends window functions that share a partitioning and an ordering. */
  record Window(
      PlanNode input, List<Column> partitionKeys, List<SortKey> ordering, List<WindowCall> calls)
      implements PlanNode {
    @Override
    public List<Column> columns() {
      return concatenate(input.columns(), calls.stream().map(WindowCall::output).toList());
    }
  }

  record Sort(PlanNode input, List<SortKey> keys) implements PlanNode {
    @Override
    public List<Column> columns() {
      return input.columns();
    }
  }

  /**
   * Skips {@code offset} rows and keeps {@code count}. Directly above a sort it is a top-N.
   *
   * @param count a bigint expression without columns; NULL means all
   * @param offset likewise; NULL means 0
   * @param tieKeys if not empty, rows equal to the last kept row on these columns are kept too
   */
  record Limit(PlanNode input, Expression count, Expression offset, List<Column> tieKeys)
      implements PlanNode {
    /** The count of a view's barrier, which no input reaches. */
    public static final Expression BARRIER_COUNT = new Expression.Literal(1L << 60, Type.BIGINT);

    /** The count of a barrier that runs in Shunter, and reads all rows before it returns one. */
    public static final Expression MATERIALIZATION_COUNT =
        new Expression.Literal((1L << 60) + 1, Type.BIGINT);

    /** Tests for the count of a view's barrier, or of a materialization. */
    public boolean hasBarrierCount() {
      return count.equals(BARRIER_COUNT) || isMaterialization();
    }

    public boolean isMaterialization() {
      return count.equals(MATERIALIZATION_COUNT);
    }

    @Override
    public List<Column> columns() {
      return input.columns();
    }
  }

  /** UNION ALL; each input's columns match {@code columns} by position and kind. */
  record Union(List<PlanNode> inputs, List<Column> columns) implements PlanNode {}

  /**
   * Appends the rows of set-returning functions to each input row. Several functions advance in
   * step, and the shorter ones are padded with NULL.
   *
   * @param ordinality a bigint column that numbers the generated rows from 1
   * @param isOuter whether an input row that generates nothing is kept, padded with NULL
   */
  record Expand(
      PlanNode input, List<Generator> generators, @Nullable Column ordinality, boolean isOuter)
      implements PlanNode {
    @Override
    public List<Column> columns() {
      List<Column> columns = new ArrayList<>(input.columns());
      generators.forEach(generator -> columns.addAll(generator.outputs()));
      return ordinality == null ? columns : concatenate(columns, List.of(ordinality));
    }
  }

  /** One call of a set-returning function. */
  record Generator(TableFunction function, List<Expression> arguments, List<Column> outputs) {}

  /** Evaluates {@code definition} at most once, when a {@link Reference} in the body needs it. */
  record With(int relationId, PlanNode definition, PlanNode body) implements PlanNode {
    @Override
    public List<Column> columns() {
      return body.columns();
    }
  }

  /**
   * Reads the relation of an enclosing {@link With} or {@link BatchLoop}, or the working table of
   * an enclosing {@link Recursion}; {@code columnIndexes} gives the relation's column for each
   * output column.
   */
  record Reference(int relationId, List<Column> columns, List<Integer> columnIndexes)
      implements PlanNode {}

  /** WITH RECURSIVE; {@code initial} and {@code step} match {@code columns} by position. */
  record Recursion(
      int relationId, PlanNode initial, PlanNode step, boolean isDistinct, List<Column> columns)
      implements PlanNode {}

  /**
   * Evaluates {@code body} for consecutive batches of the rows of {@code driver}, which it reads as
   * the relation {@code relationId}. Ends when the body has produced the rows that the limit above
   * needs, or the driver has no more. Occurs only in physical plans.
   */
  record BatchLoop(int relationId, PlanNode driver, PlanNode body, Batching batching)
      implements PlanNode {
    @Override
    public List<Column> columns() {
      return body.columns();
    }
  }

  /**
   * How a {@link BatchLoop} reads its driver.
   *
   * @param parameterIndex the parameter that limits the driver to its first rows
   * @param ordering the order of the driver's rows; empty if they have none
   * @param needsAllTies whether rows that are equal in that order must be in the same batch
   * @param isResumable whether every evaluation selects from the same rows; if not, each batch
   *     starts at the first row and replaces the previous one
   * @param count the count of the limit above
   * @param offset the offset of that limit
   */
  record Batching(
      int parameterIndex,
      List<SortKey> ordering,
      boolean needsAllTies,
      boolean isResumable,
      Expression count,
      Expression offset,
      double fetchRatio,
      double extraFetchCount) {
    public double computeFirstFetchCount(double neededCount) {
      return fetchRatio * neededCount + extraFetchCount;
    }
  }

  /**
   * A fragment that runs in a backend, after its key sets and tables were evaluated in Shunter.
   *
   * @param fragmentId unique within the plan; identifies the fragment in execution statistics
   * @param tables the relation of each {@link SentTable} of the fragment, by table index
   */
  record Remote(
      int fragmentId,
      String backend,
      PlanNode fragment,
      PreparedFragment prepared,
      List<KeySet> keySets,
      List<PlanNode> tables)
      implements PlanNode {
    @Override
    public List<Column> columns() {
      return fragment.columns();
    }
  }

  /**
   * The keys of a bind join. The distinct non-NULL values of the only column of {@code source}
   * become the array parameter {@code parameterIndex}, which the fragment tests with {@code = ANY}.
   *
   * @param isPartitionable whether the fragment's result is the concatenation of its results over
   *     any partition of the keys; then keys may be sent in batches, and no keys need no statement
   * @param isScalar whether {@code source} has at most one such value, which is the parameter
   *     instead of an array; without a value the parameter is NULL
   */
  record KeySet(int parameterIndex, PlanNode source, boolean isPartitionable, boolean isScalar) {}

  /** A leaf of a fragment: rows that Shunter sends to the backend along with the statement. */
  record SentTable(int tableIndex, List<Column> columns) implements PlanNode {}

  private static List<Column> getJoinColumns(
      JoinKind kind, PlanNode left, PlanNode right, @Nullable Mark mark) {
    List<Column> columns = new ArrayList<>();
    addJoinColumns(kind, left, right, mark, columns);
    return columns;
  }

  /** Appends to one list, so that a chain of joins takes linear time. */
  private static void addJoinColumns(
      JoinKind kind, PlanNode left, PlanNode right, @Nullable Mark mark, List<Column> columns) {
    if (left instanceof Join join) {
      addJoinColumns(join.kind(), join.left(), join.right(), join.mark(), columns);
    } else {
      columns.addAll(left.columns());
    }
    if (mark != null) {
      columns.add(mark.column());
    } else if (kind != JoinKind.SEMI && kind != JoinKind.ANTI) {
      columns.addAll(right.columns());
    }
  }

  private static List<Column> concatenate(List<Column> first, List<Column> second) {
    List<Column> columns = new ArrayList<>(first);
    columns.addAll(second);
    return columns;
  }
}
