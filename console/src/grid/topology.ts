// The grid model as feeders, buses and inverters. A model may lack any of those files.

import type { Cell, Facts, GridModel, Table } from "../api/types";

/** The top of ANSI C84.1 range A, for a feeder with no `ceiling` fact. */
const USUAL_CEILING_PU = 1.05;

/** For an answer that does not say. */
export const USUAL_INVERTER_TABLES = ["inverter"];

/** One that the model puts on no bus counts as a bus of its own. */
export type Device = { id: string; bus: string };
export type Inverter = Device & { ratedKw?: number };
export type Bus = {
  id: string;
  controller: string;
  upstream?: string;
  at?: { x: number; y: number };
  inverters: Inverter[];
};
export type Feeder = {
  id: string;
  controller: string;
  baseKv?: string;
  buses: Bus[];
  inverters: Inverter[];
  /** By table, with the buses and inverters too. */
  devices: Record<string, Device[] | undefined>;
};
export type Ceilings = (feeder: string) => number;

export function feedersOf(model: GridModel): Map<string, Feeder> {
  const file = (name: string) => records<string>(model.tables.find((table) => table.name === name));
  const feeders = new Map<string, Feeder>();
  for (const { id, controller, base_kv } of file("feeder")) {
    feeders.set(id, { id, controller, baseKv: base_kv, buses: [], inverters: [], devices: {} });
  }
  const upstream = new Map(file("line").map((line) => [line.to_bus, line.from_bus]));
  const buses = new Map<string, Bus>();
  for (const { id, feeder, controller, x, y } of file("bus")) {
    const at = x && y && isFinite(+x + +y) ? { x: +x, y: +y } : undefined;
    buses.set(id, { id, controller, upstream: upstream.get(id), at, inverters: [] });
    feeders.get(feeder)?.buses.push(buses.get(id)!);
  }
  const feederOf = new Map(file("bus").map((bus) => [bus.id, bus.feeder]));
  for (const table of model.tables.filter(({ columns }) => columns.includes("id"))) {
    const hasInverters = (model.inverter_tables ?? USUAL_INVERTER_TABLES).includes(table.name);
    for (const row of records<string>(table)) {
      const device = { id: row.id, bus: row.bus || row.id, ratedKw: row.rated_kw ? Number(row.rated_kw) : undefined };
      const feeder = feeders.get(row.feeder || feederOf.get(row.bus)!);
      if (!feeder) continue;
      (feeder.devices[table.name] ??= []).push(device);
      if (hasInverters) [feeder, buses.get(row.bus)].forEach((it) => it?.inverters.push(device));
    }
  }
  return feeders;
}

export function ceilingsOf(facts: Facts | undefined): Ceilings {
  const rows = facts?.facts.filter((fact) => fact.relation === "ceiling" && fact.in_use) ?? [];
  const ceilings = new Map(rows.map(({ row }) => [row.feeder, Number(row.pu)]));
  return (feeder) => ceilings.get(feeder) || USUAL_CEILING_PU;
}

/** With an inverter, the page opens on its "why", now or at a past time. */
export function feederLink(feeder: string, inverter?: string, atMs?: number) {
  const at = inverter && atMs ? new Date(atMs).toISOString() : [];
  return `#/grid/${[feeder, inverter ?? [], at].flat().map(encodeURIComponent).join("/")}`;
}

function records<T extends Cell>(table: Table | undefined): Record<string, T>[] {
  return table?.rows.map((row) => Object.fromEntries(table.columns.map((name, at) => [name, row[at] as T]))) ?? [];
}
