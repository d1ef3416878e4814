// A one-line diagram. The longest run of line goes straight across, and each lateral drops to the highest lane in which
// it crosses nothing.

import type { Bus } from "../grid/topology";

export type Place = { bus: Bus; column: number; lane: number; upstream?: Place };

/** A bus on a loop is left out, as is all below it. */
export function layOut(buses: Bus[]): Place[] {
  const ids = new Set(buses.map((bus) => bus.id));
  const below = Map.groupBy(buses, (bus) => (ids.has(bus.upstream!) ? bus.upstream : undefined));
  const reaches = new Map<Bus, number>();
  const reach = (bus: Bus): number => {
    if (!reaches.has(bus)) reaches.set(bus, Math.max(-1, ...(below.get(bus.id) ?? []).map(reach)) + 1);
    return reaches.get(bus)!;
  };

  const places: Place[] = [];
  // Laterals are drawn from the far end back, so all that matters of a lane is how far left it is taken.
  const takenFrom: number[] = [];
  const drawLateral = (bus: Bus, upstream?: Place) => {
    const [column, above] = upstream ? [upstream.column + 1, upstream.lane] : [0, -1];
    const lane =
      Math.max(
        above,
        takenFrom.findLastIndex((taken) => taken <= column + reach(bus)),
      ) + 1;
    drawRun({ bus, column, lane, upstream });
    for (let crossed = above + 1; crossed <= lane; crossed++) takenFrom[crossed] = column;
  };
  const drawRun = (place: Place) => {
    places.push(place);
    const [next, ...laterals] = (below.get(place.bus.id) ?? []).toSorted((a, b) => reach(b) - reach(a));
    if (next) drawRun({ bus: next, column: place.column + 1, lane: place.lane, upstream: place });
    laterals.forEach((lateral) => drawLateral(lateral, place));
  };
  below.get(undefined)?.forEach((head) => drawLateral(head));
  return places;
}
