import { useEffect, useState } from "preact/hooks";
import type { Checked, Diagnostic, Programs, ProgramText } from "../api/types";
import { type Answer, useAnswer } from "../api/useAnswer";
import { Answered, Panel, Tag } from "../parts/basics";
import { ChangeButton } from "../parts/ChangeButton";
import { count } from "../parts/format";
import { may, useCluster } from "../shell/context";
import { DeploysPanel } from "./DeploysPanel";
import type { Editor } from "./editor";
import { PlanPanel } from "./PlanPanel";
import { ShadowPanel } from "./ShadowPanel";
import { useCheck } from "./useCheck";
import { useEditor } from "./useEditor";

const DRAFT = "poletop draft";

export function ProgramView() {
  const programs = useAnswer<Programs>("/v1/programs", { since: useCluster().status.revision });
  return <Answered answer={programs}>{({ in_force }) => in_force && <Workbench inForce={in_force} />}</Answered>;
}

function Workbench({ inForce }: { inForce: ProgramText }) {
  const { operator, status } = useCluster();
  const [draft, setDraft] = useDraft(inForce);
  const program = draft ?? inForce;
  const mayEdit = may(operator, "operate");
  const onEdit = (text: string) => setDraft({ ...program, text });
  const { frame, editor } = useEditor("Program", program.text, mayEdit ? onEdit : undefined);
  const check = useCheck(mayEdit ? { program } : undefined);
  useEffect(() => editor?.mark(program.name, check.value?.diagnostics ?? []), [editor, check.value]);

  const isReady = draft !== null && check.value?.accepted;
  const actions = (
    <span class="actions">
      <input
        aria-label="Name"
        value={program.name}
        disabled={!mayEdit}
        onInput={(it) => setDraft({ ...program, name: it.currentTarget.value })}
      />
      <button disabled={!draft} onClick={() => setDraft(null)}>
        Discard draft
      </button>
      <ChangeButton change={{ do: "shadow", program }} what={`shadow ${program.name}`} disabled={!isReady}>
        Run as shadow
      </ChangeButton>
      <ChangeButton change={{ do: "deploy", program }} what={`deploy ${program.name}`} disabled={!isReady} primary>
        Deploy
      </ChangeButton>
    </span>
  );
  return (
    <div class="halves">
      <Panel title={draft ? "Draft" : "Program in force"} aside={actions}>
        <div class="editor" ref={frame} />
        {mayEdit && <Findings check={check} editor={editor} />}
      </Panel>
      <div class="stack">
        {status.shadow && <ShadowPanel shadow={status.shadow} />}
        <DeploysPanel open={setDraft} />
        {mayEdit && <PlanPanel program={program} />}
      </div>
    </div>
  );
}

/** It outlives a reload, and is over once it is the program in force. */
function useDraft(inForce: ProgramText) {
  const [draft, setDraft] = useState<ProgramText | null>(() => JSON.parse(sessionStorage.getItem(DRAFT) ?? "null"));
  const isInForce = draft?.name === inForce.name && draft.text === inForce.text;
  useEffect(
    () => (isInForce ? setDraft(null) : sessionStorage.setItem(DRAFT, JSON.stringify(draft))),
    [draft, isInForce],
  );
  return [isInForce ? null : draft, setDraft] as const;
}

function Findings({ check: { value, error }, editor }: { check: Answer<Checked>; editor?: Editor }) {
  const errors = value?.diagnostics.filter((it) => it.severity === "error").length ?? 0;
  const verdict = value ? (value.accepted ? "The compiler accepts it." : `${count(errors, "error")}.`) : "Checking…";
  return (
    <div class="findings scrolls" role="log" aria-label="Compiler">
      <p class="quiet">{error ?? verdict}</p>
      {value?.diagnostics.map((diagnostic) => (
        <Finding diagnostic={diagnostic} editor={editor} />
      ))}
    </div>
  );
}

function Finding({ diagnostic, editor }: { diagnostic: Diagnostic; editor?: Editor }) {
  const { severity, title, labels, help, fixes } = diagnostic;
  const notes = [...labels.map((label) => label.text), ...help].filter(Boolean);
  return (
    <div class="finding">
      <Tag tone={severity === "error" ? "alarm" : "warning"}>{severity}</Tag>
      <div>
        <b>{withCode(title)}</b>
        {notes.map((note) => (
          <p class="quiet">{withCode(note)}</p>
        ))}
      </div>
      {fixes.map((fix) => (
        <button onClick={() => editor?.apply(fix)}>{fix.text ? `Write ${fix.text}` : "Remove it"}</button>
      ))}
      {labels[0] && <button onClick={() => editor?.reveal(labels[0])}>Line {labels[0].line}</button>}
    </div>
  );
}

/** The compiler puts the program's own words between backticks. */
function withCode(text: string) {
  return text.split("`").map((part, at) => (at % 2 ? <code>{part}</code> : part));
}
