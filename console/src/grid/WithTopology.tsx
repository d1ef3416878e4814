import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import type { Facts, GridModel } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Answered, Notice } from "../parts/basics";
import { useCluster } from "../shell/context";
import { ceilingsOf, feedersOf, type Topology } from "./topology";

/** The model can be megabytes, so it is fetched again only after a deploy. */
export function WithTopology({ children }: { children: (topology: Topology) => ComponentChildren }) {
  const { status } = useCluster();
  const model = useAnswer<GridModel>("/v1/model", { since: status.program?.revision });
  const facts = useAnswer<Facts>("/v1/facts", { since: status.revision });
  const feeders = useMemo(() => model.value && feedersOf(model.value), [model.value]);
  // Until the facts have come or failed to, the usual limit would pass for each feeder's own.
  const isReady = Boolean(facts.value ?? facts.error);
  const topology = useMemo(
    () => (feeders && isReady ? { feeders, ceilingPu: ceilingsOf(facts.value) } : undefined),
    [feeders, isReady, facts.value],
  );
  return (
    <>
      {facts.error && (
        <Notice tone="warning">The limits shown may be wrong, since the facts cannot be read: {facts.error}</Notice>
      )}
      <Answered answer={{ value: topology, error: model.error }}>{children}</Answered>
    </>
  );
}
