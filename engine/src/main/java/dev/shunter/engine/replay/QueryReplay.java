package dev.shunter.engine.replay;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.engine.execution.RunLimits;
import dev.shunter.planner.Decision;
import dev.shunter.planner.search.Policy;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the peers' frequent queries with their best-known plans, which fills this node's caches
 * of templates and plans, opens its connections and compiles its code. It records no observation,
 * and logs neither texts nor errors, which can contain users' values.
 */
public final class QueryReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryReplay.class);
  private static final int THREAD_COUNT = 8;
  private static final int RUNS_PER_EXAMPLE = 3;
  private static final long ROW_CAP = 200_000;
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  private final RecentQueries recentQueries;
  private final StatementAnalyzer analyzer;
  private final Supplier<Catalog> catalog;
  private final BiFunction<QueryTemplate, EvaluationContext, Decision> planner;
  private final PlanRunner runner;

  public QueryReplay(
      RecentQueries recentQueries,
      StatementAnalyzer analyzer,
      Supplier<Catalog> catalog,
      BiFunction<QueryTemplate, EvaluationContext, Decision> planner,
      PlanRunner runner) {
    this.recentQueries = recentQueries;
    this.analyzer = analyzer;
    this.catalog = catalog;
    this.planner = planner;
    this.runner = runner;
  }

  /**
   * Starts no query after {@code deadline}. Runs {@code startListener} first, if a peer has
   * queries.
   */
  public void runQueries(Instant deadline, Runnable startListener) {
    List<RecentQueries.Example> examples = recentQueries.fetchExamples();
    if (examples.isEmpty()) {
      return;
    }
    startListener.run();
    var startedCount = new AtomicInteger();
    var completedCount = new AtomicInteger();
    var failedCount = new AtomicInteger();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int thread = 0; thread < THREAD_COUNT; thread++) {
        threads.execute(
            () -> {
              for (int index = startedCount.getAndIncrement();
                  index < RUNS_PER_EXAMPLE * examples.size() && Instant.now().isBefore(deadline);
                  index = startedCount.getAndIncrement()) {
                (tryRunExample(examples.get(index % examples.size()))
                        ? completedCount
                        : failedCount)
                    .incrementAndGet();
              }
            });
      }
    }
    LOGGER.info(
        "Replayed {} frequent queries of the cluster, and omitted {}", completedCount, failedCount);
  }

  private boolean tryRunExample(RecentQueries.Example example) {
    try {
      ZoneId zone = ZoneId.of(example.timeZone());
      var analysis =
          new AnalysisContext(
              catalog.get(),
              example.searchPath(),
              zone,
              example.typeOids().stream()
                  .map(oid -> Objects.requireNonNullElse(Types.findByOid(oid), Type.UNKNOWN))
                  .toList());
      if (!(analyzer.analyze(new StatementText(example.text()), analysis)
              instanceof Statement.Query(PreparedQuery query))
          || PlanProperties.isVolatile(query.getTemplate().getPlan())) {
        return false;
      }
      // Without the session's own views, a name can mean a table that its user may not read.
      if (example.fingerprint() instanceof Long fingerprint
          && fingerprint != query.getTemplate().getFingerprint()) {
        return false;
      }
      List<@Nullable Object> values = new ArrayList<>();
      for (Type type : query.getTemplate().getClientParameterTypes()) {
        String text = example.parameters().get(values.size());
        values.add(text == null ? null : TextCodec.parse(type, text, zone));
      }
      long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
      EvaluationContext context =
          query.bindParameters(values, new EvaluationContext(List.of(), zone, nowMicros, null));
      Decision decision = planner.apply(query.getTemplate(), context);
      var limits =
          RunLimits.createForExperiment(
              System.nanoTime() + QUERY_TIMEOUT.toNanos(), new CancellationToken(), ROW_CAP);
      new Attempt(runner, decision.subject(), decision.plan(), context, Policy.LEARNED, limits)
          .run()
          .close();
      return true;
    } catch (RuntimeException _) {
      // For example, the query needs its session, exceeds ROW_CAP, or reads an unavailable backend.
      return false;
    }
  }
}
