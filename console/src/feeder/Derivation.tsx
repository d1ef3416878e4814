import type { Variable } from "../api/types";
import { cell } from "../parts/format";

/** A rule, and the values of its variables. */
export function Derivation({ title, text, variables }: { title: string; text: string; variables: Variable[] }) {
  return (
    <div class="derivation">
      <h3>{title}</h3>
      <pre>{text}</pre>
      <dl>
        {variables.map(({ name, value }) => (
          <div>
            <dt>{name} =</dt>
            <dd>{cell(value)}</dd>
          </div>
        ))}
      </dl>
    </div>
  );
}
