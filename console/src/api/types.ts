// The parts of the keepers' answers that the console reads. `/openapi.json` describes them in full.

export type Cell = number | string;
export type Table = { name: string; columns: string[]; rows: Cell[][] };
export type NamedRow = Record<string, string>;
export type ProgramText = { name: string; text: string };
export type Deployed = { name: string; revision: number };

export type Both<T> = { in_force: T | null; shadow: T | null };
/** One deploy of one program. One that removed it has no file's name. */
export type Edition = { program: string; name: string | null; revision: number };
export type Deploys = { deploys: Deployed[]; editions: Edition[] };

export type Role = "view" | "operate" | "administer";
export type Operator = { name: string; role: Role; remit?: string | null; demo: boolean };

export type Status = {
  overrides?: Override[];
  override_count?: number;
  /** Why those may lack a stop. */
  overrides_in_doubt?: string;
  role: string;
  leader: string | null;
  revision: number;
  program: Deployed | null;
  shadow: Deployed | null;
  programs?: Record<string, Both<Deployed>>;
  keepers: { name: string; role: string | null }[];
  revoked: string[];
  alarms: string[];
};

/** What every change of program says. */
type Terms = { based_on: number; leave?: NamedRow; shelve?: string[] };
export type Change =
  | ({ do: "deploy"; program: ProgramText; insist?: boolean } & Terms)
  | { do: "shadow"; program: ProgramText }
  | { do: "put"; relation: string; row: NamedRow; for_s: number | null }
  | { do: "delete"; relation: string; row: NamedRow; revision: number }
  | ({ do: "rollback"; to: number; program?: string } & Terms)
  | ({ do: "remove"; program: string } & Terms)
  | ({ do: "promote"; fingerprint: string; insist?: boolean } & Terms)
  | { do: "drop"; program?: string }
  | { do: "stop"; reason: string }
  | { do: "lift"; name: string; force: boolean; ids: string[] };

export type Override = Record<"id" | "name" | "owner" | "reason" | "output", string> &
  Record<"at_least" | "at_most", string | null> &
  Record<"since_unix_s" | "ends_in_s", number | null> & { on: string[] };
export type Confirmations = {
  /** Why it may leave devices out. */
  not_current?: string;
  devices: number;
  confirmed: number;
  unconfirmed: string[];
  standings?: Record<string, string>;
  /** For a stop, the outputs that it does not stop. */
  left_running?: { output: string; devices: number; because: string }[];
};
/** Of a saved revision. Each device is `table/id`. */
export type Reach = { out_of_reach: string[]; overruled?: string[]; reasons?: Record<string, string> };

export type Outcome =
  | { outcome: "saved"; revision: number; warnings: string }
  | { outcome: "refused"; reason: string }
  | { outcome: "unknown"; id: string; reason: string };

export type Fact = {
  relation: string;
  row: NamedRow;
  revision: number | null;
  ends_in_s: number | null;
  in_use: boolean;
  operator?: string;
  covers?: Fact[];
};
export type Facts = { not_current?: string; revision: number; facts: Fact[] };
export type HistoryRecord = { revision: number; previous: number; unix_s: number; operator: string; what: string };
export type History = { records: HistoryRecord[]; unnumbered?: HistoryRecord[] };
export type Programs = { revision: number; programs: Record<string, Both<ProgramText>> };
export type Relation = { name: string; kind: string; columns: { name: string; type: string }[]; key_len: number };

export type Freshness = { oldest_ms: number | null; unheard: string[]; refresh_ms: number };
export type Devices = {
  readings: Table[];
  setpoints: Table[];
  /** By input and output. */
  device_tables?: Record<string, string>;
  /** By input, the name that it has after `as`. */
  known_as?: Record<string, string>;
  inverter_tables?: string[];
  freshness: Freshness;
};
/** Its tables have rows only for the devices that its feeders itemize. */
export type SummedDevices = Devices & { feeders: SummedFeeder[] };
export type SummedFeeder = {
  id: string;
  controller?: string;
  inverters: number;
  rated_kw?: number;
  sums?: {
    lowest_pu: [number, string] | null;
    highest_pu: [number, string] | null;
    output_kw: number | null;
    allowed_kw: number | null;
    curtailed: number;
    withheld_kw: number;
  };
  itemized?: Record<string, { id: string; rated_kw?: number }[] | undefined>;
};
export type GridModel = { tables: Table[]; inverter_tables?: string[] };

export type SiteState = "unreachable" | "unheld" | "stale" | "rehomed" | "home" | "idle";
export type Site = {
  name: string;
  state: SiteState;
  home_answers: boolean;
  hosts: string[];
  holder: string | null;
  slice_revision: number | null;
  latest_revision: number;
  silent_neighbours: string[];
  gateways: number;
  silent_gateways: string[];
  silent_optional_gateways: number;
  missing_readings: number;
  missing_optional_readings: number;
  failsafes: number;
  presumed: number;
  unwritten: number;
};
export type Sites = { sites: Site[]; omitted?: Record<string, number>; refresh_ms: number };

