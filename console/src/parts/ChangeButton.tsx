import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Change, Role } from "../api/types";
import { may, ownedBy, useCluster } from "../shell/context";
import { PreviewView, usePreview } from "./Preview";

const ROLE_NEEDED: Record<Change["do"], Role> = {
  put: "operate",
  delete: "operate",
  shadow: "operate",
  drop: "operate",
  stop: "operate",
  lift: "operate",
  deploy: "administer",
  promote: "administer",
  rollback: "administer",
  remove: "administer",
};

type Props = {
  change: Change;
  what: string;
  /** The name of the program that it changes, if any. */
  of?: string;
  disabled?: boolean;
  primary?: boolean;
  onAsk?: () => void;
  children: string;
};

/** Whatever can move a device is confirmed first. A shadow cannot. */
export function ChangeButton({ change, what, of, disabled, primary, onAsk, children }: Props) {
  const { operator, save } = useCluster();
  // The change is kept as it was at the click, so that it cannot become another while the question is open.
  const [asked, setAsked] = useState<{ change: Change; what: string }>();
  const needed = change.do === "lift" && change.force ? "administer" : ROLE_NEEDED[change.do];
  const [kind, name] = "relation" in change ? (["fact", change.relation] as const) : (["program", of] as const);
  const isBeyondTheKey = name !== undefined && ownedBy(operator, kind)?.includes(name) === false;
  const bar = !may(operator, needed)
    ? `This needs the role ${needed}`
    : isBeyondTheKey
      ? `Your key is limited to ${operator.remit}`
      : undefined;
  return (
    <>
      <button
        type="button"
        class={primary ? "primary" : ""}
        disabled={disabled || bar !== undefined}
        title={bar}
        onClick={() => {
          if (change.do === "shadow" || change.do === "drop") return save(change, what);
          onAsk?.();
          setAsked({ change, what });
        }}
      >
        {children}
      </button>
      {asked && <Confirmation {...asked} close={() => setAsked(undefined)} />}
    </>
  );
}

/** Its fields cannot be a form, since the dialog that their button opens has one. */
export function pressOnEnter(event: KeyboardEvent & { currentTarget: HTMLElement }) {
  if (event.key !== "Enter" || !(event.target instanceof HTMLInputElement)) return;
  event.preventDefault();
  event.currentTarget.querySelector("button")?.click();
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

/** A change of program is first previewed. Unless its effect is known to be small, it needs a tick as well. */
function Confirmation({ change, what, close }: { change: Change; what: string; close: () => void }) {
  const { operator, status, save } = useCluster();
  const [insist, setInsist] = useState(false);
  const [leave, setLeave] = useState("");
  const [isAccepted, setAccepted] = useState(false);
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current?.showModal(), []);

  const mayInsist = change.do === "deploy" || change.do === "promote";
  const isGuarded = mayInsist || change.do === "rollback" || change.do === "remove";
  const leaving = { ...change, ...(leave.trim() && { leave: byOutput(leave) }) } as Change;
  const preview = usePreview(isGuarded ? leaving : undefined, status.program?.revision);
  // A tick counts only for the preview that was on the screen.
  useLayoutEffect(() => setAccepted(false), [preview.value]);
  const needsTick = isGuarded && (preview.value?.is_large ?? true);
  // Only the facts that were shown. The keepers refuse it if another has got a row since.
  const shelve = preview.value?.shelved ?? ["(all but orders)"];
  return (
    <dialog ref={dialog} onClose={close} class={isGuarded ? "wide" : ""}>
      <h2>Change what the grid runs?</h2>
      <pre>{what}</pre>
      {isGuarded && <PreviewView answer={preview} />}
      <p class="quiet">
        It takes effect as soon as it is saved, and is kept in the history, signed by <b>{operator.name}</b>.
      </p>
      {isGuarded && (
        <p>
          <label>
            If it drops an output, leave that at{" "}
            <input placeholder="OUTPUT=VALUE" value={leave} onInput={(it) => setLeave(it.currentTarget.value)} />
          </label>
        </p>
      )}
      {mayInsist && !operator.remit && (
        <Tick isOn={insist} set={setInsist}>
          Insist, even if the boards cannot keep the promises with this plan
        </Tick>
      )}
      {needsTick && (
        <Tick isOn={isAccepted} set={setAccepted}>
          <b>{preview.value ? "Go ahead with this large effect" : "Go ahead without knowing its effect"}</b>
        </Tick>
      )}
      <form method="dialog" class="actions">
        <button>Cancel</button>
        <button
          class="primary"
          disabled={(needsTick && !isAccepted) || Boolean(preview.value?.refusal)}
          onClick={() => save({ ...leaving, ...(insist && { insist }), ...(isGuarded && { shelve }) } as Change, what)}
        >
          Sign and save
        </button>
      </form>
    </dialog>
  );
}

function Tick({ isOn, set, children }: { isOn: boolean; set: (isOn: boolean) => void; children: ComponentChildren }) {
  return (
    <p>
      <label>
        <input type="checkbox" checked={isOn} onChange={(it) => set(it.currentTarget.checked)} /> {children}
      </label>
    </p>
  );
}
