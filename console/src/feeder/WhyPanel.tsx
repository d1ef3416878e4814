import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Account, Candidate, Claim, Facts, HeldBack, Rule, Variable, Why } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { ceilingsOf, type Feeder } from "../grid/topology";
import { Answered, Notice, Panel, Tag } from "../parts/basics";
import { DataTable, numberColumn, textColumn } from "../parts/DataTable";
import { cell, count, dateAndTime, moment, number, some } from "../parts/format";
import { useCluster } from "../shell/context";
import { Claims } from "./Claims";
import { Derivation } from "./Derivation";
import { headline } from "./headline";
import { PastWhy } from "./PastWhy";

const SOURCES = {
  rule: "by rule",
  override: "by override",
  hold: "left as it was",
  failsafe: "fail-safe",
  lapsed: "lease lapsed: fail-safe",
  presumed: "presumed fail-safe",
  unwritten: "not written",
  dropped: "dropped: fail-safe",
};

/** With no latest time, a year has six digits. */
const LATEST = "9999-12-31T23:59:59";

type Props = { feeder: Feeder; atMs?: number; pick: (atMs?: number) => void };

export function WhyPanel({ device, ...props }: Props & { device?: string }) {
  if (device) return <WhyDevice key={device} device={device} {...props} />;
  return (
    <Panel title="Why?">
      <p class="quiet padded">
        Choose an inverter, in the diagram or the table, to see the rule behind its setpoint and the readings that it
        came from, now or at any past time.
      </p>
    </Panel>
  );
}

function WhyDevice({ device, atMs, pick, feeder }: Props & { device: string }) {
  const [times, setTimes] = useState(0);
  const when = (
    <span class="actions">
      <PastTime atMs={atMs} pick={pick} />
      <button onClick={() => (atMs ? pick(undefined) : setTimes(times + 1))}>{atMs ? "Now" : "Ask again"}</button>
    </span>
  );
  return (
    <Panel title={`Why ${device}?`} aside={when}>
      {atMs ? <PastWhy device={device} atMs={atMs} /> : <LiveWhy key={times} {...{ device, feeder }} />}
    </Panel>
  );
}

/** While a year is being typed it is 2, then 20, and so on. The field is the typist's until it holds a time that could be meant. */
function PastTime({ atMs, pick }: Pick<Props, "atMs" | "pick">) {
  const field = useRef<HTMLInputElement>(null);
  const typedMs = () => new Date(field.current!.value).getTime();
  useEffect(() => {
    if (typedMs() !== atMs) field.current!.value = atMs ? dateAndTime(atMs).replace(" ", "T") : "";
  }, [atMs]);
  const onChange = () => typedMs() > 0 && pick(typedMs());
  return <input ref={field} type="datetime-local" aria-label="Past time" step={1} max={LATEST} onChange={onChange} />;
}

/** One setpoint is explained, and the account stays still to be read. Nothing that has changed since gets into it. */
function LiveWhy({ device, feeder }: { device: string; feeder: Feeder }) {
  const why = useAnswer<Why>(`/v1/why/${encodeURIComponent(device)}`);
  const facts = useAnswer<Facts>("/v1/facts").value;
  const then = useMemo(() => ({ at: moment(Date.now()), feeder }), [why.value]);
  const ceilingPu = facts && facts.revision === why.value?.revision ? ceilingsOf(facts)(feeder.id) : undefined;
  const { revision: newest } = useCluster().status;
  const explain = (account: Account) => (
    <Explanation account={account} at={then.at} sentence={headline(device, account, then.feeder, ceilingPu)} />
  );
  return (
    <Answered answer={why}>
      {({ revision, outputs }) => (
        <>
          {newest > revision && (
            <Notice>
              This was so at {then.at}, under revision {revision}. Changes have been saved since.
            </Notice>
          )}
          {outputs.map(explain)}
        </>
      )}
    </Answered>
  );
}

function Explanation({ account, sentence, at }: { account: Account; sentence: string; at: string }) {
  const { setpoint, site, holder, gateway, claim, held_back, others = [] } = account;
  const claims = [account, ...others];
  return (
    <div class="why">
      <p class="headline">{sentence}</p>
      <Standing account={account} />
      {account.unconfirmed && <p class="quiet">Not confirmed at the equipment: {account.unconfirmed}.</p>}
      {held_back && <Waiting {...held_back} />}
      {others.length > 0 ? <Claims accounts={claims} /> : claim && claim.left_ms > 0 && <Winner {...claim} />}
      <p class="quiet" hidden={account.reason.kind === "dropped" || account.reason.kind === "unwritable"}>
        At {at}. Gateway {gateway}, at site {site}, served by {holder ?? "nobody"}
        {setpoint && `, on the plan of revision ${setpoint.revision}`}
      </p>
      <Grounds account={account} />
      {others.map((other) => (
        <details open={Boolean(other.disagreement)}>
          <summary>The claim of {other.program}</summary>
          {other.held_back && <Waiting {...other.held_back} />}
          <Grounds account={{ ...other, setpoint: null }} />
        </details>
      ))}
    </div>
  );
}

/** Why one program claims what it does. */
function Grounds({ account }: { account: Account }) {
  const { readings, missing, disagreement } = account;
  return (
    <>
      {disagreement && <Notice tone="alarm">The central reference disagrees, which is a bug: {disagreement}</Notice>}
      <Because account={account} />
      {missing.length > 0 && <p>Missing: {some(missing.map(({ input, device }) => `${input}(${device})`))}.</p>}
      {readings.length > 0 && <Readings readings={readings} />}
    </>
  );
}

