import { useMemo, useState } from "preact/hooks";
import type { Devices, Relation } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Figures } from "../grid/Figures";
import {
  feederState,
  INVERTER_STATES,
  inverterState,
  type Live,
  liveOf,
  type State,
  summarize,
  type Summary,
  total,
} from "../grid/live";
import { type Feeder, feederLink, type Inverter, type Topology } from "../grid/topology";
import { Answered, Notice, Panel, Search, Tag } from "../parts/basics";
import { DataTable, numberColumn, textColumn } from "../parts/DataTable";
import { useRelations } from "../shell/context";
import { Diagram } from "./Diagram";
import { Plot, type Trace } from "./Plot";
import { WhyPanel } from "./WhyPanel";

const every = ({ freshness }: Devices) => freshness.refresh_ms;

export function FeederView({ name, ...props }: { name: string; topology: Topology; selected?: string }) {
  const relations = useRelations();
  const feeder = props.topology.feeders.get(name);
  if (!feeder) return <Notice tone="warning">The grid model has no feeder {name}.</Notice>;
  return (
    <Answered answer={relations}>
      {({ relations }) => <Watcher feeder={feeder} isNamed={relations.some(namesFeeders)} {...props} />}
    </Answered>
  );
}

/** The keepers can pick out a feeder's devices only if the program's buses name their feeders. */
function namesFeeders({ name, columns }: Relation) {
  return name === "bus" && columns.some((column) => column.type === "feeder");
}

function Watcher(props: { feeder: Feeder; topology: Topology; isNamed: boolean; selected?: string }) {
  const { feeder, topology, isNamed, selected } = props;
  const query = isNamed ? `?of=${encodeURIComponent(`feeder:${feeder.id}`)}` : "";
  const devices = useAnswer<Devices>(`/v1/devices${query}`, { every });
  const live = useMemo(() => devices.value && liveOf(devices.value), [devices.value]);
  return (
    <Answered answer={{ value: live, error: devices.error }}>
      {(live) => <LiveFeeder summary={summarize(feeder, topology, live)} live={live} selected={selected} />}
    </Answered>
  );
}

function LiveFeeder({ summary, live, selected }: { summary: Summary; live: Live; selected?: string }) {
  const { feeder, ceilingPu } = summary;
  const select = (inverter: string) => location.replace(feederLink(feeder.id, inverter));
  const state = feederState(summary);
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
      <div class="beside">
        <div class="stack">
          <Figures summaries={[summary]} live={live} />
          <Plots summary={summary} live={live} />
          <Diagram {...{ feeder, live, ceilingPu, selected, select }} />
          <Inverters {...{ feeder, live, selected, select }} />
        </div>
        <WhyPanel device={selected} />
      </div>
    </>
  );
}

function Plots({ summary, live }: { summary: Summary; live: Live }) {
  const voltages: Trace[] = [
    { label: "highest", colour: "ink", value: summary.highestPu },
    { label: "lowest", colour: "dim", value: summary.lowestPu },
    { label: "limit", colour: "alarm", dashed: true, value: summary.ceilingPu },
  ];
  const setpoints = live.outputs.map(({ name, unit, values }) => {
    const value = total(summary.feeder.inverters.map(({ id }) => values.get(id)));
    return { label: `sum of ${name}, ${unit}`, colour: "held", dashed: true, value };
  });
  const powers = [...(live.kw ? [{ label: "output, kW", colour: "ink", value: summary.outputKw }] : []), ...setpoints];
  return (
    <div class="abreast">
      {live.pu && (
        <Panel title="Voltage, per unit">
          <Plot traces={voltages} sample={live} places={3} range={(least, most) => [least - 0.004, most + 0.004]} />
        </Panel>
      )}
      <Panel title="Output and setpoints">
        <Plot
          key={powers.map((trace) => trace.label).join()}
          traces={powers}
          sample={live}
          places={0}
          range={(least, most) => [Math.min(0, 1.1 * least), Math.max(1, 1.1 * most)]}
        />
      </Panel>
    </div>
  );
}

function Inverters(props: { feeder: Feeder; live: Live; selected?: string; select: (id: string) => void }) {
  const { feeder, live, selected, select } = props;
  const [search, setSearch] = useState("");
  const state = (inverter: Inverter): State => INVERTER_STATES[inverterState(inverter, live)];
  return (
    <Panel title="Inverters" aside={<Search label="Inverter, bus or state" onInput={setSearch} />}>
      <DataTable<Inverter>
        rows={feeder.inverters.filter((it) => `${it.id} ${it.bus} ${state(it).word}`.includes(search))}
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
          !!live.pu && numberColumn("Voltage pu", (it) => live.pu?.get(it.bus), 3),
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
