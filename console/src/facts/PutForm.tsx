import { useState } from "preact/hooks";
import type { NamedRow, Relation } from "../api/types";
import { ChangeButton, pressOnEnter } from "../parts/ChangeButton";
import { parseSpan, span, spell } from "../parts/format";

const USUAL_LIFETIMES = ["1 min", "5 min", "15 min", "2 h", "8 h", "24 h"];

export function PutForm({ facts }: { facts: Relation[] }) {
  const [name, setName] = useState("");
  const [typed, setTyped] = useState<NamedRow>({});
  const [lifetime, setLifetime] = useState("");
  const fact = facts.find((it) => it.name === name) ?? facts[0];
  if (!fact) return <p class="quiet padded">The program in force declares no facts.</p>;

  const row = Object.fromEntries(fact.columns.map(({ name }) => [name, typed[name]?.trim() ?? ""]));
  const forS = lifetime.trim() ? parseSpan(lifetime) : null;
  return (
    <div class="fields" onKeyDown={pressOnEnter}>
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
        Ends after
        <input
          list="lifetimes"
          placeholder="never"
          value={lifetime}
          onInput={(it) => setLifetime(it.currentTarget.value)}
        />
        <datalist id="lifetimes">
          {USUAL_LIFETIMES.map((usual) => (
            <option value={usual} />
          ))}
        </datalist>
      </label>
      <ChangeButton
        change={{ do: "put", relation: fact.name, row, for_s: forS ?? null }}
        what={`put ${fact.name} ${spell(row)}${forS ? ` for ${span(forS, Infinity)}` : ""}`}
        disabled={Object.values(row).includes("") || forS === undefined}
        primary
      >
        Put
      </ChangeButton>
      {forS === undefined && <p class="quiet">Give a time with its unit, as in 90s, 5m or 1h 30m.</p>}
    </div>
  );
}
