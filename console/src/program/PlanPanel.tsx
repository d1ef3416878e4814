import { useState } from "preact/hooks";
import type { ProgramText } from "../api/types";
import { Answered, Panel } from "../parts/basics";
import { type Question, useCheck } from "./useCheck";
import { useEditor } from "./useEditor";

/** Compiling for a large grid takes a keeper seconds, so it is done on request. */
export function PlanPanel({ program }: { program: ProgramText }) {
  const [site, setSite] = useState("");
  const [asked, ask] = useState<Question>();
  const question = asked?.program.text === program.text ? asked : undefined;
  const check = useCheck(question);
  const actions = (
    <span class="actions">
      <input aria-label="Site" placeholder="Every site" onInput={(it) => setSite(it.currentTarget.value.trim())} />
      <button onClick={() => ask({ program, plan: true, site: site || undefined })}>Show the plan</button>
    </span>
  );
  return (
    <Panel title="Localized plan" aside={actions}>
      {question ? (
        <Answered answer={check}>
          {({ plan_text, rendered }) => (
            <>
              {rendered && <pre class="padded">{rendered}</pre>}
              {plan_text && <PlanText text={plan_text} />}
            </>
          )}
        </Answered>
      ) : (
        <p class="quiet padded">
          What each controller would run for the program in the editor, what they would send each other, and whether the
          deadline can be met.
        </p>
      )}
    </Panel>
  );
}

function PlanText({ text }: { text: string }) {
  return <div class="editor plan" ref={useEditor("Plan", text).frame} />;
}
