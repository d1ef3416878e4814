import { useEffect } from "preact/hooks";
import type { Change, HistoryRecord, Outcome } from "../api/types";
import { useAnswer } from "../api/useAnswer";

const GOOD_NEWS_MS = 8000;

/** With no outcome, the change is on its way. An `Error` means that the browser itself got no answer. */
export type Receipt = {
  number: number;
  what: string;
  verb?: Change["do"];
  outcome?: Outcome | Error;
  repeat?: (id: string) => void;
};

export function isGoodNews(receipt: Receipt) {
  return describe(receipt).tone === "good";
}

type Props = { receipt: Receipt; isLed: boolean; dismiss: () => void };

/** Only a plain success goes away by itself. */
export function ReceiptNotice({ receipt, isLed, dismiss }: Props) {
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
        {id && <Inquiry key={id} id={id} isLed={isLed} receipt={receipt} />}
      </div>
      {id && <button onClick={() => receipt.repeat?.(id)}>Send again</button>}
      <button onClick={dismiss}>Dismiss</button>
    </div>
  );
}

/** Looks for the change in the history. Once it is there, sending it again changes nothing, and tells what has become of it. */
function Inquiry({ id, isLed, receipt }: { id: string; isLed: boolean; receipt: Receipt }) {
  const { value, error } = useAnswer<HistoryRecord>(`/v1/changes/${encodeURIComponent(id)}`);
  const isSaved = value !== undefined && isLed;
  useEffect(() => void (isSaved && receipt.repeat?.(id)), [isSaved]);
  const isLacking = isLed && error?.includes("does not know of that change");
  return (
    <p class="quiet">{isLacking ? "A keeper leads, and has NOT saved it so far." : "Asking what became of it…"}</p>
  );
}

function describe({ outcome, verb }: Receipt): { tone: string; news: string; detail?: string; id?: string } {
  if (!outcome) return { tone: "", news: "Saving" };
  if (outcome instanceof Error) return { tone: "warning", news: "Unknown; see the history", detail: outcome.message };
  switch (outcome.outcome) {
    case "saved": {
      const detail = outcome.warnings;
      return {
        tone: detail ? "warning" : "good",
        news: verb === "stop" || verb === "lift" ? "Saved" : `Saved as revision ${outcome.revision}`,
        detail,
      };
    }
    case "refused":
      return { tone: "alarm", news: "Refused, and nothing has changed", detail: outcome.reason };
    case "unknown":
      return { tone: "warning", news: "Unknown, and may yet take effect", detail: outcome.reason, id: outcome.id };
  }
}
