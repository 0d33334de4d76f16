package dev.shunter.engine;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.probe.ProbeScheduler;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.engine.run.QueryRunner;
import dev.shunter.model.Model;
import dev.shunter.planner.Coverage;
import dev.shunter.planner.Decision;
import dev.shunter.planner.Planner;
import dev.shunter.planner.estimation.ValueHasher;
import java.util.function.Supplier;

/** The long-lived parts that every query of a node shares. */
record EngineServices(
    ClusterNode<Model> cluster,
    Supplier<ValueHasher> hasher,
    Planner planner,
    PlanRunner runner,
    QueryRunner queries,
    ProbeScheduler probes,
    QueryLog log) {

  Decision choosePlan(QueryRequest request, Model model, Coverage coverage) {
    return planner.choosePlan(
        request.template(),
        request.context().parameters(),
        request.session().selectModel(request.policy(), model),
        hasher.get(),
        request.policy(),
        coverage,
        System.nanoTime());
  }

  Coverage findCoverage(QueryRequest request) {
    int copiedCount = runner.getLocalRunner().countCopiedTables(request.template());
    return request.pinnedSnapshots().isEmpty()
            && copiedCount > 0
            && copiedCount == request.template().getTables().size()
        ? Coverage.POSSIBLE
        : Coverage.NONE;
  }
}
