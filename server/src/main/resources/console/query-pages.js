// @ts-check
/** @import {FinishedQuery, Plan, PlanNode, Query, QueryDetail, RunningQuery} from "./api.js" */
import { fetchResource } from "./api.js";
import {
  applySiteColor, createElement, createLink, createSection, createSiteLabel, createTable, createTiles,
  formatDuration, formatFactor, formatNumber, formatQueryText, formatTime,
} from "./elements.js";

/** An actual value is highlighted if it differs from its prediction by more than this factor. */
const MISPREDICTION_FACTOR = 10;
const INDENT_PIXELS = 22;

/** @type {Record<string, string>} */
const REASON_TEXTS = {
  predicted: "It was the local plan or had the lowest predicted cost, and no plan of its class had been measured",
  best_known: "It is the incumbent of its class, until paired runs prove another plan cheaper",
  fallback: "The best-known plan timed out, and this one ran instead",
  forced: "The session's shunter.policy forced it",
  experiment: "It ran as an experiment within the exploration budget, beside the best-known plan",
};

/**
 * The activities of a query's `times`.
 *
 * @type {Record<string, string>}
 */
const ACTIVITY_TEXTS = {
  admission: "Wait for admission",
  planning: "Planning",
  majority: "Confirmation of rights",
  read_index: "Read index",
  pending_range: "Refresh of a copy",
  backend_queue: "Queue",
  connection: "Connection",
  statement: "Statements",
  cpu_queue: "Wait for the CPU",
  execution: "Shunter's operators",
  commit: "Replication",
};

/** @param {URLSearchParams} filter */
export async function createQueryListPage(filter) {
  /** @type {{limit: number, slowQueryMs: number, running: RunningQuery[], archived: FinishedQuery[], latest: Query[]}} */
  const { limit, slowQueryMs, running, archived, latest } = await fetchResource(`queries?${filter}`);
  /** @param {unknown[]} rows */
  const createLimitNote = (rows) =>
    rows.length < limit ? null : createElement("p.note", `Only the first ${limit} are shown. Search to find others.`);
  return [
    createSection("Running queries", createRunningTable(running), createLimitNote(running)),
    createSection(`Failed, or slower than ${formatDuration(slowQueryMs)}`, createFinishedTable(archived), createLimitNote(archived)),
    createSection("Latest queries and experiments", createFinishedTable(latest), createLimitNote(latest)),
  ];
}

/** @param {RunningQuery[]} queries */
function createRunningTable(queries) {
  /** @param {RunningQuery} query */
  const getKey = (query) => String(new URLSearchParams({ pid: String(query.pid), startedAt: query.startedAt }));
  return createTable(queries, "None.", {
    Action: (query) =>
      Object.assign(createElement("button", "Cancel"), {
        value: getKey(query),
        title: `Cancel this query of ${query.userName}?\n\n${query.text}`,
      }),
    Planner: (query) => query.node,
    User: (query) => query.userName,
    Query: (query) => createElement("span.sql", formatQueryText(query.text)),
    State: describeState,
    "#Statements done": (query) => `${query.completedStatementCount} of ${query.statementCount}`,
    "#Rows received": (query) => formatNumber(query.receivedRows),
    "#Elapsed": (query) => formatDuration(query.elapsedMs),
  }, getKey);
}

/** @param {RunningQuery} query */
function describeState(query) {
  const waits = query.awaitedBackends.map((name) => `${query.queuedBackends?.includes(name) ? "queued" : "waiting"} for ${name}`);
  return waits.join(", ") || query.phase.toLowerCase();
}

/** @param {(FinishedQuery | Query)[]} queries */
function createFinishedTable(queries) {
  const table = createTable(queries, "None.", {
    Time: (query) => formatTime(query.finishedAt),
    Planner: (query) => query.node,
    User: (query) => query.userName,
    Query: (query) => createLink(`queries/${query.queryId}`, formatQueryText(query.text), "a.sql"),
    Result: (query) => createResult(query, "isExploration" in query && query.isExploration),
    "#Elapsed": (query) => formatDuration(query.elapsedMs),
  }, (query) => query.queryId);
  table.classList.add("stackable");
  return table;
}

/**
 * @param {FinishedQuery} query
 * @param {boolean} isExperiment
 */
function createResult(query, isExperiment) {
  if (isExperiment) {
    return createElement("span.note", query.errorCode ? "experiment, stopped" : "experiment, completed");
  }
  return query.errorCode
    ? createElement("code.bad", `error ${query.errorCode}`, query.errorMessage ? `: ${query.errorMessage}` : null)
    : `${formatNumber(query.rowCount)}\u00a0${query.rowCount === 1 ? "row" : "rows"}`;
}

/** @param {string} queryId */
export async function createQueryPage(queryId) {
  /** @type {QueryDetail} */
  const detail = await fetchResource(`queries/${queryId}`);
  const { summary, query, plan } = detail;
  return [
    createSection(
      `Query ${summary.queryId} by ${summary.userName} on ${summary.node} at ${formatTime(summary.finishedAt)}`,
      createElement("pre", formatQueryText(summary.text)),
      createElement("p", createResult(summary, query?.isExploration ?? false), ` after ${formatDuration(summary.elapsedMs)}`),
      createElement("p.note", query ? createCurveLink(query) : "No plan is recorded."),
    ),
    ...(query && plan ? createPlanSections(query, plan, detail) : []),
  ];
}

