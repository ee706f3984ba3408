// ConsoleIT starts the sites and runs this file. The tests run in order.
import assert from "node:assert/strict";

import { createServer } from "node:http";
import { afterEach, test } from "node:test";
import { browser } from "./browser.js";

const { CONSOLE_URL, HTML_TEXT } = process.env;
const ODD_IDS = JSON.parse(process.env.ODD_IDS);
const NODES = JSON.parse(process.env.CLUSTER_STATUS).sites.flatMap((site) => site.nodes);

const page = await browser.newPage({ viewport: { width: 1240, height: 640 } });
const problems = [];
page.on("dialog", (dialog) => problems.push(`injected script ran: ${dialog.message()}`));
page.on("pageerror", (failure) => problems.push(failure.message));
page.on(
  "request",
  (request) => request.url().startsWith(CONSOLE_URL) || problems.push(request.url()),
);

afterEach(async () => {
  assert.deepEqual(problems, []);
  assert.equal(await page.locator("#error").textContent(), "");
  assert.equal(await page.locator("main img, main script").count(), 0);
});

function saveScreenshot(name) {
  return page.screenshot({ path: `../../../target/console/${name}.png`, fullPage: true });
}

function openPage(title) {
  return page.getByRole("link", { name: title, exact: true }).click();
}

function signalNodes(namePattern, signal) {
  NODES.filter((node) => namePattern.test(node.name)).forEach((node) =>
    process.kill(node.pid, signal),
  );
}

function changeResponses(urlPattern, changeJson) {
  return page.route(urlPattern, async (route) => {
    const json = await (await route.fetch()).json();
    changeJson(json);
    await route.fulfill({ json });
  });
}

function callCentral(method, data) {
  return page.request.post(`${CONSOLE_URL}api/central/${method}`, {
    data: { namespace: "default", ...data },
  });
}

/** Returns the workflow IDs in the result. */
async function searchWorkflows({ id = "", status = "", type = "", query = "" }) {
  await page.getByLabel("Workflow ID").fill(id);
  await page.getByLabel("Status").selectOption(status);
  await page.getByLabel("Type").fill(type);
  await page.getByLabel("Query").fill(query);
  const form = await page.locator("form").elementHandle();
  await page.getByRole("button", { name: "Search" }).click();
  await form.waitForElementState("hidden");
  await page.locator("form").waitFor();
  return page.locator("tbody td:first-child").allTextContents();
}

test("shows each site's role and the lag over time", async () => {
  await page.goto(CONSOLE_URL);

  await page.getByRole("heading", { name: "west active" }).waitFor();
  await page.getByRole("heading", { name: "east standby" }).waitFor();
  await page.waitForFunction(() => document.querySelector("polyline")?.points.length >= 3);
  await page
    .locator(".card", { hasText: "central standby" })
    .getByText(/^Lacks [1-9]/)
    .waitFor();
  await saveScreenshot("sites");
});

test("shows a lag that omits a partition as unknown, with a gap in the chart", async () => {
  const centralCard = page.locator(".card", { hasText: "central standby" });
  const lineCount = await page.locator("polyline").count();
  await page.route(/west\/DescribeNamespace/, async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: { ...json, unavailablePartitions: [2] } });
  });

  await centralCard.getByText("Lag unknown").waitFor();
  await saveScreenshot("partial-lag");
  await page.unrouteAll({ behavior: "wait" });
  await centralCard.getByText(/^Lacks/).waitFor();
  assert.ok((await page.locator("polyline").count()) >= lineCount + 2);
  await saveScreenshot("lag-gap");
});

test("draws no line across a period without samples", async () => {
  const pointCounts = await page.evaluate(async () => {
    const chart = await import(new URL("lag-chart.js", document.querySelector("script").src));
    for (const ageSeconds of [60, 58, 30, 4, 2, 0]) {
      chart.recordLags("other", Date.now() - 1000 * ageSeconds, [{ site: "west", ageMillis: "7" }]);
    }
    const lines = chart.createLagChart("other", ["west"]).querySelectorAll("polyline");
    return [...lines].map((line) => line.points.length);
  });

  assert.deepEqual(pointCounts, [2, 1, 3]);
});

