import { useMemo, useState } from "preact/hooks";
import type { Confirmations } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Notice, Tag, withCode } from "../parts/basics";
import { DataTable, textColumn } from "../parts/DataTable";
import { count, moment, number } from "../parts/format";

const FIRST_NAMED = 10;
/** A count takes up to 5 s. */
const LATE_MS = 10_000;
const MEANINGS: Record<string, string> = {
  unknown: "unknown: it has not been reached, or not been read since",
  sent: "only sent: its client does not say what it holds",
  acknowledged: "only acknowledged: it cannot be read back",
  contradicted: "CONTRADICTED: it refuses the value, or holds or produces one out of bounds",
  running: "RUNNING: it has an output at a fail-safe that is not 0",
};

/** A device that has confirmed can stop obeying, so even a whole count is taken again. */
const every = ({ devices, confirmed }: Confirmations) => (confirmed < devices ? 2000 : 10_000);

/** A count asks every gateway that is concerned, so unless it begins `atOnce` it waits to be asked for. */
export function Headcount({ id, atOnce }: { id: string; atOnce: boolean }) {
  const [isCounting, setCounting] = useState(atOnce);
  return isCounting ? <Counted id={id} /> : <button onClick={() => setCounting(true)}>Count</button>;
}

function Counted({ id }: { id: string }) {
  const [namesAll, setNamesAll] = useState(false);
  const path = `/v1/overrides/${id}/confirmations${namesAll ? "" : `?most=${FIRST_NAMED}`}`;
  const { value, error } = useAnswer<Confirmations>(path, { every, lateMs: LATE_MS });
  const at = useMemo(() => moment(Date.now()), [value]);
  if (!value) return <span class="quiet">{error ?? "Counting"}</span>;
  const { not_current, devices, confirmed, unconfirmed, standings, left_running } = value;
  const tone = confirmed < devices || devices === 0 || not_current ? "alarm" : error ? "warning" : "good";
  return (
    <div class="headcount">
      <Tag tone={tone}>
        {confirmed} of {count(devices, "device")}
      </Tag>{" "}
      <span class="quiet">
        as of {at}.{error && ` Not up to date: ${error}`}
      </span>
      {not_current && <Notice tone="alarm">This count may leave devices out: {not_current}</Notice>}
      {left_running?.map(({ output, devices, because }) => (
        <Notice tone="alarm">
          {output} is left running at {count(devices, "device")}: {withCode(because)}
        </Notice>
      ))}
      {unconfirmed.length > 0 && (
        <DataTable<string>
          rows={unconfirmed}
          id={(it) => it}
          columns={[
            textColumn("Not by", (it) => it),
            { ...textColumn("It is", (it: string) => MEANINGS[standings?.[it] ?? "unknown"]), wraps: true },
          ]}
        />
      )}
      {unconfirmed.length < devices - confirmed && (
        <button onClick={() => setNamesAll(true)}>Show all {number(devices - confirmed)}</button>
      )}
    </div>
  );
}
