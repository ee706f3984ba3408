// ConsoleAccessIT starts a node with TLS and API keys, and runs this file. A key equals its name.
import assert from "node:assert/strict";
import { test } from "node:test";
import { browser } from "./browser.js";

const { CONSOLE_URL } = process.env;

function createPage(password) {
  return browser.newPage({
    ignoreHTTPSErrors: true,
    httpCredentials: { username: "operator", password },
  });
}

test("refuses a wrong key", async () => {
  const page = await createPage("wrong");

  assert.equal((await page.request.get(CONSOLE_URL)).status(), 401);
});

test("a reader sees the workflows of its namespace only, and cannot fail over", async () => {
  const page = await createPage("reader");

  await page.goto(`${CONSOLE_URL}#sites?namespace=default`);
  await page.getByRole("heading", { name: "east active" }).waitFor();
  await page.goto(`${CONSOLE_URL}#workflows?namespace=default`);
  await page.getByText("No workflow matches.").waitFor();
  const getStatus = (path, data) =>
    page.evaluate(
      async ([url, body]) => (await fetch(url, { method: body ? "POST" : "GET", body })).status,
      [CONSOLE_URL + path, JSON.stringify(data)],
    );
  assert.equal(await getStatus("api/east/ListWorkflowExecutions", { namespace: "other" }), 403);
  assert.equal(await getStatus("api/east/FailoverNamespace", { namespace: "default" }), 403);
  assert.equal(await getStatus("api/nodes/east"), 403);
});

test("an administrator sees the nodes", async () => {
  const page = await createPage("root");

  await page.goto(`${CONSOLE_URL}#nodes`);
  await page.getByRole("row", { name: /^east-1 .* live/ }).waitFor();
});
