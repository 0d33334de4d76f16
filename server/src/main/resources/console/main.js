// @ts-check
/** @import {Status} from "./api.js" */
import { MissingEntryError, RefusalError, cancelQuery, fetchResource, takeWarnings } from "./api.js";
import { createSection, formatTime, setSiteNames } from "./elements.js";
import { createCostPage, createTemplateListPage, createTemplatePage } from "./model-pages.js";
import { createOverviewPage } from "./overview-page.js";
import { createQueryListPage, createQueryPage } from "./query-pages.js";
import { updateChildren } from "./refresh.js";

const REFRESH_INTERVAL_MILLISECONDS = 2000;
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const errorBanner = /** @type {HTMLElement} */ (document.getElementById("error"));
const nodeLabel = /** @type {HTMLElement} */ (document.getElementById("node"));
const ageLabel = /** @type {HTMLElement} */ (document.getElementById("age"));
const liveCheckbox = /** @type {HTMLInputElement} */ (document.getElementById("live"));
const userInput = /** @type {HTMLInputElement} */ (document.getElementById("user"));
const textInput = /** @type {HTMLInputElement} */ (document.getElementById("text"));

let updateTime = Date.now();
let renderCount = 0;

function parseRoute() {
  const [, page = "overview", id = ""] = location.hash.match(/^#([a-z]+)(?:\/(\w+))?$/) ?? [];
  return { page, id };
}

function createPage() {
  const { page, id } = parseRoute();
  const filter = new URLSearchParams({ user: userInput.value, text: textInput.value });
  switch (page) {
    case "queries":
      return id ? createQueryPage(id) : createQueryListPage(filter);
    case "templates":
      return id ? createTemplatePage(id) : createTemplateListPage(filter);
    case "costs":
      return createCostPage();
    default:
      return createOverviewPage();
  }
}

/** @param {(string | null)[]} messages */
function showErrors(messages) {
  errorBanner.textContent = messages.filter((message) => message !== null).join("\n");
  errorBanner.hidden = errorBanner.textContent === "";
}

/**
 * Each page has its own search, which survives a reload.
 *
 * @param {HTMLInputElement} input
 */
function getSearchKey(input) {
  return `${parseRoute().page} ${input.id}`;
}

function updateNavigation() {
  const { page, id } = parseRoute();
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${page}` ? "page" : null;
  }
  for (const input of [userInput, textInput]) {
    input.value = sessionStorage.getItem(getSearchKey(input)) ?? "";
  }
  userInput.hidden = id !== "" || page !== "queries";
  textInput.hidden = id !== "" || !["queries", "templates"].includes(page);
}

/** Only the most recent call changes the page, since responses can overtake each other. */
async function renderPage() {
  const renderIndex = ++renderCount;
  try {
    /** @type {Status} */
    const status = await fetchResource("status");
    setSiteNames(status.backendNames);
    nodeLabel.textContent = `${status.nodeName} · ${status.productVersion}`;
    const sections = await createPage().catch((error) =>
      error instanceof MissingEntryError ? [createSection("Not found", error.message)] : Promise.reject(error),
    );
    if (renderIndex === renderCount) {
      updateChildren(main, sections);
      main.classList.remove("stale");
      updateTime = Date.now();
      showErrors([status.isReady ? null : "This planner is not ready: it refuses queries.", status.reloadError, ...takeWarnings()]);
    }
  } catch (error) {
    if (renderIndex === renderCount) {
      main.classList.add("stale");
      const reason = error instanceof RefusalError ? error.message : `The planner does not answer (${error}).`;
      showErrors([`${reason} The data is from ${formatTime(updateTime)}.`]);
    }
  }
}

/** A finished query never changes. */
function shouldRefresh() {
  const { page, id } = parseRoute();
  return liveCheckbox.checked && !document.hidden && !(page === "queries" && id && errorBanner.hidden);
}

/** The browser cannot restore the scroll position itself, since the content arrives later. */
async function openPage() {
  const scrollPosition = history.state ?? 0;
  main.replaceChildren();
  updateNavigation();
  await renderPage();
  scrollTo(0, scrollPosition);
}

history.scrollRestoration = "manual";
addEventListener("hashchange", openPage);
addEventListener("click", () => history.replaceState(scrollY, ""));
for (const input of [userInput, textInput]) {
  input.addEventListener("change", () => {
    sessionStorage.setItem(getSearchKey(input), input.value);
    renderPage();
  });
}
main.addEventListener("click", async ({ target }) => {
  // A refresh can move another query's button under the pointer, hence the confirmation.
  if (target instanceof HTMLButtonElement && confirm(target.title)) {
    await cancelQuery(target.value).catch((error) => alert(error.message));
    await renderPage();
  }
});
setInterval(() => {
  ageLabel.textContent = `updated ${Math.round((Date.now() - updateTime) / 1000)} s ago`;
}, 1000);
await openPage();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLISECONDS));
  if (shouldRefresh()) {
    await renderPage();
  }
}
