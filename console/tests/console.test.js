// One operator's sitting at the console of a village of 12 controller processes. Each test goes on from the last.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { promisify } from "node:util";
import { itemize, lakeshore } from "./lakeshore.js";
import { launch, photograph, POLETOP, ROOT, serve, visit } from "./rig.js";

const folder = mkdtempSync(join(tmpdir(), "poletop-console-"));
const errors = [];
let demo, browser, page;

const example = (name) => readFileSync(join(ROOT, "examples/programs", name), "utf8");
const panel = (name) => page.getByRole("region", { name });
const row = (id, within = page) => within.locator(`tr[data-id="${id}"]`);
const press = (name, within = page) => within.getByRole("button", { name, exact: true }).click();
const follow = (name, within = page) => within.getByRole("link", { name, exact: true }).first().click();
const see = (text, within = page) => within.getByText(text).first().waitFor();
const seeInForce = (name) => see(new RegExp(`^${name}$`), page.getByTestId("in-force"));
const figure = async (name) => Number(await page.getByRole("group", { name }).locator("b").innerText());

/** Looks at every frame, so as not to miss a state that passes. */
function seeFeeder(state) {
  return page.waitForFunction((state) => document.querySelector(".title .tag")?.textContent === state, state);
}

/** Accepts a change of program whatever its effect, which depends on the sun. */
async function confirm(name, within = page, leave = undefined) {
  await press(name, within);
  if (leave) await page.getByPlaceholder("OUTPUT=VALUE").fill(leave);
  await page.getByRole("dialog").waitFor();
  await page.getByText("Working out its effect").waitFor({ state: "detached" });
  const large = page.getByLabel("Go ahead with this large effect");
  if (await large.count()) await large.check();
  await press("Sign and save");
}

async function draft(name, text) {
  await follow("Program");
  await page.getByRole("textbox", { name: "Program" }).press("ControlOrMeta+a");
  await page.keyboard.insertText(text);
  await page.getByLabel("Name").fill(name);
}

async function discardTheDraft() {
  page.once("dialog", (question) => question.accept());
  await press("Discard draft");
  await panel("Program in force").waitFor();
}

/** Until the test ends, the page is given this grid in place of the village. */
async function pretend(t, model, devices) {
  const json = { feeders: itemize(model), ...devices };
  await page.route("**/v1/model*", (route) => route.fulfill({ json: model }));
  await page.route("**/v1/devices*", (route) => route.fulfill({ json }));
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
}

/** Another administrator, at the command line. */
function command(...words) {
  return promisify(execFile)(POLETOP, [...words, "--profile", join(folder, "village/operators/administer.toml")]);
}

function deployElsewhere(name, text) {
  writeFileSync(join(folder, name), text);
  return command("deploy", join(folder, name), "--yes");
}

function live(name) {
  return serve("run", join(import.meta.dirname, `${name}.toml`), "--live", "--console", "--work", join(folder, name));
}

before(async () => {
  browser = await launch();
  demo = await live("village");
});

afterEach(() => assert.deepEqual(errors.splice(0), []));

// Earlier tests' receipts would cover the page.
beforeEach(async () => {
  await page?.getByRole("button", { name: "Dismiss" }).evaluateAll((all) => all.forEach((it) => it.click()));
});

after(async () => {
  await Promise.all([browser?.close(), demo?.stop()]);
  rmSync(folder, { recursive: true });
});

test("without a login, nothing can be read, changed or pressed", async () => {
  page = await visit(browser, demo.origin, errors);
  await see("You are not logged in.");
  await photograph(page, "login");
  const code = demo.link.split("=")[1];
  const body = JSON.stringify({ change: { do: "drop" } });
  for (const authorization of ["", "Bearer ", `Bearer ${code}`]) {
    const headers = { authorization, "content-type": "application/json" };
    assert.equal((await fetch(`${demo.origin}/v1/status`, { headers })).status, 401);
    for (const path of ["/local/changes", "/local/demo", "/v1/check"]) {
      assert.equal((await fetch(demo.origin + path, { method: "POST", headers, body })).status, 401);
    }
  }
});

test("a link logs in one browser, once", async () => {
  await page.goto(`${demo.origin}/#/grid/f2`);
  await page.waitForFunction(() => localStorage.length > 0);
  await page.goto(demo.link);
  await see("Feeder f2");
  assert.doesNotMatch(page.url(), /login/);
  await follow("Grid");
  await page.reload();
  await see("normal", row("f1"));
  const thief = await visit(browser, demo.link, errors);
  await see("That link is used up", thief);
  await thief.close();
});

test("a feeder goes over its limit in the sun, and recovers", async () => {
  await follow("f1", row("f1"));
  await seeFeeder("normal");
  assert.equal(await page.locator(".diagram .inverter").count(), await panel("Inverters").locator("tbody tr").count());
  const cloudyKw = await figure("Solar output");
  await Promise.all([seeFeeder("over limit"), press("Bring out the sun")]);
  await photograph(page, "feeder-over");
  await seeFeeder("curtailing");
  assert.ok((await figure("Solar output")) > cloudyKw);
});

test("a curtailed inverter says why", async () => {
  await page.locator(".diagram .inverter.curtailed").last().click();
  const why = panel(/^Why f1i\d+\?/);
  await see(/^Line (39|44) set it to/, why);
  await see("Line 36 also offered", why);
  await see("voltage(f1b", why);
  await photograph(page, "feeder");
  await page.reload();
  await see("Line 36 also offered", why);
  await follow("Grid");
  await see("curtailing", row("f1"));
  await photograph(page, "grid");
});

