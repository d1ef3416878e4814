import { useMemo, useState } from "preact/hooks";
import { type FeederLive, FLOOR_PU, INVERTER_STATES, inverterState } from "../grid/live";
import type { Feeder } from "../grid/topology";
import { Panel } from "../parts/basics";
import { number } from "../parts/format";
import { FeederMap, hasCoordinates } from "./FeederMap";
import { layOut, type Place } from "./layout";
import { stretchesOf } from "./stretches";

const COLUMN = 58;
const MARGIN = 28;
/** A bus's inverters hang under it, this many abreast and this far apart. */
const ABREAST = 3;
const PITCH = 12;

/** A feeder of more columns is too small to read when it is shown whole. */
const MOST_LEGIBLE = 20;

type Props = { feeder: Feeder; live: FeederLive; ceilingPu: number; selected?: string; select: (id: string) => void };

export function Diagram({ feeder, ...props }: Props) {
  const { places, laneTops } = useMemo(() => measure(feeder), [feeder]);
  const [isZoomed, zoom] = useState(false);
  const [isMap, showMap] = useState(false);
  const canMap = useMemo(() => hasCoordinates(feeder), [feeder]);
  const x = (place: Place) => MARGIN + place.column * COLUMN;
  const y = (place: Place) => laneTops[place.lane];
  const line = (to: Place) =>
    to.upstream && `M${x(to.upstream)} ${y(to.upstream)}H${x(to) - COLUMN / 2}V${y(to)}H${x(to)}`;
  const width = Math.max(0, ...places.map(x)) + MARGIN;
  const actions = (
    <span class="legend">
      <Legend hasVoltage={!!props.live.pu} />
      {canMap && (
        <span class="choice">
          <button aria-pressed={!isMap} onClick={() => showMap(false)}>
            One-line
          </button>
          <button aria-pressed={isMap} onClick={() => showMap(true)}>
            Map
          </button>
        </span>
      )}
      {!isMap && width > MOST_LEGIBLE * COLUMN && (
        <button onClick={() => zoom(!isZoomed)}>{isZoomed ? "Show it all" : "Zoom in"}</button>
      )}
    </span>
  );
  if (isMap && canMap)
    return (
      <Panel title="Diagram" aside={actions}>
        <FeederMap feeder={feeder} {...props} />
      </Panel>
    );
  return (
    <Panel title="Diagram" aside={actions}>
      {places.some((place) => place.stretch.buses.length > 1) && (
        <p class="quiet padded">
          Its {number(feeder.buses.length)} buses are drawn as {places.length} stretches, each with its worst voltage.
        </p>
      )}
      <div class="diagram scrolls">
        <svg
          viewBox={`0 0 ${width} ${laneTops.at(-1)! - 16}`}
          style={isZoomed ? { width: `${width}px` } : { maxWidth: `${1.2 * width}px` }}
        >
          <path class="line" d={places.map(line).join("")} />
          {places.map((place) => (
            <g key={place.stretch.id} transform={`translate(${x(place)} ${y(place)})`}>
              <StretchMark place={place} {...props} />
            </g>
          ))}
        </svg>
      </div>
    </Panel>
  );
}

function Legend({ hasVoltage }: { hasVoltage: boolean }) {
  const key = (shape: string, state: string, word: string) => (
    <span>
      <i class={`${shape} ${state}`} /> {word}
    </span>
  );
  return (
    <>
      {hasVoltage && [key("bus", "normal", "bus"), key("bus", "over", "over or under")]}
      {Object.entries(INVERTER_STATES).map(([state, { word }]) =>
        key("inverter", state, state === "normal" ? "inverter" : word),
      )}
    </>
  );
}

function StretchMark({ place, live, ceilingPu, selected, select }: Omit<Props, "feeder"> & { place: Place }) {
  const { stretch, upstream } = place;
  const heard = stretch.buses.flatMap((bus) => live.pu?.get(bus.id) ?? []);
  const [lowest, highest] = [
    Math.min(...stretch.buses.flatMap((bus) => live.lowestPu?.get(bus.id) ?? [])),
    Math.max(...heard),
  ];
  const isUnder = highest <= ceilingPu && lowest < FLOOR_PU;
  const pu = heard.length === 0 ? undefined : isUnder ? lowest : highest;
  const isWhole = !stretch.buses.some((bus) => live.silent.includes(bus.id));
  const band = highest > ceilingPu ? "over" : isUnder ? "under" : isWhole ? "normal" : "unheard";
  const others = stretch.buses.length > 1 ? `, and ${stretch.buses.length - 1} beyond it` : "";
  const abreast = Math.min(ABREAST, stretch.inverters.length);
  return (
    <>
      {!upstream && <path class="head" d="M-14 -11v22M-14 0H0" />}
      <circle class={`bus ${band}`} r={5}>
        <title>{`Bus ${stretch.id}, at controller ${stretch.controller}${others}`}</title>
      </circle>
      <text class={band} y={upstream ? -10 : -15}>
        {pu === undefined && isWhole ? !live.pu && stretch.id : number(pu, 3)}
      </text>
      {stretch.inverters.map((inverter, at) => (
        <rect
          class={`inverter ${inverterState(inverter, live)} ${inverter.id === selected ? "selected" : ""}`}
          x={((at % ABREAST) - abreast / 2) * PITCH + 1}
          y={10 + Math.floor(at / ABREAST) * PITCH}
          width={PITCH - 2}
          height={PITCH - 2}
          rx={1.5}
          onClick={() => select(inverter.id)}
        >
          <title>{`Inverter ${inverter.id}: click to ask why`}</title>
        </rect>
      ))}
    </>
  );
}

/** Each lane is as deep as its fullest bus. The last of `laneTops` is the bottom. */
function measure(feeder: Feeder) {
  const places = layOut(stretchesOf(feeder.buses));
  const depths: number[] = [];
  for (const { stretch, lane } of places) {
    depths[lane] = Math.max(depths[lane] ?? 0, 36 + PITCH * Math.ceil(stretch.inverters.length / ABREAST));
  }
  return { places, laneTops: depths.reduce((tops, depth) => [...tops, tops.at(-1)! + depth], [MARGIN + 4]) };
}
