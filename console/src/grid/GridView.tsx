import { useEffect, useMemo, useState } from "preact/hooks";
import { PressingAlarms } from "../alarms/AlarmsView";
import { call } from "../api/call";
import type { Devices, GridModel, SummedDevices } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Notice, Panel, Search, Tag } from "../parts/basics";
import { type Column, DataTable, numberColumn, textColumn } from "../parts/DataTable";
import { finds, number } from "../parts/format";
import { ControllerFigure } from "./ControllerFigure";
import { Figures } from "./Figures";
import {
  FEEDER_STATES,
  feederState,
  FLOOR_PU,
  hasVoltage,
  ifKnown,
  type Live,
  liveOf,
  summarizeSummed,
  type Summary,
} from "./live";
import { type Ceilings, feederLink, feedersOf } from "./topology";

/** The whole grid is the dearest thing to ask for, so it is asked for less often than the keepers would allow. */
const every = ({ freshness }: Devices) => Math.max(1000, 2.5 * freshness.refresh_ms);
const GAUGE_PU = { from: 0.92, to: 1.08 };
const MOST_LARGE_TILES = 24;
const MOST_TILES = 1000;
const TYPING_MS = 150;

export function GridView({ ceilings }: { ceilings: Ceilings }) {
  const devices = useAnswer<SummedDevices>("/v1/devices?summed=true", { every });
  return <Answered answer={devices}>{(devices) => <Feeders ceilings={ceilings} devices={devices} />}</Answered>;
}

function Feeders({ ceilings, devices }: { ceilings: Ceilings; devices: SummedDevices }) {
  const [search, setSearch] = useState("");
  const live = useMemo(() => liveOf(devices), [devices]);
  const all = useMemo(
    () =>
      devices.feeders
        .filter((it) => it.controller !== undefined)
        .map((it) => summarizeSummed(it, ceilings(it.id), live)),
    [devices, ceilings, live],
  );
  const [found, setFound] = useState<{ search: string; device?: Named }>();
  useEffect(() => {
    const timer = setTimeout(async () => setFound({ search, device: await deviceNamed(search) }), TYPING_MS);
    return () => clearTimeout(timer);
  }, [search]);
  if (all.length === 0) return <Notice>This grid model has no feeders. The other views still apply.</Notice>;
  const named = found?.search === search ? found.device : undefined;
  const matches = (it: Summary) =>
    it.feeder.id === named?.feeder || finds(search, `${it.feeder.id} ${it.feeder.controller} ${feederState(it).word}`);
  const worstFirst = all.toSorted((a, b) => severity(b) - severity(a) || depth(b) - depth(a));
  const rows = worstFirst.filter(matches);
  const open = async () => {
    const link = (await deviceNamed(search))?.link ?? (search && rows.length > 0 && feederLink(rows[0].feeder.id));
    if (link) location.assign(link);
  };
  const tiles = all.length <= MOST_TILES ? all : worstFirst.slice(0, MOST_TILES);
  const isLarge = all.length <= MOST_LARGE_TILES;
  return (
    <>
      <Figures summaries={all} live={live}>
        <ControllerFigure />
      </Figures>
      <PressingAlarms />
      <Panel
        title={tiles === all ? "Every feeder" : `The worst ${number(MOST_TILES)} feeders`}
        aside={<Legend hasLimits={!!live.limitKw} />}
      >
        <div class={isLarge ? "tiles large" : "tiles"}>
          {tiles.map((summary) => (
            <Tile key={summary.feeder.id} summary={summary} isLarge={isLarge} />
          ))}
        </div>
      </Panel>
      <Panel
        title="Worst first"
        aside={<Search label="Feeder, inverter, bus or state" onInput={setSearch} onEnter={open} />}
      >
        {named && (
          <p class="padded">
            <a href={named.link}>
              {named.id} is on feeder {named.feeder}
            </a>
          </p>
        )}
        <DataTable rows={rows} columns={columns(live)} id={(it) => it.feeder.id} />
      </Panel>
    </>
  );
}

type Named = { id: string; feeder: string; link: string };

/** The inverter or the bus with this id, in any letter case. If the keepers do not answer, the page says so already. */
async function deviceNamed(search: string): Promise<Named | undefined> {
  const path = `/v1/model?feeder_of=${encodeURIComponent(search)}`;
  const model = search && (await call<GridModel>("GET", path).catch(() => undefined));
  const isIt = ({ id }: { id: string }) => id.toLowerCase() === search.toLowerCase();
  for (const feeder of model ? feedersOf(model).values() : []) {
    const inverter = feeder.inverters.find(isIt);
    const found = inverter ?? feeder.buses.find(isIt);
    if (found) return { id: found.id, feeder: feeder.id, link: feederLink(feeder.id, inverter?.id) };
  }
}

