import { useState } from "preact/hooks";
import type { Fact, Facts, History, HistoryRecord } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Notice, Panel, Search, Tag, usePages } from "../parts/basics";
import { ChangeButton } from "../parts/ChangeButton";
import { DataTable, textColumn } from "../parts/DataTable";
import { dateAndTime, finds, span, spell } from "../parts/format";
import { useCluster, useRelations } from "../shell/context";
import { PutForm } from "./PutForm";

/** Only to keep "ends in" true. A change brings the facts at once. */
const FACTS_EVERY_MS = 10_000;
const CHANGES_IN_A_PAGE = 1000;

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
      <HistoryPanel saved={`${status.revision} ${status.override_count}`} />
    </div>
  );
}

/** A row in force is followed by those that it covers. */
type Layer = Fact & { isCovered: boolean; next?: Fact };

function layersOf(top: Fact): Layer[] {
  const covered = top.covers ?? [];
  return [{ ...top, isCovered: false, next: covered[0] }, ...covered.map((it) => ({ ...it, isCovered: true }))];
}

const spelled = (fact: Fact) => `${fact.relation} ${spell(fact.row)}`;
const origin = (fact: Fact) => (fact.revision === null ? "the grid model" : `revision ${fact.revision}`);

/** It names the row that is shown, so that it cannot take another which has come meanwhile. */
function DeleteButton({ layer }: { layer: Layer }) {
  const { relation, row, revision, next } = layer;
  const uncovers = next ? `, which uncovers ${spell(next.row)}` : "";
  return (
    <ChangeButton
      change={{ do: "delete", relation, row, revision: revision ?? 0 }}
      what={`delete ${spelled(layer)} of ${origin(layer)}${uncovers}`}
    >
      Delete
    </ChangeButton>
  );
}

function FactsPanel({ revision }: { revision: number }) {
  const facts = useAnswer<Facts>("/v1/facts", { every: () => FACTS_EVERY_MS, since: revision });
  const [search, setSearch] = useState("");
  const isFound = (layers: Layer[]) => layers.some((it) => finds(search, `${spelled(it)} ${it.operator ?? ""}`));
  const row = (it: Layer) => (
    <>
      {it.isCovered && <Tag>covered</Tag>} <code class={it.isCovered ? "quiet" : ""}>{spell(it.row)}</code>{" "}
      {!it.in_use && <Tag>not in use</Tag>}
    </>
  );
  return (
    <Panel title="Facts in force" aside={<Search label="Fact or value" onInput={setSearch} />}>
      {facts.value?.not_current && <Notice tone="alarm">Other rows may be in force: {facts.value.not_current}</Notice>}
      <Answered answer={facts}>
        {({ facts }) => (
          <DataTable<Layer>
            rows={facts.map(layersOf).filter(isFound).flat()}
            id={(it) => `${spelled(it)} ${it.revision}`}
            empty={search ? undefined : "There are none."}
            columns={[
              textColumn("Fact", (it) => it.relation),
              { title: "Row", show: row, wraps: true },
              { ...textColumn("From", (it) => origin(it) + (it.operator ? `, by ${it.operator}` : "")), wraps: true },
              { title: "Ends", show: (it) => (it.ends_in_s === null ? "never" : `in ${span(it.ends_in_s)}`) },
              { title: "", show: (it) => <DeleteButton layer={it} />, isNumber: true },
            ]}
          />
        )}
      </Answered>
    </Panel>
  );
}

function HistoryPanel({ saved }: { saved: string }) {
  const { before, buttons } = usePages();
  const path = `/v1/history?last=${CHANGES_IN_A_PAGE}${before ? `&before=${before}` : ""}`;
  const history = useAnswer<History>(path, { since: before ?? saved });
  const [search, setSearch] = useState("");
  const oldest = history.value?.records[0];
  const aside = (
    <>
      <Search label="Operator or change" onInput={setSearch} />
      {buttons(oldest?.previous ? oldest.revision : undefined)}
    </>
  );
  return (
    <Panel title="History" aside={aside}>
      <Answered answer={history}>
        {({ records, unnumbered = [] }) => (
          <DataTable<HistoryRecord>
            rows={[...records, ...unnumbered].filter((it) => finds(search, `${it.operator} ${it.what}`)).reverse()}
            id={(it) => (unnumbered.includes(it) ? `+${unnumbered.indexOf(it)}` : it.revision)}
            empty="Nothing on this page matches."
            columns={[
              { title: "Revision", show: (it) => (unnumbered.includes(it) ? "–" : it.revision) },
              { title: "When", show: (it) => dateAndTime(1000 * it.unix_s) },
              textColumn("Signed by", (it) => it.operator || "(the keepers)"),
              { title: "Change", show: (it) => <code>{it.what}</code>, wraps: true },
            ]}
          />
        )}
      </Answered>
    </Panel>
  );
}
