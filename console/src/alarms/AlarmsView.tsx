import { useState } from "preact/hooks";
import { call } from "../api/call";
import type { Alarm, AlarmEvent, Alarms } from "../api/types";
import { type Answer, useAnswer } from "../api/useAnswer";
import { feederLink } from "../grid/topology";
import { Answered, Notice, Panel, Tag, usePages } from "../parts/basics";
import { DataTable, PAGE } from "../parts/DataTable";
import { count, moment } from "../parts/format";
import { may, useCluster } from "../shell/context";

const EVERY_MS = 2000;
/** The first page has room for no more. */
const MOST_ON_FIRST_PAGE = 4;

export type AlarmList = Answer<Alarms> & { refresh: () => void };

/** The shell keeps the one list that every view shows. It comes from the historian, so it outlives the keepers. */
export function useAlarms(): AlarmList {
  const [changes, setChanges] = useState(0);
  const answer = useAnswer<Alarms>("/historian/alarms", { every: () => EVERY_MS, since: changes });
  return { ...answer, refresh: () => setChanges(changes + 1) };
}

/** Beside the tab's name. With no historian it must not look as if all were well. */
export function AlarmBadge({ list: { value, error } }: { list: AlarmList }) {
  if (error) return <span class="badge" title={error} children="?" />;
  const waiting = value?.alarms.filter((alarm) => !alarm.acknowledged_by) ?? [];
  if (!value?.alarms.length) return null;
  const tone = waiting.some((alarm) => alarm.priority === "high") ? "alarm" : waiting.length > 0 ? "warning" : "";
  return (
    <span class={`badge ${tone}`} data-testid="alarm-count" title={`${waiting.length} not acknowledged`}>
      {waiting.length || value.alarms.length}
    </span>
  );
}

export function AlarmsView({ list, mayAcknowledge }: { list: AlarmList; mayAcknowledge: boolean }) {
  const [note, setNote] = useState("");
  const { acknowledge, failure } = useAcknowledge(list);
  const waiting = list.value?.alarms.filter((alarm) => !alarm.acknowledged_by).map((alarm) => alarm.id) ?? [];
  const withNote = (ids: number[]) => acknowledge(ids, note).then((isSaved) => isSaved && setNote(""));
  const actions = mayAcknowledge && (
    <span class="actions">
      <input
        class="note"
        placeholder="Note for the log"
        maxLength={120}
        value={note}
        onInput={(it) => setNote(it.currentTarget.value)}
      />
      <button disabled={waiting.length === 0} onClick={() => withNote(waiting)}>
        Acknowledge all
      </button>
    </span>
  );
  return (
    <>
      {failure}
      <Panel title="Alarms" aside={actions}>
        <Answered answer={list}>
          {({ alarms, looked_ms }) => (
            <AlarmTable
              alarms={alarms}
              acknowledge={mayAcknowledge ? withNote : undefined}
              hasNote={note !== ""}
              empty={looked_ms ? `No alarms, as of ${moment(looked_ms)}.` : "The historian has not yet looked."}
            />
          )}
        </Answered>
      </Panel>
      {list.value && <EventLog alarms={list.value.alarms} />}
    </>
  );
}

function EventLog({ alarms }: { alarms: Alarm[] }) {
  const { before, buttons } = usePages();
  // One more than a page, to learn whether there are older ones.
  const path = `/historian/events?last=${PAGE + 1}${before ? `&before=${before}` : ""}`;
  const log = useAnswer<AlarmEvent[]>(path, {
    every: () => 2 * EVERY_MS,
    since: alarms.map((it) => `${it.id} ${it.acknowledged_by} ${it.cleared_ms}`).join(),
  });
  const older = log.value && log.value.length > PAGE ? log.value[1].number : undefined;
  return (
    <Panel title="Event log" aside={buttons(older)}>
      <Answered answer={log}>
        {(events) => (
          <DataTable<AlarmEvent>
            rows={events.slice(-PAGE).reverse()}
            id={(it) => it.number}
            empty="Nothing has happened yet."
            columns={[
              { title: "Time", show: (it) => moment(it.time_ms) },
              { title: "Alarm", show: (it) => it.id, isNumber: true },
              { title: "Event", show: (it) => (it.operator ? `${it.event} by ${it.operator}` : it.event) },
              { title: "What", show: (it) => <Message of={it} />, wraps: true },
              { title: "Note", show: (it) => it.note, wraps: true },
            ]}
          />
        )}
      </Answered>
    </Panel>
  );
}

