import type { Comparison, Computed, Deployed } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Notice, Panel } from "../parts/basics";
import { ChangeButton } from "../parts/ChangeButton";
import { DataTable, numberColumn, textColumn } from "../parts/DataTable";
import { count, number } from "../parts/format";
import { WithoutOverrides } from "../parts/Preview";

const EVERY_MS = 3000;
const MOST_SHOWN = 5;

export function ShadowPanel({ name, shadow }: { name: string; shadow: Deployed }) {
  const path = `/v1/shadow?most=${MOST_SHOWN}&program=${name}`;
  const comparison = useAnswer<Comparison>(path, { every: () => EVERY_MS, since: shadow.revision });
  // What is promoted is the program whose differences are on the screen, whatever has been stored since.
  const { shadow: shown = "", fingerprint = "", revision = 0 } = comparison.value ?? {};
  const actions = (
    <span class="actions">
      <ChangeButton change={{ do: "drop", program: name }} of={name} what={`drop the shadow ${shadow.name}`}>
        Drop
      </ChangeButton>
      <ChangeButton
        change={{ do: "promote", fingerprint, based_on: revision }}
        of={name}
        what={`promote the shadow ${shown}`}
        disabled={!fingerprint}
        primary
      >
        Promote
      </ChangeButton>
    </span>
  );
  return (
    <Panel title="Shadow" aside={actions}>
      <p class="quiet padded">
        <b>{shadow.name}</b> runs on the same live readings as what is in force, and moves nothing.
      </p>
      <WithoutOverrides />
      <Answered answer={comparison}>{(comparison) => <Differences {...comparison} />}</Answered>
    </Panel>
  );
}

function Differences({ outputs, differences, missing_readings }: Comparison) {
  const setpoint = (it: Computed | null) => number(it?.value, 3) + (it && it.source !== "rule" ? " (fail-safe)" : "");
  return (
    <>
      {Object.entries(missing_readings).map(([input, missing]) => (
        <Notice tone="warning">{`The shadow lacks ${count(missing, "reading")} of ${input}.`}</Notice>
      ))}
      <DataTable<Comparison["outputs"][0]>
        rows={outputs}
        id={(it) => it.output}
        columns={[
          textColumn("Output", (it) => it.output),
          { title: "Would differ", show: (it) => `${number(it.different)} of ${number(it.devices)}`, isNumber: true },
          numberColumn("Sum in force", (it) => it.in_force?.sum, 1),
          numberColumn("Sum in shadow", (it) => it.shadow?.sum, 1),
          numberColumn("Fail-safes in force", (it) => it.in_force?.failsafes),
          numberColumn("In shadow", (it) => it.shadow?.failsafes),
        ]}
      />
      <DataTable
        rows={differences}
        id={(it) => `${it.output} ${it.device}`}
        empty="No setpoint would differ now."
        columns={[
          { title: "Largest differences", show: (it) => `${it.output}(${it.device})` },
          { title: "In force", show: (it) => setpoint(it.in_force), isNumber: true },
          { title: "Shadow", show: (it) => setpoint(it.shadow), isNumber: true },
        ]}
      />
    </>
  );
}
