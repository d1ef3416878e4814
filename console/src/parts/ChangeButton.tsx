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
  const send = (insist = false) => {
    const it = asked ?? { change, what };
    save(insist ? ({ ...it.change, insist } as Change) : it.change, it.what);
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
          confirm={send}
          close={() => setAsked(undefined)}
        />
      )}
    </>
  );
}

type Asking = { what: string; who: string; mayInsist: boolean; confirm: (insist: boolean) => void; close: () => void };

function Confirmation(props: Asking) {
  const [insist, setInsist] = useState(false);
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current?.showModal(), []);
  return (
    <dialog ref={dialog} onClose={props.close}>
      <h2>Change what the grid runs?</h2>
      <pre>{props.what}</pre>
      <p class="quiet">
        It takes effect as soon as it is saved, and is kept in the history, signed by <b>{props.who}</b>.
      </p>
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
        <button class="primary" onClick={() => props.confirm(insist)}>
          Sign and save
        </button>
      </form>
    </dialog>
  );
}