function Legend({ hasLimits }: { hasLimits: boolean }) {
  return (
    <span class="legend">
      {hasLimits && "Each shows its worst voltage, over a bar for the share of its rating that is withheld."}
      {FEEDER_STATES.map((state) => (
        <Tag tone={state.tone}>{state.word}</Tag>
      ))}
    </span>
  );
}

function Tile({ summary, isLarge }: { summary: Summary; isLarge: boolean }) {
  const { word, tone = "" } = feederState(summary);
  return (
    <a
      class={`tile ${tone}`}
      href={feederLink(summary.feeder.id)}
      title={`${summary.feeder.id}: ${word}, ${number(ifKnown(summary, 100 * summary.withheld))}% withheld`}
    >
      <span>{summary.feeder.id}</span>
      <b>{number(word === "low voltage" ? summary.lowestPu : summary.highestPu, 3)}</b>
      {isLarge && <span>{word}</span>}
      <i style={{ width: `${100 * summary.withheld}%` }} />
    </a>
  );
}

/** A worse state must not hide that the row's figures are of only a part of the feeder. */
function StateTags({ summary }: { summary: Summary }) {
  const { word, tone } = feederState(summary);
  return (
    <>
      <Tag tone={tone}>{word}</Tag> {summary.unheard > 0 && <Tag tone="warning">in doubt</Tag>}
    </>
  );
}

function columns(live: Live): (Column<Summary> | false)[] {
  return [
    {
      title: "Feeder",
      show: (it) => <a href={feederLink(it.feeder.id)}>{it.feeder.id}</a>,
      sort: (it) => it.feeder.id,
    },
    { title: "State", show: (it) => <StateTags summary={it} />, sort: severity },
    textColumn("Controller", (it) => it.feeder.controller),
    hasVoltage(live) && {
      title: `Voltage, ${GAUGE_PU.from} to ${GAUGE_PU.to} pu`,
      show: (it) => <Gauge summary={it} />,
    },
    hasVoltage(live) && numberColumn("Lowest pu", (it) => it.lowestPu, 3),
    hasVoltage(live) && numberColumn("Highest pu", (it) => it.highestPu, 3),
    hasVoltage(live) && numberColumn("Limit pu", (it) => it.ceilingPu, 3),
    !!live.kw && numberColumn("Output kW", (it) => it.outputKw),
    !!live.limitKw && numberColumn("Allowed kW", (it) => it.allowedKw),
    numberColumn("Rated kW", (it) => it.ratedKw),
    !!live.limitKw && numberColumn("Withheld %", (it) => ifKnown(it, 100 * it.withheld)),
    numberColumn("Inverters", (it) => it.inverters),
    !!live.limitKw && numberColumn("Curtailed", (it) => ifKnown(it, it.curtailed)),
    numberColumn("Fail-safe", (it) => ifKnown(it, it.failsafes)),
  ];
}

/** A bar from the feeder's lowest voltage to its highest, and a mark at each limit. */
function Gauge({ summary: { lowestPu, highestPu, ceilingPu } }: { summary: Summary }) {
  const x = (pu: number) => 200 * Math.min(1, Math.max(0, (pu - GAUGE_PU.from) / (GAUGE_PU.to - GAUGE_PU.from)));
  if (lowestPu === undefined || highestPu === undefined) return null;
  return (
    <svg
      class={highestPu > ceilingPu || lowestPu < FLOOR_PU ? "gauge over" : "gauge"}
      width={200}
      height={14}
      aria-hidden
    >
      <rect class="track" y={6} width={200} height={2} />
      <rect class="range" x={x(lowestPu) - 1} y={3} width={x(highestPu) - x(lowestPu) + 1} height={8} />
      <rect x={x(FLOOR_PU)} width={1.5} height={14} />
      <rect x={x(ceilingPu)} width={1.5} height={14} />
    </svg>
  );
}

function severity(summary: Summary) {
  return -FEEDER_STATES.indexOf(feederState(summary));
}

/** In coarse steps, so that noise does not shuffle the rows under the pointer. */
function depth({ withheld }: Summary) {
  return Math.round(10 * withheld);
}
