import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import type { Facts } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Notice } from "../parts/basics";
import { useCluster } from "../shell/context";
import { type Ceilings, ceilingsOf } from "./topology";

export function WithCeilings({ children }: { children: (ceilings: Ceilings) => ComponentChildren }) {
  const { status } = useCluster();
  const facts = useAnswer<Facts>("/v1/facts", { since: status.revision });
  // Until the facts have come or failed to, the usual limit would pass for each feeder's own.
  const isReady = Boolean(facts.value ?? facts.error);
  const ceilings = useMemo(() => (isReady ? ceilingsOf(facts.value) : undefined), [isReady, facts.value]);
  return (
    <>
      {facts.error && (
        <Notice tone="warning">The limits shown may be wrong, since the facts cannot be read: {facts.error}</Notice>
      )}
      <Answered answer={{ value: ceilings }}>{children}</Answered>
    </>
  );
}
