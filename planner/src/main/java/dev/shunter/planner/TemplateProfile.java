package dev.shunter.planner;

import com.google.common.base.Suppliers;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.TableStatistics;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.estimation.Quantity;
import dev.shunter.planner.estimation.RowEstimator;
import dev.shunter.planner.search.LogicalQuery;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.algebra.PlanProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the executions of one template to query classes. Parameter values that select similar
 * numbers of rows from every table share a class, so hot and cold values get separate plans. Drift
 * of a table gives all its templates new classes, also those that are not running.
 */
final class TemplateProfile {
  private static final double BUCKET_LOG_WIDTH = Math.log(5);

  /** Below this many rows, a difference does not change the best plan. */
  private static final double SMALL_ROW_COUNT = 25;

  /** The parameter-dependent row counts, as estimated with the statistics of one epoch. */
  private record Sizes(long epochHash, List<Quantity> rowCounts) {}

  private final LogicalQuery query;
  private final long templateId;
  private final long[] tableKeys;
  private final Supplier<Optional<PhysicalPlan>> localPlan =
      Suppliers.memoize(this::createLocalPlan);
  private volatile Sizes sizes = new Sizes(0, List.of());

  TemplateProfile(QueryTemplate template, long templateId) {
    query = LogicalQuery.createFrom(template);
    this.templateId = templateId;
    tableKeys =
        query.tables().stream().map(Table::getQualifiedName).mapToLong(Hashes::hashText).toArray();
  }

  LogicalQuery getQuery() {
    return query;
  }

  long getTemplateId() {
    return templateId;
  }

  /**
   * Returns null if the plan has no scan, or is volatile, since an abandoned run would repeat it.
   */
  @Nullable PhysicalPlan findLocalPlan() {
    return localPlan.get().orElse(null);
  }

  private Optional<PhysicalPlan> createLocalPlan() {
    return PlanProperties.isVolatile(query.plan()) || PlanProperties.hasSideEffects(query.plan())
        ? Optional.empty()
        : Optional.of(PhysicalPlan.createLocal(query))
            .filter(plan -> !plan.getBackends().isEmpty());
  }

  long computeClassKey(EstimationContext estimation) {
    EstimationContext stable = estimation.withoutSharedFactors();
    long epochHash = hashEpochs(estimation.model());
    Sizes current = sizes;
    if (current.epochHash() != epochHash) {
      current = new Sizes(epochHash, listRowCounts(stable));
      sizes = current;
    }
    long classKey = epochHash;
    for (Quantity rowCount : current.rowCounts()) {
      double logMultiple = Math.log(Math.max(1, rowCount.evaluate(stable) / SMALL_ROW_COUNT));
      classKey = Hashes.combine(classKey, (long) Math.ceil(logMultiple / BUCKET_LOG_WIDTH));
    }
    return classKey;
  }

  /** Also tells apart epochs of equal number, which recur after a model is republished. */
  long hashEpochTimes(Model model) {
    long hash = 0;
    for (long tableKey : tableKeys) {
      TableStatistics statistics = model.tables().find(tableKey);
      hash = Hashes.combine(hash, statistics == null ? 0 : statistics.epochTime());
    }
    return hash;
  }

  private long hashEpochs(Model model) {
    long hash = templateId;
    for (long tableKey : tableKeys) {
      TableStatistics statistics = model.tables().find(tableKey);
      hash += Hashes.combine(tableKey, statistics == null ? 0 : statistics.epoch());
    }
    return hash;
  }

  private List<Quantity> listRowCounts(EstimationContext estimation) {
    RowEstimator estimator = new RowEstimator(estimation, query.plan());
    List<Quantity> rowCounts = new ArrayList<>();
    Plans.visitAll(
        query.plan(),
        node -> {
          if (node instanceof Filter(Scan _, var predicate)
              && Expressions.containsMatch(predicate, Parameter.class::isInstance)) {
            rowCounts.add(estimator.estimateRows(node).getRows());
          } else if (node instanceof Limit limit) {
            rowCounts.add(estimator.getRowLimit(limit.count()));
          }
        });
    return rowCounts;
  }
}
