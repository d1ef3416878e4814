import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { number } from "./format";

export const PAGE = 100;
const natural = new Intl.Collator("en", { numeric: true });

export type Column<Row> = {
  title: string;
  show: (row: Row) => ComponentChildren;
  /** Makes the column sortable: numbers go largest first, and text in natural order. */
  sort?: (row: Row) => number | string | undefined;
  isNumber?: boolean;
  /** Its cells may take several lines. */
  wraps?: boolean;
};

export function numberColumn<Row>(title: string, of: (row: Row) => number | undefined | null, places = 0): Column<Row> {
  return { title, show: (row) => number(of(row), places), sort: (row) => of(row) ?? undefined, isNumber: true };
}

export function textColumn<Row>(title: string, of: (row: Row) => string): Column<Row> {
  return { title, show: of, sort: of };
}

type Props<Row> = {
  rows: Row[];
  /** A `false` is left out. */
  columns: (Column<Row> | false)[];
  id: (row: Row) => string | number;
  empty?: string;
  selected?: string;
};

/** Draws a page at a time, so that thousands of live rows stay cheap. */
export function DataTable<Row>({ rows, id, empty, selected, ...props }: Props<Row>) {
  const columns = props.columns.filter((column) => column !== false);
  const [order, setOrder] = useState({ title: "", sign: 1 });
  const [most, setMost] = useState(PAGE);
  if (rows.length === 0) return <p class="quiet padded">{empty ?? "Nothing matches."}</p>;

  const key = columns.find((column) => column.title === order.title)?.sort;
  const sorted = key ? rows.toSorted((a, b) => order.sign * compare(key(a), key(b))) : rows;
  const sortBy = (title: string) => setOrder({ title, sign: title === order.title ? -order.sign : 1 });
  const heading = ({ title, sort, isNumber }: Column<Row>) => (
    <th class={isNumber ? "number" : ""} data-sorted={title === order.title && sort ? order.sign : undefined}>
      {sort ? <button onClick={() => sortBy(title)}>{title}</button> : title}
    </th>
  );
  return (
    <div class="rows scrolls">
      <table>
        <thead>
          <tr>{columns.map(heading)}</tr>
        </thead>
        <tbody>
          {sorted.slice(0, most).map((row) => (
            <tr key={id(row)} data-id={id(row)} class={id(row) === selected ? "selected" : ""}>
              {columns.map((column) => (
                <td
                  data-title={column.title || undefined}
                  class={column.isNumber ? "number" : column.wraps ? "wraps" : ""}
                >
                  {column.show(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length > most && (
        <p class="quiet padded">
          {number(most)} of {number(rows.length)} <button onClick={() => setMost(most * 4)}>Show more</button>
        </p>
      )}
    </div>
  );
}

function compare(a: number | string = -Infinity, b: number | string = -Infinity) {
  return typeof a === "number" && typeof b === "number" ? b - a || 0 : natural.compare(`${a}`, `${b}`);
}
