import { useEffect, useRef } from "preact/hooks";
import type { Checked, Deploys, Diagnostic, Programs, ProgramText } from "../api/types";
import { type Answer, useAnswer } from "../api/useAnswer";
import { Answered, Notice, Panel, Tag, withCode } from "../parts/basics";
import { ChangeButton } from "../parts/ChangeButton";
import { count } from "../parts/format";
import { may, ownedBy, useCluster } from "../shell/context";
import { DeploysPanel } from "./DeploysPanel";
import type { Editor } from "./editor";
import { PlanPanel } from "./PlanPanel";
import { MAIN, namesOf, ProgramTabs } from "./ProgramTabs";
import { ShadowPanel } from "./ShadowPanel";
import { useCheck } from "./useCheck";
import { type Draft, useDraft } from "./useDraft";
import { useEditor } from "./useEditor";

/** `named` is the program that the address names. */
export function ProgramView({ named }: { named?: string }) {
  const { operator, status } = useCluster();
  const programs = useAnswer<Programs>("/v1/programs", { since: status.revision });
  const deploys = useAnswer<Deploys>("/v1/deploys", { since: status.program?.revision });
  const names = namesOf(status, deploys.value?.editions ?? []);
  const likely = [named ?? "", ...(ownedBy(operator, "program") ?? []), ...(status.programs?.[MAIN] ? [MAIN] : [])];
  const name = likely.find((it) => names.includes(it)) ?? names[0] ?? MAIN;
  const workbench = (programs: Programs) => <Workbench key={name} {...{ name, deploys }} {...programs} />;
  return (
    <>
      <ProgramTabs {...{ names, status }} chosen={name} />
      <Answered answer={programs}>{workbench}</Answered>
    </>
  );
}

/** `name` is the program of this tab. A draft's own `program` line says which it would replace, and that may be any. */
function Workbench({ name, programs, revision, deploys }: Programs & { name: string; deploys: Answer<Deploys> }) {
  const { operator, status } = useCluster();
  const { in_force: own, shadow } = status.programs?.[name] ?? {};
  const all = Object.values(programs).flatMap((it) => it.in_force ?? []);
  const textOf = (name: string) => programs[name]?.in_force ?? { name: `${name}.rules`, text: `program ${name}.\n` };
  // While there is only one program, that and the grid model go together.
  const isAlone = Boolean(own) && all.length === 1;
  const [draft, setDraft] = useDraft(name, all, status.program?.revision ?? 0);
  const baseTexts = Object.fromEntries(Object.entries(programs).map(([name, it]) => [name, it.in_force?.text]));
  const present = { basedOn: revision, baseTexts };
  const program = draft?.program ?? textOf(name);
  const edit = (program: ProgramText) => setDraft({ ...(draft ?? present), program });
  const mayDiscard = () => !draft || confirm(`Discard your draft of ${draft.program.name}?`);
  const begin = (program: ProgramText) => mayDiscard() && setDraft({ ...present, program });
  const mayEdit = may(operator, "operate");
  const onEdit = (text: string) => edit({ ...program, text });
  const { frame, editor } = useEditor("Program", program.text, mayEdit ? onEdit : undefined);
  const check = useCheck(mayEdit ? { program } : undefined);
  useEffect(() => editor?.mark(program.name, check.value?.diagnostics ?? []), [editor, check.value]);

  const lastTarget = useRef(name);
  const target = check.value?.program ?? (draft ? lastTarget.current : name);
  // The file's name follows the `program` line, unless the operator has given one.
  useEffect(() => {
    const isInherited = target !== lastTarget.current && draft?.program.name === textOf(lastTarget.current).name;
    if (isInherited) edit({ ...program, name: textOf(target).name });
    lastTarget.current = target;
  }, [target]);

  // A draft has no grid model, so it can undo no change that has left its program as it was, nor its own deploy.
  const text = baseTexts[target];
  const isBehind = draft && text !== draft.baseTexts?.[target] && (text === undefined || text !== draft.sentText);
  const basedOn = isBehind ? draft.basedOn : revision;
  const overtaker = deploys.value?.editions.findLast(
    (it) => isBehind && it.program === target && it.revision > basedOn,
  );
  /** The draft, as if it had been begun from its program's present text. What it knows of the others stays. */
  const caughtUp = (draft: Draft) => ({ ...draft, baseTexts: { ...draft.baseTexts, [target]: text } });
  const isReady = draft !== null && program.name.trim() !== "" && check.value?.accepted;
  const actions = (
    <span class="actions">
      <input
        aria-label="Name"
        value={program.name}
        disabled={!mayEdit}
        onInput={(it) => edit({ ...program, name: it.currentTarget.value })}
      />
      <button disabled={!draft} onClick={() => mayDiscard() && setDraft(null)}>
        Discard draft
      </button>
      <ChangeButton
        change={{ do: "shadow", program }}
        of={target}
        what={`shadow ${program.name}`}
        disabled={!isReady || !!overtaker || !deploys.value}
      >
        Run as shadow
      </ChangeButton>
      <ChangeButton
        change={{ do: "deploy", program, based_on: basedOn }}
        of={target}
        what={`deploy ${program.name}`}
        disabled={!isReady}
        onAsk={() => draft && setDraft({ ...(isBehind ? draft : caughtUp(draft)), sentText: program.text })}
        primary
      >
        Deploy
      </ChangeButton>
      {own && !isAlone && (
        <ChangeButton change={{ do: "remove", program: name, based_on: revision }} of={name} what={`remove ${name}`}>
          Remove
        </ChangeButton>
      )}
    </span>
  );
  return (
    <div class="halves">
      <Panel title={draft ? "Draft" : own ? "Program in force" : "Not in force"} aside={actions}>
        {draft && overtaker && (
          <Notice tone="warning">
            <b>{overtaker.name ?? target}</b> was {overtaker.name ? "deployed" : "removed"} as revision{" "}
            {overtaker.revision}, after this draft was begun. Deploying the draft could undo that, so it would be
            refused. Take what is new into the draft, or discard it.{" "}
            <button onClick={() => setDraft(caughtUp(draft))}>Base the draft on revision {overtaker.revision}</button>
          </Notice>
        )}
        {draft && target !== name && (
          <Notice>
            This text is the program <b>{target}</b>. Deploying it leaves <b>{name}</b> as it is.
          </Notice>
        )}
        <div class="editor" ref={frame} />
        {mayEdit && <Findings check={check} editor={editor} />}
      </Panel>
      <div class="stack">
        {shadow && <ShadowPanel {...{ name, shadow }} />}
        <DeploysPanel {...{ name, deploys }} withTheGrid={isAlone && !operator.remit} open={begin} />
        {mayEdit && <PlanPanel program={program} />}
      </div>
    </div>
  );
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