test("lists the nodes and partitions of any site", async () => {
  await openPage("Nodes");
  await page.getByLabel("As seen from").selectOption("central");

  await page.getByRole("row", { name: /^central-1 .* live/ }).waitFor();
  assert.equal(await page.getByRole("row", { name: /^\d central-\d/ }).count(), 4);
  await saveScreenshot("nodes");
  await page.getByLabel("As seen from").selectOption("east");
  await page.getByRole("heading", { name: "Nodes of site east" }).waitFor();
});

test("searches by ID and by query", async () => {
  await openPage("Workflows");

  assert.equal((await searchWorkflows({ id: "shipment-" })).length, 2);
  assert.deepEqual(await searchWorkflows({ id: "it's absent" }), []);
  await page.getByText("No workflow matches.").waitFor();
  assert.equal((await searchWorkflows({ query: "ExecutionStatus NOT IN ('Running')" })).length, 9);
  assert.equal((await searchWorkflows({ type: "Idle", status: "Terminated" })).length, 9);
  assert.equal((await searchWorkflows({ query: "ExecutionStatus = 'Running'" })).length, 3);
  await page.getByText("Incomplete: this site cannot confirm that it has").waitFor();
  await saveScreenshot("workflows");
});

test("finds IDs that look like queries, with the exact match first", async () => {
  for (const id of ODD_IDS) {
    assert.deepEqual(await searchWorkflows({ id }), [id, id, id + "x".repeat(200)]);
  }
});

test("combines a filter with a query that has an order", async () => {
  const newestFirst = await searchWorkflows({ type: "Idle" });

  for (const query of [
    "ORDER BY StartTime ASC",
    "WorkflowId != 'ORDER BY' order by StartTime asc",
  ]) {
    assert.deepEqual(await searchWorkflows({ type: "Idle", query }), newestFirst.toReversed());
  }
  assert.deepEqual(
    await searchWorkflows({ type: "Idle", query: "WorkflowId != 'ORDER BY'" }),
    newestFirst,
  );
});

test("sends the same search again", async () => {
  await searchWorkflows({ id: "order=17" });

  await Promise.all([
    page.waitForResponse(/ListWorkflowExecutions/),
    searchWorkflows({ id: "order=17" }),
  ]);
});

test("keeps long IDs and all controls on the screen of a phone", async () => {
  await page.setViewportSize({ width: 375, height: 700 });

  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
  await saveScreenshot("phone");
  await page.setViewportSize({ width: 1240, height: 640 });
});

test("shows the run that was clicked, with indented JSON and a jump to the end", async () => {
  const earlierRun = page.locator("tbody tr").nth(1);
  const runId = await earlierRun.locator("td").last().textContent();
  await earlierRun.getByRole("link").click();

  await page.getByText(`Run ${runId}, oldest event first`).waitFor();
  await page.locator("summary").first().click();
  assert.match(await page.locator("pre").first().innerText(), /\n +"cents": 9223372036854775807\n/);
  await page.getByText("Incomplete: this site cannot confirm that it has").waitFor();
  await saveScreenshot("run");
  await openPage("Jump to the end");
  await page.getByText(`Run ${runId}, newest event first`).waitFor();
  assert.match(await page.locator("summary").first().innerText(), /workflow terminated/);
});

test("shows HTML in a workflow ID and a payload as text", async () => {
  await openPage("Workflows");
  await openPage(HTML_TEXT);
  await page.locator("summary").first().click();

  assert.equal(await page.locator("h1").textContent(), HTML_TEXT);
  assert.ok((await page.locator("pre").first().innerText()).includes(HTML_TEXT));
  await saveScreenshot("history-with-html");
});

