package dev.shunter.planner;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.concurrent.SingleFlight;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.PlanHistory;
import dev.shunter.planner.Decision.Reason;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.sql.QueryTemplate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses the plan of each execution. Thread-safe, and free of I/O. */
public final class Planner {
  private static final int MAXIMUM_TEMPLATE_COUNT = 4_000;
  private static final int MAXIMUM_CLASS_COUNT = 4_000;
  private static final int ORDINARY_VALUE_COUNT = 200;
  private static final int MAXIMUM_FORCED_COUNT = 1_000;

  /** Long enough that the candidates of one query keep their numbers while each is timed. */
  private static final Duration ENUMERATION_LIFETIME = Duration.ofMinutes(2);

  private static final Duration FORCED_PLAN_LIFETIME = Duration.ofSeconds(20);

  private record ClassKey(QueryTemplate template, long classKey) {}

  private record ForcedKey(QueryTemplate template, long classKey, Policy.Kind kind) {}

  private final Function<String, Connector> connectors;
  private final Executor background;
  private final SingleFlight<Object> computations = new SingleFlight<>();
  // Waking a pool thread for the upkeep of these two caches takes longer than the upkeep itself.
  private final Cache<QueryTemplate, TemplateProfile> profiles =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_TEMPLATE_COUNT)
          .weigher((QueryTemplate template, TemplateProfile _) -> getWeight(template))
          .build();
  private final Cache<ClassKey, QueryClass> classes =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_CLASS_COUNT)
          .weigher((ClassKey key, QueryClass _) -> getWeight(key.template()))
          .build();
  private final Cache<ForcedKey, PhysicalPlan> forcedPlans =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAXIMUM_FORCED_COUNT)
          .expireAfterWrite(FORCED_PLAN_LIFETIME)
          .build();
  private final Cache<ClassKey, List<PhysicalPlan>> enumerations =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(100)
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

  /** Returns how many ordinary templates, and their plans, take the memory of this one. */
  public static int getWeight(QueryTemplate template) {
    return 1 + (template.getColumnCount() + template.getParameterCount()) / ORDINARY_VALUE_COUNT;
  }

  public Decision choosePlan(
      QueryTemplate template,
      List<@Nullable Object> parameters,
      Model model,
      ValueHasher hasher,
      Policy policy,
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
    if (policy.kind() != Policy.Kind.LEARNED) {
      return new Decision(
          subject, forcePlan(template, subject, policy), Reason.FORCED, Double.NaN, null, null);
    }
    long epochHash = profile.hashEpochTimes(model);
    while (true) {
      ClassKey key = new ClassKey(template, subject.classKey() + epochHash);
      QueryClass queryClass = classes.get(key, _ -> new QueryClass(nowNanos));
      if (queryClass.choosePlan(subject, nowNanos, background) instanceof Decision decision) {
        return decision;
      }
      subject = subject.withSuccessorClass();
    }
  }

  private PhysicalPlan forcePlan(QueryTemplate template, PlanningSubject subject, Policy policy) {
    return switch (policy.kind()) {
      case RANDOM -> subject.replan(policy, Restrictions.NONE);
      case FROZEN -> {
        PlanHistory history = subject.findHistory();
        long planId = history == null ? 0 : history.getBestPlan().planId();
        yield getOrCompute(
            forcedPlans,
            new ForcedKey(template, Hashes.combine(subject.classKey(), planId), policy.kind()),
            () ->
                history != null
                        && subject.rebuildPlan(history.getBestPlan()) instanceof PhysicalPlan plan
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
