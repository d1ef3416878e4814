import { useEffect, useRef, useState } from "preact/hooks";
import type { Change, Role } from "../api/types";
import { may, useCluster } from "../shell/context";

const ROLE_NEEDED: Record<Change["do"], Role> = {
  put: "operate",
  delete: "operate",
  shadow: "operate",
  drop: "operate",
  deploy: "administer",
  promote: "administer",
  rollback: "administer",
};

type Props = { change: Change; what: string; disabled?: boolean; primary?: boolean; children: string };

/** Whatever can move a device is confirmed first. A shadow cannot. */
export function ChangeButton({ change, what, disabled, primary, children }: Props) {
  const { operator, save } = useCluster();
  // The change is kept as it was at the click, so that it cannot become another while the question is open.
  const [asked, setAsked] = useState<{ change: Change; what: string }>();
  const needed = ROLE_NEEDED[change.do];
  const mayInsist = change.do === "deploy" || change.do === "promote";
  const mayLeave = mayInsist || change.do === "rollback";
  const send = (insist = false, leave = "") => {
    const it = asked ?? { change, what };
    const extras = { ...(insist && { insist }), ...(leave.trim() && { leave: byOutput(leave) }) };
    save({ ...it.change, ...extras } as Change, it.what);
  };
  return (
    <>
      <button
        type="button"
        class={primary ? "primary" : ""}
        disabled={disabled || !may(operator, needed)}
        title={may(operator, needed) ? undefined : `This needs the role ${needed}`}
        onClick={() => (change.do === "shadow" || change.do === "drop" ? send() : setAsked({ change, what }))}
      >
        {children}
      </button>
      {asked && (
        <Confirmation
          what={asked.what}
          who={operator.name}
          mayInsist={mayInsist}
          mayLeave={mayLeave}
          confirm={send}
          close={() => setAsked(undefined)}
        />
      )}
    </>
  );
}

/** From text such as `limit=rated_kw, reactive=0`. The keepers say what is wrong with a name or a value. */
function byOutput(text: string) {
  const pairs = text
    .replace(/--leave/g, "")
    .trim()
    .replace(/\s*=\s*/g, "=")
    .split(/[\s,]+/)
    .filter(Boolean);
  return Object.fromEntries(pairs.map((pair) => [pair.split("=")[0], pair.split("=")[1] ?? ""]));
}

type Asking = {
  what: string;
  who: string;
  mayInsist: boolean;
  mayLeave: boolean;
  confirm: (insist: boolean, leave: string) => void;
  close: () => void;
};

function Confirmation(props: Asking) {
  const [insist, setInsist] = useState(false);
  const [leave, setLeave] = useState("");
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current?.showModal(), []);
  return (
    <dialog ref={dialog} onClose={props.close}>
      <h2>Change what the grid runs?</h2>
      <pre>{props.what}</pre>
      <p class="quiet">
        It takes effect as soon as it is saved, and is kept in the history, signed by <b>{props.who}</b>.
      </p>
      {props.mayLeave && (
        <p>
          <label>
            If it drops an output, leave that at{" "}
            <input placeholder="OUTPUT=VALUE" value={leave} onInput={(it) => setLeave(it.currentTarget.value)} />
          </label>
        </p>
      )}
      {props.mayInsist && (
        <p>
          <label>
            <input type="checkbox" checked={insist} onChange={(it) => setInsist(it.currentTarget.checked)} /> Insist,
            even if the boards cannot keep the promises with this plan
          </label>
        </p>
      )}
      <form method="dialog" class="actions">
        <button>Cancel</button>
        <button class="primary" onClick={() => props.confirm(insist, leave)}>
          Sign and save
        </button>
      </form>
    </dialog>
  );
}
