"""One short line for each run, to read at a glance or to paste into the journal."""

import statistics

from .results import number


def line(run):
    """Pairs are the median and the busiest controller. Times are in ms, as count:p50/p99/max."""

    def figures(prefix, keys, unit=1):
        values = [run[f"{prefix}.{key}"] for key in keys]
        return "/".join(number(None if value is None else value / unit) for value in values)

    def costs(key, unit=1):
        return figures(f"controller.{key}", ("median", "max"), unit)

    parts = [f"{run.contender} {run.scenario} {run.size} #{run.seed}"]
    if run.void:
        parts.append(f"VOID ({'; '.join(run['void_reasons'])[:80]})")
    if not run["controller"]:
        return " ".join(parts)
    timed = dict(healthy="reaction_ms.healthy", hit="reaction_ms.fault_hit", largest="reaction_ms.largest_feeder")
    timed |= dict(host="reaction_ms.host_failed", first="reaction_ms.first_host_failed")
    for label, path in (timed | dict(steps="reading_steps")).items():
        if count := run[f"{path}.count"]:
            late = run[f"{path}.over_1s"]
            parts.append(f"{label} {count}:{figures(path, ('p50', 'p99', 'max'))}" + f" late {late}" * bool(late))
    parts += [f"{check}! {count}" for check, count in run["violations"].items() if count]
    if count := run["offered.count"]:
        parts.append(f"offered {count}:{figures('offered', ('within_1s', 'within_1s_by_inverters'), 0.01)}%")
    if run["servable"]:
        parts.append(f"unserved {figures('servable', ['failsafe_share'], 0.01)}%")
        parts.append(f"gateway B/s {figures('gateway_bytes_per_s', ['mean'])}")
    parts += [
        f"failsafe {number(run['failsafe_inverter_s'])}",
        f"lag {number(run['plant_lag_p99_ms'])}",
        f"start {number(run['startup_s'])}s",
        f"kB/s pole {figures('controller.pole_bytes_per_s', ['median'], 1000)}",
        f"top {figures('controller.bytes_per_s', ['max'], 1000)}",
        f"gateways {costs('device_bytes_per_s', 1000)}",
        f"all {figures('controller.all_bytes_per_s', ['max'], 1000)}",
        f"frames {figures('controller.frames_in_per_s', ['max'])}",
        f"cpu% {costs('cpu_share', 0.01)}",
        f"us/packet {figures('controller', ['cpu_us_per_packet'])}",
        f"MB {costs('rss_mb')}",
        f"total {number(run['total_bytes'] / 1e6)}MB",
    ]
    if packets := run["controller.packets_by_second"]:
        shown = (statistics.median(packets), max(packets), packets[-1])
        parts.append("kpkt/s median/peak/last " + "/".join(str(round(count / 1000)) for count in shown))
    if changes := (run["changes"] or [])[1:]:
        parts.append("in force " + ",".join(number(change["in_force_ms"]) for change in changes[:12]))
    if reached := [it for change in changes if (it := change.get("reachable_ms"))]:
        parts.append("reachable p99/max " + ",".join(f"{number(it['p99'])}/{number(it['max'])}" for it in reached[:12]))
    if run["largest_board"]:
        parts.append(f"largest board {figures('largest_board', ['cpu_share'], 0.01)}%")
    if run["surge"]:
        parts.append(f"surge {figures('surge', ('peak', 'after'))}")
    if run["recovery"]:
        parts.append(f"recovery {number(run['recovery'])}")
    return " ".join(parts)