test("lists a repeated step with its input and each execution", async () => {
  await openPage("Repeated steps");

  const row = page.getByRole("row", { name: /ChargeCard possibly repeated/ });
  assert.match(await row.innerText(), /950.*at east by billing-1 timed out.*completed.*onerror/s);
  await saveScreenshot("repeated-steps");
});

test("says that the reports of a site that is behind are incomplete", async () => {
  await openPage("Rollbacks");
  await page.getByRole("heading", { name: "Rollbacks known at east" }).waitFor();
  await page.getByText("Incomplete: this site cannot confirm").waitFor();

  await openPage("Repeated steps");
  await page.getByLabel("Rollback or timeout in").selectOption("The last hour");
  await page.getByText("Incomplete: this site cannot confirm").waitFor();
  await page.getByRole("row", { name: /ChargeCard/ }).waitFor();
});

test("reports the rollbacks", async () => {
  await openPage("Rollbacks");

  await page.getByRole("row", { name: /shipment-4711 east west .* re-injected/ }).waitFor();
  await saveScreenshot("rollbacks");
});

test("refreshes the rollbacks, and keeps the keyboard focus", async () => {
  await page.getByRole("link", { name: "shipment-4711", exact: true }).focus();
  await page.route(/ListRollbacks/, async (route) => {
    const json = await (await route.fetch()).json();
    json.rollbacks.unshift({ ...json.rollbacks[0], workflowId: "later-rollback" });
    await route.fulfill({ json });
  });

  await page.getByText("later-rollback").waitFor();
  await page.unrouteAll({ behavior: "wait" });
  assert.equal(await page.evaluate(() => document.activeElement.textContent), "shipment-4711");
});

test("keeps the typed text while the rollbacks refresh, and says that only whole IDs match", async () => {
  await page.getByText("later-rollback").waitFor({ state: "detached" });
  await page.getByLabel("Workflow ID").fill("shipment-47");
  await changeResponses(/ListRollbacks/, (json) =>
    json.rollbacks.unshift({ ...json.rollbacks[0], workflowId: "later-rollback" }),
  );

  await page.getByText("later-rollback").waitFor();
  await page.unrouteAll({ behavior: "wait" });
  assert.equal(await page.getByLabel("Workflow ID").inputValue(), "shipment-47");
  await page.keyboard.press("Enter");
  await page.getByText('with exactly the ID "shipment-47"').waitFor();
  await openPage("Rollbacks");
});

test("draws the winning and the losing branch, and marks the re-injected signal", async () => {
  await openPage("shipment-4711");

  await page.locator(".winning").getByText("re-injected from east").waitFor();
  assert.match(await page.locator(".losing").innerText(), /Written at east.*reportTracking/s);
  assert.equal(await page.locator(".subtree .subtree").count(), 2);
  await saveScreenshot("history");
});

test("a page of another origin cannot start a failover", async () => {
  const server = createServer((_, response) => response.end("<title>Other</title>"));
  await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
  const otherPage = await browser.newPage();
  await otherPage.goto(`http://127.0.0.1:${server.address().port}/`);
  const url = `${CONSOLE_URL}api/east/FailoverNamespace`;
  const body = JSON.stringify({ namespace: "default", targetSite: "east", force: true });

  const response = otherPage.waitForResponse(url);
  await otherPage.evaluate(
    (request) => fetch(request.url, { method: "POST", mode: "no-cors", body: request.body }),
    { url, body },
  );
  server.close();

  assert.equal((await response).status(), 403);
});