/**
 * A curve has only the answers and timeouts of the learned policy.
 *
 * @param {Query} query
 */
function createCurveLink(query) {
  return query.policy === "learned" && [null, "57014"].includes(query.errorCode)
    ? createLink(`templates/${query.templateId}`, "Learning curve of this template")
    : null;
}

/**
 * @param {Query} query
 * @param {Plan} plan
 * @param {QueryDetail} detail
 */
function createPlanSections(query, plan, detail) {
  const { parameters, discardedPlan } = detail;
  return [
    createTimeSection(query, detail),
    createTiles({
      "Predicted execution": formatDuration(query.predictedMs),
      "Shunter's operators, over all threads": formatDuration(plan.operatorMs),
      "Rows transferred": formatNumber(query.transferredRows),
    }),
    createSection(
      "Plan",
      createElement("pre", parameters.join(", ")),
      createPlanTable(plan),
      createElement("p.note", "The values are the operators' parameters. A backend's statement numbers its own, and is shown before the values that decide their types are known."),
    ),
    ...(discardedPlan ? [createSection("Longest discarded run", createPlanTable(discardedPlan))] : []),
    createSection(
      "Why this plan",
      createElement("p", `${REASON_TEXTS[plan.reason] ?? plan.reason}: `, createElement("code", plan.placement)),
      createTable(plan.alternatives, "No other plan of this class has run recently.", {
        Alternative: (other) => createElement("code", other.placement ?? `plan ${other.planId}`),
        "#Predicted": (other) => formatDuration(other.predictedMs),
        "#Measured": (other) => formatDuration(other.measuredMs),
        "#Cost against the best known": (other) => formatFactor(other.costRatio),
      }),
    ),
  ];
}

/**
 * @param {Query} query
 * @param {QueryDetail} detail
 */
function createTimeSection(query, { summary, times }) {
  /** @type {Record<string, number>} An earlier release records only sums. */
  const millisByLabel = query.times
    ? JSON.parse(query.times)
    : { planning: query.planningMs, Execution: query.executionMs, commit: query.durabilityMs };
  const measuredMs = Object.values(millisByLabel).reduce((sum, partMs) => sum + partMs, 0);
  const parts = Object.entries({ ...millisByLabel, Other: Math.max(0, summary.elapsedMs - measuredMs) });
  return createSection(
    "Elapsed time",
    createTiles(Object.fromEntries(parts.map(([label, partMs]) => [describePart(label), formatDuration(partMs)]))),
    times?.discardedMs ? createElement("p.note", `${formatDuration(times.discardedMs)} of this time went into discarded runs.`) : null,
  );
}

/** @param {string} label an activity, optionally followed by a colon and a backend */
function describePart(label) {
  return label.replace(/^([^:]+)(:?)/, (_, activity, colon) => (ACTIVITY_TEXTS[activity] ?? activity) + (colon && " of "));
}

/** @param {Plan} plan */
function createPlanTable(plan) {
  return createTable(flattenTree(plan.root, 0), "", {
    Operator: ({ node, depth }) => createOperatorCell(node, depth),
    Site: ({ node }) => createSiteLabel(node.site),
    "#Predicted rows": ({ node }) => formatNumber(node.predictedRows && Math.round(node.predictedRows)),
    "#Actual rows": ({ node }) => createActualValue(node.actualRows, node.predictedRows, formatNumber),
    "#Predicted time": ({ node }) => formatDuration(node.predictedMs),
    "#Actual time": ({ node }) => createActualValue(node.actualMs, node.predictedMs, formatDuration),
  });
}

/**
 * @param {PlanNode} node
 * @param {number} depth
 * @returns {{node: PlanNode, depth: number}[]}
 */
function flattenTree(node, depth) {
  return [{ node, depth }, ...node.children.flatMap((child) => flattenTree(child, depth + 1))];
}

/**
 * @param {PlanNode} node
 * @param {number} depth
 */
function createOperatorCell(node, depth) {
  const cell = createElement(
    "div.operator",
    createElement("strong", node.operator),
    " ",
    createElement("code", node.detail),
    node.nativeText === null ? null : createElement("pre", node.nativeText),
  );
  cell.style.marginLeft = `${depth * INDENT_PIXELS}px`;
  return applySiteColor(cell, node.site);
}

/**
 * @param {number | null} actual
 * @param {number | null} predicted
 * @param {(value: number | null) => string} format
 */
function createActualValue(actual, predicted, format) {
  const ratio = actual === null || predicted === null ? 1 : (actual + 1) / (predicted + 1);
  const isMispredicted = Math.max(ratio, 1 / ratio) > MISPREDICTION_FACTOR;
  return createElement(isMispredicted ? "span.warning" : "span", format(actual));
}
