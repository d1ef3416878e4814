import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { PressingAlarms } from "../alarms/AlarmsView";
import type { Devices, GridModel, Relation } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Figures } from "../grid/Figures";
import {
  type FeederLive,
  feederState,
  INVERTER_STATES,
  inverterState,
  liveOf,
  onFeeder,
  type State,
  summarize,
  type Summary,
} from "../grid/live";
import { type Ceilings, type Feeder, feederLink, feedersOf, type Inverter } from "../grid/topology";
import { Answered, Notice, Panel, Search, Tag } from "../parts/basics";
import { DataTable, numberColumn, textColumn } from "../parts/DataTable";
import { finds } from "../parts/format";
import { useCluster, useRelations } from "../shell/context";
import { Diagram } from "./Diagram";
import { Losses } from "./Losses";
import { Trends } from "./Trends";
import { WhyPanel } from "./WhyPanel";

const every = ({ freshness }: Devices) => freshness.refresh_ms;

/** The inverter whose "why" is open, and the past time that it is about. */
type Chosen = { selected?: string; atMs?: number };

export function FeederView({ name, ...props }: { name: string; ceilings: Ceilings } & Chosen) {
  const since = useCluster().status.program?.revision;
  const model = useAnswer<GridModel>(`/v1/model?feeder=${encodeURIComponent(name)}`, { since });
  return <Answered answer={model}>{(model) => <Modelled name={name} model={model} {...props} />}</Answered>;
}

function Modelled({ name, model, ...props }: { name: string; model: GridModel; ceilings: Ceilings } & Chosen) {
  const relations = useRelations();
  const feeder = useMemo(() => feedersOf(model).get(name), [model, name]);
  if (!feeder) return <Notice tone="warning">The grid model has no feeder {name}.</Notice>;
  return (
    <Answered answer={relations}>
      {({ relations }) => (
        <Watcher feeder={feeder} isNamed={leadToFeeders(Object.keys(feeder.devices), relations)} {...props} />
      )}
    </Answered>
  );
}

/** The keepers can pick out a feeder's devices only if the program's own columns lead from those to their feeders. */
function leadToFeeders(tables: string[], relations: Relation[]) {
  const declared = relations.filter(({ kind }) => kind === "table");
  const leading = new Set(["feeder"]);
  for (const table of leading) {
    for (const it of declared.filter(({ columns }) => columns.some(({ type }) => type === table))) leading.add(it.name);
  }
  const used = declared.filter(({ name }) => tables.includes(name));
  return used.length > 0 && used.every(({ name }) => leading.has(name));
}

function Watcher(props: { feeder: Feeder; ceilings: Ceilings; isNamed: boolean } & Chosen) {
  const { feeder, ceilings, isNamed, ...chosen } = props;
  const query = isNamed ? `?of=${encodeURIComponent(`feeder:${feeder.id}`)}` : "";
  const devices = useAnswer<Devices>(`/v1/devices${query}`, { every });
  const live = useMemo(() => devices.value && onFeeder(feeder, liveOf(devices.value)), [devices.value, feeder]);
  return (
    <Answered answer={{ value: live, error: devices.error }}>
      {(live) => <LiveFeeder summary={summarize(feeder, ceilings(feeder.id), live)} live={live} {...chosen} />}
    </Answered>
  );
}

function LiveFeeder({ summary, live, selected, atMs }: { summary: Summary; live: FeederLive } & Chosen) {
  const { feeder, ceilingPu } = summary;
  const select = (inverter: string) => location.replace(feederLink(feeder.id, inverter, atMs));
  const pick = (atMs?: number) => location.replace(feederLink(feeder.id, selected, atMs));
  const state = feederState(summary);
  // In a narrow window, "Why?" has no room beside the button that opens it.
  const columns = useRef<HTMLDivElement>(null);
  useEffect(() => {
    if (selected) columns.current?.lastElementChild?.scrollIntoView({ block: "nearest" });
  }, [selected]);
  return (
    <>
      <div class="title">
        <h1>
          <a href="#/grid">Grid</a> / Feeder {feeder.id}
        </h1>
        <Tag tone={state.tone}>{state.word}</Tag>
        <span class="quiet">
          {feeder.baseKv && `${feeder.baseKv} kV, `}headed by {feeder.controller}
        </span>
      </div>
      <div class={selected ? "beside chosen" : "beside"} ref={columns}>
        <div class="stack">
          <Figures summaries={[summary]} live={live} />
          <PressingAlarms feeder={feeder.id} />
          <Trends {...{ summary, live, atMs }} pick={selected ? pick : undefined} />
          <Diagram {...{ feeder, live, ceilingPu, selected, select }} />
          <Inverters {...{ feeder, live, selected, select }} />
          <Losses feeder={feeder.id} customer={selected} />
        </div>
        <WhyPanel device={selected} {...{ feeder, atMs, pick }} />
      </div>
    </>
  );
}

function Inverters(props: { feeder: Feeder; live: FeederLive; selected?: string; select: (id: string) => void }) {
  const { feeder, live, selected, select } = props;
  const [search, setSearch] = useState("");
  const state = (inverter: Inverter): State => INVERTER_STATES[inverterState(inverter, live)];
  const own = live.voltages.find(({ table }) => live.inverterTables.includes(table));
  return (
    <Panel title="Inverters" aside={<Search label="Inverter, bus or state" onInput={setSearch} />}>
      <DataTable<Inverter>
        rows={feeder.inverters.filter((it) => finds(search, `${it.id} ${it.bus} ${state(it).word}`))}
        id={(it) => it.id}
        selected={selected}
        columns={[
          textColumn("Inverter", (it) => it.id),
          textColumn("Bus", (it) => it.bus),
          {
            title: "State",
            show: (it) => <Tag tone={state(it).tone}>{state(it).word}</Tag>,
            sort: (it) => state(it).word,
          },
          !!live.pu && numberColumn("Voltage pu", (it) => (own ? own.pu.get(it.id) : live.pu?.get(it.bus)), 3),
          numberColumn("Rated kW", (it) => it.ratedKw, 2),
          !!live.kw && numberColumn("Output kW", (it) => live.kw?.get(it.id), 2),
          ...live.outputs.map(({ name, unit, values }) =>
            numberColumn<Inverter>(`${name}(${unit})`, (it) => values.get(it.id), 2),
          ),
          { title: "", show: (it) => <button onClick={() => select(it.id)}>Why?</button>, isNumber: true },
        ]}
      />
    </Panel>
  );
}
