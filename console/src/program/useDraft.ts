import { useEffect, useState } from "preact/hooks";
import type { ProgramText } from "../api/types";

const KEY = "poletop draft and its base";
/** How the rules begin that the keepers add to a program for the outputs that it leaves. */
const LEFT_OUTPUTS = "\n// Added by `--leave ";

/** `basedOn` is the revision whose program was on the screen when it was begun, and `baseText` is that program. */
export type Draft = {
  program: ProgramText;
  basedOn: number;
  baseText?: string;
  /** What it was when "Deploy" was last pressed. It may be edited before the page learns that this is in force. */
  sentText?: string;
};

/** Each tab keeps its own through a reload, and a new tab begins with the last that was edited. It is over once it is in force. */
export function useDraft(inForce: ProgramText, deployedAs: number) {
  const [draft, show] = useState<Draft | null>(() =>
    JSON.parse(sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY) ?? "null"),
  );
  const setDraft = (next: Draft | null) => {
    // Ending this tab's draft must not take another tab's.
    if (next || localStorage.getItem(KEY) === JSON.stringify(draft)) localStorage.setItem(KEY, JSON.stringify(next));
    sessionStorage.setItem(KEY, JSON.stringify(next));
    show(next);
  };
  const isInForce =
    draft?.program.name === inForce.name &&
    (draft.program.text === inForce.text ||
      (deployedAs > draft.basedOn && inForce.text.startsWith(draft.program.text + LEFT_OUTPUTS)));
  useEffect(() => {
    if (isInForce) setDraft(null);
  }, [isInForce]);
  return [isInForce ? null : draft, setDraft] as const;
}
