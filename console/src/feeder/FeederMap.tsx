// A feeder drawn where it stands, from the `x` and `y` of its buses. North is up.

import { useMemo } from "preact/hooks";
import { type FeederLive, inverterState, voltageBand } from "../grid/live";
import type { Bus, Feeder } from "../grid/topology";
import { number } from "../parts/format";

const SIZE = { width: 900, height: 420, margin: 46 };
/** The room that one letter of a label needs. */
const LETTER = { width: 6.2, height: 13 };
/** Worst first. A bus is ringed in the colour of its worst inverter. */
const RINGS = ["failsafe", "presumed", "unwritten", "unheard", "curtailed"] as const;

type Point = { x: number; y: number };
type Box = Point & { width: number; height: number };
type Props = { feeder: Feeder; live: FeederLive; ceilingPu: number; selected?: string; select: (id: string) => void };

export function hasCoordinates({ buses }: Feeder) {
  return buses.every((bus) => bus.at) && new Set(buses.map(({ at }) => `${at!.x} ${at!.y}`)).size > 1;
}

export function FeederMap({ feeder, live, ceilingPu, selected, select }: Props) {
  const { points, height } = useMemo(() => fit(feeder.buses), [feeder]);
  const line = ({ id, upstream }: Bus) => {
    const [from, to] = [points.get(upstream!), points.get(id)!];
    return from ? `M${from.x} ${from.y}L${to.x} ${to.y}` : "";
  };
  const radius = feeder.buses.length > 250 ? 2 : feeder.buses.length > 60 ? 3.5 : 5;
  const pu = (bus: Bus) => live.pu?.get(bus.id);
  const silent = new Set(live.silent);
  const hasSensor = (bus: Bus) => pu(bus) !== undefined || silent.has(bus.id);
  const band = (bus: Bus) => (hasSensor(bus) ? voltageBand(pu(bus), ceilingPu) : "normal");
  const isChosen = (bus: Bus) => bus.inverters.some(({ id }) => id === selected);
  const text = (bus: Bus) => (hasSensor(bus) ? `${bus.id} ${number(pu(bus), 3)}` : bus.id);
  // Buses in trouble get the first choice of room. The rest keep their order, so that labels stay where they are.
  const urgency = (bus: Bus) => 4 * +isChosen(bus) + 2 * +(band(bus) !== "normal") + +!points.has(bus.upstream!);
  const labels = label(
    feeder.buses.toSorted((a, b) => urgency(b) - urgency(a)),
    points,
    text,
    radius,
    height,
  );
  // Each click goes on to the bus's next inverter.
  const selectNext = ({ inverters }: Bus) =>
    inverters.length > 0 &&
    select(inverters[(inverters.findIndex(({ id }) => id === selected) + 1) % inverters.length].id);
  return (
    <div class="diagram map">
      <svg viewBox={`0 0 ${SIZE.width} ${height}`}>
        <path class="line" d={feeder.buses.map(line).join("")} />
        {feeder.buses.map((bus) => {
          const states = bus.inverters.map((inverter) => inverterState(inverter, live));
          const ring = RINGS.find((state) => states.includes(state)) ?? "normal";
          const { x, y } = points.get(bus.id)!;
          return (
            <g key={bus.id} transform={`translate(${x} ${y})`} onClick={() => selectNext(bus)}>
              <title>{`${text(bus)}, at controller ${bus.controller}. ${bus.inverters.map(({ id }) => id).join(", ")}`}</title>
              {!points.has(bus.upstream!) && <rect class="station" x={-9} y={-9} width={18} height={18} />}
              {states.length > 0 && (
                <circle class={`inverter ${ring} ${isChosen(bus) ? "selected" : ""}`} r={1.8 * radius} />
              )}
              <circle class={`bus ${band(bus)}`} r={0.8 * radius} />
            </g>
          );
        })}
        {labels.map(({ bus, box }) => (
          <text key={bus.id} class={band(bus)} x={box.x + box.width / 2} y={box.y + box.height - 3}>
            {text(bus)}
          </text>
        ))}
      </svg>
    </div>
  );
}

/** One scale serves both ways, so that shapes are true. */
function fit(buses: Bus[]) {
  const [xs, ys] = [buses.map(({ at }) => at!.x), buses.map(({ at }) => at!.y)];
  const [west, east, south, north] = [Math.min(...xs), Math.max(...xs), Math.min(...ys), Math.max(...ys)];
  const scale = Math.min(
    (SIZE.width - 4 * SIZE.margin) / (east - west),
    (SIZE.height - 2 * SIZE.margin) / (north - south),
  );
  const place = ({ x, y }: Point) => ({
    x: SIZE.width / 2 + (x - (west + east) / 2) * scale,
    y: SIZE.margin + (north - y) * scale,
  });
  return {
    points: new Map(buses.map(({ id, at }) => [id, place(at!)])),
    height: (north - south) * scale + 2 * SIZE.margin,
  };
}

/** Gives each bus in turn the first place beside it that is free. A bus with none has only its tooltip. */
function label(buses: Bus[], points: Map<string, Point>, text: (bus: Bus) => string, radius: number, bottom: number) {
  const reach = 1.8 * radius + 1;
  const taken: Box[] = [...points.values()].map(({ x, y }) => ({
    x: x - reach,
    y: y - reach,
    width: 2 * reach,
    height: 2 * reach,
  }));
  const overlap = (a: Box, b: Box) =>
    a.x < b.x + b.width && b.x < a.x + a.width && a.y < b.y + b.height && b.y < a.y + a.height;
  return buses.flatMap((bus) => {
    const [{ x, y }, width, height, gap] = [
      points.get(bus.id)!,
      LETTER.width * text(bus).length,
      LETTER.height,
      reach + 2,
    ];
    const places = [
      [x + gap, y - height / 2],
      [x - gap - width, y - height / 2],
      [x - width / 2, y - gap - height],
      [x - width / 2, y + gap],
      [x + gap, y + gap / 2],
      [x - gap - width, y - gap / 2 - height],
    ];
    const isFree = (box: Box) =>
      box.x >= 0 && box.x + width <= SIZE.width && box.y + height <= bottom && !taken.some((it) => overlap(box, it));
    const box = places.map(([x, y]) => ({ x, y, width, height })).find(isFree);
    if (box) taken.push(box);
    return box ? [{ bus, box }] : [];
  });
}
