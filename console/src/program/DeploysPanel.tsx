import { useEffect, useMemo, useState } from "preact/hooks";
import { call } from "../api/call";
import type { Deploys, Edition, History, HistoryRecord, ProgramText } from "../api/types";
import type { Answer } from "../api/useAnswer";
import { Answered, Panel, Tag } from "../parts/basics";
import { ChangeButton } from "../parts/ChangeButton";
import { DataTable } from "../parts/DataTable";
import { moment } from "../parts/format";
import { useCluster } from "../shell/context";

type Row = Omit<Edition, "program">;

/** `withTheGrid` says that a rollback takes the grid model back too, so the deploys of that are listed as well. */
type Props = { name: string; deploys: Answer<Deploys>; withTheGrid: boolean; open: (program: ProgramText) => void };

export function DeploysPanel({ name: program, deploys: answer, withTheGrid, open }: Props) {
  const hasHadOthers = answer.value?.editions.some((it) => it.program !== program);
  const isWhole = withTheGrid && !hasHadOthers;
  const rows = useMemo(
    () => (isWhole ? answer.value?.deploys : answer.value?.editions.filter((it) => it.program === program)),
    [answer.value, isWhole],
  );
  const { status } = useCluster();
  const last = isWhole ? status.program?.revision : rows?.at(-1)?.revision;
  const records = useRecords(rows);
  const when = (record?: HistoryRecord) => (record ? moment(1000 * record.unix_s) : "–");
  const fetchText = (revision: number) =>
    call<{ programs: Record<string, ProgramText> }>("GET", `/v1/programs/${revision}/all`).then(
      ({ programs }) => open(programs[program]),
      (error) => alert(error.message),
    );
  const based_on = status.program?.revision ?? 0;
  const actions = ({ name, revision }: Row) =>
    name === null ? null : revision === last ? (
      <Tag tone="good">in force</Tag>
    ) : (
      <span class="actions">
        <button onClick={() => fetchText(revision)}>Open as draft</button>
        <ChangeButton
          change={{ do: "rollback", to: revision, based_on, ...(!isWhole && { program }) }}
          of={program}
          what={`roll back to ${name}${isWhole ? " and the grid model" : ""} of revision ${revision}`}
        >
          Roll back
        </ChangeButton>
      </span>
    );
  return (
    <Panel title="Deploys">
      <Answered answer={answer}>
        {() => (
          <DataTable<Row>
            rows={rows!.toReversed()}
            id={(it) => it.revision}
            columns={[
              { title: "Revision", show: (it) => it.revision },
              { title: "Program", show: (it) => it.name ?? "(removed)", wraps: true },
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
function useRecords(deploys: Row[] | undefined) {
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