test("a feeder opens with its history, and an inverter says why it was curtailed then", async () => {
  await follow("f1", row("f1"));
  await page.locator(".diagram .inverter.curtailed").last().click();
  const why = panel(/^Why f1i\d+\?/);
  await see(/^f1i\d+ is held to [\d.]+ of its [\d.]+ kW, while bus f1b\d+ is at 1\.0\d\d pu/, why);
  const then = await page.evaluate(() => new Date().toLocaleString("sv").replace(" ", "T").replace(/:00$/, ""));
  await why.getByLabel("Past time").fill(then);
  await see(/^f1i\d+ was held .* while bus f1b\d+ reached 1\.0\d\d pu/, why);
  await page.reload();
  await see(/^On the last readings, curtail\.rules:(39|44) of revision 1 gives/, why);
  await page.locator('.plot[data-past]:not([data-past="0"])').first().waitFor();

  await press("Map");
  assert.equal(await page.locator(".map .bus").count(), 20);
  await see(/^f1b0 1\.0\d\d$/, page.locator(".map"));
  await photograph(page, "past-why");

  await why.getByLabel("Past time").fill("2020-01-01T12:00");
  await see("There is a gap", why);
  await page.locator(".plot .u-over").first().click();
  await see("From the history", why);
  await press("Now", why);
  await see("Line 36 also offered", why);
  await follow("Grid");
});

test("a dead controller raises an alarm, which stays listed until it is acknowledged and over", async () => {
  await follow("Controllers");
  await press("Kill for 20 s", row("p2"));
  await follow("Grid");
  await see("p2", page.getByRole("group", { name: "Controllers down" }));
  const alarm = row("controller p2", panel("Alarms"));
  await see("Controller p2 does not answer", alarm);
  await photograph(page, "alarm-raised");

  await page.getByRole("link", { name: /^Alarms/ }).click();
  await page.getByPlaceholder("Note for the log").fill("A crew is on its way");
  await press("Acknowledge", alarm);
  await see("acknowledged by administer", alarm);
  await see("A crew is on its way", panel("Event log"));
  await photograph(page, "alarms");
  await alarm.waitFor({ state: "detached" });
  await panel("Event log").locator("tr", { hasText: "cleared" }).filter({ hasText: "Controller p2" }).waitFor();
  await follow("Grid");
});

test("a hidden tab asks for nothing", async () => {
  const hide = (value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
    const fetch = (window.realFetch ??= window.fetch);
    window.fetch = (...call) => (value && reportError(new Error(`asked for ${call[0]} while hidden`)), fetch(...call));
  };
  await page.evaluate(hide, true);
  await page.waitForTimeout(3000);
  await Promise.all([page.waitForRequest("**/v1/devices*"), page.evaluate(hide, false)]);
});

test("a fact is put and deleted, and the history says by whom", async () => {
  await follow("Facts");
  await page.getByPlaceholder("feeder", { exact: true }).fill("f99");
  await page.getByPlaceholder("number").fill("1.045");
  await confirm("Put");
  await see("Refused, and nothing has changed");
  await page.getByPlaceholder("feeder", { exact: true }).fill("f2");
  await confirm("Put");
  await see("put ceiling feeder=f2 pu=1.045", row(2, panel("History")));
  await see(/^administer$/, row(2, panel("History")));
  await see("feeder=f2 pu=1.045", panel("Facts in force"));
  await photograph(page, "facts");
  await confirm("Delete");
  await see("There are none.", panel("Facts in force"));
});

test("an error in a second file of a program is shown in that file", async () => {
  const used = example("curtail.rules").replace("V)  if voltage(", "V)  if voltag(");
  await draft("whole.rules", `use "curtail.rules".\n\n#file "curtail.rules"\n${used}`);
  await see("1 error.");
  await press("Line 30");
  assert.equal(await page.locator(".cm-lintRange-error").innerText(), "voltag");
  await press("Write voltage");
  await see("The compiler accepts it.");
  await discardTheDraft();
});

test("the editor keeps every keystroke, however quickly they come", async () => {
  await draft("quick.rules", "// ");
  const typed = "1.05 0123456789 ".repeat(8).trim();
  await page.getByRole("textbox", { name: "Program" }).press("ControlOrMeta+End");
  // Each key is rendered before the next comes, but the effects of that render have not yet run.
  await page.getByRole("textbox", { name: "Program" }).evaluate(async (_, typed) => {
    for (const key of typed) {
      document.execCommand("insertText", false, key);
      await new Promise((resume) => setTimeout(resume));
    }
    await new Promise((resume) => setTimeout(resume, 300));
  }, typed);
  assert.equal(await page.getByRole("textbox", { name: "Program" }).innerText(), `// ${typed}`);
  await discardTheDraft();
});

test("a compile error is shown in place, blocks a deploy, and is fixed", async () => {
  const lower = example("curtail.rules").replace("top(F, 1.05)", "top(F, 1.04)");
  await draft("lower.rules", lower.replace("V)  if voltage(", "V)  if voltag("));
  await see("1 error.");
  await press("Line 30");
  assert.equal(await page.locator(".cm-lintRange-error").innerText(), "voltag");
  assert.ok(await page.getByRole("button", { name: "Deploy" }).isDisabled());
  await photograph(page, "error");
  await press("Write voltage");
  await see("The compiler accepts it.");
  await press("Show the plan");
  await see("lower.rules on 12 controllers", panel("Localized plan"));
});

test("a shadow shows how it would differ, and is not in force", async () => {
  await press("Run as shadow");
  await see(/^[1-9]\d* of 150$/, row("limit", panel("Shadow")));
  await seeInForce("curtail.rules");
  await photograph(page, "program");
  await confirm("Promote");
  await seeInForce("lower.rules");
  await panel("Program in force").waitFor();
  await panel("Shadow").waitFor({ state: "detached" });
});

test("a program with no voltage or power is deployed, and its feeders are still shown", async () => {
  const program = `table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input stamp(inverter; at_s: number) at inverter.
output oldest(inverter; at_s: number) at inverter.
failsafe oldest(I, 0) if inverter(I, _).
oldest(I, 7) if stamp(I, _).
`;
  await draft("bare.rules", program);
  await press("Deploy");
  await see("this drops the output `limit`");
  await press("Cancel");
  await confirm("Deploy", page, "limit=unwritten");
  await seeInForce("bare.rules");
  await follow("Grid");
  await see(/^150$/, page.getByRole("group", { name: "In fail-safe" }));
  await follow("f1", row("f1"));
  await see("7.00", row("f1i0"));
  assert.equal(await page.getByText(/voltage/i).count(), 0);
  await photograph(page, "bare");
});

