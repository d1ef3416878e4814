// The console of a cluster whose equipment and keepers misbehave on demand. Each test goes on from the last.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { homes, KEEPERS } from "./homes.js";
import { launch, photograph, serve, visit } from "./rig.js";

const errors = [];
const answers = Object.fromEntries(Array.from({ length: 14 }, (_, at) => [`h${at + 1}`, "sent"]));
Object.assign(answers, { h1: "seen", h2: "acknowledged", h3: "contradicted" });
let browser, cluster, served, page;

const row = (id) => page.locator(`tr[data-id="${id}"]`);
const see = (text, within = page) => within.getByText(text).first().waitFor();
const press = (name) => page.getByRole("button", { name, exact: true }).click();
const figure = (name) => page.getByRole("group", { name });
const signal = (name, keepers) => keepers.forEach((it) => cluster.keepers[it].kill(name));

before(async () => {
  [browser, cluster] = [await launch(), await homes(answers)];
  served = await serve("console", "--no-open", "--profile", cluster.profile);
  page = await visit(browser, served.link, errors);
  await page.setViewportSize({ width: 1280, height: 800 });
});

afterEach(() => assert.deepEqual(errors.splice(0), []));

after(() => Promise.all([browser?.close(), served?.stop(), cluster?.stop()]));

test("homes that measure their own voltages are shown as inverters, and none is said to be unheard", async () => {
  for (const place of ["on f1", "at b1"]) {
    await see(/^14$/, figure("Curtailed"));
    await see("1.040", figure("Highest voltage"));
    await see(/^28$/, figure("Solar output"));
    assert.equal(await figure("In doubt").count(), 0, place);
    await page.goto(`${served.origin}/#/grid/f1`);
    await see("curtailed", row("h14"));
  }
  await see("1.010", row("h1"));
  assert.equal(await page.locator(".diagram .inverter").count(), 14);
  assert.equal(await page.locator(".diagram .bus.unheard").count(), 0);
  await photograph(page, "homes");
});

test("a second team's program has its own tab and claim, and can be removed and brought back", async () => {
  cluster.write(
    "market.rules",
    `program market.
    table bus(id; controller) at controller. table home(id; bus) at bus.
    output limit(home; kw: number) at home take min.
    failsafe limit("h1", 5) if home("h1", _). limit("h1", 3) if home("h1", _).`,
  );
  await cluster.command("deploy", "market.rules", "--yes");
  await see("2 programs", page.getByTestId("in-force"));
  await page.goto(`${served.origin}/#/grid/f1/h1`);
  const hasWon = () => row("market").getByText("won").waitFor({ timeout: 3000 });
  for (let tries = 0; await hasWon().catch(() => ++tries < 10);) await press("Ask again");
  await see(/^h1 is held to 3.00 of its 5 kW by the rule on line 4 of market/);
  await see(/^4$/, row("main"));
  const causes = { "program:market": 2.5, "override:a:<b>": 1, unknown: 0.5 };
  const rows = [{ customer: "h1", lost_kwh: 2, causes: { "program:market": 2 } }];
  const json = { from: "2027-01-05", to: "2027-01-05", rows, total: { lost_kwh: 4, causes } };
  await page.route("**/historian/report*", (route) => route.fulfill({ json }));
  await press("Show causes");
  await see("2.000", row("program:market"));
  await see("The override a:<b>");
  await page.unrouteAll();
  await photograph(page, "claims");

  const goAhead = async () => {
    await see("Its effect is large.");
    await page.getByLabel("Go ahead with this large effect").check();
    await press("Sign and save");
  };
  await page.goto(`${served.origin}/#/program`);
  await page.getByRole("navigation", { name: "Programs" }).getByRole("link", { name: "market" }).click();
  await see("program market.", page.locator(".editor"));
  await photograph(page, "programs");
  await press("Remove");
  await see(/^limit: 1 of 14 setpoints would move, up by 1.000/);
  await goAhead();
  await see("(removed)");
  await press("Roll back");
  await see("The program market is new, and would run beside main.");
  await press("Sign and save");
  await see("2 programs", page.getByTestId("in-force"));
  await cluster.command("remove", "market", "--yes");
});

const market = (kw, more = "") => `program market.
table bus(id; controller) at controller. table home(id; bus) at bus.
output limit(home; kw: number) at home take min.
failsafe limit("h1", 5) if home("h1", _). limit("h1", ${kw}) if home("h1", _).
${more}`;

function deployMarket(text) {
  cluster.write("market.rules", text);
  return cluster.command("deploy", "market.rules", "--yes");
}

async function draft(tab, text) {
  await page.goto(`${served.origin}/#/program/${tab}`);
  await see(tab === "main" ? "table feeder" : `program ${tab}.`, page.locator(".editor"));
  await page.getByRole("textbox", { name: "Program" }).press("ControlOrMeta+a");
  await page.keyboard.insertText(text);
}

/** Whatever its effect. */
async function confirm(name) {
  await press(name);
  await page.getByRole("dialog").waitFor();
  await page.getByText("Working out its effect").waitFor({ state: "detached" });
  const large = page.getByLabel("Go ahead with this large effect");
  if (await large.count()) await large.check();
  await press("Sign and save");
}

