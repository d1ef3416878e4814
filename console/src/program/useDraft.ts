import { useEffect, useState } from "preact/hooks";
import type { ProgramText } from "../api/types";
import { MAIN } from "./ProgramTabs";

const KEY = "poletop draft and its base";
/** How the rules begin that the keepers add to a program for the outputs that it leaves. */
const LEFT_OUTPUTS = "\n// Added by `--leave ";

/** `basedOn` is the revision that was on the screen when it was begun, and `baseTexts` are all its programs, by name. */
export type Draft = {
  program: ProgramText;
  basedOn: number;
  baseTexts?: Record<string, string | undefined>;
  /** What it was when "Deploy" was last pressed. It may be edited before the page learns that this is in force. */
  sentText?: string;
};

/** Each program has its own. Each tab keeps its own through a reload, and a new tab begins with the last that was edited. It is over once it is in force. */
export function useDraft(name: string, inForce: ProgramText[], deployedAs: number) {
  const key = name === MAIN ? KEY : `${KEY}: ${name}`;
  const [draft, show] = useState<Draft | null>(() =>
    JSON.parse(sessionStorage.getItem(key) ?? localStorage.getItem(key) ?? "null"),
  );
  const setDraft = (next: Draft | null) => {
    // Ending this tab's draft must not take another tab's.
    if (next || localStorage.getItem(key) === JSON.stringify(draft)) localStorage.setItem(key, JSON.stringify(next));
    sessionStorage.setItem(key, JSON.stringify(next));
    show(next);
  };
  const isInForce = inForce.some(
    ({ name, text }) =>
      draft?.program.name === name &&
      (draft.program.text === text ||
        (deployedAs > draft.basedOn && text.startsWith(draft.program.text + LEFT_OUTPUTS))),
  );
  useEffect(() => {
    if (isInForce) setDraft(null);
  }, [isInForce]);
  return [isInForce ? null : draft, setDraft] as const;
}
