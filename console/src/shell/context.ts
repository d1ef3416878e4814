import { createContext } from "preact";
import { useContext, useEffect, useState } from "preact/hooks";
import type { AlarmList } from "../alarms/AlarmsView";
import type { Change, Operator, Relation, Role, Status } from "../api/types";
import { useAnswer } from "../api/useAnswer";

const ROLES: Role[] = ["view", "operate", "administer"];

export type Cluster = {
  operator: Operator;
  status: Status;
  alarms: AlarmList;
  /** Has the change signed and sent, and shows its outcome. */
  save: (change: Change, what: string) => Promise<void>;
};

export const ClusterContext = createContext<Cluster>(null!);

export function useCluster() {
  return useContext(ClusterContext);
}

/** Those of the programs in force. */
export function useRelations() {
  return useAnswer<{ relations: Relation[] }>("/v1/relations", { since: useCluster().status.program?.revision });
}

/** Only to grey out buttons. The keepers decide. */
export function may(operator: Operator, needed: Role) {
  return ROLES.indexOf(operator.role) >= ROLES.indexOf(needed);
}

/** The programs, facts or schedules that the key is limited to. Nothing if it is not limited. */
export function ownedBy({ remit }: Operator, kind: "program" | "fact") {
  return remit?.split(",").flatMap((it) => (it.startsWith(`${kind}:`) ? [it.slice(kind.length + 1)] : []));
}

/** What follows the `#` in the address. */
export function useHash() {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const follow = () => setHash(location.hash);
    addEventListener("hashchange", follow);
    follow();
    return () => removeEventListener("hashchange", follow);
  }, []);
  return hash.slice(1);
}
