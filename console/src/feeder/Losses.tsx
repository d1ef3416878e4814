import { useState } from "preact/hooks";
import type { Report } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Panel } from "../parts/basics";
import { DataTable, numberColumn, textColumn } from "../parts/DataTable";

const EVERY_MS = 30_000;
/** A report of many days reads many files. */
const LATE_MS = 30_000;
const KINDS: Record<string, string> = {
  program: "The rules of",
  failsafe: "The fail-safe of",
  override: "The override",
};

/** A cause is as in `program:voltage`. An override's name may have colons of its own. */
export function inWords(cause: string) {
  const [kind, ...name] = cause.split(":");
  return kind in KINDS ? `${KINDS[kind]} ${name.join(":")}` : "Not known";
}

/** What held a feeder's customers back, from the history. It is asked for only once it is wanted. */
export function Losses({ feeder, customer }: { feeder: string; customer?: string }) {
  const [isShown, show] = useState(false);
  const [from, setFrom] = useState("");
  const actions = isShown ? (
    <input type="date" aria-label="Since" max="9999-12-31" onChange={(it) => setFrom(it.currentTarget.value)} />
  ) : (
    <button onClick={() => show(true)}>Show causes</button>
  );
  return (
    <Panel title="Lost energy" aside={actions}>
      {isShown && <Causes {...{ feeder, customer, from }} />}
    </Panel>
  );
}

function Causes({ feeder, customer, from }: { feeder: string; customer?: string; from: string }) {
  const query = new URLSearchParams({ by_customer: "true", feeder, ...(from && { from }) });
  const report = useAnswer<Report>(`/historian/report?${query}`, { every: () => EVERY_MS, lateMs: LATE_MS });
  return (
    <Answered answer={report}>
      {({ from, to, rows, total }) => {
        const own = rows.find((it) => it.customer === customer)?.causes;
        return (
          <>
            <p class="quiet padded">{from === to ? `On ${to}` : `From ${from} to ${to}`}, as far as it is recorded.</p>
            <DataTable<[string, number]>
              rows={Object.entries(total.causes).sort((a, b) => b[1] - a[1])}
              id={([cause]) => cause}
              empty={total.lost_kwh === null ? "No inverter says what it could have produced." : "Nothing was lost."}
              columns={[
                textColumn("Cause", ([cause]) => inWords(cause)),
                numberColumn("Feeder kWh", ([, kwh]) => kwh, 3),
                !!own && numberColumn(`${customer} kWh`, ([cause]) => own[cause] ?? 0, 3),
              ]}
            />
          </>
        );
      }}
    </Answered>
  );
}
