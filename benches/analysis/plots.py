"""The benchmark's plots. Each is drawn only if the runs that it needs are there."""

import statistics

from . import tools
from .records import BIN_S
from .results import counting, grouped

# Two one-way delays on standard links, at p99.
TWO_HOPS_MS = 58
DEADLINE_MS = 1000
UNANSWERED_MS = 3000
QUICKEST_MS = 0.5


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


def _plain_numbers(*scales):
    """Not powers of ten."""
    for scale in scales:
        scale.set_major_formatter(lambda value, _: f"{value:,g}")


def _mark(axis, text, x=None, y=None):
    """A dotted line, with its name on it."""
    style = dict(color="grey", linestyle=":", linewidth=1)
    words = dict(color="grey", fontsize=7, ha="right", textcoords="offset points")
    if y is None:
        axis.axvline(x, **style)
        axis.annotate(text, (x, 0), (-2, 4), ("data", "axes fraction"), rotation=90, va="bottom", **words)
    else:
        axis.axhline(y, **style)
        axis.annotate(text, (1, y), (0, 2), ("axes fraction", "data"), va="bottom", **words)


def _label(run):
    return run.contender + " (simulated)" * run["simulated"] + " (void)" * run.void


def _by_contender(runs, scenario):
    """At the largest size that has real runs, or else the largest simulated."""
    settings = grouped([run for run in runs if run.scenario == scenario], lambda run: (not run.sim, run.size))
    chosen = settings[max(settings)] if settings else []
    return [counting(its) for its in grouped(chosen, lambda run: run.contender).values()]


def reactions(runs):
    wanted = [
        ("No failure", "healthy", "healthy"),
        ("Feeders hit as 3% fail", "faults-scattered", "fault_hit"),
        ("Harsh links", "harsh", "healthy"),
    ]
    panels = [(title, kind, groups) for title, name, kind in wanted if (groups := _by_contender(runs, name))]
    if not panels:
        return None
    figure, axes = new_figure(1, len(panels), (4.2 * len(panels), 4), sharey=True)
    for axis, (title, kind, groups) in zip(axes, panels):
        for its in groups:
            times = sorted(ms for run in its for ms in run[f"reaction_ms.{kind}.all"])
            count = sum(run[f"reaction_ms.{kind}.count"] for run in its)
            # Unanswered episodes keep the line up, out to the right edge.
            shares = [100 * (count - index) / max(count, 1) for index in range(len(times) + 1)]
            label = f"{_label(its[0])}, {count:,} episodes"
            axis.step([0, *times, UNANSWERED_MS], [100, *shares], label=label)
        title = f"{title}, {groups[0][0].size:,} controllers"
        axis.set(xscale="log", yscale="log", xlim=(QUICKEST_MS, UNANSWERED_MS), title=title, xlabel="reaction, ms")
        _mark(axis, "two standard hops", x=TWO_HOPS_MS)
        _mark(axis, "the deadline", x=DEADLINE_MS)
        _plain_numbers(axis.xaxis, axis.yaxis)
        axis.legend(fontsize=8, loc="upper center", bbox_to_anchor=(0.5, -0.15))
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
        reactions_ms = [UNANSWERED_MS if ms is None else max(ms, QUICKEST_MS) for _, ms in episodes]
        reaction.scatter([at for at, _ in episodes], reactions_ms, s=7, alpha=0.7, linewidths=0)
    down.set(ylabel="controllers\ndown", title="Through mass reboots")
    failsafe.set(ylabel="inverters in\nfail-safe", ylim=(-0.5, max(10, failsafe.get_ylim()[1])))
    failsafe.locator_params("y", integer=True)
    failsafe.legend(loc="upper right")
    reaction.set(ylabel="reaction, ms", yscale="log", ylim=(0.8 * QUICKEST_MS, 1.5 * UNANSWERED_MS))
    reaction.set(xlabel="seconds (an unanswered episode is drawn at 3,000 ms)", xlim=(0, None))
    _mark(reaction, "the deadline", y=DEADLINE_MS)
    _plain_numbers(reaction.yaxis)
    figure.align_ylabels()
    return figure


def churn(runs):
    bars = [(name, its) for name in ("held", "churn", "reordered-churn") for its in _by_contender(runs, name)]
    if not bars:
        return None
    bars.sort(key=lambda bar: bar[1][0].contender)
    figure, [axis] = new_figure(1, 1, (8, 1.2 + 0.4 * len(bars)))
    rates = [statistics.median(run["total_bytes"] / run["seconds"] / 1000 for run in its) for _, its in bars]
    held = {its[0].contender: rate for (name, its), rate in zip(bars, rates) if name == "held"}

    def amount(name, its, rate):
        base = name != "held" and held.get(its[0].contender)
        return f" {rate:,.0f}" + (f": {rate / base:.2f} times" if base else "")

    labels = [f"{_label(its[0])}: {name}" for name, its in bars]
    colours = ["grey" if name == "held" else "C0" for name, _ in bars]
    amounts = [amount(*bar, rate) for bar, rate in zip(bars, rates)]
    axis.bar_label(axis.barh(labels, rates, color=colours), amounts)
    axis.margins(x=0.25)
    axis.invert_yaxis()
    axis.set(xlabel="kB/s on all links", title="Every feeder held over its limit, and oscillating about it")
    return figure


def cost(runs):
    healthy = [run for run in runs if run.scenario == "healthy"]
    if len({run.size for run in healthy}) < 2:
        return None
    # Each figure's title, unit and target.
    panels = {
        "reaction_ms.healthy.p99": ("reaction p99, ms", 1, 100),
        "controller.frames_in_per_s.max": ("busiest node, frames/s", 1, 400),
        "controller.bytes_per_s.max": ("busiest node, kB/s", 1000, None),
        "controller.pole_bytes_per_s.median": ("median pole, kB/s", 1000, 3),
        "controller.cpu_share.median": ("median controller, % of a core", 0.01, 1),
        "controller.rss_mb.median": ("median controller, MB", 1, 15),
    }
    figure, axes = new_figure(2, 3, (11, 5.5), sharex=True)
    ticks = sorted({run.size for run in healthy})
    for axis, (path, (title, unit, target)) in zip(axes, panels.items()):
        for colour, its in enumerate(grouped(healthy, lambda run: (run.contender, run.sim)).values()):
            _plot_by_size(axis, its, path, unit, f"C{colour}")
        if target:
            _mark(axis, "target", y=target)
        axis.set(xscale="log", title=title, xticks=ticks, ylim=(0, 1.15 * max(axis.get_ylim()[1], target or 0)))
        _plain_numbers(axis.xaxis)
        axis.minorticks_off()
    figure.supxlabel("controllers" + " (hollow: void)" * any(run.void for run in healthy), fontsize=9)
    figure.legend(*axes[0].get_legend_handles_labels(), loc="outside upper center", ncols=4)
    return figure


def _plot_by_size(axis, runs, path, unit, colour):
    by_size = grouped([run for run in runs if run[path] is not None], lambda run: run.size)
    sizes = sorted(by_size)
    medians = [statistics.median(run[path] / unit for run in counting(by_size[size])) for size in sizes]
    axis.plot(sizes, medians, color=colour, label=_label(counting(runs)[0]))
    fills = ["white" if counting(by_size[size])[0].void else colour for size in sizes]
    axis.scatter(sizes, medians, facecolors=fills, edgecolors=colour, zorder=3)
