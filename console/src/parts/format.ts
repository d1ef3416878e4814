import type { Cell } from "../api/types";

const formats = new Map<string, Intl.NumberFormat>();

/** A dash for what is not known. */
export function number(value: number | undefined | null, places = 0, leastPlaces = places) {
  if (value == null) return "–";
  const key = `${leastPlaces} ${places}`;
  if (!formats.has(key)) {
    const digits = { minimumFractionDigits: leastPlaces, maximumFractionDigits: places };
    formats.set(key, new Intl.NumberFormat("en", digits));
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

export function span(seconds: number) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** The time, with the date unless it is today's. */
export function moment(unixMs: number) {
  const time = new Date(unixMs);
  const isToday = time.toDateString() === new Date().toDateString();
  return isToday ? time.toLocaleTimeString("en-GB") : time.toLocaleString("sv");
}
