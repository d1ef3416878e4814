import { useEffect } from "preact/hooks";
import type { Outcome } from "../api/types";

const GOOD_NEWS_MS = 8000;

/** With no outcome, the change is on its way. An `Error` means that the browser itself got no answer. */
export type Receipt = {
  number: number;
  what: string;
  hasNoRevision?: boolean;
  outcome?: Outcome | Error;
  repeat?: (id: string) => void;
};

export function isGoodNews(receipt: Receipt) {
  return describe(receipt).tone === "good";
}

/** Only a plain success goes away by itself. */
export function ReceiptNotice({ receipt, dismiss }: { receipt: Receipt; dismiss: () => void }) {
  const { tone, news, detail, id } = describe(receipt);
  useEffect(() => {
    const timer = tone === "good" ? setTimeout(dismiss, GOOD_NEWS_MS) : undefined;
    return () => clearTimeout(timer);
  }, [receipt]);
  return (
    <div class={`receipt notice ${tone}`} role="status">
      <div>
        <b>{news}:</b> {receipt.what}
        {detail && <pre>{detail}</pre>}
      </div>
      {id && <button onClick={() => receipt.repeat?.(id)}>Send again</button>}
      <button onClick={dismiss}>Dismiss</button>
    </div>
  );
}

function describe({ outcome, hasNoRevision }: Receipt): { tone: string; news: string; detail?: string; id?: string } {
  if (!outcome) return { tone: "", news: "Saving" };
  if (outcome instanceof Error) return { tone: "warning", news: "Unknown; see the history", detail: outcome.message };
  switch (outcome.outcome) {
    case "saved": {
      const detail = outcome.warnings;
      return {
        tone: detail ? "warning" : "good",
        news: hasNoRevision ? "Saved" : `Saved as revision ${outcome.revision}`,
        detail,
      };
    }
    case "refused":
      return { tone: "alarm", news: "Refused, and nothing has changed", detail: outcome.reason };
    case "unknown":
      return { tone: "warning", news: "Unknown, and may yet take effect", detail: outcome.reason, id: outcome.id };
  }
}
