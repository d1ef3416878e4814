// An imported feeder has thousands of buses, which no page can show apart. Neighbours are then drawn as one.

import type { Bus } from "../grid/topology";

const MOST_DRAWN_APART = 250;
/** About as many as a page has room for. */
const STRETCHES = 100;

/** A connected piece of a feeder. It is named for its bus nearest the head, and has the inverters of them all. */
export type Stretch = Bus & { buses: Bus[] };

/** A bus on a loop is left out, as is all below it. */
export function stretchesOf(all: Bus[]): Stretch[] {
  const least = all.length <= MOST_DRAWN_APART ? 1 : all.length / STRETCHES;
  const ids = new Set(all.map((bus) => bus.id));
  const below = Map.groupBy(all, (bus) => (ids.has(bus.upstream!) ? bus.upstream : undefined));

  // From the far ends back: those that are too few to stand alone go with the bus upstream.
  const pieces: Bus[][] = [];
  const gather = (bus: Bus): Bus[] => {
    const piece = [bus, ...(below.get(bus.id) ?? []).flatMap(gather)];
    if (piece.length < least && ids.has(bus.upstream!)) return piece;
    pieces.push(piece);
    return [];
  };
  below.get(undefined)?.forEach(gather);

  const named = new Map(pieces.flatMap((buses) => buses.map((bus) => [bus.id, buses[0].id])));
  return pieces.map((buses) => ({
    ...buses[0],
    upstream: named.get(buses[0].upstream!),
    inverters: buses.flatMap((bus) => bus.inverters),
    buses,
  }));
}
