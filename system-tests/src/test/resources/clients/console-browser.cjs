// Uses the console in Chromium. Arguments: the console's URL, Chromium, a screenshot directory, and
// a text that occurs in the most recent query, which reads the backends sales and warehouse.
// Another planner must be running a query whose text contains "to_cancel".
const assert = require("node:assert/strict");
const { test } = require("node:test");
const { chromium } = require("playwright-core");

const [consoleUrl, executablePath, screenshotDirectory, queryMarker] = process.argv.slice(2);

test("shows traffic, plans, templates and costs", async (context) => {
  const browser = await chromium.launch({
    executablePath,
    args: ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
  });
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1360, height: 900 } });
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("request", (request) => new URL(request.url()).host === new URL(consoleUrl).host || problems.push(request.url()));

  async function verifyPage(name, ...texts) {
    for (const text of texts) {
      await page.locator("main").getByText(text).first().waitFor();
    }
    assert.equal(await page.locator("main img, main script").count(), 0, "query text became markup");
    // Other tests' queries may contain these words, so their text and predicates are left out.
    const generatedText = await page.locator("main").evaluate((main) => {
      const copy = main.cloneNode(true);
      copy.querySelectorAll("a.sql, pre, .operator code").forEach((element) => element.remove());
      return copy.textContent;
    });
    assert.doesNotMatch(generatedText, /undefined|NaN/);
    await page.screenshot({ path: `${screenshotDirectory}/${name}.png`, fullPage: true });
  }

  await page.goto(consoleUrl);
  await verifyPage("overview", "Queries per second", "warehouse", "planner3", "Exploration budget", "Drift", "Latest plan changes", "Largest copies");
  const copyRow = page.locator("section", { hasText: "Copies, over all planners" }).locator("tr", { hasText: "sales" });
  await copyRow.getByText(/^planner\d$/).first().waitFor();
  // WEB6: the count of experiments omits probes, but their time does not.
  await verifyPage("overview", /\d experiments were allowed/, "The time spent includes probes");

  await page.getByRole("link", { name: "Queries" }).click();
  await verifyPage("queries", queryMarker, "to_cancel", "executing");

  const search = page.getByLabel("Search text");
  await search.fill("TO_CANCEL");
  await search.press("Enter");
  await page.getByText(queryMarker).first().waitFor({ state: "detached" });

  await page.setViewportSize({ width: 480, height: 800 });
  const cancelButton = page.getByRole("button", { name: "Cancel" });
  // WEB305: the button is visible without scrolling.
  const buttonBox = await cancelButton.boundingBox();
  assert.ok(buttonBox.x + buttonBox.width <= 480, "Cancel starts off screen");
  await cancelButton.focus();
  const runningSection = page.locator("section").first();
  const scrollLeft = await runningSection.evaluate((section) => ((section.scrollLeft = 50), section.scrollLeft));
  assert.ok(scrollLeft > 0, "the table does not scroll");
  const oldText = await runningSection.textContent();
  await runningSection.filter({ hasNotText: oldText }).waitFor();
  assert.ok(await cancelButton.evaluate((button) => button === document.activeElement), "a refresh moved the focus");
  assert.equal(await runningSection.evaluate((section) => section.scrollLeft), scrollLeft);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 480);
  await verifyPage("narrow");
  await page.setViewportSize({ width: 1360, height: 900 });

  page.once("dialog", (dialog) => dialog.accept());
  await cancelButton.click();
  await page.getByRole("link", { name: "to_cancel" }).first().click();
  await verifyPage("failure", "No plan is recorded", "error 57014: canceling statement due to administrator request");

  // WEB606 and WEB607: an error is found as the list shows it, and is readable on a narrow screen.
  await page.setViewportSize({ width: 480, height: 800 });
  await page.getByRole("link", { name: "Queries", exact: true }).click();
  await search.fill("error 57014: canceling statement due to administrator ");
  await search.press("Enter");
  await page.getByText(queryMarker).first().waitFor({ state: "detached" });
  await verifyPage("narrow-failures", "to_cancel");
  const messageBox = await page.getByText("error 57014").first().boundingBox();
  assert.ok(messageBox.width > 300 && messageBox.x + messageBox.width <= 480, `the message is at ${JSON.stringify(messageBox)}`);
  await page.setViewportSize({ width: 1360, height: 900 });

  await search.fill(queryMarker);
  await search.press("Enter");
  await page.getByText(queryMarker).last().click();
  await verifyPage("plan", queryMarker, "Predicted rows", "Why this plan");
  const colors = await page
    .locator(".operator")
    .evaluateAll((cells) => cells.map((cell) => getComputedStyle(cell).borderLeftColor));
  assert.ok(new Set(colors).size >= 2, "the sites of a cross-backend plan have one colour");

  // WEB301: the parts of the elapsed time add up, apart from their rounding to three digits.
  async function verifyTimes() {
    const millisecondsByUnit = { s: 1000, ms: 1, µs: 1e-3, ns: 1e-6 };
    const parseDuration = (text) => parseFloat(text) * millisecondsByUnit[text.split(" ")[1]];
    const parts = await page.locator("main > section", { hasText: "Elapsed time" }).locator("strong").allTextContents();
    const elapsedMs = parseDuration((await page.getByText(/ after \d/).textContent()).split(" after ")[1]);
    const totalMs = parts.map(parseDuration).reduce((sum, partMs) => sum + partMs);
    assert.ok(Math.abs(totalMs / elapsedMs - 1) <= 0.011, `the parts ${parts} do not add up to ${elapsedMs} ms`);
  }
  await verifyTimes();
  // WEB600 and WEB601: a wait for a backend has its name.
  await verifyPage("plan", /^(Statements|Read index|Queue) of (sales|warehouse)$/, "Confirmation of rights", "Replication");

  // WEB300: QueryReportTest checks these fields after a real timeout.
  const json = await page.evaluate(async () => (await fetch(`${location.origin}/api/${location.hash.slice(1)}`)).json());
  json.discardedPlan = { ...json.plan, root: { ...json.plan.root, nativeText: "stalled_statement", actualMs: 3000 } };
  json.times.discardedMs += 3000;
  json.summary.elapsedMs += 3000;
  await page.route("**/api/queries/*", (route) => route.fulfill({ json }));
  await page.reload();
  await verifyPage("fallback", "Longest discarded run", "stalled_statement");
  await verifyTimes();
  await page.unroute("**/api/queries/*");

  // WEB25: the search has survived that reload, and Back restores the scroll position.
  await page.setViewportSize({ width: 1360, height: 300 });
  await page.getByRole("link", { name: "Queries", exact: true }).click();
  const lastLink = page.getByText(queryMarker).last();
  await page.getByText("Latest queries and experiments").waitFor();
  assert.equal(await search.inputValue(), queryMarker);
  await lastLink.click();
  await page.getByText("Why this plan").waitFor();
  await page.goBack();
  await page.getByText("Latest queries and experiments").waitFor();
  await page.waitForFunction(() => scrollY > 300);
  await page.setViewportSize({ width: 1360, height: 900 });

  // WEB305: a search among queries does not filter the templates.
  await page.getByRole("link", { name: "Templates" }).click();
  await page.getByText("Templates by total time").waitFor();
  assert.equal(await search.inputValue(), "");
  await verifyPage("templates", queryMarker);
  await page.getByText(queryMarker).click();
  await verifyPage("template", "mean latency", "Plan changes");

  await page.getByRole("link", { name: "Costs" }).click();
  await verifyPage("costs", "Unit of work", "warehouse");
  assert.deepEqual(problems, []);

  await page.evaluate(() => (location.hash = "#queries/1"));
  await verifyPage("missing", "No reachable planner has this entry");

  // WEB6: a text at the planner's length limit is marked as truncated.
  await page.getByRole("link", { name: "Queries", exact: true }).click();
  await search.fill("long_text_marker");
  await search.press("Enter");
  await verifyPage("long-query", /long_text_marker.*\[at most 2048 characters are kept]/);

  // WEB6: a refused sign-in is not reported as a planner that does not answer.
  await page.route("**/api/**", (route) => route.fulfill({ status: 401, body: "wrong password." }));
  await page.getByRole("alert").getByText("The planner refuses this sign-in: wrong password.").waitFor();
  assert.equal(await page.getByText("The planner does not answer").count(), 0);
  await page.unroute("**/api/**");

  // WEB303: neither is a planner without a majority.
  await page.route("**/api/**", (route) => route.fulfill({ status: 503, body: "no majority." }));
  await page.getByRole("alert").getByText("The planner refuses this request: no majority.").waitFor();
  await page.unroute("**/api/**");

  // A route that never responds resembles a paused planner.
  await page.route("**/api/**", () => {});
  await page.getByRole("link", { name: "Overview" }).click();
  await page.getByRole("alert").getByText("The planner does not answer").waitFor();
});
