package dev.shunter.planner;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.concurrent.CacheLimit;
import dev.shunter.core.concurrent.SingleFlight;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.planner.Decision.Reason;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Placement;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.algebra.PlanSizes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses the plan of each execution. Thread-safe, and free of I/O. */
public final class Planner {
  private static final CacheLimit PROFILE_LIMIT = CacheLimit.createFromHeap(64, 4_000);
  private static final CacheLimit CLASS_LIMIT = CacheLimit.createFromHeap(24, 4_000);
  private static final CacheLimit FORCED_LIMIT = CacheLimit.createFromHeap(128, 1_000);
  private static final CacheLimit ENUMERATION_LIMIT = CacheLimit.createFromHeap(64, 100);

  /** Long enough that the candidates of one query keep their numbers while each is timed. */
  private static final Duration ENUMERATION_LIFETIME = Duration.ofMinutes(2);

  private static final Duration FORCED_PLAN_LIFETIME = Duration.ofSeconds(20);

  private record ClassKey(QueryTemplate template, long classKey) {}

  private record ForcedKey(QueryTemplate template, long classKey, Policy.Kind kind) {}

  private final Function<String, Connector> connectors;
  private final Executor background;
  private final SingleFlight<Object> computations = new SingleFlight<>();
  private final ObsoleteHistories obsoleteHistories = new ObsoleteHistories();
  private final Cache<QueryTemplate, TemplateProfile> profiles =
      createBuilder(PROFILE_LIMIT)
          .weigher(
              (QueryTemplate template, TemplateProfile _) ->
                  computeWeight(PROFILE_LIMIT, template, List.of()))
          .build();
  private final Cache<ClassKey, QueryClass> classes =
      createBuilder(CLASS_LIMIT)
          .weigher(
              (ClassKey key, QueryClass queryClass) ->
                  computeWeight(CLASS_LIMIT, key.template(), queryClass.listRetainedPlans()))
          .build();
  private final Cache<ForcedKey, PhysicalPlan> forcedPlans =
      createBuilder(FORCED_LIMIT)
          .weigher(
              (ForcedKey key, PhysicalPlan plan) ->
                  computeWeight(FORCED_LIMIT, key.template(), List.of(plan)))
          .expireAfterWrite(FORCED_PLAN_LIFETIME)
          .build();
  private final Cache<ClassKey, List<PhysicalPlan>> enumerations =
      createBuilder(ENUMERATION_LIMIT)
          .weigher(
              (ClassKey key, List<PhysicalPlan> plans) ->
                  computeWeight(ENUMERATION_LIMIT, key.template(), plans))
          .expireAfterAccess(ENUMERATION_LIFETIME)
          .build();

  /**
   * Creates a planner.
   *
   * @param background runs the searches for challengers, and may reject them
   */
  public Planner(Function<String, Connector> connectors, Executor background) {
    this.connectors = connectors;
    this.background = background;
  }

  public Decision choosePlan(
      QueryTemplate template,
      List<@Nullable Object> parameters,
      Model model,
      ValueHasher hasher,
      Policy policy,
      Coverage coverage,
      long nowNanos) {
    TemplateProfile profile =
        getOrCompute(
            profiles,
            template,
            () -> new TemplateProfile(template, hasher.hashValue(template.getFingerprint())));
    EstimationContext estimation =
        new EstimationContext(
            policy.kind() == Policy.Kind.PRIOR ? Model.EMPTY : model, parameters, hasher);
    long classKey = profile.computeClassKey(estimation);
    PlanningSubject subject =
        new PlanningSubject(
            profile.getQuery(), profile.getTemplateId(), classKey, estimation, connectors);
    PhysicalPlan localPlan =
        mayUseCoveredClass(subject, policy, coverage) ? profile.findLocalPlan() : null;
    subject =
        localPlan != null
            ? subject.withCoveredClass()
            : obsoleteHistories.skipObsoleteClasses(subject);
    if (policy.kind() != Policy.Kind.LEARNED) {
      PhysicalPlan plan =
          localPlan != null && isLocalPlanForced(subject, policy)
              ? localPlan
              : forcePlan(template, subject, policy);
      return new Decision(subject, plan, Reason.FORCED, Double.NaN, null, null);
    }
    long epochHash = profile.hashEpochTimes(model);
    while (true) {
      ClassKey key = new ClassKey(template, subject.classKey() + epochHash);
      // Replacing a value by itself makes the cache weigh it again.
      QueryClass queryClass =
          classes.get(
              key,
              _ ->
                  new QueryClass(
                      localPlan, nowNanos, grown -> classes.asMap().replace(key, grown, grown)));
      if (queryClass.choosePlan(subject, coverage, nowNanos, background)
          instanceof Decision decision) {
        return decision;
      }
      subject = subject.withSuccessorClass();
    }
  }