test("a draft in another program's tab takes its own program's file name, and cannot undo a deploy of that", async () => {
  const dialog = page.getByRole("dialog");
  await deployMarket(market(3));
  await see("2 programs", page.getByTestId("in-force"));
  await draft("main", market(3.5));
  await see("This text is the program");
  const shown = page.waitForResponse("**/v1/programs");
  await deployMarket(market(2));
  await shown;
  await page.keyboard.insertText("// Typed since.");
  await press("Deploy");
  await see("another deploy was saved meanwhile", dialog);
  await see(/^deploy market.rules$/, dialog);
  assert.ok(await dialog.getByRole("button", { name: "Sign and save" }).isDisabled());
  await press("Cancel");
  await page.getByRole("button", { name: /^Base the draft on revision/ }).click();
  await confirm("Deploy");
  await page.getByRole("region", { name: "Program in force" }).waitFor();
});

test("a draft of a program that has been removed meanwhile says so, and can then be deployed", async () => {
  await draft("market", market(2.5));
  await cluster.command("remove", "market", "--yes");
  await see(/was removed as revision \d+, after this draft was begun/);
  await page.getByRole("button", { name: /^Base the draft on revision/ }).click();
  await confirm("Deploy");
  await see("2 programs", page.getByTestId("in-force"));
});

test("a removal that ends a schedule's effect is saved as it was previewed", async () => {
  await deployMarket(market(3, 'schedule cap(home; kw: number) at home.\nlimit("h1", Kw) if cap("h1", Kw).'));
  const [from, until] = [-1, 1].map((hours) => new Date(Date.now() + hours * 3_600_000).toISOString().slice(0, 19));
  cluster.write("cap.csv", `home,from,until,kw\nh1,${from}Z,${until}Z,2\n`);
  await cluster.command("schedule", "cap", "--from", "cap.csv", "--no-wait");
  await page.reload();
  await see("schedule cap", page.locator(".editor"));
  await confirm("Remove");
  await see("removed", page.getByRole("navigation", { name: "Programs" }));
});

test("in a narrow window, Why? opens in sight", async (t) => {
  await page.setViewportSize({ width: 800, height: 600 });
  t.after(() => page.setViewportSize({ width: 1280, height: 800 }));
  await page.goto(`${served.origin}/#/grid/f1`);
  await row("h1").getByRole("button", { name: "Why?" }).click();
  await see(/^h1 /, page.getByRole("region", { name: "Why h1?" }));
  const { y } = await page.getByRole("region", { name: "Why h1?" }).boundingBox();
  assert.ok(y >= -1 && y < 300, `its top is at ${y}`);
});

test("Enter gives the stop, which is not confirmed by devices that are only sent it, acknowledge it or contradict it", async () => {
  await page.goto(`${served.origin}/#/overrides`);
  await page.getByPlaceholder("Reason").fill("a fire");
  await page.getByPlaceholder("Reason").press("Enter");
  await press("Sign and save");
  await see("1 of 14 devices", page.locator(".tag.alarm").locator(".."));
  await press("Show all 13");
  await see("only sent", row("home/h9"));
  await see("only acknowledged", row("home/h2"));
  await see("CONTRADICTED", row("home/h3"));
  await photograph(page, "stop-unconfirmed");
  await page.setViewportSize({ width: 390, height: 800 });
  await photograph(page, "phone-stop");
  const { x, width } = await page.getByRole("button", { name: "Lift" }).boundingBox();
  assert.ok(x + width < 390);
  await page.setViewportSize({ width: 1280, height: 800 });
});

test("the count goes on by itself, even when it is whole", async () => {
  for (const id in answers) answers[id] = "seen";
  await page.locator(".tag.good").filter({ hasText: "14 of 14 devices" }).waitFor();
  answers.h5 = "contradicted";
  await see("CONTRADICTED", row("home/h5"));
  answers.h5 = "seen";
});

test("a whole count still says what the stop leaves running", async () => {
  const left_running = [{ output: "discharge", devices: 2, because: "It is declared `stop none`." }];
  const json = { devices: 14, confirmed: 14, unconfirmed: [], left_running };
  await page.route("**/confirmations*", (route) => route.fulfill({ json }));
  await see("discharge is left running at 2 devices: It is declared stop none.");
  await page.unrouteAll();
});

test("a lift says whose stop it ends, and when that was given", async () => {
  await press("Lift");
  await see(/^lift administer's stop of \d{4}-.* \(a fire\)$/, page.getByRole("dialog"));
  await press("Sign and save");
  await see("There are none.");
});

test("with every keeper paused, a reload still has the stop, and nothing says that none is in force", async () => {
  signal("SIGSTOP", KEEPERS);
  await page.reload();
  assert.ok(await page.getByRole("button", { name: "Stop", exact: true }).isEnabled());
  await see("Nothing here is up to date");
  assert.equal(await page.getByText("There are none.").count(), 0);
  await photograph(page, "keepers-paused");
});

test("a leader that has yet to hear from every keeper shows its doubt of the stop", async () => {
  signal("SIGCONT", KEEPERS.slice(1));
  await see(/^A stop may be in force that is not shown here: .*whether s1 passed a stop on/);
  await see("Whether any is in force is not known.");
  await photograph(page, "stop-in-doubt");
  signal("SIGCONT", ["s1"]);
  await see("There are none.");
  await page.getByText("A stop may be in force").waitFor({ state: "detached" });
});
