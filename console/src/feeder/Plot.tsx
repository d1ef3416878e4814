import { useEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import { number } from "../parts/format";

/** The window widens as points come. */
const WINDOW_S = { least: 15, most: 120 };
/** A longer silence, as when the tab was hidden, is drawn as a gap. */
const GAP_S = 5;
const HEIGHT = 160;

export type Trace = { label: string; colour: string; dashed?: boolean; value: number | undefined };

type Props = {
  traces: Trace[];
  /** A point is added whenever this changes. */
  sample: unknown;
  places: number;
  range: (least: number, most: number) => [number, number];
};

/** The last two minutes of what this page has seen. The cluster keeps no history of readings. */
export function Plot({ traces, sample, places, range }: Props) {
  const frame = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot>(null);
  const points = useRef<(number | null)[][]>([]);

  useEffect(() => {
    const element = frame.current!;
    const made = (plot.current = new uPlot(
      options(traces, places, range),
      [[Date.now() / 1000], ...traces.map(() => [null])],
      element,
    ));
    const sizer = new ResizeObserver(() => made.setSize({ width: element.clientWidth, height: HEIGHT }));
    sizer.observe(element);
    points.current = [];
    return () => (sizer.disconnect(), made.destroy());
  }, [traces.length]);

  useEffect(() => {
    const now = Date.now() / 1000;
    const kept = points.current.filter(([at]) => at! > now - WINDOW_S.most && at! < now);
    if (now - (kept.at(-1)?.[0] ?? now) > GAP_S) kept.push([now - GAP_S, ...traces.map(() => null)]);
    kept.push([now, ...traces.map((trace) => trace.value ?? null)]);
    points.current = kept;
    plot.current!.setData(kept[0].map((_, at) => kept.map((point) => point[at])) as uPlot.AlignedData);
  }, [sample]);

  return <div class="plot" ref={frame} />;
}

function options(traces: Trace[], places: number, range: Props["range"]): uPlot.Options {
  const colour = (name: string) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
  const lines = { stroke: colour("faint"), width: 1 };
  const axis = { stroke: colour("quiet"), font: "11px Inter, system-ui", grid: lines, ticks: { show: false } };
  const clock = (at: number) => new Date(at * 1000).toLocaleTimeString("en-GB");
  const trace = ({ label, dashed, ...trace }: Trace): uPlot.Series => ({
    label,
    stroke: colour(trace.colour),
    width: dashed ? 1.25 : 1.75,
    dash: dashed ? [5, 4] : undefined,
    points: { show: false },
    value: (plot, value, series, at) => number(at === null ? plot.data[series].at(-1) : value, places),
  });
  return {
    width: 300,
    height: HEIGHT,
    cursor: { y: false, drag: { x: false, y: false } },
    scales: {
      x: { range: ({ data: [times] }) => [times[0], Math.max(times[times.length - 1], times[0] + WINDOW_S.least)] },
      y: { range: (_plot, least, most) => range(least, most) },
    },
    axes: [
      { ...axis, size: 24, space: 90, incrs: [5, 10, 15, 30, 60], values: (_plot, times) => times.map(clock) },
      { ...axis, size: 48, space: 24 },
    ],
    series: [{ class: "time" }, ...traces.map(trace)],
  };
}
