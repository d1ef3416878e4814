// Three keepers and one gateway, whose equipment the test plays. Its devices are homes, and its program has names of its own.

import { execFile, spawn } from "node:child_process";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { once } from "node:events";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { POLETOP } from "./rig.js";

export const KEEPERS = ["s1", "s2", "s3"];
const PROGRAM = `table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table home(id; bus, rated_kw: number) at bus.
table meter(id; bus) at bus.
input volts(home; pu: number) at home as voltage.
input sun(home; kw: number) at home as power.
input power(meter; kw: number) at meter.
output export(home; kw: number) at home take min as limit.
failsafe export(H, 1) if home(H, _, _).
export(H, 4) if home(H, B, _), volts(H, _), sun(H, _), meter(M, B), power(M, _).
`;

/** `answers` gives each home's answer to a write: `seen`, `acknowledged`, `contradicted`, or `sent` for none. It may be changed. */
export async function homes(answers) {
  const folder = mkdtempSync(join(tmpdir(), "poletop-homes-"));
  // Each address of 127/8 is this machine's, so no other test has these ports.
  const host = `127.${[0, 0, 0].map(() => 1 + Math.floor(250 * Math.random())).join(".")}`;
  const files = {
    controller: ["id,substation,kind,address", ...KEEPERS.map((it, at) => `${it},a,substation,${host}:${7400 + at}`)],
    feeder: ["id,controller", "f1,s1"],
    bus: ["id,feeder,controller", "head,f1,s1", "b1,f1,s1"],
    line: ["from_bus,to_bus", "head,b1"],
    home: ["id,bus,rated_kw", ...Object.keys(answers).map((id) => `${id},b1,5`)],
    meter: ["id,bus", "h1,b1"],
  };
  mkdirSync(join(folder, "grid"));
  for (const [name, lines] of Object.entries(files)) writeFileSync(join(folder, `grid/${name}.csv`), lines.join("\n"));
  writeFileSync(join(folder, "homes.rules"), PROGRAM);
  const profile = join(folder, "cluster/operators/administer.toml");
  const options = { cwd: folder, env: { ...process.env, POLETOP_PROFILE: profile } };
  const command = (...words) => promisify(execFile)(POLETOP, words, options);
  const start = (...words) => spawn(POLETOP, words, { ...options, stdio: "ignore" });
  await command("init", "grid", "--out", "cluster");
  const keepers = Object.fromEntries(KEEPERS.map((it) => [it, start("node", `cluster/controllers/${it}/node.toml`)]));
  const all = [...Object.values(keepers), start("gateway", "cluster/gateways/bus/b1/gateway.toml")];
  const stop = async () => {
    await Promise.all(all.map((it) => it.kill("SIGKILL") && once(it, "exit")));
    rmSync(folder, { recursive: true });
  };
  try {
    await command("deploy", "homes.rules", "--grid", "cluster/grid", "--timeout", "60s");
    await play(join(folder, "cluster/gateways/bus/b1/data/equipment.sock"), answers);
  } catch (error) {
    throw (await stop(), error);
  }
  const write = (name, text) => writeFileSync(join(folder, name), text);
  return { command, write, keepers, profile, stop };
}

async function play(path, answers) {
  const socket = connect(path).on("error", () => {});
  await once(socket, "connect");
  const send = (line) => socket.write(`${JSON.stringify(line)}\n`);
  const limits = new Map();
  const report = (device, value) => {
    const answer = answers[device.split("/")[1]];
    const held = answer === "acknowledged" ? undefined : value;
    if (answer !== "sent") send({ type: "status", device, output: "limit", status: "written", value: held });
  };
  const lines = createInterface(socket).on("error", () => {});
  const clock = { now: JSON.parse(...(await once(lines, "line"))).now, heardMs: performance.now() };
  lines.on("line", (text) => {
    const { type, device, value } = JSON.parse(text);
    if (type === "write") limits.set(device, value);
  });
  send({ type: "offer", devices: [...Object.keys(answers).map((id) => `home/${id}`), "meter/h1"] });
  const measure = async () => {
    for (; !socket.destroyed; await sleep(200)) {
      const taken = clock.now + (performance.now() - clock.heardMs) / 1000;
      const readings = Object.entries(answers).flatMap(([id, answer]) => {
        const [device, kw] = [`home/${id}`, answer === "contradicted" ? 2 : Math.min(2, limits.get(`home/${id}`) ?? 2)];
        return [
          { device, input: "voltage", values: { pu: id === "h2" ? 1.04 : 1.01 } },
          { device, input: "power", values: { kw } },
        ];
      });
      send({
        type: "readings",
        taken,
        readings: [...readings, { device: "meter/h1", input: "power", values: { kw: 500 } }],
      });
      limits.forEach((value, device) => report(device, value));
    }
  };
  measure();
}
