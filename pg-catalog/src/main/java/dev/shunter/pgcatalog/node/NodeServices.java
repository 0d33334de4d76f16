package dev.shunter.pgcatalog.node;

import dev.shunter.access.account.AccountService;
import dev.shunter.access.reload.LiveConfiguration;
import dev.shunter.catalog.ViewColumnCache;
import dev.shunter.catalog.backend.BackendRegistry;
import dev.shunter.catalog.backend.PrimaryResets;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.engine.QueryEngine;
import dev.shunter.engine.activity.ClusterQueries;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.model.Model;
import dev.shunter.sql.analyzer.StatementAnalyzer;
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
    PrimaryResets primaryResets,
    PrometheusMeterRegistry meters) {}
