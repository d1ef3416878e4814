import { useState } from "preact/hooks";
import type { Fact, Facts, History } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Panel, Search, Tag } from "../parts/basics";
import { ChangeButton } from "../parts/ChangeButton";
import { DataTable, textColumn } from "../parts/DataTable";
import { span, spell } from "../parts/format";
import { useCluster, useRelations } from "../shell/context";
import { PutForm } from "./PutForm";

/** Only to keep "ends in" true. A change brings the facts at once. */
const FACTS_EVERY_MS = 10_000;
const LAST_CHANGES = 1000;

export function FactsView() {
  const { status } = useCluster();
  const relations = useRelations();
  return (
    <div class="halves">
      <div class="stack">
        <Panel title="Put a fact">
          <Answered answer={relations}>
            {({ relations }) => <PutForm facts={relations.filter((it) => it.kind === "fact")} />}
          </Answered>
        </Panel>
        <FactsPanel revision={status.revision} />
      </div>
      <HistoryPanel revision={status.revision} />
    </div>
  );
}

function FactsPanel({ revision }: { revision: number }) {
  const facts = useAnswer<Facts>("/v1/facts", { every: () => FACTS_EVERY_MS, since: revision });
  const [search, setSearch] = useState("");
  const spelled = (fact: Fact) => `${fact.relation} ${spell(fact.row)}`;
  const remove = (fact: Fact) => (
    <ChangeButton
      change={{ do: "delete", relation: fact.relation, row: fact.row }}
      what={`delete ${spelled(fact)}`}
      disabled={!fact.in_use}
    >
      Delete
    </ChangeButton>
  );
  return (
    <Panel title="Facts in force" aside={<Search label="Fact or value" onInput={setSearch} />}>
      <Answered answer={facts}>
        {({ facts }) => (
          <DataTable<Fact>
            rows={facts.filter((fact) => spelled(fact).includes(search))}
            id={spelled}
            empty="There are none."
            columns={[
              textColumn("Fact", (it) => it.relation),
              { title: "Row", show: (it) => [<code>{spell(it.row)}</code>, " ", !it.in_use && <Tag>not in use</Tag>] },
              textColumn("From", (it) => (it.revision === null ? "the grid model" : `revision ${it.revision}`)),
              { title: "Ends", show: (it) => (it.ends_in_s === null ? "never" : `in ${span(it.ends_in_s)}`) },
              { title: "", show: remove, isNumber: true },
            ]}
          />
        )}
      </Answered>
    </Panel>
  );
}

function HistoryPanel({ revision }: { revision: number }) {
  const history = useAnswer<History>(`/v1/history?last=${LAST_CHANGES}`, { since: revision });
  const [search, setSearch] = useState("");
  return (
    <Panel title="History" aside={<Search label="Operator or change" onInput={setSearch} />}>
      <Answered answer={history}>
        {({ records }) => (
          <DataTable<History["records"][0]>
            rows={records.filter((it) => `${it.operator} ${it.what}`.includes(search)).reverse()}
            id={(it) => it.revision}
            columns={[
              { title: "Revision", show: (it) => it.revision },
              // Swedish dates are ISO 8601's, in local time.
              { title: "When", show: (it) => new Date(it.unix_s * 1000).toLocaleString("sv") },
              textColumn("Signed by", (it) => it.operator || "(the keepers)"),
              { title: "Change", show: (it) => <code>{it.what}</code> },
            ]}
          />
        )}
      </Answered>
    </Panel>
  );
}
