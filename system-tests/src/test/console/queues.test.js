// QueueConsoleIT starts a site and runs this file.
import assert from "node:assert/strict";

import { test } from "node:test";
import { browser } from "./browser.js";

const { CONSOLE_URL } = process.env;
const page = await browser.newPage({ viewport: { width: 1240, height: 640 } });

function saveScreenshot(name) {
  return page.screenshot({ path: `../../../target/console/${name}.png`, fullPage: true });
}

test("lists the task queues, and flags one without workers", async () => {
  await page.goto(`${CONSOLE_URL}#queues`);

  await page.getByRole("row", { name: /^<b>idle<\/b> workflow no workers 1 [\d.]+ m?s/ }).waitFor();
  await page.getByRole("row", { name: /^bookings activity 1 .* 20 running per key/ }).waitFor();
  await saveScreenshot("queues");
});

test("shows a run's status, its pending activity and the last failure", async () => {
  await page.goto(`${CONSOLE_URL}#run?id=booking`);

  await page.locator("dd", { hasText: "paused" }).first().waitFor();
  await page.getByText("carrier outage").first().waitFor();
  await page.getByRole("row", { name: /^Book \(book\) scheduled 2 .*no capacity$/ }).waitFor();
  await saveScreenshot("run-status");
});

test("shows non-Latin text, null and bytes readably", async () => {
  const text = await page.evaluate(async () => {
    const format = await import(new URL("format.js", document.querySelector("script").src));
    const payloads = [
      ["json/plain", String.raw`"\u6771\u4eac \ud83d\ude9a \\u6771 \u0022\u202e"`],
      ["binary/null", ""],
      ["binary/plain", "\x00\xff"],
      ["binary/plain", "text"],
    ].map(([encoding, data]) => ({ metadata: { encoding: btoa(encoding) }, data: btoa(data) }));
    return format.formatMessage(payloads);
  });

  assert.deepEqual(text.split("\n").slice(1, -1), [
    `  "東京 🚚 \\\\u6771 \\"\\u202e",`,
    "  null,",
    "  <2 bytes: 00 ff>,",
    `  <4 bytes: "text">`,
  ]);
});

test("searches the rollbacks, and keeps the typed text through a refresh", async () => {
  await page.goto(`${CONSOLE_URL}#rollbacks`);
  await page.getByLabel("Workflow ID").fill("book");
  await page.waitForTimeout(2_500);
  await page.keyboard.type("ing");

  const request = page.waitForRequest((call) =>
    call.postData()?.includes('"workflowId":"booking"'),
  );
  await page.keyboard.press("Enter");

  assert.match((await request).url(), /ListRollbacks$/);
});
