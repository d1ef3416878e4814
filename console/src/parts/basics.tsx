import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Answer } from "../api/useAnswer";

/** Colour is kept for what is not normal, and always comes with a word. */
export type Tone = "alarm" | "warning" | "held" | "good";
type Toned = { tone?: Tone | false; children: ComponentChildren };

export function Panel(props: { title: string; aside?: ComponentChildren; children: ComponentChildren }) {
  return (
    <section class="panel" aria-label={props.title}>
      <div class="heading">
        <h2>{props.title}</h2>
        {props.aside}
      </div>
      {props.children}
    </section>
  );
}

export function Tag({ tone, children }: Toned) {
  return <span class={`tag ${tone || ""}`}>{children}</span>;
}

export function Notice({ tone, children }: Toned) {
  return <div class={`notice ${tone || ""}`}>{children}</div>;
}

export function Figure({ label, unit, tone, children }: Toned & { label: string; unit?: string }) {
  return (
    <div class={`figure ${tone || ""}`} role="group" aria-label={label}>
      <span>{label}</span>
      <b>{children}</b> {unit}
    </div>
  );
}

/** An answer that could not be renewed stays in sight, greyed, so that nobody takes it for live. */
export function Answered<T>({ answer, children }: { answer: Answer<T>; children: (value: T) => ComponentChildren }) {
  const { value, error } = answer;
  return (
    <>
      {error && <Notice tone="warning">{value === undefined ? error : `Not up to date: ${error}`}</Notice>}
      {value !== undefined && <div class={error ? "answer outdated" : "answer"}>{children(value)}</div>}
      {value === undefined && !error && <p class="quiet padded">Asking the keepers…</p>}
    </>
  );
}

export function Search(props: { label: string; onInput: (text: string) => void; onEnter?: () => void }) {
  const { label, onInput, onEnter } = props;
  return (
    <input
      type="search"
      placeholder={label}
      aria-label={label}
      onInput={(it) => onInput(it.currentTarget.value.trim())}
      onKeyDown={(it) => it.key === "Enter" && onEnter?.()}
    />
  );
}

/** Steps through a log. `before` is where the page on the screen ends, or nothing for the newest. */
export function usePages() {
  const [trail, setTrail] = useState<number[]>([]);
  /** `older` is where the next older page ends, if there is one. */
  const buttons = (older: number | undefined) => (
    <span class="actions">
      <span class="quiet">Page {trail.length + 1}</span>
      <button disabled={trail.length === 0} onClick={() => setTrail(trail.slice(0, -1))}>
        Newer
      </button>
      <button disabled={older === undefined} onClick={() => setTrail([...trail, older!])}>
        Older
      </button>
    </span>
  );
  return { before: trail.at(-1), buttons };
}

/** The compiler and the keepers put the program's own words between backticks. */
export function withCode(text: string) {
  return text.split("`").map((part, at) => (at % 2 ? <code>{part}</code> : part));
}