test("shows what is at risk before it fails over", async () => {
  await openPage("Namespaces");
  await page.getByRole("button", { name: "Fail over…" }).click();
  await page.getByLabel("Mode").selectOption("forced");
  await page.getByRole("dialog").getByRole("combobox").first().selectOption("central");

  await page.getByText(/central lacks \d+ events from the last .* can roll back/).waitFor();
  await saveScreenshot("failover");
  const { namespace } = await (await callCentral("DescribeNamespace", {})).json();
  const request = page.waitForRequest(/FailoverNamespace/);
  await page.getByRole("button", { name: "Fail over", exact: true }).click();
  await page.getByRole("row", { name: /west → central forced completed/ }).waitFor();
  assert.equal((await request).postDataJSON().expectedFailoverVersion, namespace.failoverVersion);
  await saveScreenshot("namespaces");
});

test("an open failover dialog follows another failover, and a stale request is refused", async () => {
  const { namespace } = await (await callCentral("DescribeNamespace", {})).json();
  await page.getByRole("button", { name: "Fail over…" }).click();
  await page.getByRole("heading", { name: "Fail over default from central" }).waitFor();

  assert.ok((await callCentral("FailoverNamespace", { targetSite: "east", force: true })).ok());

  await page.getByRole("heading", { name: "Fail over default from east" }).waitFor();
  await page.getByText("east has become active. Choose again.").waitFor();
  await page.getByText("Choose a target site.").waitFor();
  assert.equal(await page.getByRole("dialog").getByRole("combobox").first().inputValue(), "");
  assert.ok(await page.getByRole("button", { name: "Fail over", exact: true }).isDisabled());
  const staleResponse = await callCentral("FailoverNamespace", {
    targetSite: "west",
    force: true,
    expectedFailoverVersion: namespace.failoverVersion,
  });
  assert.match(await staleResponse.text(), /active at site east .* but the request expects/);
});

test("locks the selectors during a failover, and closes the dialog on navigation", async () => {
  const dialog = page.getByRole("dialog");
  const heldRoute = new Promise((resolve) => page.route(/FailoverNamespace/, resolve));
  await dialog.getByRole("combobox").first().selectOption("central");
  await page.getByRole("button", { name: "Fail over", exact: true }).click();

  const route = await heldRoute;
  assert.equal(await dialog.locator("select:disabled").count(), 2);
  await route.fulfill({ status: 503, body: "failover refused" });
  await dialog.getByText("failover refused").waitFor();
  assert.equal(await dialog.locator("select:disabled").count(), 0);
  await page.unrouteAll();
  await page.goBack();
  await dialog.waitFor({ state: "detached" });
});

test("shows a refusal that arrives after the failover dialog was closed", async () => {
  const dialog = page.getByRole("dialog");
  const heldRoute = new Promise((resolve) => page.route(/FailoverNamespace/, resolve));
  await openPage("Namespaces");
  await page.getByRole("button", { name: "Fail over…" }).click();
  await dialog.getByRole("combobox").first().selectOption("central");
  await page.getByRole("button", { name: "Fail over", exact: true }).click();
  await page.getByRole("button", { name: "Close" }).click();
  await dialog.waitFor({ state: "detached" });

  await (await heldRoute).fulfill({ status: 503, body: "failover refused" });

  await dialog.getByText("The failover to central failed: failover refused").waitFor();
  await page.unrouteAll();
  await page.getByRole("button", { name: "Close" }).click();
});

test("relays to another node of a site whose first node is paused", async () => {
  signalNodes(/central-1/, "SIGSTOP");
  const response = await callCentral("ListNamespaces", { namespace: undefined });
  signalNodes(/central-1/, "SIGCONT");

  assert.ok(response.ok(), await response.text());
});

test("marks a standby's list and its missing workflow as incomplete without a gap", async () => {
  const note = "Incomplete: central is not the active site";
  await page.route(/ListRollbacks/, (route) => route.fulfill({ json: { gaps: [] } }));

  await page.goto(`${CONSOLE_URL}#workflows?site=central`);
  await page.locator("main").getByText(note).waitFor();
  await page.goto(`${CONSOLE_URL}#history?site=central&id=absent`);
  await page.locator("#error", { hasText: note }).waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await page.goto(`${CONSOLE_URL}#namespaces?site=east`);
  await page.getByRole("heading", { name: "Namespaces" }).waitFor();
});

