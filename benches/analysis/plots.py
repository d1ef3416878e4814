"""The benchmark's plots. Each is drawn only if the runs that it needs are there."""

import statistics

from . import tools
from .records import BIN_S
from .results import counting, grouped

# Two one-way delays on standard links, at p99.
TWO_HOPS_MS = 58
UNANSWERED_MS = 3000


def new_figure(rows, columns, size, **options):
    pyplot = tools.matplotlib()
    style = {"axes.spines.top": False, "axes.spines.right": False, "font.size": 9, "legend.frameon": False}
    pyplot.rcParams.update(style)
    figure, axes = pyplot.subplots(rows, columns, figsize=size, layout="constrained", squeeze=False, **options)
    return figure, list(axes.flat)


def draw_all(runs, folder):
    drawn = []
    for draw in (reactions, reboot, churn, cost):
        if figure := draw([run for run in runs if run["controllers"]]):
            drawn.append(folder / f"{draw.__name__}.png")
            figure.savefig(drawn[-1], dpi=110)
    return drawn


def _label(run):
    return run.contender + " (simulated)" * run["simulated"] + " (void)" * run.void


def _by_contender(runs, scenario):
    """At the largest size that has real runs, or else the largest simulated."""
    settings = grouped([run for run in runs if run.scenario == scenario], lambda run: (not run.sim, run.size))
    chosen = settings[max(settings)] if settings else []
    return [counting(its) for its in grouped(chosen, lambda run: run.contender).values()]


def reactions(runs):
    wanted = [("healthy", "healthy"), ("faults-scattered", "fault_hit"), ("harsh", "healthy")]
    panels = [(name, kind, groups) for name, kind in wanted if (groups := _by_contender(runs, name))]
    if not panels:
        return None
    figure, axes = new_figure(1, len(panels), (4.2 * len(panels), 4), sharey=True)
    for axis, (name, kind, groups) in zip(axes, panels):
        for its in groups:
            times = sorted(ms for run in its for ms in run[f"reaction_ms.{kind}.all"])
            count = sum(run[f"reaction_ms.{kind}.count"] for run in its)
            # Unanswered episodes keep the line up, out to the right edge.
            shares = [100 * (count - index) / max(count, 1) for index in range(len(times) + 1)]
            axis.step(times + [UNANSWERED_MS], shares, label=f"{_label(its[0])}, {count:,} episodes")
        for ms in (TWO_HOPS_MS, 1000):
            axis.axvline(ms, color="grey", linestyle=":", linewidth=1)
        title = f"{name}, {groups[0][0].size:,} controllers"
        axis.set(xscale="log", yscale="log", xlim=(20, UNANSWERED_MS), title=title)
        axis.set_xlabel("reaction, ms (dotted: two hops; the deadline)")
        axis.legend(fontsize=7, loc="upper center", bbox_to_anchor=(0.5, -0.2))
    axes[0].set_ylabel("% of episodes at least this slow")
    return figure


def reboot(runs):
    chosen = [its[0] for its in _by_contender(runs, "kills-scattered") if its[0]["timeline"]]
    return timelines({_label(run): run["timeline"] for run in chosen}) if chosen else None


def timelines(by_label):
    figure, (down, failsafe, reaction) = new_figure(3, 1, (8, 5.5), sharex=True)
    for label, timeline in by_label.items():
        times = [BIN_S * index for index in range(len(timeline["down"]))]
        down.step(times, timeline["down"], color="grey", where="post")
        failsafe.step(times, timeline["failsafe"], label=label, where="post")
        episodes = timeline["episodes"]
        reactions_ms = [UNANSWERED_MS if ms is None else ms for _, ms in episodes]
        reaction.scatter([at for at, _ in episodes], reactions_ms, s=5)
    down.set(ylabel="controllers\ndown", title="Through mass reboots")
    failsafe.set_ylabel("inverters in\nfail-safe")
    failsafe.legend()
    reaction.axhline(1000, color="grey", linestyle=":", linewidth=1)
    reaction.set(ylabel="reaction, ms\n(3,000: unanswered)", yscale="log", xlabel="seconds", xlim=(0, None))
    return figure


def churn(runs):
    bars = [(name, its) for name in ("held", "churn", "reordered-churn") for its in _by_contender(runs, name)]
    if not bars:
        return None
    bars.sort(key=lambda bar: bar[1][0].contender)
    figure, [axis] = new_figure(1, 1, (7, 1 + 0.3 * len(bars)))
    rates = [statistics.median(run["total_bytes"] / run["seconds"] / 1000 for run in its) for _, its in bars]
    labels = [f"{_label(its[0])}: {name}" for name, its in bars]
    colours = ["grey" if name == "held" else "C0" for name, _ in bars]
    axis.bar_label(axis.barh(labels, rates, color=colours), fmt=" %.0f")
    axis.invert_yaxis()
    axis.set(xlabel="kB/s on all links", title="Held over the limit, and oscillating about it")
    return figure


def cost(runs):
    healthy = [run for run in runs if run.scenario == "healthy"]
    if len({run.size for run in healthy}) < 2:
        return None
    panels = {
        "reaction_ms.healthy.p99": "reaction p99, ms",
        "controller.pole_bytes_per_s.median": "median pole, bytes/s",
        "controller.bytes_per_s.max": "busiest node, bytes/s",
        "controller.frames_in_per_s.max": "busiest node, frames/s",
    }
    figure, axes = new_figure(2, 2, (8, 5.5), sharex=True)
    for axis, (path, title) in zip(axes, panels.items()):
        for its in grouped(healthy, lambda run: (run.contender, run.sim)).values():
            sizes = sorted(grouped([run for run in its if run[path] is not None], lambda run: run.size).items())
            medians = [statistics.median(run[path] for run in counting(same)) for _, same in sizes]
            axis.plot([size for size, _ in sizes], medians, marker="o", label=_label(counting(its)[0]))
        ticks = sorted({run.size for run in healthy})
        axis.set(xscale="log", title=title, xticks=ticks, xticklabels=ticks, ylim=(0, 1.1 * axis.get_ylim()[1]))
        axis.minorticks_off()
    figure.supxlabel("controllers")
    axes[0].legend()
    return figure