test("a rollback brings back the first program", async () => {
  await follow("Program");
  await confirm("Roll back", row(1, panel("Deploys")), "oldest=unwritten");
  await seeInForce("curtail.rules");
  await see("Fair over-voltage curtailment", panel("Program in force"));
});

test("a deploy shows its text and its effect first, and a large effect must be accepted", async () => {
  const [dialog, inForce] = [page.getByRole("dialog"), example("curtail.rules")];
  const sign = dialog.getByRole("button", { name: "Sign and save" });
  await draft("noted.rules", `${inForce}// Reviewed.\n`);
  await press("Deploy");
  await see("limit: 0 of 150 setpoints would move.", dialog);
  assert.ok(await sign.isEnabled());
  await press("Cancel");

  await draft("off.rules", inForce.replace("limit(I, Rated) if power", "limit(I, 0 * Rated) if power"));
  await press("Deploy");
  await see("Its effect is large.", dialog);
  await see(/^limit: \d+ of 150 setpoints would move, down by [\d.]+ kw in all/, dialog);
  assert.match(await dialog.locator(".removed").innerText(), /^-limit\(I, Rated\) if/);
  assert.match(await dialog.locator(".added").innerText(), /^\+limit\(I, 0 \* Rated\) if/);
  assert.ok(await sign.isDisabled());
  await photograph(page, "guarded");
  await press("Cancel");
  await seeInForce("curtail.rules");

  await confirm("Deploy");
  await seeInForce("off.rules");
  await confirm("Roll back", row(1, panel("Deploys")));
  await seeInForce("curtail.rules");
});

test("a draft is refused if another deploy has come since it was begun, in this tab or a later one", async () => {
  const [dialog, inForce] = [page.getByRole("dialog"), example("curtail.rules")];
  await draft("mine.rules", `${inForce}// Mine.\n`);
  await deployElsewhere("theirs.rules", `${inForce}// Theirs.\n`);
  await seeInForce("theirs.rules");
  await page.evaluate(() => sessionStorage.clear());
  await page.reload();
  await see("after this draft was begun", panel("Draft"));
  await see(/^administer$/, row(1, panel("Deploys")).locator(".."));
  await photograph(page, "overtaken");
  await press("Deploy");
  await see("another deploy was saved meanwhile", dialog);
  assert.ok(await dialog.getByRole("button", { name: "Sign and save" }).isDisabled());
  await press("Cancel");
  await page.getByRole("button", { name: /^Base the draft on revision/ }).click();
  await confirm("Deploy");
  await seeInForce("mine.rules");
});

test("a draft is not overtaken by a change of the grid model alone", async () => {
  await draft("mine.rules", `${example("curtail.rules")}// Mine again.\n`);
  const shown = page.waitForResponse("**/v1/programs");
  await command("grid", "put", "inverter", "id=f1i0", "rated_kw=6.5");
  await shown;
  await page.getByRole("button", { name: "Run as shadow" }).click({ trial: true });
  assert.doesNotMatch(await panel("Draft").innerText(), /after this draft was begun/);
  await discardTheDraft();
});

test("a draft that is edited just after its own deploy is not overtaken by that", async (t) => {
  await draft("own.rules", `${example("curtail.rules")}// Once.\n`);
  let release;
  const released = new Promise((resolve) => (release = resolve));
  await page.route("**/v1/programs", (route) => released.then(() => route.continue()));
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await confirm("Deploy");
  await seeInForce("own.rules");
  await draft("own.rules", `${example("curtail.rules")}// Twice.\n`);
  release();
  await page.getByRole("button", { name: "Run as shadow" }).click({ trial: true });
  assert.doesNotMatch(await panel("Draft").innerText(), /after this draft was begun/);
  await discardTheDraft();
});

test("undo does not bring back a program that another deploy has replaced", async () => {
  const editor = page.getByRole("textbox", { name: "Program" });
  await deployElsewhere("later.rules", `// Later.\n${example("curtail.rules")}`);
  await see("// Later.", editor);
  await editor.press("ControlOrMeta+z");
  assert.ok((await editor.innerText()).startsWith("// Later."));
});

test("a program with Windows line ends makes no draft, and the editor follows the next deploy", async () => {
  const editor = page.getByRole("textbox", { name: "Program" });
  await deployElsewhere("windows.rules", `// Windows.\n${example("curtail.rules")}`.replaceAll("\n", "\r\n"));
  await see("// Windows.", editor);
  await deployElsewhere("last.rules", `// Last.\n${example("curtail.rules")}`);
  await see("// Last.", editor);
});

test("a rollback that lifts one tag must be accepted", async () => {
  const dialog = page.getByRole("dialog");
  await deployElsewhere(
    "tags.rules",
    `${example("curtail.rules")}fact tag(inverter) at inverter.\nlimit(I, 0) if tag(I).\n`,
  );
  await command("put", "tag", "inverter=f4i0");
  await seeInForce("tags.rules");
  await press("Roll back", row(1, panel("Deploys")));
  await see("tag inverter=f4i0 would lose its effect", dialog);
  assert.ok(await dialog.getByRole("button", { name: "Sign and save" }).isDisabled());
  await photograph(page, "shelving");
  await press("Cancel");
  await confirm("Roll back", row(1, panel("Deploys")));
  await seeInForce("curtail.rules");
  await follow("Facts");
  await confirm("Delete");
  await see("There are none.", panel("Facts in force"));
});

test("a timed row covers a lasting one, and both are shown and deleted one at a time", async () => {
  const shown = (pu) => panel("Facts in force").locator("tr", { hasText: `pu=${pu}` });
  await command("put", "ceiling", "feeder=f3", "pu=1.048");
  await page.getByPlaceholder("feeder", { exact: true }).fill("f3");
  await page.getByPlaceholder("number").fill("1.047");
  await page.getByLabel("Ends after").fill("5");
  assert.ok(await page.getByRole("button", { name: "Put" }).isDisabled());
  await page.getByLabel("Ends after").fill("5m");
  await page.getByLabel("Ends after").press("Enter");
  await see("pu=1.047 for 5 min", page.getByRole("dialog"));
  await press("Sign and save");
  await see("covered", shown("1.048"));
  await photograph(page, "layers");
  await confirm("Delete", shown("1.047"));
  await shown("1.047").waitFor({ state: "detached" });
  await shown("1.048").filter({ hasNotText: "covered" }).waitFor();
  await confirm("Delete");
  await see("There are none.", panel("Facts in force"));
});

