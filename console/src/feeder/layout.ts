// A one-line diagram. The longest run of line goes straight across, and each lateral drops to the highest lane in which
// it crosses nothing.

import type { Stretch } from "./stretches";

export type Place = { stretch: Stretch; column: number; lane: number; upstream?: Place };

export function layOut(stretches: Stretch[]): Place[] {
  const below = Map.groupBy(stretches, (stretch) => stretch.upstream);
  const reaches = new Map<Stretch, number>();
  const reach = (stretch: Stretch): number => {
    if (!reaches.has(stretch)) reaches.set(stretch, Math.max(-1, ...(below.get(stretch.id) ?? []).map(reach)) + 1);
    return reaches.get(stretch)!;
  };

  const places: Place[] = [];
  // Laterals are drawn from the far end back, so all that matters of a lane is how far left it is taken.
  const takenFrom: number[] = [];
  const drawLateral = (stretch: Stretch, upstream?: Place) => {
    const [column, above] = upstream ? [upstream.column + 1, upstream.lane] : [0, -1];
    const lane =
      Math.max(
        above,
        takenFrom.findLastIndex((taken) => taken <= column + reach(stretch)),
      ) + 1;
    drawRun({ stretch, column, lane, upstream });
    for (let crossed = above + 1; crossed <= lane; crossed++) takenFrom[crossed] = column;
  };
  const drawRun = (place: Place) => {
    places.push(place);
    const [next, ...laterals] = (below.get(place.stretch.id) ?? []).toSorted((a, b) => reach(b) - reach(a));
    if (next) drawRun({ stretch: next, column: place.column + 1, lane: place.lane, upstream: place });
    laterals.forEach((lateral) => drawLateral(lateral, place));
  };
  below.get(undefined)?.forEach((head) => drawLateral(head));
  return places;
}
