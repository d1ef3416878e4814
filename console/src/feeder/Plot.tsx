import { useEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import type { Trend, TrendPoint } from "../api/types";
import { number } from "../parts/format";

/** The window widens as points come, up to its span. */
const LEAST_SPAN_S = 15;
/** A longer silence, as when the tab was hidden, is drawn as a gap. */
const GAP_S = 5;
/** Live points are kept this long. Before them comes the history, which has a point for each minute. */
const LIVE_S = 120;
const HEIGHT = 160;

/** `past` names the same quantity in the history, if that has it. */
export type Trace = {
  label: string;
  colour: string;
  dashed?: boolean;
  value: number | undefined;
  past?: keyof TrendPoint;
};
/** A time in seconds, and a value for each trace. */
type Point = (number | null)[];

type Props = {
  traces: Trace[];
  /** A point is added whenever this changes. */
  sample: unknown;
  trend?: Trend;
  spanS: number;
  places: number;
  range: (least: number, most: number) => [number, number];
  /** A past time to mark, and what to do when another is clicked. */
  atMs?: number;
  pick?: (atMs: number) => void;
};

export function Plot(props: Props) {
  const { traces, sample, trend, spanS, places, range, atMs } = props;
  const frame = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot>(null);
  const points = useRef<Point[]>([]);
  const latest = useRef(props);
  latest.current = props;

  useEffect(() => {
    const element = frame.current!;
    const hooks = { draw: [(plot: uPlot) => mark(plot, latest.current.atMs)] };
    const made = (plot.current = new uPlot(
      { ...options(traces, places, range), hooks },
      [[Date.now() / 1000], ...traces.map(() => [null])],
      element,
    ));
    made.over.onclick = ({ offsetX }) =>
      latest.current.pick?.(Math.min(Date.now(), 1000 * Math.floor(made.posToVal(offsetX, "x"))));
    const sizer = new ResizeObserver(() => made.setSize({ width: element.clientWidth, height: HEIGHT }));
    sizer.observe(element);
    points.current = [];
    return () => (sizer.disconnect(), made.destroy());
  }, [traces.length]);

  useEffect(() => {
    const now = Date.now() / 1000;
    const kept = points.current.filter(([at]) => at! > now - LIVE_S && at! < now);
    points.current = [...kept, [now, ...traces.map((trace) => trace.value ?? null)]];
  }, [sample]);

  useEffect(() => {
    const [live, periodS] = [withGaps(points.current, GAP_S), trend?.period_s ?? 0];
    const past = (trend?.points ?? [])
      .map((it): Point => [it.time / 1000 + periodS / 2, ...traces.map(({ past }) => (past ? it[past] : null))])
      .filter(([at]) => at! > Date.now() / 1000 - spanS && at! < live[0][0]!);
    // The newest minute is not in the history until it has ended, so the join may be nearly two periods wide.
    const all = [...withGaps([...withGaps(past, 1.5 * periodS), live[0]], 2 * periodS + GAP_S), ...live.slice(1)];
    plot.current!.setData(all[0].map((_, at) => all.map((point) => point[at])) as uPlot.AlignedData);
  }, [sample, trend, spanS, atMs]);

  return <div class="plot" ref={frame} data-past={trend?.points.length} />;
}

/** Breaks the lines wherever two points are further apart than this. */
function withGaps(points: Point[], mostS: number) {
  return points.flatMap((point, at) => {
    const isAfterGap = at > 0 && point[0]! - points[at - 1][0]! > mostS;
    return isAfterGap ? [[point[0]! - mostS, ...point.slice(1).map(() => null)], point] : [point];
  });
}

function mark(plot: uPlot, atMs?: number) {
  const { ctx, bbox } = plot;
  const x = atMs && plot.valToPos(atMs / 1000, "x", true);
  if (!x || x < bbox.left || x > bbox.left + bbox.width) return;
  ctx.save();
  ctx.fillStyle = colour("held");
  ctx.fillRect(x - 1, bbox.top, 2, bbox.height);
  ctx.restore();
}

function colour(name: string) {
  return getComputedStyle(document.body).getPropertyValue(`--${name}`);
}

function options(traces: Trace[], places: number, range: Props["range"]): uPlot.Options {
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
      x: { range: ({ data: [times] }) => [times[0], Math.max(times[times.length - 1], times[0] + LEAST_SPAN_S)] },
      y: { range: (_plot, least, most) => range(least, most) },
    },
    axes: [
      {
        ...axis,
        size: 24,
        space: 90,
        incrs: [5, 10, 15, 30, 60, 120, 300, 600, 1200, 3600, 7200, 21600, 43200],
        values: (_plot, times) => times.map(clock),
      },
      { ...axis, size: 48, space: 24 },
    ],
    series: [{ class: "time" }, ...traces.map(trace)],
  };
}