test("a stop is given, confirmed by every inverter, named as the reason, and lifted", async () => {
  await follow("Overrides");
  await page.getByPlaceholder("Reason").fill("<b>an order</b>");
  await confirm("Stop");
  await see("is in force: <b>an order</b>");
  await see(/^(\d+) of \1 devices$/, panel("Overrides in force"));
  await see(/^as of /, panel("Overrides in force"));
  await photograph(page, "overrides");
  await page.evaluate(() => (location.hash = "#/grid/f1/f1i1"));
  await see("is held at 0 by an override");
  await see("keeps it at most 0: <b>an order</b>");
  assert.equal(await page.getByText(/set it to/).count(), 0);
  await draft("noted.rules", `${example("curtail.rules")}// Noted.\n`);
  await press("Deploy");
  await see("The stops and overrides in force bound them.");
  await press("Cancel");
  await discardTheDraft();
  await follow("Overrides (1)");
  await confirm("Lift");
  await see("There are none.", panel("Overrides in force"));
});

test("a lift ends its own row, and neither another stop nor one that is given while the lift is held up", async (t) => {
  const inForce = panel("Overrides in force");
  const rowOf = (reason) => inForce.getByRole("row").filter({ hasText: reason });
  for (const reason of ["a storm", "a flood"]) await command("stop", "--reason", reason);
  await page.route("**/local/changes", (route) => command("stop", "--reason", "a fire").then(() => route.continue()));
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await confirm("Lift", rowOf("a storm"));
  await rowOf("a storm").waitFor({ state: "detached" });
  const { overrides } = JSON.parse((await command("overrides", "--json")).stdout);
  assert.deepEqual(overrides.map((it) => it.reason).sort(), ["a fire", "a flood"]);
  await command("lift", "stop");
  await see("There are none.", inForce);
});

test("a stop that is sent again after its lift is not shown as in force", async () => {
  const loseTheAnswer = async (route) => {
    await route.fetch({ postData: { ...route.request().postDataJSON(), id: "lost" } });
    await route.fulfill({ json: { outcome: "unknown", id: "lost", reason: "no answer in time" } });
  };
  await page.route("**/local/changes", loseTheAnswer, { times: 1 });
  await page.route("**/v1/changes/lost", (route) => route.abort());
  await confirm("Stop");
  await see("no answer in time");
  await command("lift", "stop");
  await press("Send again");
  await see("has been lifted since, and is NOT in force");
});

test("an unknown outcome settles by itself, and a fact that has gone since is not simply called saved", async (t) => {
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  const change = { do: "put", relation: "exempt", row: { inverter: "f1i0" }, for_s: null };
  const receipt = page.getByRole("status");
  const put = async (id, meanwhile) => {
    const answer = async (route) => {
      assert.deepEqual(route.request().postDataJSON().change, change);
      await meanwhile(() => route.fetch({ postData: { change, id } }));
      await route.fulfill({ json: { outcome: "unknown", id, reason: "no answer in time" } });
    };
    await page.route("**/local/changes", answer, { times: 1 });
    await page.goto(`${demo.origin}/#/facts`);
    await panel("Put a fact").locator("select").selectOption("exempt");
    await page.getByLabel("inverter", { exact: true }).fill("f1i0");
    await confirm("Put");
  };
  await put("deleted", (send) => send().then(() => command("delete", "exempt", "inverter=f1i0")));
  await see(/deleted or replaced, and is NOT in force/, receipt);
  assert.match(await receipt.getAttribute("class"), /warning/);
  await press("Dismiss");
  await put("never-sent", () => {});
  await see("has NOT saved it so far", receipt);
  await command("put", "exempt", "inverter=f1i0", "--id", "never-sent");
  await see(/^Saved as revision/, receipt);
  await page.route("**/v1/reach/*", (route) => route.fulfill({ json: { out_of_reach: ["inverter/f1i0"] } }));
  await confirm("Delete", panel("Facts in force"));
  await see("NOT in force at these devices, which are out of reach: inverter/f1i0");
});

test("a refusal stays until it is dismissed, whatever is saved after it", async () => {
  const refuse = (route) => route.fulfill({ json: { outcome: "refused", reason: "not this time" } });
  await page.route("**/local/changes", refuse, { times: 1 });
  await page.goto(`${demo.origin}/#/overrides`);
  await confirm("Stop");
  await see("not this time");
  await confirm("Stop");
  await see("A stop by");
  await command("lift", "stop");
  assert.equal(await page.getByText("not this time").count(), 1);
});

test("a stop does not wait behind calls that hang on all of the browser's connections", async (t) => {
  let hung;
  const { host, port, hostname } = new URL(demo.origin);
  const proxy = createServer(({ method, url: path, headers }, response) => {
    if (method === "POST" && path === "/local/changes") return proxy.emit("change");
    if (hung) return hung.push(path);
    const pass = (answer) => answer.pipe(response.writeHead(answer.statusCode, answer.headers));
    request({ hostname, port, path, headers: { ...headers, host, origin: demo.origin } }, pass).end();
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const other = await browser.newPage();
  t.after(() => other.close().then(() => proxy.close().closeAllConnections()));
  const stored = await page.evaluate(() => ({ ...localStorage }));
  await other.addInitScript((stored) => Object.assign(localStorage, stored), stored);
  await other.goto(`http://127.0.0.1:${proxy.address().port}/#/overrides`);
  await press("Stop", other);
  await press("Cancel", other);
  hung = [];
  // As another window's or another change's would, these hang whatever the page gives up.
  await other.evaluate(() => [...Array(6)].forEach(() => void fetch("/v1/check", { method: "POST" }).catch(() => {})));
  for (let turn = 0; hung.length < 6; turn++) {
    assert.ok(turn < 100, `only ${hung.length} reads hang`);
    await other.evaluate((view) => (location.hash = view), turn % 2 ? "#/overrides" : "#/facts");
    await other.waitForTimeout(100);
  }
  await other.evaluate(() => (location.hash = "#/overrides"));
  const sent = once(proxy, "change", { signal: AbortSignal.timeout(20_000) });
  await press("Stop", other);
  await Promise.all([press("Sign and save", other), sent]);
});

test("the stop can be given though the keepers know of no program", async (t) => {
  await page.route("**/v1/status*", async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), program: null } });
  });
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.goto(`${demo.origin}/#/facts`);
  await see("Nothing is deployed yet");
  await page.goto(`${demo.origin}/#/overrides`);
  await see("Stop every inverter");
});

