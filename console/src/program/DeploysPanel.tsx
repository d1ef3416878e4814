import { useEffect, useState } from "preact/hooks";
import { call } from "../api/call";
import type { Deployed, History, HistoryRecord, ProgramText } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Panel, Tag } from "../parts/basics";
import { ChangeButton } from "../parts/ChangeButton";
import { DataTable } from "../parts/DataTable";
import { moment } from "../parts/format";
import { useCluster } from "../shell/context";

export function DeploysPanel({ open }: { open: (program: ProgramText) => void }) {
  const inForce = useCluster().status.program?.revision;
  const deploys = useAnswer<{ deploys: Deployed[] }>("/v1/deploys", { since: inForce });
  const records = useRecords(deploys.value?.deploys);
  const when = (record?: HistoryRecord) => (record ? moment(1000 * record.unix_s) : "–");
  const fetchText = (revision: number) =>
    call<ProgramText>("GET", `/v1/programs/${revision}`).then(open, (error) => alert(error.message));
  const actions = ({ name, revision }: Deployed) =>
    revision === inForce ? (
      <Tag tone="good">in force</Tag>
    ) : (
      <span class="actions">
        <button onClick={() => fetchText(revision)}>Open as draft</button>
        <ChangeButton
          change={{ do: "rollback", to: revision, based_on: inForce ?? 0 }}
          what={`roll back to ${name} and the grid model of revision ${revision}`}
        >
          Roll back
        </ChangeButton>
      </span>
    );
  return (
    <Panel title="Deploys">
      <Answered answer={deploys}>
        {({ deploys }) => (
          <DataTable
            rows={deploys.toReversed()}
            id={(it) => it.revision}
            columns={[
              { title: "Revision", show: (it) => it.revision },
              { title: "Program", show: (it) => it.name, wraps: true },
              { title: "When", show: (it) => when(records[it.revision]), wraps: true },
              { title: "By", show: (it) => records[it.revision]?.operator ?? "–" },
              { title: "", show: actions, isNumber: true },
            ]}
          />
        )}
      </Answered>
    </Panel>
  );
}

/** The history's record of each deploy, by revision. They are asked for one at a time, so as not to hold up the live views. */
function useRecords(deploys: Deployed[] | undefined) {
  const [records, setRecords] = useState<Record<number, HistoryRecord>>({});
  useEffect(() => {
    let isWanted = true;
    const fetchAll = async () => {
      for (const { revision } of deploys?.filter((it) => !records[it.revision]).reverse() ?? []) {
        const [record] = (await call<History>("GET", `/v1/history?last=1&before=${revision + 1}`)).records;
        if (!isWanted) return;
        if (record) setRecords((known) => ({ ...known, [record.revision]: record }));
      }
    };
    // With no leader there is no history, and the dashes stay.
    fetchAll().catch(() => {});
    return () => void (isWanted = false);
  }, [deploys]);
  return records;
}
