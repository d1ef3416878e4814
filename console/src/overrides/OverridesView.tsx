import { useState } from "preact/hooks";
import type { Override, Status } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Notice, Panel, Tag } from "../parts/basics";
import { ChangeButton, pressOnEnter } from "../parts/ChangeButton";
import { DataTable, textColumn } from "../parts/DataTable";
import { dateAndTime, some, span } from "../parts/format";
import { useCluster } from "../shell/context";
import { Headcount } from "./Headcount";

const STOP = "stop";
const LIST_EVERY_MS = 5000;
const DOUBT_EVERY_MS = 1000;

type Listed = { overrides: Override[] };

export function StopNotices({ status }: { status: Status }) {
  const { overrides = [], overrides_in_doubt: doubt } = status;
  return doubt ? <DoubtedStops known={overrides} doubt={doubt} /> : <Stops overrides={overrides} />;
}

/** A follower's status is always in doubt, but its list is not, once its leader has confirmed that. */
function DoubtedStops({ known, doubt }: { known: Override[]; doubt: string }) {
  const { value, error } = useAnswer<Listed>("/v1/overrides", { every: () => DOUBT_EVERY_MS });
  const [overrides, why] = value && !error ? [value.overrides] : [known, error ?? doubt];
  return (
    <>
      {why && <Notice tone="warning">A stop may be in force that is not shown here: {why}</Notice>}
      <Stops overrides={overrides} />
    </>
  );
}

function Stops({ overrides }: Listed) {
  const notice = (it: Override) => (
    <Notice tone="alarm">
      A stop by <b>{it.owner}</b> is in force: {it.reason}
    </Notice>
  );
  return <>{overrides.filter((it) => it.name === STOP).map(notice)}</>;
}

export function OverridesView() {
  const [reason, setReason] = useState("");
  return (
    <div class="stack">
      <Panel title="Stop every inverter">
        <p class="padded" onKeyDown={pressOnEnter}>
          <input
            placeholder="Reason"
            aria-label="Reason"
            value={reason}
            onInput={(it) => setReason(it.currentTarget.value)}
          />{" "}
          <ChangeButton
            primary
            change={{ do: "stop", reason }}
            what="give the stop to every device, until it is lifted"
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
  const listed = useAnswer<Listed & { not_current?: string }>("/v1/overrides", {
    every: ({ overrides, not_current }) =>
      overrides.some((it) => it.since_unix_s === null) ? 300 : not_current ? DOUBT_EVERY_MS : LIST_EVERY_MS,
    since: `${status.override_count} ${Boolean(status.overrides_in_doubt)}`,
  });
  const since = (it: Override) =>
    it.since_unix_s === null ? <Tag tone="warning">not known to be saved</Tag> : dateAndTime(it.since_unix_s * 1000);
  const lift = ({ id, name, owner, reason, since_unix_s }: Override) => {
    const when = since_unix_s === null ? "" : ` of ${dateAndTime(since_unix_s * 1000)}`;
    const force = owner !== operator.name;
    return (
      <ChangeButton
        change={{ do: "lift", name, force, ids: [id] }}
        what={`lift ${owner}'s ${name}${when} (${reason})${force ? ", though it is not yours" : ""}`}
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
            empty={listed.error ? "Whether any is in force is not known." : "There are none."}
            columns={[
              textColumn("Name", (it) => it.name),
              { ...textColumn("Bound", bound), wraps: true },
              textColumn("Owner", (it) => it.owner),
              { ...textColumn("Reason", (it: Override) => it.reason), wraps: true },
              { title: "Since", show: since },
              textColumn("Ends in", (it) => (it.ends_in_s === null ? "" : span(it.ends_in_s))),
              {
                title: "Confirmed by",
                wraps: true,
                show: (it) => <Headcount key={it.id} id={it.id} atOnce={it.name === STOP} />,
              },
              { title: "", show: lift },
            ]}
          />
        )}
      </Answered>
    </Panel>
  );
}

function bound({ name, output, at_least, at_most, on }: Override) {
  if (name === STOP) return "stopped everywhere";
  const bounds = [at_least && `at least ${at_least}`, at_most && `at most ${at_most}`].filter(Boolean).join(" and ");
  return `${output} ${bounds} ${on.length > 0 ? `on ${some(on)}` : "everywhere"}`;
}