test("the history has a stop that waits for its revision", async (t) => {
  const stop = { revision: 1, previous: 0, unix_s: 1, operator: "ann", what: "stop (a fire)" };
  const json = { records: [{ ...stop, what: "deploy first.rules" }], unnumbered: [stop] };
  await page.route("**/v1/history*", (route) => route.fulfill({ json }));
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.goto(`${demo.origin}/#/facts`);
  for (const what of ["stop (a fire)", "deploy first.rules"]) await see(what, panel("History"));
});

test("the key Enter in an alarm's note acknowledges nothing", async (t) => {
  const alarm = (id) => ({ id, key: [`a${id}`], priority: "high", message: "It is.", raised_ms: 1, times: 1 });
  await page.route("**/historian/alarms", (route) => route.fulfill({ json: { alarms: [1, 2].map(alarm) } }));
  await page.route("**/historian/acknowledge", (route) => route.fulfill({ json: {} }));
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.goto(`${demo.origin}/#/alarms`);
  await row("a2").waitFor();
  const first = page.waitForRequest("**/historian/acknowledge");
  await page.getByPlaceholder("Note for the log").press("Enter");
  await press("Acknowledge", row("a2"));
  assert.deepEqual((await first).postDataJSON().ids, [2]);
});

test("a draft is checked again after a failure, and is not replaced unasked", async () => {
  await deployElsewhere("again.rules", `${example("curtail.rules")}// Again.\n`);
  await follow("Program");
  await see("The compiler accepts it.");
  await page.route("**/v1/check", (route) => route.fulfill({ status: 502, json: { reason: "no keeper answers" } }));
  await draft("mine.rules", `${example("curtail.rules")}// Mine.\n`);
  await see("no keeper answers", page.getByRole("log"));
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await see("The compiler accepts it.");
  const declined = page.waitForEvent("dialog").then((question) => question.dismiss());
  await panel("Deploys").getByRole("button", { name: "Open as draft" }).first().click();
  await declined;
  await Promise.all([page.waitForEvent("dialog").then((question) => question.dismiss()), press("Discard draft")]);
  assert.equal(await page.getByLabel("Name").inputValue(), "mine.rules");
  await discardTheDraft();
});

test("a draft ends when it is deployed with rules added for an output that it leaves", async () => {
  const spare = "output spare(inverter; kw: number) at inverter.\nfailsafe spare(I, 0) if inverter(I, _, _).\n";
  await deployElsewhere("spare.rules", `${example("curtail.rules")}${spare}spare(I, 1) if power(I, _, _).\n`);
  await seeInForce("spare.rules");
  await page.reload();
  await draft("left.rules", example("curtail.rules"));
  await confirm("Deploy", page, "spare=0");
  await seeInForce("left.rules");
  await panel("Program in force").waitFor();
});

test("an open account keeps the limit of its own moment", async (t) => {
  const rule = { rule: { line: 1, text: "limit." }, value: 1, variables: [] };
  const voltage = { input: "voltage", device: "f1b1", site: "p1", values: [{ name: "pu", value: 1.045 }], age_ms: 1 };
  const account = { output: "limit", setpoint: { value: 1, source: "rule" }, readings: [voltage], missing: [] };
  const outputs = [{ ...account, reason: { kind: "rule", winner: rule, others: [] } }];
  const { revision } = JSON.parse((await command("facts", "--json")).stdout);
  await page.route("**/v1/why/*", (route) => route.fulfill({ json: { revision, outputs } }));
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.goto(`${demo.origin}/#/grid/f1/f1i0`);
  const why = panel("Why f1i0?");
  await see("close to its limit of 1.05.", why);
  await command("put", "ceiling", "feeder=f1", "pu=1.03");
  await see("Changes have been saved since", why);
  await panel("Trends").getByText("1.030").first().waitFor();
  await see("close to its limit of 1.05.", why);
  // The keepers' facts are newer than this answer, so they say nothing of it.
  await press("Ask again", why);
  await see("by the rule on line 1.", why);
  await command("delete", "ceiling", "feeder=f1");
});

test("an account says what its gateway holds back, and which claim has won", async (t) => {
  await page.route("**/v1/why/*", async (route) => {
    const { outputs, ...why } = await (await route.fetch()).json();
    const held_back = {
      command: { kind: "set", values: [{ name: "kw", value: 6 }] },
      revision: 9,
      because: "it waits",
    };
    const claim = { value: 2, failsafe: 1.5, left_ms: 800, revision: 8, source: "p1" };
    await route.fulfill({
      json: { ...why, outputs: [{ ...outputs[0], reason: { kind: "held_back" }, held_back, claim }] },
    });
  });
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.goto(`${demo.origin}/#/grid/f2/f2i1`);
  await see("f2i1 is out of the rules' control, because it waits.");
  await see("Held back: kw 6, of revision 9, because it waits.");
  await see("revision 8's, from p1: 2 for 800 ms more, and then 1.5.");
});