test("marks the active site as unconfirmed if another site knows a later failover", async () => {
  const note = page.getByText("Incomplete: east cannot confirm that default is still active");
  await note.waitFor({ state: "detached" });
  await page.route(/west\/ListNamespaces/, async (route) => {
    const json = await (await route.fetch()).json();
    Object.assign(json.namespaces[0], { activeSite: "west", failoverVersion: "1000002" });
    await route.fulfill({ json });
  });

  await note.waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await note.waitFor({ state: "detached" });
});

test("loads a page after its first requests have failed", async () => {
  await page.route(/api\/deployment/, (route) => route.abort(), { times: 1 });
  await page.route(/DescribeBranches/, (route) => route.abort(), { times: 1 });

  await page.goto(`${CONSOLE_URL}#history?site=east&id=shipment-4711`);

  await page.locator("#error", { hasText: "does not answer" }).waitFor();
  await page.getByRole("heading", { name: "shipment-4711" }).waitFor();
});

test("shows the failure of a further page beside its button", async () => {
  await page.route(/GetWorkflowExecutionHistory/, (route) =>
    route.request().postDataJSON().nextPageToken
      ? route.fulfill({ status: 503, body: "page unavailable" })
      : route.fulfill({ json: { nextPageToken: "AA==" } }),
  );
  await page.goto(`${CONSOLE_URL}#run?site=east&id=two%20%20spaces`);

  await page.getByRole("button", { name: "Load more" }).click();

  await page.locator("main").getByText("page unavailable").waitFor();
  await page.unrouteAll({ behavior: "wait" });
});

test("keeps the whitespace of an ID and of a payload that is not JSON", async () => {
  const text = "not JSON,  but: text";
  const payload = { metadata: { encoding: btoa("json/plain") }, data: btoa(text) };

  const formattedText = await page.evaluate(async (input) => {
    const format = await import(new URL("format.js", document.querySelector("script").src));
    return format.formatMessage({ input });
  }, payload);

  assert.equal(formattedText, `{\n  "input": ${text}\n}`);
  assert.equal(await page.locator("h1").innerText(), "two  spaces");
});

test("shows an unknown namespace of the URL in its selector, with an error", async () => {
  await page.goto(`${CONSOLE_URL}#rollbacks?site=east&namespace=absent`);

  await page.locator("#error", { hasText: "absent" }).waitFor();
  assert.equal(await page.getByLabel("Namespace").inputValue(), "absent");
  await page.goto(`${CONSOLE_URL}#sites?site=east`);
  await page.getByRole("heading", { name: "east active" }).waitFor();
});

test("shows the events that a standby has and a peer lacks only when they are overdue", async () => {
  const lag = { site: "east", eventCount: "7", reachable: true };
  await changeResponses(/central\/DescribeNamespace/, (json) => {
    json.lags = [
      { ...lag, ageMillis: "1500" },
      { ...lag, site: "west", ageMillis: "60000" },
    ];
  });

  const card = page.locator(".card", { hasText: "central standby" });
  await card.getByText("Stored here, not yet at west").waitFor();
  assert.doesNotMatch(await card.innerText(), /not yet at east/);
  await page.unrouteAll({ behavior: "wait" });
});

test("marks a drained site that is stopped, and offers no target that would be refused", async () => {
  await page.route(/west\/DescribeNamespace/, (route) => route.fulfill({ status: 503, body: "" }));
  await changeResponses(/east\/DescribeNamespace/, (json) => {
    json.drainedSites = ["west"];
    json.lags.forEach((lag) => Object.assign(lag, { reachable: false }));
  });

  await page.getByRole("heading", { name: "west unreachable from here drained" }).waitFor();
  await openPage("Namespaces");
  await page.getByRole("button", { name: "Fail over…" }).click();
  for (const [site, note] of [
    ["west", "west is drained"],
    ["central", "east cannot reach central"],
  ]) {
    await page.getByRole("dialog").getByRole("combobox").first().selectOption(site);
    await page.locator(".risk.bad", { hasText: note }).waitFor();
    assert.ok(await page.getByRole("button", { name: "Fail over", exact: true }).isDisabled());
  }
  await page.getByRole("button", { name: "Close" }).click();
  await page.unrouteAll({ behavior: "wait" });
});

