import type { Edition, Status } from "../api/types";
import { Tag } from "../parts/basics";

export const MAIN = "main";

/** Those in force or with a shadow, and then those that were removed and can be brought back. */
export function namesOf(status: Status, editions: Edition[]) {
  return [...new Set([...Object.keys(status.programs ?? {}), ...editions.map((it) => it.program)])];
}

/** Nothing while there has only been `main`. */
export function ProgramTabs({ names, chosen, status }: { names: string[]; chosen: string; status: Status }) {
  if (names.every((name) => name === MAIN)) return null;
  const tag = (name: string) => {
    const { in_force, shadow } = status.programs?.[name] ?? {};
    return shadow ? <Tag tone="held">shadow</Tag> : !in_force && <Tag>removed</Tag>;
  };
  return (
    <nav class="programs" aria-label="Programs">
      {names.map((name) => (
        <a href={`#/program/${name}`} aria-current={name === chosen ? "page" : undefined}>
          {name} {tag(name)}
        </a>
      ))}
    </nav>
  );
}