test("the event log has pages, down to its first event", async (t) => {
  const event = (_, at) => ({ number: at + 1, id: at + 1, time_ms: 1, event: "raised", key: ["x"], message: "It is." });
  await page.route("**/historian/events*", (route) => {
    const { last, before = Infinity } = Object.fromEntries(new URL(route.request().url()).searchParams);
    const all = Array.from({ length: 250 }, event);
    route.fulfill({ json: all.filter(({ number }) => number < before).slice(-last) });
  });
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.goto(`${demo.origin}/#/alarms`);
  const log = panel("Event log");
  for (const [newest, oldest] of [
    [250, 151],
    [150, 51],
  ]) {
    await Promise.all([row(newest, log).waitFor(), row(oldest, log).waitFor()]);
    await press("Older", log);
  }
  await Promise.all([row(50, log).waitFor(), row(1, log).waitFor()]);
  assert.ok(await log.getByRole("button", { name: "Older" }).isDisabled());
  await press("Newer", log);
  await row(150, log).waitFor();
});

test("a broken address says so, search minds no letter case, and no column is cut off at 1,280 pixels", async (t) => {
  await page.setViewportSize({ width: 1280, height: 800 });
  t.after(() => page.setViewportSize({ width: 1440, height: 900 }));
  await page.goto(`${demo.origin}/#/grid/f1%2`);
  await follow("Go to the grid");
  await page.goto(`${demo.origin}/#/grid/f1/f1i0/2027-01-05T1`);
  await follow("Go to the grid");
  await page.getByRole("searchbox").fill("F2I3");
  await page.getByRole("searchbox").press("Enter");
  await panel("Why f2i3?").waitFor();
  const lastTables = {
    "grid/f2": "Inverters",
    grid: "Worst first",
    controllers: "Sites",
    program: "Deploys",
    facts: "History",
  };
  for (const [path, name] of Object.entries(lastTables)) {
    await page.goto(`${demo.origin}/#/${path}`);
    await panel(name).locator("tbody tr").first().waitFor();
    await photograph(page, `narrow-${path.replace("/", "-")}`);
    const hidden = await page.locator(".rows").evaluateAll((all) => all.map((it) => it.scrollWidth - it.clientWidth));
    assert.equal(Math.max(...hidden), 0, path);
  }
});

test("every alarm can be acknowledged at 1,280 pixels, and a phone has every tab and Deploy on its screen", async (t) => {
  const message = "Inverter f1i0 on feeder f1 ignores its setpoint: it produces 4.00 kW under a limit of 1.00.";
  const alarm = {
    id: 1,
    key: ["a"],
    priority: "high",
    message,
    feeder: "f1",
    raised_ms: 1,
    times: 12,
    is_unseen: true,
  };
  await page.route("**/historian/alarms", (route) => route.fulfill({ json: { alarms: [alarm] } }));
  t.after(() =>
    Promise.all([page.unrouteAll({ behavior: "ignoreErrors" }), page.setViewportSize({ width: 1440, height: 900 })]),
  );
  const isInSight = (locator) =>
    locator.evaluate(
      (it) => it.getBoundingClientRect().right <= (it.closest(".panel") ?? document.body).getBoundingClientRect().right,
    );
  await page.setViewportSize({ width: 1280, height: 800 });
  await page.goto(`${demo.origin}/#/grid/f1/f1i0`);
  assert.ok(await isInSight(page.getByRole("button", { name: "Acknowledge" })));
  await photograph(page, "narrow-alarm");
  await page.setViewportSize({ width: 390, height: 800 });
  for (const [path, name] of Object.entries({ overrides: "Stop", program: "Deploy", alarms: "Acknowledge" })) {
    await page.goto(`${demo.origin}/#/${path}`);
    const button = page.getByRole("button", { name, exact: true });
    await button.waitFor();
    await photograph(page, `phone-${path}`);
    assert.ok((await isInSight(button)) && (await isInSight(page.getByRole("link", { name: "Overrides" }))), path);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390, path);
  }
});

test("the year of a past time can be typed again, and nothing is shown as -0", async (t) => {
  const json = {
    summary: "It was.",
    is_gap: false,
    measured: [{ time: 0, seconds: 60, energy_kwh: -1e-9 }],
    setpoints: [],
  };
  await page.route("**/historian/why/*", (route) => route.fulfill({ json }));
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.goto(`${demo.origin}/#/grid/f1/f1i0/2026-03-15T12:00:00.000Z`);
  assert.equal(await page.getByRole("group", { name: "Produced" }).locator("b").innerText(), "0.0");
  const field = page.getByLabel("Past time");
  await field.click({ position: { x: 10, y: 10 } });
  for (const key of ["Tab", "Tab", ..."2025"]) await page.keyboard.press(key, { delay: 150 });
  assert.match(await field.inputValue(), /^2025-03-1/);
  await page.waitForURL(/2025-03-15T12/);
});

test("a viewer can look, and the keepers refuse the viewer's changes", async (t) => {
  const served = await serve("console", "--no-open", "--profile", join(folder, "village/operators/view.toml"));
  t.after(served.stop);
  const viewer = await visit(browser, served.link, errors);
  await follow("Program", viewer);
  assert.ok(await row(1, viewer).getByRole("button", { name: "Roll back" }).isDisabled());
  assert.equal(await viewer.getByText("Bring out the sun").count(), 0);

  const token = await viewer.evaluate(() => localStorage.getItem("poletop session"));
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const post = (path, body) => fetch(served.origin + path, { method: "POST", headers, body: JSON.stringify(body) });
  const outcome = await (await post("/local/changes", { change: { do: "rollback" } })).json();
  assert.equal(outcome.outcome, "refused");
  assert.match(outcome.reason, /has the role view/);
  assert.equal((await post("/local/demo", { do: "sun" })).status, 404);

  await press("Log out", viewer);
  await see("You are logged out.", viewer);
  assert.equal((await fetch(`${served.origin}/v1/status`, { headers })).status, 401);
  await viewer.close();
});

