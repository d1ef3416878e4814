import { useEffect, useState } from "preact/hooks";
import { call } from "../api/call";
import type { Change, Computed, Preview } from "../api/types";
import type { Answer } from "../api/useAnswer";
import { useCluster } from "../shell/context";
import { Notice, withCode } from "./basics";
import { DataTable } from "./DataTable";
import { number } from "./format";

/** Each preview looks at the whole grid, so none is asked for between keystrokes. */
const AFTER_TYPING_MS = 300;

/** What a change would do. It is asked anew whenever the change or `since` is another, and is blank meanwhile. */
export function usePreview(change: Change | undefined, since: unknown): Answer<Preview> {
  const question = JSON.stringify([change, since]);
  const [known, setKnown] = useState<Answer<Preview> & { question?: string }>({});
  useEffect(() => {
    if (!change) return;
    let isWanted = true;
    const ask = () =>
      call<Preview>("POST", "/v1/preview", change).then(
        (value) =>
          isWanted && setKnown(value.not_current ? { question, error: value.not_current } : { question, value }),
        (error) => isWanted && setKnown({ question, error: error.message }),
      );
    const timer = setTimeout(ask, AFTER_TYPING_MS);
    return () => ((isWanted = false), clearTimeout(timer));
  }, [question]);
  return known.question === question ? known : {};
}

export function PreviewView({ answer: { value, error } }: { answer: Answer<Preview> }) {
  if (error) return <Notice tone="warning">Its effect could not be worked out: {error}</Notice>;
  if (!value) return <p class="quiet">Working out its effect on live readings…</p>;
  if (value.refusal) return <pre role="alert">{value.refusal}</pre>;
  const setpoint = (it: Computed | null) => number(it?.value, 3) + (it && it.source !== "rule" ? " (fail-safe)" : "");
  return (
    <>
      <Notice tone={value.is_large && "alarm"}>
        {value.is_large && <b>Its effect is large.</b>}
        {value.summary.map((sentence) => (
          <p>{value.undone.includes(sentence) ? <b>{withCode(sentence)}</b> : sentence}</p>
        ))}
      </Notice>
      <WithoutOverrides />
      {value.diff.length > 0 && <Diff lines={value.diff} />}
      {!value.diff.length && !value.removed?.length && <p>The program's text stays the same.</p>}
      {value.grid_files.length > 0 && <p>The grid model changes in {value.grid_files.join(", ")}.</p>}
      {value.differences.length > 0 && (
        <DataTable
          rows={value.differences}
          id={(it) => `${it.output} ${it.device}`}
          columns={[
            { title: "Largest moves", show: (it) => `${it.output}(${it.device})` },
            { title: "In force", show: (it) => setpoint(it.in_force), isNumber: true },
            { title: "After", show: (it) => setpoint(it.shadow), isNumber: true },
          ]}
        />
      )}
    </>
  );
}

export function WithoutOverrides() {
  if (!useCluster().status.override_count) return null;
  return (
    <Notice tone="warning">These values are the rules' alone. The stops and overrides in force bound them.</Notice>
  );
}

/** The first two lines name the files. */
function Diff({ lines }: { lines: string[] }) {
  const kind = (line: string, at: number) =>
    at < 2 || line[0] === "@" ? "quiet" : line[0] === "+" ? "added" : line[0] === "-" ? "removed" : "";
  return (
    <pre class="diff" role="group" aria-label="Change in the text">
      {lines.map((line, at) => (
        <div class={kind(line, at)}>{line}</div>
      ))}
    </pre>
  );
}
