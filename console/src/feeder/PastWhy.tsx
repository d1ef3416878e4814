import type { Past, PastSetpoint, Variable } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Figure, Notice } from "../parts/basics";
import { moment, number } from "../parts/format";
import { Derivation } from "./Derivation";
import { inWords } from "./Losses";

/** A recent minute may not have been collected yet, and a late gateway can add to its reasons, so it is asked about again. */
const every = (past: Past) => (past.is_gap ? 3000 : 30_000);

/** Why a device was as it was, from the history. */
export function PastWhy({ device, atMs }: { device: string; atMs: number }) {
  const at = new Date(atMs).toISOString();
  const past = useAnswer<Past>(`/historian/why/${encodeURIComponent(device)}?at=${at}`, { every });
  return (
    <Answered answer={past}>
      {({ summary, is_gap, measured, setpoints }) => (
        <div class="why">
          {is_gap ? <Notice tone="warning">{summary}</Notice> : <p class="headline">{summary}</p>}
          {measured.map((it) => (
            <>
              <p class="quiet">
                From the history: the {number(it.seconds)} s from {moment(it.began ?? it.time)}
              </p>
              <div class="figures">
                <Figure label="Produced" unit="Wh" children={number(wh(it.energy_kwh), 1)} />
                <Figure label="Lost" unit="Wh" children={number(wh(it.lost_kwh), 1)} />
                <Figure
                  label="Its voltage"
                  unit={`to ${number(it.highest_pu, 3)} pu`}
                  children={number(it.lowest_pu, 3)}
                />
              </div>
              {Object.entries(it.causes ?? {}).map(([cause, kwh]) => (
                <p>{`${inWords(cause)} cost it ${number(wh(kwh), 1)} Wh.`}</p>
              ))}
            </>
          ))}
          {setpoints.map((setpoint) => (
            <Setpoint {...setpoint} />
          ))}
        </div>
      )}
    </Answered>
  );
}

function Setpoint({
  output,
  value,
  least,
  most,
  source,
  rule,
  rule_text,
  rule_value,
  revision,
  variables,
}: PastSetpoint) {
  const kw = (value: number | null) => number(value, 3, 0);
  return (
    <>
      <p>
        {output} was from {kw(least)} to {kw(most)}, and ended at <b>{kw(value)}</b> ({source}).
      </p>
      {rule_text ? (
        <Derivation
          title={`On the last readings, ${rule} of revision ${revision} gives ${kw(rule_value)}`}
          text={rule_text}
          variables={JSON.parse(variables ?? "[]") as Variable[]}
        />
      ) : (
        source === "rule" && (
          <p class="quiet">Which rule is not known: the historian lacks the facts or some readings of that time.</p>
        )
      )}
    </>
  );
}

function wh(kwh: number | null) {
  return kwh === null ? null : 1000 * kwh;
}