test("Lakeshore's 520 feeders can be searched, and its largest is drawn whole", async (t) => {
  const { model, devices } = lakeshore(join(folder, "lakeshore"), "f300");
  await pretend(t, model, devices);
  await follow("Grid");
  await see("of 520 feeders");
  assert.equal(await page.locator(".tile").count(), 520);
  assert.match(await panel("Worst first").locator("tbody tr").first().innerText(), /^f300\s+over limit/);
  await photograph(page, "lakeshore");
  await page.getByRole("searchbox").fill("f519");
  await row("f519").waitFor();
  await page.getByRole("searchbox").fill("f7i3");
  assert.equal(await page.getByRole("link", { name: "f7i3 is on feeder f7" }).getAttribute("href"), "#/grid/f7/f7i3");
  await page.getByTitle(/^f1: curtailing, 30% withheld/).click();
  await see("of 800 inverters");
  const marks = await page
    .locator(".diagram .inverter")
    .evaluateAll((all) => all.map((it) => it.getBoundingClientRect()));
  assert.equal(new Set(marks.map(({ x, y }) => `${x} ${y}`)).size, 800);
  await photograph(page, "lakeshore-feeder");
});

test("a feeder of thousands of buses is drawn as stretches, with every inverter and the one bus that is over", async (t) => {
  const numbers = Array.from({ length: 3000 }, (_, at) => at);
  const table = (name, columns, rows) => ({ name, columns, rows });
  const tables = [
    table("feeder", ["id", "controller"], [["f1", "s1a"]]),
    table(
      "bus",
      ["id", "feeder", "controller"],
      numbers.map((at) => [`b${at}`, "f1", "p1"]),
    ),
    table(
      "line",
      ["to_bus", "from_bus"],
      numbers.slice(1).map((at) => [`b${at}`, `b${at % 12 ? at - 1 : at - 12}`]),
    ),
    table(
      "inverter",
      ["id", "bus"],
      numbers.slice(0, 600).map((at) => [`i${at}`, `b${5 * at}`]),
    ),
  ];
  const voltage = table(
    "voltage",
    ["bus", "pu"],
    numbers.map((at) => [`b${at}`, at === 1234 ? 1.061 : 1.02]),
  );
  const devices = { readings: [voltage], setpoints: [], freshness: { oldest_ms: 1, unheard: [], refresh_ms: 2000 } };
  await pretend(t, { tables }, devices);
  await page.reload();
  await see("Its 3,000 buses are drawn as");
  assert.ok((await page.locator(".diagram .bus").count()) <= 101);
  assert.equal(await page.locator(".diagram .inverter").count(), 600);
  assert.deepEqual(await page.locator(".diagram text.over").allTextContents(), ["1.061"]);
  await see("pu at b1234");
});

test("a feeder's figures join the keepers' sums to the devices that they itemize", async (t) => {
  const table = (name, columns, ...rows) => ({ name, columns, rows });
  const sums = {
    lowest_pu: [0.99, "b1"],
    highest_pu: [1.02, "b2"],
    output_kw: 30,
    allowed_kw: 35,
    curtailed: 2,
    withheld_kw: 5,
  };
  const itemized = { bus: [{ id: "b0" }, { id: "dark" }], inverter: [{ id: "i0", rated_kw: 10 }] };
  await pretend(
    t,
    { tables: [] },
    {
      feeders: [{ id: "f1", controller: "s1a", inverters: 9, rated_kw: 50, sums, itemized }],
      readings: [table("voltage", ["bus", "pu"], ["b0", 1.04]), table("power", ["inverter", "kw"], ["i0", 4])],
      setpoints: [table("limit", ["inverter", "kw", "source"], ["i0", 5, "rule"])],
      freshness: { oldest_ms: 1, unheard: [], refresh_ms: 2000 },
    },
  );
  await follow("Grid");
  await page.reload();
  await page.getByTitle("f1: partly unheard, 20% withheld").waitFor();
  const labels = ["Lowest voltage", "Highest voltage", "Solar output", "Curtailed", "In doubt"];
  assert.deepEqual(await Promise.all(labels.map((label) => figure(label))), [0.99, 1.04, 34, 3, 1]);
  await see("of 9 inverters");
  assert.equal(await row("f1").getByText(/^9$/).count(), 1);
});

test("a feeder at 0.88 pu is not normal", async (t) => {
  const table = (name, columns, ...rows) => ({ name, columns, rows });
  const buses = table("bus", ["id", "feeder", "controller"], ["b0", "f1", "p1"], ["b1", "f1", "p1"]);
  const tables = [table("feeder", ["id", "controller"], ["f1", "s1a"]), buses];
  const readings = [table("voltage", ["bus", "pu"], ["b0", 1.01], ["b1", 0.88])];
  await pretend(t, { tables }, { readings, setpoints: [], freshness: { oldest_ms: 1, unheard: [], refresh_ms: 2000 } });
  await follow("Grid");
  await page.reload();
  await see("low voltage", row("f1"));
  assert.equal(await figure("Lowest voltage"), 0.88);
  await follow("f1", row("f1"));
  await see("0.880", page.locator(".diagram text.under").locator(".."));
});

test("an inverter whose power or limit is not known puts its feeder's figures in doubt", async (t) => {
  const table = (name, columns, ...rows) => ({ name, columns, rows });
  const each = (row) => ["f1", "f2", "f3"].map(row);
  const tables = [
    table("feeder", ["id", "controller"], ...each((feeder) => [feeder, "s1a"])),
    table("bus", ["id", "feeder", "controller"], ...each((feeder) => [`${feeder}b`, feeder, "p1"])),
    table("inverter", ["id", "bus", "rated_kw"], ...each((feeder) => [`${feeder}i`, `${feeder}b`, "5"])),
  ];
  const readings = [
    table("voltage", ["bus", "pu"], ...each((feeder) => [`${feeder}b`, 1.01])),
    table("power", ["inverter", "kw"], ["f2i", 4], ["f3i", 4]),
  ];
  const setpoints = [
    table("limit", ["inverter", "kw", "source"], ["f1i", 5, "rule"], ["f2i", "", "hold"], ["f3i", 5, "rule"]),
  ];
  await pretend(t, { tables }, { readings, setpoints, freshness: { oldest_ms: 1, unheard: [], refresh_ms: 2000 } });
  await follow("Grid");
  await page.reload();
  await row("f3").filter({ hasText: "normal", hasNotText: "in doubt" }).waitFor();
  for (const feeder of ["f1", "f2"]) assert.match(await row(feeder).innerText(), /partly unheard\s+in doubt/);
  assert.equal(await figure("In doubt"), 2);
  await follow("f1", row("f1"));
  await see("some live points cover only a part of the feeder", panel("Trends"));
});

