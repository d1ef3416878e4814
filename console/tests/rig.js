// A real cluster, and a real browser.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

export const ROOT = resolve(import.meta.dirname, "../..");
const TARGET = resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target");
export const POLETOP = join(TARGET, "debug/poletop");
const PATIENCE_MS = 45_000;

/** Runs a poletop command that serves a console, and resolves once it has printed a login link. */
export function serve(...args) {
  const child = spawn(POLETOP, args, { stdio: ["ignore", "ignore", "pipe"] });
  const ended = once(child, "exit");
  const said = [];
  const stop = () => (child.kill("SIGINT"), ended);
  return new Promise((resolve, reject) => {
    createInterface(child.stderr).on("line", (line) => {
      said.push(line);
      const link = line.match(/http:\S+#login=\w+/)?.[0];
      if (link) resolve({ link, origin: new URL(link).origin, stop });
    });
    ended.then(() => reject(new Error(`poletop ${args[0]} ended:\n${said.join("\n")}`)), reject);
  });
}

export function launch() {
  const executablePath = process.env.CHROMIUM;
  if (!executablePath) throw new Error("set CHROMIUM to the browser's path, or run scripts/test-console");
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** A page in a browser profile of its own. Its uncaught errors, and whatever its security policy blocks, are added to `errors`. */
export async function visit(browser, url, errors) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => errors.push(error));
  page.on("console", (line) => line.text().includes("Content Security Policy") && errors.push(line.text()));
  await page.goto(url);
  return page;
}

/** For people to look at. Nothing compares them. */
export function photograph(page, name) {
  return page.screenshot({ path: join(TARGET, "screenshots", `${name}.png`) });
}
