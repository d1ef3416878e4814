import type { Cell } from "../api/types";

const formats = new Map<string, Intl.NumberFormat>();

/** A dash for what is not known. */
export function number(value: number | undefined | null, places = 0, leastPlaces = places) {
  if (value == null) return "–";
  const key = `${leastPlaces} ${places}`;
  if (!formats.has(key)) {
    const digits = { minimumFractionDigits: leastPlaces, maximumFractionDigits: places };
    formats.set(key, new Intl.NumberFormat("en", { ...digits, signDisplay: "negative" }));
  }
  return formats.get(key)!.format(value);
}

/** With every place that the language keeps. */
export function cell(value: Cell) {
  return typeof value === "number" ? number(value, 6, 0) : value;
}

export function count(n: number, noun: string) {
  return `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
}

/** The first few, and how many more. */
export function some(names: string[], most = 4) {
  return names.slice(0, most).join(", ") + (names.length > most ? ` and ${number(names.length - most)} more` : "");
}

/** As on the command line. */
export function spell(row: Record<string, Cell>) {
  return Object.entries(row)
    .map(([column, value]) => `${column}=${value}`)
    .join(" ");
}

/** Whether a search finds this text. Letter case makes no difference. */
export function finds(search: string, text: string) {
  return text.toLowerCase().includes(search.toLowerCase());
}

const UNITS_S = { d: 86_400, h: 3600, min: 60, s: 1 };

/** In its `most` largest units, as in "1 h 30 min". */
export function span(seconds: number, most = 2) {
  const units = Object.entries(UNITS_S);
  const amounts = units.map(([, size], at) => Math.floor((seconds % (units[at - 1]?.[1] ?? Infinity)) / size));
  const first = amounts.findIndex(Boolean);
  const parts = units.flatMap(([unit], at) => (amounts[at] && at < first + most ? `${amounts[at]} ${unit}` : []));
  return parts.join(" ") || "0 s";
}

const SPELLINGS = [
  [/^d(ays?)?$/, UNITS_S.d],
  [/^h(rs?|ours?)?$/, UNITS_S.h],
  [/^m(ins?|inutes?)?$/, UNITS_S.min],
  [/^s(ecs?|econds?)?$/, UNITS_S.s],
] as const;
const LONGEST_S = 2 ** 32 - 1;

/** The whole seconds in text such as "5m" or "1 h 30 min", or nothing if it is no such text. */
export function parseSpan(text: string) {
  const part = /(\d+(?:\.\d+)?)\s*([a-z]+)/g;
  const lower = text.toLowerCase();
  const size = (unit: string) => SPELLINGS.find(([spelling]) => spelling.test(unit))?.[1] ?? NaN;
  const seconds = Math.round([...lower.matchAll(part)].reduce((sum, [, n, unit]) => sum + Number(n) * size(unit), 0));
  return !lower.replace(part, "").trim() && seconds >= 1 && seconds <= LONGEST_S ? seconds : undefined;
}

/** Swedish dates are ISO 8601's, in local time. */
export function dateAndTime(unixMs: number) {
  return new Date(unixMs).toLocaleString("sv");
}

/** The time, with the date unless it is today's. */
export function moment(unixMs: number) {
  const time = new Date(unixMs);
  const isToday = time.toDateString() === new Date().toDateString();
  return isToday ? time.toLocaleTimeString("en-GB") : dateAndTime(unixMs);
}
