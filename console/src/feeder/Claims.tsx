import type { Account, Claim } from "../api/types";
import { Tag } from "../parts/basics";
import { DataTable } from "../parts/DataTable";
import { cell, number } from "../parts/format";

/** What each program asks of one output. */
export function Claims({ accounts }: { accounts: Account[] }) {
  const asks = (claim?: Claim | null) =>
    !claim ? "not known" : claim.abstains ? "abstains" : claim.value === null ? "its fail-safe" : cell(claim.value);
  return (
    <DataTable<Account>
      rows={accounts}
      id={(it) => it.program ?? ""}
      columns={[
        {
          title: "Program",
          show: (it) => (
            <>
              {it.program} {it.claim?.has_won && <Tag tone="held">won</Tag>}
            </>
          ),
        },
        { title: "Claims", show: (it) => asks(it.claim), isNumber: true },
        { title: "For ms", show: (it) => number(it.claim?.left_ms), isNumber: true },
        { title: "Fail-safe", show: (it) => number(it.claim?.failsafe, 3, 0), isNumber: true },
      ]}
    />
  );
}
