// ConsoleIT starts the sites and runs this file. The tests run in order, and the last fails over.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createServer } from "node:http";
import { after, afterEach, test } from "node:test";
import { chromium } from "playwright-core";

const { CONSOLE_URL, HTML_TEXT } = process.env;
const executablePath =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage({ viewport: { width: 1240, height: 640 } });
const problems = [];
page.on("dialog", (dialog) => problems.push(`injected script ran: ${dialog.message()}`));
page.on("pageerror", (failure) => problems.push(failure.message));
page.on(
  "request",
  (request) => request.url().startsWith(CONSOLE_URL) || problems.push(request.url()),
);

after(() => browser.close());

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

async function searchWorkflows(text, expectedCount) {
  await page.getByRole("searchbox").fill(text);
  await page.getByRole("button", { name: "Search" }).click();
  await page.waitForFunction(
    ([search, count]) =>
      document.querySelector("[type=search]")?.value === search &&
      document.querySelectorAll("tbody tr").length === count,
    [text, expectedCount],
  );
}

test("shows each site's role and the lag over time", async () => {
  await page.goto(CONSOLE_URL);

  await page.getByRole("heading", { name: "west active" }).waitFor();
  await page.getByRole("heading", { name: "east standby" }).waitFor();
  await page.waitForFunction(() => document.querySelector("polyline")?.points.length >= 3);
  await saveScreenshot("sites");
});

test("lists the nodes and partitions of any site", async () => {
  await openPage("Nodes");
  await page.getByLabel("As seen from").selectOption("central");

  await page.getByRole("row", { name: /^central-1 .* live/ }).waitFor();
  assert.equal(await page.getByRole("row", { name: /^\d central-1/ }).count(), 4);
  await saveScreenshot("nodes");
  await page.getByLabel("As seen from").selectOption("east");
  await page.getByRole("heading", { name: "Nodes of site east" }).waitFor();
});

test("searches by ID and by query", async () => {
  await openPage("Workflows");

  await searchWorkflows("shipment-", 2);
  await searchWorkflows("it's absent", 0);
  await searchWorkflows("ExecutionStatus = 'Running'", 3);
  await saveScreenshot("workflows");
});

test("shows HTML in a workflow ID and a payload as text", async () => {
  await openPage(HTML_TEXT);
  await page.locator("summary").first().click();

  assert.equal(await page.locator("h1").textContent(), HTML_TEXT);
  assert.ok((await page.locator("pre").first().innerText()).includes(HTML_TEXT));
  await saveScreenshot("history-with-html");
});

test("reports the rollbacks", async () => {
  await openPage("Rollbacks");

  await page.getByRole("row", { name: /shipment-4711 east west .* re-injected/ }).waitFor();
  await saveScreenshot("rollbacks");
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
  await page.getByRole("button", { name: "Fail over", exact: true }).click();
  await page.getByRole("row", { name: /west → central forced completed/ }).waitFor();
  await saveScreenshot("namespaces");
});
