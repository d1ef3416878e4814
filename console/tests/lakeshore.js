// Lakeshore is too large to run in a test. This is its real model, with made-up readings in the API's shape.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { POLETOP } from "./rig.js";

/** Only `overFeeder` is over its limit. Every seventh feeder is curtailing. */
export function lakeshore(folder, overFeeder) {
  execFileSync(POLETOP, ["generate", "lakeshore", "--seed", "7", "--out", folder], { stdio: "ignore" });
  const [feeders, buses, lines, inverters] = ["feeder", "bus", "line", "inverter"].map((name) => {
    const text = readFileSync(join(folder, `${name}.csv`), "utf8");
    const [columns, ...rows] = text
      .trim()
      .split("\n")
      .map((line) => line.split(","));
    return { name, columns, rows };
  });
  const curtails = (id) => parseInt(id.slice(1)) % 7 === 1;
  const pu = ([id, feeder], at) => (feeder === overFeeder ? 1.056 : curtails(id) ? 1.047 : 1.03) - (at % 9) / 1000;
  const kw = ([id, , ratedKw]) => ratedKw * (curtails(id) ? 0.7 : 1);
  const live = (name, columns, { rows }, of, last) => ({
    name,
    columns,
    rows: rows.map((row, at) => [row[0], of(row, at), last]),
  });
  const devices = {
    readings: [
      live("voltage", ["bus", "pu", "age_ms"], buses, pu, 150),
      live("power", ["inverter", "kw", "age_ms"], inverters, kw, 150),
    ],
    setpoints: [live("limit", ["inverter", "kw", "source"], inverters, kw, "rule")],
    freshness: { oldest_ms: 150, unheard: [], refresh_ms: 2000 },
  };
  return { model: { tables: [feeders, buses, lines, inverters] }, devices };
}

/** The feeders of a model, as the keepers list them when they have summed nothing. */
export function itemize({ tables }) {
  const file = (name) => {
    const { columns, rows = [] } = tables.find((table) => table.name === name) ?? {};
    return rows.map((row) => Object.fromEntries(columns.map((column, at) => [column, row[at]])));
  };
  const empty = ({ id, controller = "" }) => [id, { id, controller, itemized: { bus: [], inverter: [] } }];
  const feeders = new Map(file("feeder").map(empty));
  const lists = new Map(file("bus").map(({ id, feeder }) => [id, feeders.get(feeder).itemized]));
  for (const [id, list] of lists) list.bus.push({ id });
  for (const { id, bus, rated_kw } of file("inverter"))
    lists.get(bus).inverter.push({ id, rated_kw: rated_kw && +rated_kw });
  return [...feeders.values()];
}