test("inverters that are not heard are not counted as in fail-safe", async (t) => {
  const table = (name, columns, ...rows) => ({ name, columns, rows });
  const tables = [
    table("feeder", ["id", "controller"], ["f1", "s1a"]),
    table("bus", ["id", "feeder", "controller"], ["b0", "f1", "p1"]),
    table("inverter", ["id", "bus", "rated_kw"], ["i0", "b0", "5"]),
  ];
  const readings = [table("voltage", ["bus", "pu"])];
  const setpoints = [table("limit", ["inverter", "kw", "source"], ["i0", 1.5, "presumed"])];
  await pretend(
    t,
    { tables },
    { readings, setpoints, freshness: { oldest_ms: null, unheard: ["p1"], refresh_ms: 2000 } },
  );
  await follow("Grid");
  await page.reload();
  await see(/^unheard$/, row("f1"));
  for (const name of ["In fail-safe", "Curtailed"]) await see(/^–$/, page.getByRole("group", { name }));
  assert.doesNotMatch(await row("f1").innerText(), /fail-safe|\b70\b/);
  await photograph(page, "unheard");
});

test("an inverter is not given the state of a capacitor that has its id", async (t) => {
  const table = (name, columns, ...rows) => ({ name, columns, rows });
  const tables = [
    table("feeder", ["id", "controller"], ["f1", "s1a"]),
    table("bus", ["id", "feeder", "controller"], ["b0", "f1", "p1"]),
    table("inverter", ["id", "bus", "rated_kw"], ["1", "b0", "5"]),
  ];
  const readings = [table("voltage", ["bus", "pu"], ["b0", 1])];
  const setpoints = [
    table("limit", ["inverter", "kw", "source"], ["1", 5, "rule"]),
    table("steps", ["capacitor", "n", "source"], ["1", 0, "failsafe"]),
  ];
  const freshness = { oldest_ms: 0, unheard: [], refresh_ms: 2000 };
  await pretend(
    t,
    { tables },
    { readings, setpoints, device_tables: { limit: "inverter", steps: "capacitor" }, freshness },
  );
  await follow("Grid");
  await page.reload();
  await see(/^normal$/, row("f1"));
});

test("inverters that are not heard are not counted as free", async (t) => {
  const table = (name, columns, ...rows) => ({ name, columns, rows });
  const tables = [
    table("feeder", ["id", "controller"], ["f1", "s1a"]),
    table("bus", ["id", "feeder", "controller"], ["b0", "f1", "p1"]),
    table("inverter", ["id", "bus", "rated_kw"], ["i0", "b0", "5"], ["i1", "b0", "5"]),
  ];
  const setpoints = [table("limit", ["inverter", "kw", "source"], ["i0", 0, "presumed"], ["i1", 0, "override"])];
  const freshness = { oldest_ms: null, unheard: [], refresh_ms: 2000 };
  await pretend(t, { tables }, { readings: [table("voltage", ["bus", "pu"])], setpoints, freshness });
  await page.reload();
  await see(/^100$/, row("f1"));
});

async function killAPoleAndTheLeader() {
  await follow("Controllers");
  const leader = await page.locator(".title .tag", { hasText: "leader" }).locator("b").innerText();
  for (const name of ["p1", leader]) {
    await see(/^home$/, row(name));
    await press("Kill for 20 s", row(name));
    await row(name).filter({ hasText: "rehomed" }).filter({ hasText: "silent" }).waitFor();
    assert.notEqual(await row(name).locator("td").nth(3).innerText(), name);
  }
}

test("a killed controller's site is rehomed, though it led the keepers", async () => {
  await killAPoleAndTheLeader();
  await photograph(page, "controllers");
});

test("and so it is on quick links", async () => {
  await page.close();
  await demo.stop();
  demo = await live("village-quick");
  page = await visit(browser, demo.link, errors);
  await seeInForce("curtail.rules");
  await killAPoleAndTheLeader();
});

test("a silent gateway puts its feeder's figures in doubt", async () => {
  await page.close();
  await demo.stop();
  demo = await live("village-cut");
  page = await visit(browser, demo.link, errors);
  await see("in doubt", row("f2"));
  await row("f4").filter({ hasText: "normal", hasNotText: "in doubt" }).waitFor();
  await follow("f2", row("f2"));
  await see("presumed fail-safe", panel("Inverters"));
  await see("these figures cover only the rest", page.getByRole("group", { name: "In doubt" }));
  await photograph(page, "in-doubt");
});

test("a keeper that is cut off is shown as such", async (t) => {
  const [head, ...keepers] = readFileSync(join(folder, "village-cut/operators/view.toml"), "utf8").split("[[keeper]]");
  const profile = join(folder, "only-s1c.toml");
  writeFileSync(profile, `${head}[[keeper]]${keepers.find((it) => it.includes('"s1c"'))}`, { mode: 0o600 });
  const served = await serve("console", "--no-open", "--profile", profile);
  t.after(served.stop);
  const viewer = await visit(browser, served.link, errors);
  await see(/^Nothing here is up to date: s1c is .* may lack the newest program and facts/, viewer);
  await see(/^Not up to date: s1c is /, viewer);
  await viewer.locator(".answer.outdated").first().waitFor();
  await photograph(viewer, "cut-off");
  await viewer.close();
});

test("with no keeper at all, a reload still gives the page, which says so", async (t) => {
  const served = await serve("console", "--no-open", "--profile", join(folder, "village-cut/operators/view.toml"));
  t.after(served.stop);
  const viewer = await visit(browser, served.link, errors);
  await viewer.getByTestId("in-force").waitFor();
  await page.close();
  await demo.stop();
  await viewer.reload();
  await see("Nothing here is up to date", viewer);
  await photograph(viewer, "no-keeper");
  await viewer.close();
});
