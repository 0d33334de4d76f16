package dev.shunter.server;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.model.Model;
import dev.shunter.server.account.AccountService;
import dev.shunter.server.activity.ClusterQueries;
import dev.shunter.server.backend.BackendRegistry;
import dev.shunter.server.catalog.ViewColumnCache;
import dev.shunter.server.query.QueryEngine;
import dev.shunter.server.store.CatalogStore;
import dev.shunter.sql.StatementAnalyzer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Instant;

/** The parts of a planner node that its sessions and its console share. */
public record NodeServices(
    String nodeName,
    Instant startTime,
    LiveConfiguration configuration,
    AccountService accounts,
    BackendRegistry backends,
    ClusterNode<Model> cluster,
    CatalogStore catalogStore,
    StatementAnalyzer analyzer,
    ViewColumnCache viewColumns,
    QueryExecutor executor,
    QueryEngine engine,
    ClusterQueries queries,
    PrometheusMeterRegistry meters) {}