test("shows the other sites while one is silent, which it does not call failed", async () => {
  signalNodes(/west/, "SIGSTOP");
  await openPage("Sites");

  await page.getByRole("heading", { name: "east active" }).waitFor();
  await page
    .locator(".card", { hasText: "west unreachable from here" })
    .getByText("0 of 3 answer")
    .waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /west failed|No quorum/);
  signalNodes(/west/, "SIGCONT");
  await page.getByRole("heading", { name: "west standby" }).waitFor();
});

test("shows a site without a quorum as failed, and does not offer it as a target", async () => {
  signalNodes(/west-[23]/, "SIGKILL");

  await page
    .locator(".card", { hasText: "west failed" })
    .getByText("no answer: west-2, west-3")
    .waitFor();
  const failedCard = page.locator(".card", { hasText: "west failed" });
  assert.doesNotMatch(await failedCard.innerText(), /[1-4] of 4 available|Rebuilding/);
  assert.equal(await failedCard.locator(".good").count(), 0);
  await saveScreenshot("failed-site");
  await openPage("Namespaces");
  await page.getByRole("button", { name: "Fail over…" }).click();
  await page.getByRole("dialog").getByRole("combobox").first().selectOption("west");
  await page.locator(".risk.bad", { hasText: "west: failed." }).waitFor();
  assert.ok(await page.getByRole("button", { name: "Fail over", exact: true }).isDisabled());
  await saveScreenshot("failed-target");
  await page.getByRole("button", { name: "Close" }).click();
});

test("lists the silent nodes of a site without a quorum", async () => {
  await page.goto(`${CONSOLE_URL}#nodes?site=west`);

  await page.getByRole("row", { name: /^west-1 .*live/ }).waitFor();
  assert.equal(await page.getByRole("row", { name: /^west-[23] .*down/ }).count(), 2);
  await saveScreenshot("nodes-without-quorum");
  await page.goto(`${CONSOLE_URL}#namespaces?site=east`);
  await page.getByRole("heading", { name: "Namespaces" }).waitFor();
});

test("says that the namespaces are incomplete if the site cannot confirm them", async () => {
  await page.route(/DescribeNamespace/, async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({
      json: { ...json, role: "SITE_ROLE_UNCONFIRMED", unavailablePartitions: [2] },
    });
  });

  await page.getByText("Incomplete: east cannot confirm that default is still active").waitFor();
  await page.getByText("Incomplete: 1 of 4 partitions of east are unavailable").waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await page.getByText("Incomplete: 1 of 4").waitFor({ state: "detached" });
});

test("shows the age of the data while its own node is paused", async () => {
  signalNodes(/east-1/, "SIGSTOP");

  await page.getByText(/This data is \d+ s old/).waitFor();
  await saveScreenshot("stale");
  signalNodes(/east-1/, "SIGCONT");
  await page.locator("#data-age").waitFor({ state: "hidden" });
});

test("shows no site as active while its own node is paused", async () => {
  await openPage("Sites");
  await page.getByRole("heading", { name: / active$/ }).waitFor();
  signalNodes(/east-1/, "SIGSTOP");

  await page.getByRole("heading", { name: / active$/ }).waitFor({ state: "detached" });
  await page.getByRole("heading", { name: "central unknown" }).waitFor();
  assert.equal(await page.getByRole("heading", { name: / failed$/ }).count(), 0);
  await saveScreenshot("paused-node");
  signalNodes(/east-1/, "SIGCONT");
});
