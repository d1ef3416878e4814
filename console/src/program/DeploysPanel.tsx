import { call } from "../api/call";
import type { Deployed, ProgramText } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Panel, Tag } from "../parts/basics";
import { ChangeButton } from "../parts/ChangeButton";
import { DataTable } from "../parts/DataTable";
import { useCluster } from "../shell/context";

export function DeploysPanel({ open }: { open: (program: ProgramText) => void }) {
  const inForce = useCluster().status.program?.revision;
  const deploys = useAnswer<{ deploys: Deployed[] }>("/v1/deploys", { since: inForce });
  const fetchText = (revision: number) =>
    call<ProgramText>("GET", `/v1/programs/${revision}`).then(open, (error) => alert(error.message));
  const actions = ({ name, revision }: Deployed) =>
    revision === inForce ? (
      <Tag tone="good">in force</Tag>
    ) : (
      <span class="actions">
        <button onClick={() => fetchText(revision)}>Open as draft</button>
        <ChangeButton
          change={{ do: "rollback", to: revision }}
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
              { title: "Program", show: (it) => it.name },
              { title: "", show: actions, isNumber: true },
            ]}
          />
        )}
      </Answered>
    </Panel>
  );
}
