import { useEffect, useState } from "preact/hooks";
import { call } from "./call";

export const RETRY_MS = 2000;
/** A live view must not look live while a call hangs. */
const LATE_MS = 5000;

/** After a failure, `value` is still the last good answer to the same path. A keeper's doubt of itself is an `error` too. */
export type Answer<T> = { value?: T; error?: string };

type Options<T> = {
  /** How long to wait after an answer before asking again. Without it, one answer is enough. */
  every?: (answer: T) => number;
  /** Ask again whenever this changes. */
  since?: unknown;
  /** How long an answer may take, if it is slow by nature. */
  lateMs?: number;
};

/** Keeps the answer to a GET. Nothing is asked while the tab is hidden, nor before the last answer has come. */
export function useAnswer<T>(path: string, { every, since, lateMs = LATE_MS }: Options<T> = {}): Answer<T> {
  const [known, setKnown] = useState<Answer<T> & { path: string }>({ path });
  useEffect(() => {
    let isWanted = true;
    const fail = (error: string) =>
      isWanted && setKnown((last) => (last.path === path ? { ...last, error } : { path, error }));
    const keepAsking = async () => {
      for (await visible(); isWanted; await visible()) {
        try {
          const late = every && setTimeout(fail, lateMs, "the answer is slow to come.");
          const value = await call<T>("GET", path).finally(() => clearTimeout(late));
          const error = (value as { not_current?: string }).not_current;
          if (isWanted) setKnown({ path, value, error });
          if (!every && !error) return;
          await sleep(every ? every(value) : RETRY_MS);
        } catch (failure) {
          fail((failure as Error).message);
          await sleep(RETRY_MS);
        }
      }
    };
    keepAsking();
    return () => void (isWanted = false);
  }, [path, since]);
  return known.path === path ? known : {};
}

async function visible() {
  while (document.hidden) {
    await new Promise((wake) => document.addEventListener("visibilitychange", wake, { once: true }));
  }
}

function sleep(ms: number) {
  return new Promise((wake) => setTimeout(wake, ms));
}
