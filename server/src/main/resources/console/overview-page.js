// @ts-check
/** @import {Backend, Budget, ClusterNode, CopyCoverage, Drift, NodeLoad, Overview, Sample} from "./api.js" */
import { fetchResource } from "./api.js";
import { createLineChart } from "./charts.js";
import {
  createElement, createLink, createSection, createSiteLabel, createTable, createTiles,
  formatDuration, formatFactor, formatNumber, formatQueryText, formatTime, sumField,
} from "./elements.js";

export async function createOverviewPage() {
  /** @type {[Overview, ClusterNode[]]} */
  const [overview, nodes] = await Promise.all([fetchResource("overview"), fetchResource("nodes")]);
  const { loads, traffic } = overview;
  const latest = traffic.at(-1);
  const backends = [...Map.groupBy(loads.flatMap((load) => load.backends), (backend) => backend.name).values()];
  const hasLatency = latest !== undefined && latest.queriesPerSecond > 0;
  return [
    createTiles({
      "Queries per second": formatNumber(latest?.queriesPerSecond),
      "Median, slowest planner": formatDuration(hasLatency ? latest.medianMs : null),
      "p99, slowest planner": formatDuration(hasLatency ? latest.p99Ms : null),
      Connections: formatNumber(sumField(loads, "connectionCount")),
      "Planners included": `${loads.length} of ${nodes.length}`,
      "Model version": String(overview.modelVersion),
    }),
    ...(loads.length < nodes.length
      ? [createElement("p.note.warning", `The charts have only the traffic of ${loads.map((load) => load.node).join(", ")}, also for earlier times.`)]
      : []),
    createTrafficCharts(traffic),
    createSection("Backends, over all planners", createTable(backends, "No backends.", {
      Backend: ([backend]) => createSiteLabel(backend.name),
      Type: ([backend]) => backend.type,
      State: createBackendState,
      "#Tables": ([backend]) => formatNumber(backend.tableCount),
      "#Connections in use": (rows) => `${sumField(rows, "activeConnections")} of ${sumField(rows, "connectionLimit")}`,
      "#Queued": (rows) => formatNumber(sumField(rows, "queuedRequests")),
      "#Statements": (rows) => formatNumber(sumField(rows, "statementCount")),
      "#Rows transferred": (rows) => formatNumber(sumField(rows, "transferredRows")),
      "#Load factor": ([backend]) => formatFactor(backend.loadFactor),
    })),
    ...createCopySections(backends, overview.copies),
    createNodeSection(nodes, loads),
    createBudgetSection(overview.budgets),
    createSection("Drift", createTable(overview.drift, "No drift has been detected.", {
      Time: ({ event }) => formatTime(event.detectedAt),
      Subject: ({ event, templateId }) =>
        templateId ? createLink(`templates/${templateId}`, "a template's plans") : `${event.kind} ${event.subject}`,
      Change: ({ event }) => event.description,
      "#Before": (drift) => formatDriftValue(drift, drift.oldValue),
      "#After": (drift) => formatDriftValue(drift, drift.newValue),
    }), createElement("p.note", "The last 200 events of each kind that this planner has seen since its start.")),
    createSection("Latest plan changes", createTable(overview.planChanges, "This planner has seen no plan change.", {
      Time: ({ change }) => formatTime(change.time),
      Template: ({ templateId, text }) => createLink(`templates/${templateId}`, formatQueryText(text), "a.sql"),
      From: ({ change }) => createElement("code", change.oldPlacement),
      To: ({ change }) => createElement("code", change.newPlacement),
    })),
  ];
}

/**
 * @param {Backend[][]} backends each as every planner sees it
 * @param {CopyCoverage[]} copies
 */
function createCopySections(backends, copies) {
  return [
    createSection("Copies, over all planners", createTable(backends, "No backends.", {
      Backend: ([backend]) => createSiteLabel(backend.name),
      Publisher: (rows) => [...new Set(rows.map((backend) => backend.publisher ?? "none"))].join(" or "),
      Standbys: ([backend]) => backend.standbys,
      "#Longest lag": (rows) => formatDuration(Math.max(...rows.map((backend) => backend.copyLagMs))),
      "#Hits": (rows) => formatNumber(sumField(rows, "copyReadCount")),
      "#Misses": (rows) => formatNumber(sumField(rows, "copyMissCount")),
      "#Barriers": (rows) => formatNumber(sumField(rows, "barrierCount")),
      "#Size, kB": (rows) => formatNumber(Math.round(sumField(rows, "copyBytes") / 1024)),
    })),
    createSection("Largest copies on this planner", createTable(copies, "No table is copied.", {
      Table: ({ copy }) => copy.tableName,
      Holds: ({ copy }) => (copy.rangeColumn ? `ranges of ${copy.rangeColumn}` : "all rows"),
      Tracking: ({ copy }) => copy.tracking,
      "#Rows": ({ copy }) => formatNumber(copy.rowCount),
      "#Coverage": formatCoverage,
      "#Size, kB": ({ copy }) => formatNumber(Math.round(copy.bytes / 1024)),
      "#On disk, kB": ({ copy }) => formatNumber(Math.round(copy.diskBytes / 1024)),
    })),
  ];
}

