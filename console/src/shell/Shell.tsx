import { useRef, useState } from "preact/hooks";
import { AlarmBadge, AlarmsView, useAlarms } from "../alarms/AlarmsView";
import { call, logOut } from "../api/call";
import type { Change, Operator, Outcome, Reach, Status } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { ControllersView } from "../controllers/ControllersView";
import { FactsView } from "../facts/FactsView";
import { FeederView } from "../feeder/FeederView";
import { GridView } from "../grid/GridView";
import { WithCeilings } from "../grid/WithCeilings";
import { OverridesView, StopNotices } from "../overrides/OverridesView";
import { Notice, Tag } from "../parts/basics";
import { some } from "../parts/format";
import { ProgramView } from "../program/ProgramView";
import { ClusterContext, may, useHash } from "./context";
import { DemoBar } from "./DemoBar";
import { isGoodNews, type Receipt, ReceiptNotice } from "./ReceiptNotice";

const STATUS_EVERY_MS = 2000;
const TABS = ["Grid", "Alarms", "Controllers", "Program", "Facts", "Overrides"];
/** For the page with the stop, which must not wait for a keeper to answer. */
const NO_STATUS: Status = {
  role: "",
  leader: null,
  revision: 0,
  program: null,
  shadow: null,
  keepers: [],
  revoked: [],
  alarms: [],
};

export function Shell({ operator }: { operator: Operator }) {
  const [, named, ...path] = useHash().split("/");
  const view = named || "grid";
  const [receipts, setReceipts] = useState<Receipt[]>([]);
  const [outcomes, setOutcomes] = useState(0);
  const attempts = useRef(0);
  const status = useAnswer<Status>("/v1/status", { every: () => STATUS_EVERY_MS, since: outcomes });
  const alarms = useAlarms();

  const known = status.value ?? (view === "overrides" ? NO_STATUS : undefined);
  const isLed = !status.error && Boolean(status.value?.leader);

  const dismiss = (number: number) => setReceipts((all) => all.filter((it) => it.number !== number));
  const show = (receipt: Receipt) => {
    dismiss(receipt.number);
    setReceipts((all) => [...all, receipt]);
  };
  const save = async (change: Change, what: string, id?: string, number = ++attempts.current) => {
    setReceipts((all) => all.filter((it) => !isGoodNews(it)));
    show({ number, what });
    const outcome = await call<Outcome>("POST", "/local/changes", { change, id }).catch((error: Error) => error);
    show({ number, what, outcome, verb: change.do, repeat: (id) => save(change, what, id, number) });
    setOutcomes((count) => count + 1);
    if (change.do === "put" || change.do === "delete") {
      warnOfTheUnreached(outcome).then((outcome) => outcome && show({ number, what, outcome }));
    }
  };

  return (
    <>
      <header>
        <a class="brand" href="#/grid">
          <img src="/icon.svg" alt="" width={22} /> poletop
        </a>
        <nav>
          {TABS.map((tab) => (
            <a href={`#/${tab.toLowerCase()}`} aria-current={view === tab.toLowerCase() ? "page" : undefined}>
              {tab}
              {tab === "Alarms" && <AlarmBadge list={alarms} />}
              {tab === "Overrides" && Boolean(status.value?.override_count) && ` (${status.value?.override_count})`}
            </a>
          ))}
        </nav>
        {status.value && <InForce status={status.value} />}
        <span title={operator.remit ? `Limited to ${operator.remit}` : undefined}>
          Logged in as <b>{operator.name}</b>{" "}
          {operator.name !== operator.role && `(${operator.role}${operator.remit ? ", limited" : ""})`}
        </span>
        <button onClick={logOut}>Log out</button>
      </header>
      {operator.demo && <DemoBar />}
      <main>
        {status.error && <Notice tone="alarm">Nothing here is up to date: {status.error}</Notice>}
        {status.value?.alarms.map((alarm) => (
          <Notice tone="alarm">{alarm}</Notice>
        ))}
        {status.value && <StopNotices status={status.value} />}
        {view === "alarms" && <AlarmsView list={alarms} mayAcknowledge={may(operator, "operate")} />}
        {known && view !== "alarms" && (
          <ClusterContext.Provider value={{ operator, status: known, alarms, save }}>
            <View view={view} path={path} isDeployed={known.program !== null} />
          </ClusterContext.Provider>
        )}
      </main>
      <div class="receipts">
        {receipts.map((it) => (
          <ReceiptNotice key={it.number} receipt={it} isLed={isLed} dismiss={() => dismiss(it.number)} />
        ))}
      </div>
    </>
  );
}

/** The outcome with one more warning, if it is saved and some devices cannot get it. */
async function warnOfTheUnreached(outcome: Outcome | Error) {
  if (outcome instanceof Error || outcome.outcome !== "saved") return;
  const reach = await call<Reach>("GET", `/v1/reach/${outcome.revision}`).catch(() => undefined);
  const [unreached, overruled] = [reach?.out_of_reach ?? [], reach?.overruled ?? []];
  const reasons = overruled.map((it) => `${it} (${reach?.reasons?.[it]})`);
  const warnings = [
    unreached.length > 0 && `It is NOT in force at these devices, which are out of reach: ${some(unreached, 20)}`,
    overruled.length > 0 && `It does NOT hold these devices: ${some(reasons, 5)}`,
  ].filter(Boolean);
  if (warnings.length > 0) return { ...outcome, warnings: outcome.warnings + warnings.join("\n") };
}

function View({ view, path, isDeployed }: { view: string; path: string[]; isDeployed: boolean }) {
  // Keepers that have lost their disks know of no program, and can still stop the one that runs.
  if (view === "overrides") return <OverridesView />;
  if (!isDeployed) {
    return (
      <Notice>
        Nothing is deployed yet. Begin with <code>poletop deploy PROGRAM --grid DIR</code>.
      </Notice>
    );
  }
  if (view === "controllers") return <ControllersView />;
  if (view === "program") return <ProgramView named={path[0]} />;
  if (view === "facts") return <FactsView />;
  const parts = view === "grid" ? decoded(path) : undefined;
  if (!parts || (parts[2] && !Date.parse(parts[2]))) {
    return (
      <Notice tone="warning">
        There is no page at this address. <a href="#/grid">Go to the grid</a>
      </Notice>
    );
  }
  const [feeder, inverter, at] = parts;
  return (
    <WithCeilings>
      {(ceilings) =>
        feeder ? (
          <FeederView
            key={feeder}
            name={feeder}
            selected={inverter}
            atMs={Date.parse(at) || undefined}
            ceilings={ceilings}
          />
        ) : (
          <GridView ceilings={ceilings} />
        )
      }
    </WithCeilings>
  );
}

/** Nothing if an address has been cut short within an escape. */
function decoded(path: string[]) {
  try {
    return path.map(decodeURIComponent);
  } catch {
    return undefined;
  }
}

function InForce({ status }: { status: Status }) {
  const all = Object.values(status.programs ?? {});
  const [inForce, shadows] = [all.filter((it) => it.in_force), all.flatMap((it) => it.shadow?.name ?? [])];
  return (
    <span class="in-force" data-testid="in-force">
      {!status.leader && <Tag tone="alarm">no keeper leads: nothing can be saved</Tag>}
      {shadows.length > 0 && <Tag tone="held">shadow: {some(shadows, 2)}</Tag>}
      <span>
        <b>{inForce.length > 1 ? `${inForce.length} programs` : (status.program?.name ?? "no program")}</b> at revision{" "}
        {status.revision}
      </span>
    </span>
  );
}
