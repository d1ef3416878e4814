// Photographs every page of a large live run, and says how long each took. It asserts nothing: look at the pictures.
//
//   poletop run SCENARIO --live --console
//   CHROMIUM=chromium node console/tests/tour.js LINK

import { launch, photograph, visit } from "./rig.js";

const browser = await launch();
const errors = [];
const page = await visit(browser, process.argv[2], errors);
const follow = (name) => page.getByRole("link", { name, exact: true }).first().click();
const press = (name, within = page) => within.getByRole("button", { name, exact: true }).first().click();
const see = (text) => page.getByText(text).first().waitFor();

async function stop(name, reach) {
  const began = Date.now();
  await reach().catch((error) => errors.push(error));
  const doubts = await page.locator(".notice").allInnerTexts();
  console.log(`${name}: ${Date.now() - began} ms`, ...doubts);
  await photograph(page, `tour-${name}`);
}

await stop("grid", () => page.locator(".tile").first().waitFor());
await stop("sun", () => press("Bring out the sun").then(() => page.locator(".tile.held").first().waitFor()));
await stop("settled", () => page.waitForTimeout(6000));
await stop("table", () => page.locator("tbody tr").last().scrollIntoViewIfNeeded());
await stop("feeder", () =>
  page
    .getByTitle(/^f1:/)
    .click()
    .then(() => see("Feeder f1")),
);
await stop("plots", () => page.waitForTimeout(4000));
await stop("why", () =>
  page
    .locator(".diagram .inverter")
    .last()
    .click()
    .then(() => see(/^Line \d+ set it to/)),
);
await stop("controllers", () => follow("Controllers").then(() => see("on a standby")));
await stop("killed", async () => {
  await press("Kill for 20 s", page.locator("tbody tr").nth(5));
  await page.locator("tbody tr", { hasText: "rehomed" }).first().waitFor();
});
await stop("grid-with-one-dead", () => follow("Grid").then(() => page.locator(".tile").first().waitFor()));
await stop("program", () => follow("Program").then(() => see("The compiler accepts it.")));
await stop("plan", () => press("Show the plan").then(() => see(/on \d+ controllers/)));
await stop("shadow", async () => {
  await page.getByRole("textbox", { name: "Program" }).press("ControlOrMeta+End");
  await page.keyboard.insertText("\nlimit(I, 4) if inverter(I, _, _).\n");
  await press("Run as shadow");
  await see(/^[\d,]+ of [\d,]+$/);
});
await stop("facts", () => follow("Facts").then(() => see("There are none.")));

await browser.close();
errors.forEach((error) => console.error(error));
process.exitCode = errors.length > 0 ? 1 : 0;
