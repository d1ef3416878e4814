import { useState } from "preact/hooks";
import type { Site, Sites, SiteState, Status } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Figure, Panel, Search, Tag, type Tone } from "../parts/basics";
import { type Column, DataTable, numberColumn, textColumn } from "../parts/DataTable";
import { finds, number, some } from "../parts/format";
import { useCluster } from "../shell/context";
import { DemoButton } from "../shell/DemoBar";

const every = ({ refresh_ms }: Sites) => Math.max(1000, refresh_ms);

const STATES: Record<SiteState, { severity: number; tone?: Tone; meaning: string }> = {
  home: { severity: 0, meaning: "on their own controller" },
  rehomed: { severity: 1, tone: "held", meaning: "on a standby" },
  stale: { severity: 2, tone: "warning", meaning: "on an old slice" },
  unheld: { severity: 3, tone: "warning", meaning: "computed by no host" },
  unreachable: { severity: 4, tone: "alarm", meaning: "no host answers" },
  idle: { severity: 0, meaning: "with nothing to do" },
};

export function ControllersView() {
  const { status, operator } = useCluster();
  const sites = useAnswer<Sites>("/v1/sites", { every });
  const [search, setSearch] = useState("");
  const matches = (site: Site) => finds(search, `${site.name} ${site.holder} ${site.state} ${site.silent_gateways}`);
  return (
    <>
      <Keepers status={status} />
      <Answered answer={sites}>
        {({ sites }) => (
          <>
            <Counts sites={sites} />
            <Panel title="Sites" aside={<Search label="Controller or state" onInput={setSearch} />}>
              <DataTable
                rows={sites.filter(matches).sort((a, b) => severity(b) - severity(a))}
                id={(site) => site.name}
                columns={[...columns(status), operator.demo && KILL]}
              />
            </Panel>
          </>
        )}
      </Answered>
    </>
  );
}

function Keepers({ status }: { status: Status }) {
  // A follower hears only the leader, so its silence about the others is no news.
  const unheard = status.role === "follower" ? "" : "unheard";
  return (
    <div class="title">
      <h1>Controllers</h1>
      <span class="quiet">Keepers:</span>
      {status.keepers.map(({ name, role }) => (
        <Tag tone={!["leader", "follower", ""].includes(role ?? unheard) && "warning"}>
          <b>{name}</b> {role?.replace("_", " ") ?? unheard}
        </Tag>
      ))}
    </div>
  );
}

/** A gateway with only optional inputs may be for a bus that has no meter. */
const lacksAGateway = (site: Site) => site.silent_gateways.length > site.silent_optional_gateways;

function Gateways({ site }: { site: Site }) {
  if (site.silent_gateways.length === 0) return <>{number(site.gateways)}</>;
  return <Tag tone={lacksAGateway(site) && "alarm"}>no answer from {some(site.silent_gateways, 2)}</Tag>;
}

function Counts({ sites }: { sites: Site[] }) {
  const silent = sites.flatMap((site) => site.silent_gateways);
  const gateways = sites.reduce((sum, site) => sum + site.gateways, 0);
  return (
    <div class="figures">
      {Object.entries(STATES).map(([state, { tone, meaning }]) => {
        const found = sites.filter((site) => site.state === state).length;
        return (
          <Figure label={state} unit={meaning} tone={found > 0 && tone}>
            {number(found)}
          </Figure>
        );
      })}
      <Figure label="Silent gateways" unit={`of ${number(gateways)}`} tone={sites.some(lacksAGateway) && "alarm"}>
        {number(silent.length)}
      </Figure>
    </div>
  );
}

function columns({ revoked }: Status): Column<Site>[] {
  const health = (site: Site) => (revoked.includes(site.name) ? "revoked" : site.home_answers ? "answers" : "silent");
  const slice = ({ slice_revision, latest_revision, state }: Site) =>
    state === "stale" ? `${number(slice_revision)}, should be ${latest_revision}` : number(slice_revision);
  const failsafes = ({ failsafes, presumed, unwritten }: Site) =>
    [
      (presumed === 0 || failsafes > presumed) && number(failsafes - presumed),
      presumed > 0 && `${number(presumed)} presumed`,
      unwritten > 0 && `${number(unwritten)} not written`,
    ]
      .filter(Boolean)
      .join(", ");
  return [
    textColumn("Site", (it) => it.name),
    { title: "State", show: (it) => <Tag tone={STATES[it.state].tone}>{it.state}</Tag>, sort: severity },
    { title: "Its controller", show: (it) => <Tag tone={!it.home_answers && "alarm"}>{health(it)}</Tag>, sort: health },
    textColumn("Served by", (it) => it.holder ?? "–"),
    { title: "Hosts, best first", show: (it) => it.hosts.join(", "), wraps: true },
    { title: "Does not hear", show: (it) => some(it.silent_neighbours) || "–", wraps: true },
    { ...numberColumn("Slice revision", (it) => it.slice_revision), show: slice },
    { title: "Gateways", show: (it) => <Gateways site={it} />, sort: (it) => it.silent_gateways.length },
    numberColumn("Missing readings", (it) => it.missing_readings),
    { ...numberColumn("Fail-safes", (it) => it.failsafes), show: failsafes },
  ];
}

const KILL: Column<Site> = {
  title: "",
  isNumber: true,
  show: (site) =>
    site.home_answers && <DemoButton asks={{ do: "kill", controller: site.name }}>Kill for 20 s</DemoButton>,
};

/** Within a state, those with something wrong come first. */
function severity(site: Site) {
  const missing = site.missing_readings - site.missing_optional_readings;
  const isTroubled =
    site.failsafes + site.unwritten + missing + site.silent_neighbours.length > 0 || lacksAGateway(site);
  return STATES[site.state].severity + (isTroubled ? 0.5 : 0);
}