export type Location = {
  file: string;
  line: number;
  column: number;
  end_line: number;
  end_column: number;
  text: string;
};
export type Diagnostic = {
  severity: "error" | "warning";
  title: string;
  labels: Location[];
  help: string[];
  fixes: Location[];
};
export type Checked = {
  program: string;
  accepted: boolean;
  diagnostics: Diagnostic[];
  rendered: string;
  plan_text: string | null;
};

export type Source = "rule" | "override" | "hold" | "failsafe" | "lapsed" | "presumed" | "unwritten" | "dropped";
export type Computed = { value: number; source: Source };
export type Totals = { sum: number; failsafes: number };
export type Comparison = {
  revision: number;
  shadow: string;
  fingerprint: string;
  outputs: { output: string; devices: number; different: number; in_force: Totals | null; shadow: Totals | null }[];
  differences: { output: string; device: string; in_force: Computed | null; shadow: Computed | null }[];
  missing_readings: Record<string, number>;
};

export type Preview = {
  not_current?: string;
  refusal: string | null;
  diff: string[];
  removed?: string[];
  grid_files: string[];
  differences: Comparison["differences"];
  summary: string[];
  shelved: string[];
  undone: string[];
  is_large: boolean;
};

export type Variable = { name: string; value: Cell };
export type Rule = { file?: string; line: number; text: string };
export type Candidate = { rule: Rule; value: number; variables: Variable[] };
export type Missing = {
  input: string;
  device: string;
  site: string;
  site_silent: boolean;
  gateway: string;
  gateway_silent: boolean;
  is_scheduled: boolean;
  is_timer: boolean;
};
export type Reason =
  | { kind: "rule"; winner: Candidate; others: Candidate[] }
  | { kind: "missing_reading"; missing: Missing }
  | { kind: "fault"; rule: Rule; fault: string; variables: Variable[] }
  | { kind: "no_candidate" }
  | { kind: "abstains" }
  | { kind: "conflict"; candidates: Candidate[] }
  | { kind: "lapsed"; silent: string[] }
  | { kind: "partitioned"; parent: string }
  | { kind: "gateway_silent" }
  | { kind: "held_back" }
  | { kind: "write_failed"; why: string }
  | { kind: "unreachable"; hosts: string[] }
  | { kind: "dropped"; revision: number }
  | { kind: "unwritable" }
  | { kind: "untraced"; why: string };
type Command = { kind: "set" | "next" | "rate" | "hold" | "failsafe"; values: Variable[] };
export type Claim = Record<"failsafe" | "left_ms" | "revision", number> &
  Record<"has_won" | "abstains", boolean> & { value: number | null; source: string };
export type HeldBack = { command: Command | null; revision: number; because: string };
export type Account = {
  overrides?: Record<"name" | "owner" | "reason" | "allows", string>[];
  output: string;
  program?: string | null;
  /** Those of the other programs that set it, whose claims have not won. */
  others?: Account[];
  site: string;
  holder: string | null;
  setpoint: (Computed & { version: number; revision: number }) | null;
  gateway: string | null;
  holds: boolean;
  state: Variable[] | null;
  command: Command | null;
  claim?: Claim | null;
  held_back?: HeldBack | null;
  unconfirmed?: string;
  reason: Reason;
  readings: { input: string; device: string; site: string; values: Variable[]; age_ms: number }[];
  missing: Missing[];
  disagreement: string | null;
};
export type Why = { revision: number; program: string; outputs: Account[] };

// The historian's answers. Every time is in milliseconds since 1970.

type Condition = { id: number; key: string[]; priority: "high" | "low"; message: string; feeder: string | null };
export type Alarm = Condition & {
  raised_ms: number;
  times: number;
  cleared_ms: number | null;
  is_unseen: boolean;
  acknowledged_by: string | null;
};
export type Alarms = { alarms: Alarm[]; looked_ms: number | null };
export type AlarmEvent = Condition & {
  number: number;
  time_ms: number;
  event: string;
  operator: string | null;
  note: string | null;
};

export type TrendPoint = Record<"highest_pu" | "lowest_pu" | "ceiling_pu" | "output_kw" | "limit_kw", number | null>;
export type Trend = { period_s: number; points: (TrendPoint & Record<"time" | "recorded" | "inverters", number>)[] };

/** Lost kWh, by `program:NAME`, `failsafe:PROGRAM`, `override:NAME` or `unknown`. */
export type Causes = Record<string, number>;
export type ReportRow = { customer: string | null; lost_kwh: number | null; causes: Causes };
export type Report = { from: string; to: string; rows: ReportRow[]; total: ReportRow };

export type PastSetpoint = Record<"value" | "least" | "most", number | null> &
  Record<"rule" | "rule_text" | "variables", string | null> &
  Record<"rule_value" | "revision", number | null> & { output: string; source: string };
export type Past = {
  summary: string;
  is_gap: boolean;
  measured: (Record<"time" | "seconds", number> & { causes?: Causes } & Record<
      "began" | "energy_kwh" | "lost_kwh" | "lowest_pu" | "highest_pu",
      number | null
    >)[];
  setpoints: PastSetpoint[];
};
