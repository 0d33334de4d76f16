// @ts-check
/** @import {Plan, PlanNode, Query} from "./api.js" */
import { fetchResource } from "./api.js";
import {
  applySiteColor, createElement, createLink, createSection, createSiteLabel, createTable, createTiles,
  formatDuration, formatFactor, formatNumber, formatTime,
} from "./elements.js";

/** An actual value is highlighted if it differs from its prediction by more than this factor. */
const MISPREDICTION_FACTOR = 10;
const INDENT_PIXELS = 22;

/** @type {Record<string, string>} */
const REASON_TEXTS = {
  predicted: "It had the lowest predicted cost, and no plan of its class had been measured",
  best_known: "It is the fastest measured plan of its class",
  hedge: "The best-known plan ran too long, and this one finished before it",
  forced: "The session's shunter.policy forced it",
  experiment: "It ran as an experiment within the exploration budget, beside the best-known plan",
};

export async function createQueryListPage() {
  /** @type {{slowest: Query[], latest: Query[]}} */
  const { slowest, latest } = await fetchResource("queries");
  return [createQuerySection("Slowest queries of the last 15 minutes", slowest), createQuerySection("Latest queries", latest)];
}

/**
 * @param {string} title
 * @param {Query[]} queries
 */
function createQuerySection(title, queries) {
  return createSection(title, createTable(queries, "This node has run no queries yet.", {
    Time: (query) => formatTime(query.finishedAt),
    User: (query) => query.userName,
    Query: (query) => createLink(`queries/${query.queryId}`, query.text, "a.sql"),
    Plan: (query) => (query.errorCode ? createElement("span.bad", `error ${query.errorCode}`) : query.reason.replace("_", " ")),
    "#Elapsed": (query) => formatDuration(query.elapsedMs),
    "#Predicted": (query) => formatDuration(query.predictedMs),
    "#Rows": (query) => formatNumber(query.rowCount),
    "#Transferred": (query) => formatNumber(query.transferredRows),
  }));
}

/** @param {string} queryId */
export async function createQueryPage(queryId) {
  /** @type {{query: Query, plan: Plan}} */
  const { query, plan } = await fetchResource(`queries/${queryId}`);
  return [
    createSection(
      `Query ${query.queryId} by ${query.userName} at ${formatTime(query.finishedAt)}`,
      createElement("pre", query.text),
      createElement("p.note", createLink(`templates/${query.templateId}`, "Learning curve of this template")),
    ),
    createTiles({
      Elapsed: formatDuration(query.elapsedMs),
      Planning: formatDuration(query.planningMs),
      Execution: formatDuration(query.executionMs),
      "Predicted execution": formatDuration(query.predictedMs),
      "Rows transferred": formatNumber(query.transferredRows),
      "Rows returned": formatNumber(query.rowCount),
    }),
    createSection("Plan", createTable(flattenTree(plan.root, 0), "", {
      Operator: ({ node, depth }) => createOperatorCell(node, depth),
      Site: ({ node }) => createSiteLabel(node.site),
      "#Predicted rows": ({ node }) => formatNumber(node.predictedRows && Math.round(node.predictedRows)),
      "#Actual rows": ({ node }) => createActualValue(node.actualRows, node.predictedRows, formatNumber),
      "#Predicted time": ({ node }) => formatDuration(node.predictedMs),
      "#Actual time": ({ node }) => createActualValue(node.actualMs, node.predictedMs, formatDuration),
    })),
    createSection(
      "Why this plan",
      createElement("p", `${REASON_TEXTS[plan.reason] ?? plan.reason}: `, createElement("code", plan.placement)),
      createTable(plan.alternatives, "No alternative has been considered yet.", {
        Alternative: (other) => createElement("code", other.placement ?? `plan ${other.planId}`),
        "#Predicted": (other) => formatDuration(other.predictedMs),
        "#Measured": (other) => formatDuration(other.measuredMs),
        "#Cost against the best known": (other) => formatFactor(other.costRatio),
      }),
    ),
  ];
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
