// What the console makes of readings and setpoints. It knows the `voltage` of any device, and the `power` and `limit` of
// inverters, as docs/names.md gives them. It leaves out what a program does not have.

import type { Devices, Freshness, Source, SummedFeeder, Table } from "../api/types";
import type { Tone } from "../parts/basics";
import { type Feeder, type Inverter, USUAL_INVERTER_TABLES } from "./topology";

const ROUNDING_KW = 0.005;
/** The bottom of ANSI C84.1 range A. */
export const FLOOR_PU = 0.95;

export type Output = { name: string; unit: string; values: Map<string, number>; sources: Map<string, Source> };
/** Of the devices of one table. Of several phases `pu` is the highest. */
type Voltages = { table: string; pu: Map<string, number>; lowestPu?: Map<string, number> };
export type Live = {
  voltages: Voltages[];
  inverterTables: string[];
  kw?: Map<string, number>;
  limitKw?: Map<string, number>;
  outputs: Output[];
  freshness: Freshness;
};
/** With one feeder's voltages by bus, if the program reads any. */
export type FeederLive = Live & {
  pu?: Map<string, number>;
  lowestPu?: Map<string, number>;
  /** The bus of each sensor that is not heard. */
  silent: string[];
};
export type State = { word: string; tone?: Tone };

export type Summary = {
  feeder: Feeder;
  /** Counting those that the keepers have summed, which `feeder` then lacks. */
  inverters: number;
  ceilingPu: number;
  highestPu?: number;
  highestBus?: string;
  lowestPu?: number;
  lowestBus?: string;
  outputKw?: number;
  allowedKw?: number;
  ratedKw?: number;
  /** Of the rating of its inverters whose limits are known, how much those withhold, from 0 to 1. */
  withheld: number;
  /** The rating of the others. */
  unknownKw: number;
  curtailed: number;
  failsafes: number;
  /** The inverters whose setpoints are known. The two counts above are of those alone. */
  known: number;
  /** Sensors with no voltage, and inverters that are missing from a sum. With any, the other figures are in doubt. */
  unheard: number;
};

export function liveOf({ readings, setpoints, device_tables, known_as, inverter_tables, freshness }: Devices): Live {
  const inverterTables = inverter_tables ?? USUAL_INVERTER_TABLES;
  const tableOf = ({ name, columns }: Table) => device_tables?.[name] ?? columns[0];
  const isOfInverters = (table: Table) => inverterTables.includes(tableOf(table));
  const inputs = (name: string, column: string) =>
    readings.filter((table) => (known_as?.[table.name] ?? table.name) === name && table.columns.includes(column));
  const powers = inputs("power", "kw").filter(isOfInverters);
  // A gateway that is not heard may be served by a host that is not heard either, so its fail-safe is only a guess.
  const heard = (table: Table) => {
    const source = table.columns.indexOf("source");
    return { ...table, rows: table.rows.filter((row) => row[source] !== "presumed") };
  };
  const outputs = setpoints.filter(isOfInverters).map((table) => {
    const unit = table.columns[1];
    return {
      name: table.name,
      unit,
      values: byDevice<number>(heard(table), unit),
      sources: byDevice<Source>(table, "source"),
    };
  });
  return {
    voltages: inputs("voltage", "pu").map((table) => ({
      table: tableOf(table),
      pu: byDevice<number>(table, "pu"),
      lowestPu: table.columns.includes("lowest_pu") ? byDevice<number>(table, "lowest_pu") : undefined,
    })),
    inverterTables,
    kw: powers.length > 0 ? new Map(powers.flatMap((table) => [...byDevice<number>(table, "kw")])) : undefined,
    limitKw: outputs.find(({ name }) => name === "limit")?.values,
    outputs,
    freshness,
  };
}

export const hasVoltage = (live: Live) => live.voltages.length > 0;

/** A bus has the highest and the lowest of all that is measured at it. One with no sensor is not missed. */
export function onFeeder(feeder: Feeder, live: Live): FeederLive {
  const [pu, lowestPu, silent] = [new Map<string, number>(), new Map<string, number>(), [] as string[]];
  for (const voltages of live.voltages) {
    for (const { id, bus } of feeder.devices[voltages.table] ?? []) {
      const highest = voltages.pu.get(id);
      if (highest === undefined) {
        silent.push(bus);
      } else {
        pu.set(bus, Math.max(highest, pu.get(bus) ?? -Infinity));
        lowestPu.set(bus, Math.min(voltages.lowestPu?.get(id) ?? highest, lowestPu.get(bus) ?? Infinity));
      }
    }
  }
  return { ...live, ...(hasVoltage(live) && { pu, lowestPu }), silent };
}

function byDevice<T>(table: Table, column: string) {
  const at = table.columns.indexOf(column);
  // A setpoint whose value is not known has an empty text in its place.
  return new Map(table.rows.filter((row) => row[at] !== "").map((row) => [row[0] as string, row[at] as T]));
}

export const INVERTER_STATES = {
  normal: { word: "normal" },
  curtailed: { word: "curtailed", tone: "held" },
  failsafe: { word: "fail-safe", tone: "warning" },
  presumed: { word: "presumed fail-safe", tone: "warning" },
  unwritten: { word: "not written", tone: "warning" },
  unheard: { word: "unheard", tone: "warning" },
} satisfies Record<string, State>;

/** What is in force at such an inverter is not known. */
const UNKNOWN = ["presumed", "unwritten", "unheard"];

