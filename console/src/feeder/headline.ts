// The plain sentence with which a live "why" begins. It says what was so, and the rule below it says what followed.

import type { Account } from "../api/types";
import type { Feeder } from "../grid/topology";
import { number } from "../parts/format";

/** A bus this close to its feeder's limit is worth naming. */
const NEAR_PU = 0.01;
const ROUNDING_KW = 0.005;

/** `ceilingPu` is the feeder's limit at the time of the account, if that is known. */
export function headline(device: string, account: Account, feeder: Feeder, ceilingPu?: number) {
  const { output, setpoint, reason, readings } = account;
  if (reason.kind === "unreachable" || reason.kind === "gateway_silent") {
    return `${device}'s ${output} is not known, because ${cause(account)}.`;
  }
  if (setpoint?.source === "override") return `${device}'s ${output} is held at ${setpoint.value} by an override.`;
  const whose = account.others?.length ? account.program : undefined;
  if (whose && reason.kind !== "rule" && reason.kind !== "untraced") {
    return `${device} is at the fail-safe of ${whose}, because ${cause(account)}.`;
  }
  if (reason.kind !== "rule") {
    const isLeft = account.holds || account.state;
    return reason.kind === "untraced"
      ? `The reason for ${device}'s ${output} could not be traced just now.`
      : `${device} is ${isLeft ? "left as it is" : "out of the rules' control"}, because ${cause(account)}.`;
  }
  const ratedKw = feeder.inverters.find(({ id }) => id === device)?.ratedKw;
  const rule = `the rule on line ${reason.winner.rule.line}${whose ? ` of ${whose}` : ""}`;
  if (output !== "limit" || !setpoint || ratedKw === undefined) return `${device}'s ${output} is set by ${rule}.`;
  if (setpoint.value >= ratedKw - ROUNDING_KW) return `${device} is free to produce its whole ${ratedKw} kW.`;

  const held = `${device} is held to ${number(setpoint.value, 2)} of its ${ratedKw} kW`;
  if (whose) return `${held} by ${rule}.`;
  const buses = new Set(feeder.buses.map(({ id }) => id));
  const [peak] = readings
    .filter((it) => it.input === "voltage" && buses.has(it.device))
    .map((it) => ({ bus: it.device, pu: Number(it.values[0].value) }))
    .sort((a, b) => b.pu - a.pu);
  if (!peak || ceilingPu === undefined || peak.pu <= ceilingPu - NEAR_PU) return `${held} by ${rule}.`;
  const how = peak.pu > ceilingPu ? "over" : "close to";
  return `${held}, while bus ${peak.bus} is at ${number(peak.pu, 3)} pu, ${how} its limit of ${ceilingPu}.`;
}

function cause({ reason, held_back }: Account) {
  switch (reason.kind) {
    case "missing_reading":
      return `the ${reason.missing.input} of ${reason.missing.device} is missing`;
    case "fault":
      return `the rule on line ${reason.rule.line} cannot be computed`;
    case "no_candidate":
      return "no rule gives it a value";
    case "abstains":
      return "every program abstains";
    case "conflict":
      return "rules give it different values";
    case "gateway_silent":
      return "its gateway is silent";
    case "held_back":
      return held_back?.because ?? "its gateway takes no answer";
    case "write_failed":
    case "unwritable":
      return "it cannot be written to";
    case "dropped":
      return "the program no longer sets it";
    default:
      return "controllers that it needs cannot be reached";
  }
}