/**
 * The row count of a large table is an estimate.
 *
 * @param {CopyCoverage} coverage
 */
function formatCoverage({ copy, tableRowCount }) {
  if (copy.rangeColumn === null) {
    return "100%";
  }
  return tableRowCount ? `${formatNumber(Math.min(100, (100 * copy.rowCount) / tableRowCount))}%` : formatNumber(null);
}

/**
 * @param {Drift} drift
 * @param {number | null} value
 */
function formatDriftValue(drift, value) {
  return drift.event.kind === "table" ? formatNumber(value) : formatDuration(value);
}

/** @param {Backend[]} rows one backend, as each planner sees it */
function createBackendState(rows) {
  const failures = rows.filter((backend) => backend.error);
  return failures.length === 0
    ? createElement("span.good", "available")
    : createElement("span.bad", `on ${failures.length} of ${rows.length} planners: ${failures[0].error}`);
}

/** @param {Sample[]} traffic */
function createTrafficCharts(traffic) {
  const busySamples = traffic.filter((sample) => sample.medianMs > 0);
  /**
   * @param {string} label
   * @param {string} color
   * @param {Sample[]} samples
   * @param {keyof Sample} field
   */
  const createSeries = (label, color, samples, field) => ({
    label,
    color: `var(--${color})`,
    points: samples.map((sample) => /** @type {[number, number]} */ ([sample.timeMs, sample[field]])),
  });
  const rates = [
    createSeries("answered", "accent", traffic, "queriesPerSecond"),
    createSeries("errors", "bad", traffic, "errorsPerSecond"),
  ];
  const latencies = [
    createSeries("maximum", "muted", busySamples, "maximumMs"),
    createSeries("p99", "warning", busySamples, "p99Ms"),
    createSeries("median", "accent", busySamples, "medianMs"),
  ];
  const timeAxis = { format: formatTime };
  return createElement(
    "div.columns",
    createSection("Queries per second in the cluster", createLineChart(rates, timeAxis, { format: formatNumber })),
    createSection("Latency on the slowest planner", createLineChart(latencies, timeAxis, { format: formatDuration, isLogarithmic: true })),
  );
}

/** @param {Budget[]} budgets each also carries the cluster-wide counters */
function createBudgetSection(budgets) {
  const total = budgets[0];
  if (total === undefined) {
    return createSection("Exploration budget", "No backends.");
  }
  return createSection(
    total.isPaused ? "Exploration budget (paused)" : "Exploration budget",
    createTable(budgets, "", {
      Backend: (budget) => createSiteLabel(budget.backend),
      "#Time spent": (budget) => formatDuration(budget.spentMs),
      "#Time available": (budget) => formatDuration(budget.availableMs),
      "#Running": (budget) => formatNumber(budget.runningExperiments),
    }),
    createElement(
      "p.note",
      `Since the leader's election, ${formatNumber(total.observationCount)} queries have run, ` +
        `${formatNumber(total.grantedCount)} experiments were allowed, and ${formatNumber(total.deniedCount)} requests were denied. ` +
        `The time spent includes probes of tables. The budget allows ${Math.max(0, Math.floor(total.queryTokens))} more experiments now, ` +
        `and grows by ${formatNumber(100 * total.queryShare)} per 100 queries.`,
    ),
  );
}

/**
 * @param {ClusterNode[]} nodes
 * @param {NodeLoad[]} loads
 */
function createNodeSection(nodes, loads) {
  /** @param {ClusterNode} node */
  const findLoad = (node) => loads.find((load) => load.node === node.name);
  return createSection("Nodes", createTable(nodes, "No members.", {
    Node: (node) => (node.isLeader ? `${node.name} (leader)` : node.name),
    State: (node) => createElement(node.state === "READY" ? "span.good" : "span.bad", node.state.toLowerCase()),
    "#Connections": (node) => formatNumber(findLoad(node)?.connectionCount),
    "#Queries per second": (node) => formatNumber(findLoad(node)?.traffic.at(-1)?.queriesPerSecond),
    "#p99": (node) => formatDuration(findLoad(node)?.traffic.at(-1)?.p99Ms || null),
    "#Model version": (node) => String(node.modelVersion ?? "–"),
    "#Checksum": (node) => createElement("code", node.modelChecksum),
  }));
}
