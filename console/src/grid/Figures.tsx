import type { ComponentChildren } from "preact";
import type { Freshness } from "../api/types";
import { Figure } from "../parts/basics";
import { count, number, some } from "../parts/format";
import { FLOOR_PU, hasVoltage, ifKnown, type Live, type Summary, total, voltageBand } from "./live";

/** The totals of one feeder, or of many. */
export function Figures(props: { summaries: Summary[]; live: Live; children?: ComponentChildren }) {
  const { summaries, live } = props;
  const sum = (of: (summary: Summary) => number | undefined) => total(summaries.map(of));
  const [highest] = summaries.toSorted((a, b) => (b.highestPu ?? 0) - (a.highestPu ?? 0));
  const [lowest] = summaries.toSorted((a, b) => (a.lowestPu ?? 9) - (b.lowestPu ?? 9));
  const lowPlace = summaries.length === 1 ? `at ${lowest.lowestBus}` : `on ${lowest.feeder.id}`;
  const over = summaries.filter((it) => voltageBand(it.highestPu, it.ceilingPu) === "over").length;
  const [curtailed, failsafes] = [sum((it) => ifKnown(it, it.curtailed)), sum((it) => ifKnown(it, it.failsafes))];
  const unheard = sum((it) => it.unheard) ?? 0;
  const [known, all] = [sum((it) => it.known) ?? 0, sum((it) => it.inverters) ?? 0];
  const ofInverters = known === all ? `of ${count(all, "inverter")}` : `of the ${number(known)} known`;
  const place = summaries.length === 1 ? `at ${highest.highestBus}` : `on ${highest.feeder.id}`;
  return (
    <div class="figures">
      {hasVoltage(live) && summaries.length > 1 && (
        <Figure label="Over their limit" unit={`of ${count(summaries.length, "feeder")}`} tone={over > 0 && "alarm"}>
          {number(highest.highestPu === undefined ? undefined : over)}
        </Figure>
      )}
      {hasVoltage(live) && (
        <Figure label="Highest voltage" unit={highest.highestPu ? `pu ${place}` : "pu"} tone={over > 0 && "alarm"}>
          {number(highest.highestPu, 3)}
        </Figure>
      )}
      {hasVoltage(live) && (
        <Figure
          label="Lowest voltage"
          unit={lowest.lowestPu ? `pu ${lowPlace}` : "pu"}
          tone={lowest.lowestPu! < FLOOR_PU && "alarm"}
        >
          {number(lowest.lowestPu, 3)}
        </Figure>
      )}
      {live.kw && (
        <Figure label="Solar output" unit={`of ${number(sum((it) => it.ratedKw))} kW`}>
          {number(sum((it) => it.outputKw))}
        </Figure>
      )}
      {live.limitKw && (
        <Figure label="Curtailed" unit={ofInverters} tone={!!curtailed && "held"}>
          {number(curtailed)}
        </Figure>
      )}
      <Figure label="In fail-safe" unit={ofInverters} tone={!!failsafes && "warning"}>
        {number(failsafes)}
      </Figure>
      {unheard > 0 && (
        <Figure label="In doubt" unit="not heard, so these figures cover only the rest" tone="warning">
          {number(unheard)}
        </Figure>
      )}
      {props.children}
      <Age freshness={live.freshness} />
    </div>
  );
}

function Age({ freshness: { oldest_ms, unheard } }: { freshness: Freshness }) {
  return unheard.length > 0 ? (
    <Figure label="Sites unheard" unit={some(unheard, 2)} tone="warning">
      {number(unheard.length)}
    </Figure>
  ) : (
    <Figure label="Oldest reading" unit="s">
      {number(oldest_ms === null ? null : oldest_ms / 1000, 1)}
    </Figure>
  );
}