  /**
   * A costly local plan gives way to a searched one as the first incumbent of the covered class.
   * Once it is that incumbent, only pairs replace it, and a costly execution counts as uncovered.
   */
  private static boolean mayUseCoveredClass(
      PlanningSubject subject, Policy policy, Coverage coverage) {
    return switch (coverage) {
      case NONE -> false;
      case POSSIBLE -> policy.kind().usesLocalPlans();
      case COSTLY ->
          policy.kind() == Policy.Kind.LEARNED && subject.withCoveredClass().findHistory() == null;
    };
  }

  private static boolean isLocalPlanForced(PlanningSubject subject, Policy policy) {
    return policy.kind() == Policy.Kind.LOCAL
        || !(findForcedRecord(subject, policy) instanceof PlanRecord record)
        || record.planId() == Placement.LOCAL_PLAN_ID;
  }

  private static @Nullable PlanRecord findForcedRecord(PlanningSubject subject, Policy policy) {
    if (!(subject.findHistory() instanceof PlanHistory history)) {
      return null;
    }
    return policy.kind() == Policy.Kind.FROZEN ? history.getBestPlan() : history.getFastestPlan();
  }

  private PhysicalPlan forcePlan(QueryTemplate template, PlanningSubject subject, Policy policy) {
    return switch (policy.kind()) {
      case RANDOM -> subject.replan(policy, Restrictions.NONE);
      case FROZEN, PINNED, LOCAL -> {
        PlanRecord record = findForcedRecord(subject, policy);
        long planId = record == null ? 0 : record.planId();
        yield getOrCompute(
            forcedPlans,
            new ForcedKey(template, Hashes.combine(subject.classKey(), planId), policy.kind()),
            () ->
                record != null && subject.rebuildPlan(record) instanceof PhysicalPlan plan
                    ? plan
                    : subject.replan(Policy.LEARNED, Restrictions.NONE));
      }
      case CANDIDATE -> {
        List<PhysicalPlan> plans =
            getOrCompute(
                enumerations,
                new ClassKey(template, subject.classKey()),
                () -> CandidateSearch.enumerateWidely(subject));
        if (policy.candidateNumber() >= plans.size()) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "shunter.policy is %s, but this query has %d candidates, numbered from 0"
                  .formatted(policy, plans.size()));
        }
        yield plans.get(policy.candidateNumber());
      }
      default ->
          getOrCompute(
              forcedPlans,
              new ForcedKey(template, subject.classKey(), policy.kind()),
              () -> subject.replan(policy, Restrictions.NONE));
    };
  }

  /** Waking a pool thread for the upkeep of a cache takes longer than the upkeep itself. */
  private static Caffeine<Object, Object> createBuilder(CacheLimit limit) {
    return Caffeine.newBuilder().executor(Runnable::run).maximumWeight(limit.byteLimit());
  }

  private static int computeWeight(
      CacheLimit limit, QueryTemplate template, List<PhysicalPlan> plans) {
    return limit.computeWeight(
        template.estimateByteCount()
            + PlanSizes.estimateByteCount(plans.stream().map(PhysicalPlan::getRoot).toList()));
  }

  private <K, V> V getOrCompute(Cache<K, V> cache, K key, Supplier<V> supplier) {
    return computations.getOrCompute(
        key,
        () -> cache.getIfPresent(key),
        () -> {
          V value = supplier.get();
          cache.put(key, value);
          return value;
        });
  }
}