const values = (all: Variable[]) => all.map(({ name, value }) => `${name} ${cell(value)}`).join(", ");

function Waiting({ command, revision, because }: HeldBack) {
  const what = command ? values(command.values) || `the command ${command.kind}` : "the answer";
  return <Notice tone="warning">{`Held back: ${what}, of revision ${revision}, because ${because}.`}</Notice>;
}

function Winner({ value, failsafe, left_ms, revision, source }: Claim) {
  const what = value === null ? "its fail-safe," : `${cell(value)} for ${number(left_ms)} ms more, and then`;
  return (
    <p class="quiet">{`The claim that won is revision ${revision}'s, from ${source}: ${what} ${cell(failsafe)}.`}</p>
  );
}

/** What is so at the device now: a state's row and its command, or a setpoint and its source. */
function Standing({ account: { output, setpoint, holds, state, command, reason, overrides } }: { account: Account }) {
  if (state) {
    const isWell = command && command.kind !== "failsafe";
    return (
      <p class="setpoint">
        {output}: <b>{values(state) || "unknown"}</b>{" "}
        <Tag tone={!isWell && "warning"}>{command ? `${command.kind} ${values(command.values)}` : "no command"}</Tag>
      </p>
    );
  }
  const source = setpoint?.source ?? (reason.kind === "write_failed" ? "unwritten" : undefined);
  const isFailsafe = source !== "rule" && source !== "override" && source !== "hold";
  return (
    <p class="setpoint">
      {output} = <b>{setpoint && source !== "presumed" ? number(setpoint.value, 3, 0) : "unknown"}</b>{" "}
      {source && <Tag tone={isFailsafe && "warning"}>{SOURCES[source]}</Tag>}
      {holds && isFailsafe && " The device is left as it was."}
      {overrides?.map((it) => (
        <>
          <br />
          The override <b>{it.name}</b>, by {it.owner}, keeps it {it.allows}: {it.reason}
        </>
      ))}
    </p>
  );
}

function Because({ account: { reason, state, setpoint } }: { account: Account }) {
  const won = state ? "gave the command" : setpoint?.source === "rule" ? "set it to" : "asked for";
  const offer = ({ rule, value, variables }: Candidate, verb: string) => (
    <Verdict rule={rule} variables={variables} verdict={`${verb} ${number(value, 3, 0)}`} />
  );
  switch (reason.kind) {
    case "rule":
      return <>{[offer(reason.winner, won), ...reason.others.map((other) => offer(other, "also offered"))]}</>;
    case "conflict":
      return (
        <>
          {[<p>Rules disagree, and the output has no take.</p>, ...reason.candidates.map((it) => offer(it, "offered"))]}
        </>
      );
    case "fault":
      return <Verdict rule={reason.rule} variables={reason.variables} verdict={`failed: ${reason.fault}`} />;
    case "missing_reading": {
      const { input, device, site, site_silent, gateway, gateway_silent, is_scheduled, is_timer } = reason.missing;
      const where = site_silent
        ? `Nothing came from its site, ${site}.`
        : gateway_silent
          ? `Its site, ${site}, does not hear its gateway, ${gateway}.`
          : is_scheduled
            ? `Its gateway, ${gateway}, has no row of that schedule for now, or does not trust its clock.`
            : is_timer
              ? "A fault hid that timer's condition, so it is missing until that is false or has held for the whole time."
              : `Its site, ${site}, does not hear the device.`;
      return <p>{`It could depend on ${input}(${device}), which has no fresh reading. ${where}`}</p>;
    }
    case "no_candidate":
      return <p>No rule gives it a value.</p>;
    case "abstains":
      return <p>No rule gives it a value, so the program abstains.</p>;
    case "lapsed":
      return (
        <p>No fresh answer reaches its gateway. {reason.silent.length > 0 && `Silent: ${some(reason.silent)}.`}</p>
      );
    case "partitioned":
      return <p>It needs values from the site {reason.parent}, none of whose hosts can be reached.</p>;
    case "gateway_silent":
      return <p>Its gateway does not answer.</p>;
    case "held_back":
      return null;
    case "write_failed":
      return <p>Its gateway's driver cannot write it: {reason.why}.</p>;
    case "unreachable":
      return <p>None of the site's hosts ({some(reason.hosts)}) both computes it and answers.</p>;
    case "dropped":
      return <p>Revision {reason.revision} dropped this output, and left it unwritten.</p>;
    case "unwritable":
      return <p>The program sets it, but the device's driver cannot write it.</p>;
    case "untraced":
      return <p>It could not be traced: {reason.why}</p>;
  }
}

function Verdict({ rule, variables, verdict }: { rule: Rule; variables: Variable[]; verdict: string }) {
  const title = `Line ${rule.file ? `${rule.line} of ${rule.file}` : rule.line} ${verdict}`;
  return <Derivation title={title} text={rule.text} variables={variables} />;
}

function Readings({ readings }: Pick<Account, "readings">) {
  const oldest = readings.reduce((most, reading) => Math.max(most, reading.age_ms), 0);
  return (
    <details open>
      <summary>
        From {count(readings.length, "reading")}, the oldest {number(oldest)} ms old
      </summary>
      <DataTable<Account["readings"][0]>
        rows={readings}
        id={(it) => `${it.input} ${it.device}`}
        columns={[
          textColumn("Reading", (it) => `${it.input}(${it.device})`),
          { title: "Values", show: (it) => it.values.map(({ value }) => cell(value)).join(", ") },
          textColumn("Site", (it) => it.site),
          numberColumn("Age ms", (it) => it.age_ms),
        ]}
      />
    </details>
  );
}
