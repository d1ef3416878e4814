import { useEffect, useState } from "preact/hooks";
import { call } from "../api/call";
import type { Checked, ProgramText } from "../api/types";
import { type Answer, RETRY_MS } from "../api/useAnswer";

const TYPING_PAUSE_MS = 400;

export type Question = { program: ProgramText; plan?: boolean; site?: string };

/** The compiler's answer to this very question, and never to an earlier one. */
export function useCheck(question: Question | undefined): Answer<Checked> {
  const asked = JSON.stringify(question);
  const [known, setKnown] = useState<Answer<Checked> & { asked?: string }>({});
  useEffect(() => {
    if (!question) return;
    let isWanted = true;
    const ask = (): Promise<unknown> =>
      call<Checked>("POST", "/v1/check", question).then(
        (value) => isWanted && setKnown({ asked, value }),
        (error) => {
          if (!isWanted) return;
          setKnown({ asked, error: error.message });
          timer = setTimeout(ask, RETRY_MS);
        },
      );
    let timer = setTimeout(ask, TYPING_PAUSE_MS);
    return () => (clearTimeout(timer), (isWanted = false));
  }, [asked]);
  return known.asked === asked ? known : {};
}
