// @ts-check
// The JSON resources of ConsoleApi.java, with the fields that the pages use.

/**
 * @typedef {{timeMs: number, queriesPerSecond: number, errorsPerSecond: number, medianMs: number,
 *   p99Ms: number, maximumMs: number}} Sample
 * @typedef {{name: string, type: string, isAvailable: boolean, error: string?, tableCount: number,
 *   connectionLimit: number, activeConnections: number, queuedRequests: number,
 *   statementCount: number, transferredRows: number, loadFactor: number, copyReadCount: number,
 *   copyMissCount: number, copyBytes: number, barrierCount: number, publisher: string?,
 *   standbys: string?, copyLagMs: number}} Backend
 * @typedef {{copy: {tableName: string, rangeColumn: string?, tracking: string, rowCount: number, bytes: number,
 *   diskBytes: number, publisher: string?}, tableRowCount: number?}} CopyCoverage
 * @typedef {{backend: string, availableMs: number, spentMs: number, runningExperiments: number,
 *   queryTokens: number, queryShare: number, observationCount: number, grantedCount: number, deniedCount: number,
 *   isPaused: boolean}} Budget
 * @typedef {{detectedAt: string, kind: string, subject: string, description: string}} DriftEvent
 * @typedef {{event: DriftEvent, oldValue: number?, newValue: number?, templateId: string?}} Drift
 * @typedef {{nodeName: string, productVersion: string, isReady: boolean, reloadError: string?,
 *   backendNames: string[]}} Status
 * @typedef {{node: string, connectionCount: number, traffic: Sample[], backends: Backend[]}} NodeLoad
 * @typedef {{modelVersion: number, loads: NodeLoad[], traffic: Sample[], budgets: Budget[], drift: Drift[],
 *   planChanges: {templateId: string, text: string, change: PlanChange}[], copies: CopyCoverage[]}} Overview
 * @typedef {{node: string, pid: number, userName: string, text: string, startedAt: string,
 *   elapsedMs: number, phase: string, awaitedBackends: string[], queuedBackends?: string[]?, completedStatementCount: number,
 *   statementCount: number, receivedRows: number}} RunningQuery
 * @typedef {{queryId: string, node: string, finishedAt: string, userName: string, text: string,
 *   elapsedMs: number, rowCount: number, errorCode: string?, errorMessage?: string?}} FinishedQuery
 * @typedef {{name: string, state: string, isLeader: boolean, modelVersion: number?,
 *   modelChecksum: string?}} ClusterNode
 * @typedef {{backend: string, operator: string, unitMicroseconds: number,
 *   uncertaintyFactor: number, isMeasured: boolean}} Cost
 * @typedef {{queryId: string, node: string, finishedAt: string, userName: string, text: string,
 *   templateId: string, placement: string, reason: string, elapsedMs: number, planningMs: number,
 *   executionMs: number, predictedMs: number, rowCount: number, transferredRows: number,
 *   durabilityMs: number, times?: string?, policy: string, isExploration: boolean, errorCode: string?}} Query
 * @typedef {{site: string, operator: string, detail: string, nativeText: string?,
 *   predictedRows: number?, actualRows: number?, predictedMs: number?, actualMs: number?,
 *   children: PlanNode[]}} PlanNode
 * @typedef {{planId: string, placement: string?, predictedMs: number?, measuredMs: number?,
 *   costRatio: number?}} Alternative
 * @typedef {{placement: string, reason: string, operatorMs: number, queueMs: number,
 *   root: PlanNode, alternatives: Alternative[]}} Plan
 * @typedef {{discardedMs: number}} RunTimes
 * @typedef {{summary: FinishedQuery, query: Query?, plan: Plan?, parameters: string[],
 *   times?: RunTimes?, discardedPlan?: Plan?}} QueryDetail
 * @typedef {{time: string, runIndex: number, classId: string, oldPlacement: string,
 *   newPlacement: string}} PlanChange
 * @typedef {{templateId: string, text: string, latestQueryId: string, runCount: number,
 *   totalMs: number, changeCount: number, curve: {timeMs: number, runCount: number, totalMs: number}[],
 *   changes: PlanChange[]}} Template
 * @typedef {{node: string, template: Template}} NodeTemplate
 * @typedef {{classId: string, planId: string, placement: string?, isBestKnown: boolean,
 *   runCount: number, elapsedMs: number, costRatio: number?}} MeasuredPlan
 */

/** Longer than a planner waits for its peers. */
const TIMEOUT_MILLISECONDS = 20_000;
/** The status involves no peer. */
const STATUS_TIMEOUT_MILLISECONDS = 4000;

/** @type {Set<string>} */
const warnings = new Set();

export class MissingEntryError extends Error {}
/** The planner has answered, with an error that the message describes. */
export class RefusalError extends Error {}

/** Returns the warnings about missing planners that responses have carried since the last call. */
export function takeWarnings() {
  const messages = [...warnings];
  warnings.clear();
  return messages;
}

/**
 * @param {string} path relative to /api/
 * @returns {Promise<any>} one of the types above
 */
export async function fetchResource(path) {
  const signal = AbortSignal.timeout(path === "status" ? STATUS_TIMEOUT_MILLISECONDS : TIMEOUT_MILLISECONDS);
  const response = await fetch(createUrl(path), { signal });
  const warning = response.headers.get("Shunter-Warning");
  if (warning !== null) {
    warnings.add(warning);
  }
  if (response.status === 401 || response.status === 403) {
    throw new RefusalError(`The planner refuses this sign-in: ${await response.text()} Reload the page to sign in again.`);
  }
  if (response.status === 404) {
    throw new MissingEntryError("No reachable planner has this entry. It may have expired.");
  }
  if (!response.ok) {
    throw new RefusalError(`The planner refuses this request: ${await response.text()}`);
  }
  return response.json();
}

/** @param {string} parameters pid and startedAt, in URL encoding */
export async function cancelQuery(parameters) {
  const response = await fetch(createUrl(`cancel?${parameters}`), { method: "POST", headers: { "Shunter-Console": "1" } });
  if (!response.ok) {
    throw new Error(await response.text());
  }
}

/** @param {string} path */
function createUrl(path) {
  // A relative URL would inherit credentials from the page's address, which fetch rejects.
  return new URL(`api/${path}`, location.origin + location.pathname);
}
