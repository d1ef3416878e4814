import { useState } from "preact/hooks";
import type { NamedRow, Relation } from "../api/types";
import { ChangeButton } from "../parts/ChangeButton";
import { span, spell } from "../parts/format";

const LIFETIMES_S = [60, 15 * 60, 2 * 3600, 8 * 3600, 24 * 3600];

export function PutForm({ facts }: { facts: Relation[] }) {
  const [name, setName] = useState("");
  const [typed, setTyped] = useState<NamedRow>({});
  const [forS, setForS] = useState<number | null>(null);
  const fact = facts.find((it) => it.name === name) ?? facts[0];
  if (!fact) return <p class="quiet padded">The program in force declares no facts.</p>;

  const row = Object.fromEntries(fact.columns.map(({ name }) => [name, typed[name]?.trim() ?? ""]));
  return (
    <div class="fields">
      <label>
        Fact
        <select value={fact.name} onChange={(it) => setName(it.currentTarget.value)}>
          {facts.map(({ name }) => (
            <option>{name}</option>
          ))}
        </select>
      </label>
      {fact.columns.map(({ name, type }) => (
        <label key={name}>
          {name}
          <input
            value={typed[name] ?? ""}
            placeholder={type}
            onInput={({ currentTarget: { value } }) => setTyped((typed) => ({ ...typed, [name]: value }))}
          />
        </label>
      ))}
      <label>
        Ends
        <select onChange={(it) => setForS(Number(it.currentTarget.value) || null)}>
          <option>never</option>
          {LIFETIMES_S.map((seconds) => (
            <option value={seconds}>after {span(seconds)}</option>
          ))}
        </select>
      </label>
      <ChangeButton
        change={{ do: "put", relation: fact.name, row, for_s: forS }}
        what={`put ${fact.name} ${spell(row)}${forS ? ` for ${span(forS)}` : ""}`}
        disabled={Object.values(row).includes("")}
        primary
      >
        Put
      </ChangeButton>
    </div>
  );
}
