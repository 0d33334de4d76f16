// @ts-check
/** @import {Cost, MeasuredPlan, NodeTemplate, Template} from "./api.js" */
/** @import {Series} from "./charts.js" */
import { fetchResource } from "./api.js";
import { createLineChart, createSparkline } from "./charts.js";
import {
  applySiteColor, createElement, createLink, createSection, createTable,
  formatDuration, formatFactor, formatNumber, formatQueryText, formatTime, sumField,
} from "./elements.js";

/** @param {URLSearchParams} filter */
export async function createTemplateListPage(filter) {
  /** @type {{limit: number, histories: NodeTemplate[]}} */
  const { limit, histories } = await fetchResource(`templates?${filter}`);
  const templates = sortByRunCount(histories).map((history) => history.template);
  const groups = [...Map.groupBy(templates, (template) => template.templateId).values()];
  groups.sort((first, second) => sumField(second, "totalMs") - sumField(first, "totalMs"));
  return [
    createSection("Templates by total time", createTable(groups, "None.", {
      "Latest query": ([template]) => createLink(`templates/${template.templateId}`, formatQueryText(template.text), "a.sql"),
      "Learning curve": ([template]) => createSparkline(createCurve(template)),
      "#Runs": (group) => formatNumber(sumField(group, "runCount")),
      "#First run": ([template]) => formatDuration(createCurve(template).points[0][1]),
      "#Now": ([template]) => formatDuration(createCurve(template).points.at(-1)?.[1]),
      "#Total": (group) => formatDuration(sumField(group, "totalMs")),
      "#Plan changes": (group) => formatNumber(Math.max(...group.map((template) => template.changeCount))),
      "#Last change": (group) => {
        const times = group.flatMap((template) => template.changes.map((change) => Date.parse(change.time)));
        return times.length === 0 ? null : formatTime(Math.max(...times));
      },
    }, ([template]) => template.templateId),
    createElement("p.note", `Each planner selects its first ${limit} matches, and the sums cover all planners. A curve is that of the planner with the most runs. All planners follow one model, so plan changes are those of the planner that saw the most.`)),
  ];
}

/** @param {NodeTemplate[]} histories */
function sortByRunCount(histories) {
  return histories.toSorted((first, second) => second.template.runCount - first.template.runCount);
}

/** @param {string} templateId */
export async function createTemplatePage(templateId) {
  /** @type {{histories: NodeTemplate[], plans: MeasuredPlan[]}} */
  const { histories, plans } = await fetchResource(`templates/${templateId}`);
  const [{ node, template }] = sortByRunCount(histories);
  /** @param {NodeTemplate} history */
  const getLatestTime = (history) => history.template.curve.at(-1)?.timeMs ?? 0;
  const [latest] = histories.toSorted((first, second) => getLatestTime(second) - getLatestTime(first));
  const changes = histories
    .flatMap((history) => history.template.changes.map((change) => ({ ...change, node: history.node })))
    .sort((first, second) => Date.parse(second.time) - Date.parse(first.time));
  const chart = createLineChart(
    [createCurve(template)],
    { format: (run) => `run ${formatNumber(Math.round(run))}`, isLogarithmic: true },
    { format: formatDuration, isLogarithmic: true },
    { markers: template.changes.map((change) => change.runIndex), width: 1280 },
  );
  return [
    createSection(
      `Template ${template.templateId}`,
      createElement("pre", formatQueryText(template.text)),
      createElement("p.note", createLink(`queries/${latest.template.latestQueryId}`, "Plan of the latest run")),
    ),
    createSection(`Learning curve on ${node}`, chart, createElement("p.note", "A dashed line marks a change of plan.")),
    createSection("Plan changes", createTable(changes, "The plan has not changed.", {
      Time: (change) => formatTime(change.time),
      Planner: (change) => change.node,
      "#Run": (change) => formatNumber(change.runIndex),
      From: (change) => createElement("code", change.oldPlacement),
      To: (change) => createElement("code", change.newPlacement),
    })),
    createSection("Measured plans, by class of parameter values", createTable(plans, "The model has no measurement yet.", {
      Class: (plan) => createElement("code", plan.classId.slice(0, 6)),
      Placement: (plan) => createElement("code", plan.placement ?? `plan ${plan.planId}`),
      Status: (plan) => (plan.isBestKnown ? createElement("span.good", "best known") : "alternative"),
      "#Runs": (plan) => formatNumber(plan.runCount),
      "#Elapsed": (plan) => formatDuration(plan.elapsedMs),
      "#Cost against the best known": (plan) => formatFactor(plan.costRatio),
    })),
  ];
}

/**
 * @param {Template} template
 * @returns {Series}
 */
function createCurve(template) {
  let runIndex = 0;
  return {
    label: "mean latency",
    color: "var(--accent)",
    points: template.curve.map((point) => [(runIndex += point.runCount), point.totalMs / point.runCount]),
  };
}

export async function createCostPage() {
  /** @type {Cost[]} */
  const costs = await fetchResource("costs");
  const sites = [...new Set(costs.map((cost) => cost.backend))].sort();
  const operators = [...new Set(costs.map((cost) => cost.operator))];
  /** @type {Record<string, (operator: string) => Node | string | null>} */
  const columns = { "Unit of work": (operator) => operator.replaceAll("_", " ") };
  for (const site of sites) {
    columns[`#${site}`] = (operator) => createCostCell(costs.filter((cost) => cost.operator === operator), site);
  }
  return [
    createSection(
      "Learned time per unit of work",
      createTable(operators, "The model has seen no execution yet.", columns),
      createElement("p.note", "Bars compare the sites of one row. The factor is one standard deviation of the estimate."),
      createElement("p.note", "Not measured: the runs so far do not determine this cost, or the site cannot do such work."),
    ),
  ];
}

/**
 * @param {Cost[]} operatorCosts
 * @param {string} site
 */
function createCostCell(operatorCosts, site) {
  const cost = operatorCosts.find((each) => each.backend === site);
  if (cost === undefined) {
    return null;
  }
  if (!cost.isMeasured) {
    return createElement("span.note", "not measured");
  }
  const highest = Math.max(...operatorCosts.filter((each) => each.isMeasured).map((each) => each.unitMicroseconds));
  const bar = applySiteColor(createElement("div.bar"), site);
  bar.style.width = `${Math.max(2, (100 * cost.unitMicroseconds) / highest)}%`;
  const uncertainty = createElement("span.note", ` ×/÷ ${cost.uncertaintyFactor.toFixed(1)}`);
  return createElement("div", formatDuration(cost.unitMicroseconds / 1000), uncertainty, bar);
}
