import type { Sites } from "../api/types";
import { useAnswer } from "../api/useAnswer";
import { Figure } from "../parts/basics";
import { count, number, some } from "../parts/format";

/** This asks every controller, so the first page does it seldom. */
const every = ({ refresh_ms }: Sites) => Math.max(3000, 5 * refresh_ms);

/** It asks the keepers, so dead controllers are shown even with no historian. */
export function ControllerFigure() {
  const { value, error } = useAnswer<Sites>("/v1/sites?troubled=true", { every });
  const dead = value?.sites.filter((site) => !site.home_answers).map((site) => site.name) ?? [];
  const all = Object.values(value?.omitted ?? {}).reduce((sum, more) => sum + more, value?.sites.length ?? 0);
  const unit = dead.length > 0 ? some(dead, 2) : value && `of ${count(all, "controller")}`;
  return (
    <Figure label="Controllers down" unit={unit} tone={dead.length > 0 && "warning"}>
      {number(value && !error ? dead.length : undefined)}
    </Figure>
  );
}
