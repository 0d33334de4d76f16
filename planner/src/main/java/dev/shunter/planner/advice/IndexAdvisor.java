package dev.shunter.planner.advice;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.WorkFeature;
import dev.shunter.planner.estimation.ScanAccess;
import dev.shunter.planner.estimation.Work;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Finds the backend indexes that would save the most of the measured statements' time. */
public final class IndexAdvisor {
  /** A column or an index that keeps more of the rows than this is not worth its writes. */
  private static final double MAXIMUM_KEPT_SHARE = 0.5;

  /** An index that the backend does not have. */
  public record Index(Table table, List<Integer> columnIndexes) {}

  /** The statements that could use an index, their measured time and the estimated saving. */
  public record Saving(long statementCount, double measuredNanos, double savedNanos) {
    private Saving add(Saving other) {
      return new Saving(
          statementCount + other.statementCount,
          measuredNanos + other.measuredNanos,
          savedNanos + other.savedNanos);
    }
  }

  private final Model model;
  private final Map<Index, Saving> savings = new HashMap<>();

  public IndexAdvisor(Model model) {
    this.model = model;
  }

  public Map<Index, Saving> getSavings() {
    return savings;
  }

  /** Adds one execution of a statement. */
  public void addStatement(Statement statement, double measuredNanos) {
    Work work = statement.work();
    double readRowCount = work.scans().stream().mapToDouble(scan -> scan.rows().getValue()).sum();
    double nanosPerRow = measuredNanos * computeReadShare(work) / readRowCount;
    Set<Column> equatedColumns = collectEquatedColumns(statement.remote().fragment());
    for (ScanAccess access : work.scans()) {
      List<Integer> columnIndexes = chooseColumns(access, equatedColumns);
      double keptShare = 1 / access.accessedShare().getValue();
      for (int columnIndex : columnIndexes) {
        keptShare *= getSelectivity(access, columnIndex);
      }
      double skippedRowCount = access.rows().getValue() * (1 - keptShare);
      if (keptShare < MAXIMUM_KEPT_SHARE && skippedRowCount > 1) {
        savings.merge(
            new Index(access.scan().table(), columnIndexes),
            new Saving(1, measuredNanos, nanosPerRow * skippedRowCount),
            Saving::add);
      }
    }
  }

  /** Returns the share of a statement's time that the learned costs attribute to reading rows. */
  private double computeReadShare(Work work) {
    SiteCosts costs =
        Objects.requireNonNullElseGet(
            model.sites().find(Hashes.hashText(work.site())),
            () -> SiteCosts.createPrior(work.site()));
    double readNanos = 0;
    double totalNanos = 0;
    for (Work.Amount amount : work.amounts()) {
      WorkFeature feature = amount.feature();
      double nanos =
          costs.unitNanos()[feature.ordinal()] * amount.weight() * amount.rows().getValue();
      totalNanos += nanos;
      readNanos +=
          switch (feature) {
            case SCANNED_ROW, INDEXED_ROW, FIRST_INDEXED_ROW -> nanos;
            default -> 0;
          };
    }
    return readNanos / totalNanos;
  }

  /** Returns the selective equality columns, followed by the most selective range column. */
  private static List<Integer> chooseColumns(ScanAccess access, Set<Column> equatedColumns) {
    List<Integer> chosen = new ArrayList<>();
    List<Integer> ranges = new ArrayList<>();
    new TreeMap<>(access.selectivities())
        .forEach(
            (columnIndex, selectivity) -> {
              Column column =
                  access.scan().columns().get(access.scan().columnIndexes().indexOf(columnIndex));
              if (selectivity.getValue() < MAXIMUM_KEPT_SHARE) {
                (equatedColumns.contains(column) ? chosen : ranges).add(columnIndex);
              }
            });
    ranges.stream()
        .min(Comparator.comparingDouble(index -> getSelectivity(access, index)))
        .ifPresent(chosen::add);
    return chosen;
  }

  private static double getSelectivity(ScanAccess access, int columnIndex) {
    return Objects.requireNonNull(access.selectivities().get(columnIndex)).getValue();
  }

  private static Set<Column> collectEquatedColumns(PlanNode fragment) {
    Set<Column> columns = new HashSet<>();
    Plans.visitAll(
        fragment,
        node -> {
          if (node instanceof PlanNode.Filter filter) {
            Expressions.splitConjuncts(filter.predicate()).stream()
                .filter(IndexAdvisor::isEquality)
                .map(Expressions::collectColumns)
                .forEach(columns::addAll);
          }
        });
    return columns;
  }

  private static boolean isEquality(Expression conjunct) {
    return switch (conjunct) {
      case Comparison comparison -> comparison.operator() == ComparisonOperator.EQUAL;
      case ArrayComparison comparison -> comparison.operator() == ComparisonOperator.EQUAL;
      default -> false;
    };
  }
}