/** The most pressing alarms of the grid or of one feeder, and nothing if there are none. */
export function PressingAlarms({ feeder }: { feeder?: string }) {
  const { alarms: list, operator } = useCluster();
  const { acknowledge, failure } = useAcknowledge(list);
  const alarms = list.value?.alarms.filter((alarm) => !feeder || alarm.feeder === feeder) ?? [];
  if (alarms.length === 0) return null;
  const all = (
    <a href="#/alarms">{alarms.length > MOST_ON_FIRST_PAGE ? `All ${count(alarms.length, "alarm")}` : "Event log"}</a>
  );
  return (
    <Panel title="Alarms" aside={all}>
      {failure}
      <Answered answer={list}>
        {() => (
          <AlarmTable
            alarms={alarms.slice(0, MOST_ON_FIRST_PAGE)}
            acknowledge={may(operator, "operate") ? acknowledge : undefined}
          />
        )}
      </Answered>
    </Panel>
  );
}

function useAcknowledge(list: AlarmList) {
  const [error, setError] = useState<string>();
  const acknowledge = async (ids: number[], note?: string) => {
    const answer = await call("POST", "/historian/acknowledge", { ids, note: note || null }).catch((it: Error) => it);
    setError(answer instanceof Error ? answer.message : undefined);
    list.refresh();
    return !(answer instanceof Error);
  };
  return { acknowledge, failure: error && <Notice tone="alarm">It was not acknowledged: {error}</Notice> };
}

type TableProps = { alarms: Alarm[]; acknowledge?: (ids: number[]) => void; hasNote?: boolean; empty?: string };

function AlarmTable({ alarms, acknowledge, hasNote, empty }: TableProps) {
  const state = ({ cleared_ms, priority, is_unseen }: Alarm) =>
    cleared_ms ? (
      <Tag>cleared {moment(cleared_ms)}</Tag>
    ) : (
      <Tag tone={priority === "high" ? "alarm" : "warning"}>
        active, {priority} priority{is_unseen && ", cannot be seen"}
      </Tag>
    );
  const action = ({ id, acknowledged_by }: Alarm) =>
    acknowledged_by ? (
      <span class="actions">
        <span class="quiet">acknowledged by {acknowledged_by}</span>
        {hasNote && <button onClick={() => acknowledge?.([id])}>Add the note</button>}
      </span>
    ) : (
      <button disabled={!acknowledge} onClick={() => acknowledge!([id])}>
        Acknowledge
      </button>
    );
  return (
    <DataTable<Alarm>
      rows={alarms}
      id={(it) => it.key.join(" ")}
      empty={empty}
      columns={[
        { title: "State", show: state, wraps: true },
        {
          title: "Raised",
          show: (it) => moment(it.raised_ms) + (it.times > 1 ? `, ${it.times} times` : ""),
          wraps: true,
        },
        { title: "What", show: (it) => <Message of={it} isNew={!it.acknowledged_by} />, wraps: true },
        { title: "", show: action, isNumber: true },
      ]}
    />
  );
}

/** It leads to the page that shows more. */
function Message({ of: { message, feeder, key }, isNew }: { of: Alarm | AlarmEvent; isNew?: boolean }) {
  const href = feeder ? feederLink(feeder) : /^(controller|keeper|gateway)/.test(key[0]) ? "#/controllers" : undefined;
  return (
    <a class={isNew ? "message new" : "message"} href={href}>
      {message}
    </a>
  );
}