export function inverterState({ id, ratedKw }: Inverter, live: Live): keyof typeof INVERTER_STATES {
  const sources = live.outputs.flatMap((output) => output.sources.get(id) ?? []);
  if (sources.length === 0) return live.freshness.unheard.length > 0 ? "unheard" : "normal";
  if (sources.includes("presumed")) return "presumed";
  if (sources.includes("unwritten")) return "unwritten";
  if (sources.some((source) => !["rule", "override", "hold"].includes(source))) return "failsafe";
  return (live.limitKw?.get(id) ?? Infinity) < (ratedKw ?? 0) - ROUNDING_KW ? "curtailed" : "normal";
}

export function voltageBand(pu: number | undefined, ceilingPu: number) {
  if (pu === undefined) return "unheard";
  return pu > ceilingPu ? "over" : pu < FLOOR_PU ? "under" : "normal";
}

const share = (kw: number, ofKw: number) => (ofKw > ROUNDING_KW ? kw / ofKw : 0);

export function summarize(feeder: Feeder, ceilingPu: number, live: FeederLive): Summary {
  const [highestBus, highestPu] = [...(live.pu ?? [])].sort((a, b) => b[1] - a[1]).at(0) ?? [];
  const [lowestBus, lowestPu] = [...(live.lowestPu ?? [])].sort((a, b) => a[1] - b[1]).at(0) ?? [];
  const states = feeder.inverters.map((inverter) => inverterState(inverter, live));
  const inState = (wanted: string) => states.filter((state) => state === wanted).length;
  const sum = (of: (inverter: Inverter) => number | undefined) => total(feeder.inverters.map(of));
  const isInDoubt = ({ id }: Inverter, at: number) =>
    UNKNOWN.includes(states[at]) || [live.kw, live.limitKw].some((known) => known && !known.has(id));
  const ratedKw = sum(({ ratedKw }) => ratedKw);
  const withheldKw = sum(({ id, ratedKw = 0 }) => Math.max(0, ratedKw - (live.limitKw?.get(id) ?? ratedKw)));
  const unknownKw = sum(({ id, ratedKw }) => (live.limitKw?.has(id) ? 0 : ratedKw)) ?? 0;
  return {
    feeder,
    unknownKw,
    inverters: feeder.inverters.length,
    ceilingPu,
    highestPu,
    highestBus,
    lowestPu,
    lowestBus,
    outputKw: sum(({ id }) => live.kw?.get(id)),
    allowedKw: sum(({ id }) => live.limitKw?.get(id)),
    ratedKw,
    withheld: share(withheldKw ?? 0, (ratedKw ?? 0) - unknownKw),
    curtailed: inState("curtailed"),
    failsafes: inState("failsafe"),
    known: states.filter((state) => !UNKNOWN.includes(state)).length,
    unheard: feeder.inverters.filter(isInDoubt).length + live.silent.length,
  };
}

/** Joins the keepers' sums to the figures of the devices that they have itemized. */
export function summarizeSummed(summed: SummedFeeder, ceilingPu: number, live: Live): Summary {
  const { id, controller = "", inverters, rated_kw: ratedKw, sums, itemized } = summed;
  const devices = Object.fromEntries(
    Object.entries(itemized ?? {}).map(([table, all = []]) => [
      table,
      all.map(({ id, rated_kw }) => ({ id, bus: id, ratedKw: rated_kw })),
    ]),
  );
  const listed = live.inverterTables.flatMap((table) => devices[table] ?? []);
  const feeder = { id, controller, buses: [], inverters: listed, devices };
  const rest = summarize(feeder, ceilingPu, onFeeder(feeder, live));
  if (!sums) return rest;
  const known = (kw = 0) => kw - rest.unknownKw;
  const all = {
    ...rest,
    inverters,
    ratedKw,
    outputKw: total([rest.outputKw, sums.output_kw ?? undefined]),
    allowedKw: total([rest.allowedKw, sums.allowed_kw ?? undefined]),
    withheld: share(rest.withheld * known(rest.ratedKw) + sums.withheld_kw, known(ratedKw)),
    curtailed: rest.curtailed + sums.curtailed,
    known: rest.known + inverters - listed.length,
  };
  const [highest, lowest] = hasVoltage(live) ? [sums.highest_pu, sums.lowest_pu] : [];
  if (highest && highest[0] > (rest.highestPu ?? -Infinity)) [all.highestPu, all.highestBus] = highest;
  if (lowest && lowest[0] < (rest.lowestPu ?? Infinity)) [all.lowestPu, all.lowestBus] = lowest;
  return all;
}

/** Worst first. */
export const FEEDER_STATES: (State & { holds: (summary: Summary) => boolean })[] = [
  { word: "over limit", tone: "alarm", holds: (it) => voltageBand(it.highestPu, it.ceilingPu) === "over" },
  { word: "low voltage", tone: "alarm", holds: (it) => voltageBand(it.lowestPu, it.ceilingPu) === "under" },
  { word: "fail-safe", tone: "warning", holds: (it) => it.failsafes > 0 },
  { word: "unheard", tone: "warning", holds: (it) => it.unheard > 0 && it.known === 0 && it.highestPu === undefined },
  { word: "partly unheard", tone: "warning", holds: (it) => it.unheard > 0 },
  { word: "curtailing", tone: "held", holds: (it) => it.curtailed > 0 },
  { word: "normal", holds: () => true },
];

export function feederState(summary: Summary) {
  return FEEDER_STATES.find((state) => state.holds(summary))!;
}

/** A figure about a feeder's inverters, unless it has some and none is known. */
export function ifKnown({ inverters, known }: Summary, figure: number) {
  return known > 0 || inverters === 0 ? figure : undefined;
}

/** Of those that are known, if any is. */
export function total(values: (number | undefined)[]) {
  return values.reduce((sum, value) => (value === undefined ? sum : (sum ?? 0) + value), undefined);
}
