import { useRef, useState } from "preact/hooks";
import type { Trend, TrendPoint } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { hasVoltage, type Live, type Summary, total } from "../grid/live";
import { Panel, Tag } from "../parts/basics";
import { count } from "../parts/format";
import { Plot, type Trace } from "./Plot";

/** In minutes. */
const SPANS = { "2 min": 2, "15 min": 15, "1 h": 60, "6 h": 360, "24 h": 1440 };
const FIRST_SPAN = SPANS["1 h"];

type Props = { summary: Summary; live: Live; atMs?: number; pick?: (atMs: number) => void };

/** A feeder's plots. They open with what the historian has, and go on with what this page sees. */
export function Trends({ summary, live, atMs, pick }: Props) {
  const [minutes, setMinutes] = useState(FIRST_SPAN);
  const trend = useAnswer<Trend>(`/historian/trend/${encodeURIComponent(summary.feeder.id)}?minutes=${minutes}`, {
    every: ({ period_s }) => 1000 * period_s,
  });
  const voltages: Trace[] = [
    { label: "highest", colour: "ink", value: summary.highestPu, past: "highest_pu" },
    { label: "lowest", colour: "dim", value: summary.lowestPu, past: "lowest_pu" },
    { label: "limit", colour: "alarm", dashed: true, value: summary.ceilingPu, past: "ceiling_pu" },
  ];
  const setpoints = live.outputs.map(({ name, unit, values }): Trace => {
    const value = total(summary.feeder.inverters.map(({ id }) => values.get(id)));
    const past: keyof TrendPoint | undefined = name === "limit" ? "limit_kw" : undefined;
    return { label: `sum of ${name}, ${unit}`, colour: "held", dashed: true, value, past };
  });
  const output: Trace = { label: "output, kW", colour: "ink", value: summary.outputKw, past: "output_kw" };
  const powers = [...(live.kw ? [output] : []), ...setpoints];
  const shared = { sample: live, trend: trend.value, spanS: 60 * minutes, atMs, pick };
  const partial = trend.value?.points.filter((point) => point.recorded < point.inverters).length ?? 0;
  // What this page has drawn stays in the plots after the devices are heard again.
  const wasInDoubt = useRef(false);
  wasInDoubt.current ||= summary.unheard > 0;
  const spans = (
    <span class="legend">
      {wasInDoubt.current && <Tag tone="warning">some live points cover only a part of the feeder</Tag>}
      {partial > 0 && <Tag tone="warning">some inverters have no record in {count(partial, "period")}</Tag>}
      {trend.error ? (
        <span title={trend.error}>No history: no historian answers.</span>
      ) : (
        pick && "Click a plot to ask why then."
      )}
      <span class="choice">
        {Object.entries(SPANS).map(([name, span]) => (
          <button aria-pressed={span === minutes} onClick={() => setMinutes(span)}>
            {name}
          </button>
        ))}
      </span>
    </span>
  );
  return (
    <Panel title="Trends" aside={spans}>
      <div class="abreast trends">
        {hasVoltage(live) && (
          <div>
            <h3>Voltage, per unit</h3>
            <Plot {...shared} traces={voltages} places={3} range={(least, most) => [least - 0.004, most + 0.004]} />
          </div>
        )}
        <div>
          <h3>Output and setpoints</h3>
          <Plot
            {...shared}
            key={powers.map((trace) => trace.label).join()}
            traces={powers}
            places={0}
            range={(least, most) => [Math.min(0, 1.1 * least), Math.max(1, 1.1 * most)]}
          />
        </div>
      </div>
    </Panel>
  );
}
