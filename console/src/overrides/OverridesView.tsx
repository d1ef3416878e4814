import { useMemo, useState } from "preact/hooks";
import type { Confirmations, Override, Status } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Notice, Panel, Tag } from "../parts/basics";
import { ChangeButton } from "../parts/ChangeButton";
import { DataTable, textColumn } from "../parts/DataTable";
import { count, dateAndTime, moment, some, span } from "../parts/format";
import { useCluster } from "../shell/context";

const STOP = "stop";
const LIST_EVERY_MS = 5000;
const UNCONFIRMED_SHOWN = 10;

export function StopNotices({ status }: { status: Status }) {
  const notice = (it: Override) => (
    <Notice tone="alarm">
      A stop by <b>{it.owner}</b> is in force: {it.reason}
    </Notice>
  );
  return <>{status.overrides?.filter((it) => it.name === STOP).map(notice)}</>;
}

export function OverridesView() {
  const [reason, setReason] = useState("");
  return (
    <div class="stack">
      <Panel title="Stop every inverter">
        <p class="padded">
          <input
            placeholder="Reason"
            aria-label="Reason"
            value={reason}
            onInput={(it) => setReason(it.currentTarget.value)}
          />{" "}
          <ChangeButton
            primary
            change={{ do: "stop", reason }}
            what="stop: every limit is at most 0, until it is lifted"
          >
            Stop
          </ChangeButton>{" "}
          A stop is no substitute for isolating a line.
        </p>
      </Panel>
      <InForce />
    </div>
  );
}

function InForce() {
  const { operator, status } = useCluster();
  const listed = useAnswer<{ overrides: Override[] }>("/v1/overrides", {
    every: ({ overrides }) => (overrides.some((it) => it.since_unix_s === null) ? 300 : LIST_EVERY_MS),
    since: status.override_count,
  });
  const since = (it: Override) =>
    it.since_unix_s === null ? <Tag tone="warning">not known to be saved</Tag> : dateAndTime(it.since_unix_s * 1000);
  const lift = ({ id, name, owner, reason }: Override) => {
    const force = owner !== operator.name;
    return (
      <ChangeButton
        change={{ do: "lift", name, force, ids: [id] }}
        what={`lift ${name} (${reason})${force ? `, though it is ${owner}'s` : ""}`}
      >
        Lift
      </ChangeButton>
    );
  };
  return (
    <Panel title="Overrides in force">
      <Answered answer={listed}>
        {({ overrides }) => (
          <DataTable<Override>
            rows={overrides}
            id={(it) => it.id}
            empty="There are none."
            columns={[
              textColumn("Name", (it) => it.name),
              textColumn("Bound", bound),
              textColumn("Owner", (it) => it.owner),
              { ...textColumn("Reason", (it: Override) => it.reason), wraps: true },
              { title: "Since", show: since },
              textColumn("Ends in", (it) => (it.ends_in_s === null ? "" : span(it.ends_in_s))),
              { title: "Confirmed by", wraps: true, show: (it) => <Headcount key={it.id} override={it} /> },
              { title: "", show: lift },
            ]}
          />
        )}
      </Answered>
    </Panel>
  );
}

function bound({ output, at_least, at_most, on }: Override) {
  const bounds = [at_least && `at least ${at_least}`, at_most && `at most ${at_most}`].filter(Boolean).join(" and ");
  return `${output} ${bounds} ${on.length > 0 ? `on ${some(on)}` : "everywhere"}`;
}

/** A count asks every gateway that is concerned, so it is not repeated by itself. */
function Headcount({ override }: { override: Override }) {
  const [counts, setCounts] = useState(override.name === STOP ? 1 : 0);
  return (
    <>
      {counts > 0 && <Confirmed key={counts} id={override.id} />}{" "}
      <button onClick={() => setCounts(counts + 1)}>{counts > 0 ? "Count again" : "Count"}</button>
    </>
  );
}

function Confirmed({ id }: { id: string }) {
  const { value, error } = useAnswer<Confirmations>(`/v1/overrides/${id}/confirmations?most=${UNCONFIRMED_SHOWN}`);
  const at = useMemo(() => moment(Date.now()), [value]);
  if (!value) return <span class="quiet">{error ?? "Counting"}</span>;
  const { devices, confirmed, standings } = value;
  const unconfirmed = value.unconfirmed.map((it) => (standings?.[it] ? `${it} (${standings[it]})` : it));
  const more = devices - confirmed - unconfirmed.length;
  return (
    <>
      <Tag tone={confirmed < devices || devices === 0 ? "alarm" : "good"}>
        {confirmed} of {count(devices, "device")}
      </Tag>{" "}
      <span class="quiet">as of {at}.</span>
      {confirmed < devices && ` Not by ${unconfirmed.join(", ")}${more > 0 ? ` and ${more} more` : ""}.`}
    </>
  );
}
