"""Works on reports and records that exist already. Each command ends with its key figures, in one line."""

import argparse
import json
import sys
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

from analysis import plots, records, results, sunrise, targets, third_round  # noqa: E402
from analysis.lines import line  # noqa: E402
from analysis.records import Record  # noqa: E402
from analysis.results import Run, number, ratio  # noqa: E402


def table(runs):
    """The targets, from folders of `benches/run`, or from reports named CONTENDER/SCENARIO.json."""
    runs = results.load(runs)
    return "\n".join([third_round.tables(runs), *results.pooled(runs), results.headline(runs), third_round.summary(runs)]).rstrip()


def lines(runs):
    """A line of figures for each run, from the same."""
    return "\n".join(map(line, results.load(runs)))


def draw(out, runs):
    """The plots, from the same, into a folder."""
    out.mkdir(parents=True, exist_ok=True)
    return "drew " + (", ".join(map(str, plots.draw_all(results.load(runs), out))) or "nothing")


def steps(record, scenario):
    """From each step of the sun to the last setpoint that it changes, for `thermal` and `backstop`."""
    found = records.steps(Record(record, scenario))
    return "\n".join([*map(str, found), records.tell_steps(found)])


def readings(record):
    """From a step in a reading to the last setpoint that it changes, for `thermal-readings` and `backstop-readings`."""
    return results.tell_spread(records.reading_steps(Record(record)))


def reboot(record, png):
    """Draws a timeline through a record's faults."""
    timeline = records.timeline(Record(record))
    plots.timelines({record.name: timeline}).savefig(png, dpi=110)
    return f"at most {max(timeline['down'])} controllers down and {max(timeline['failsafe'])} inverters in fail-safe"


def board(record):
    """What the controller with the most inverters cost."""
    return json.dumps(records.largest_board(Record(record)))


def churn(report, held):
    """The bytes in one report against those in another."""
    return f"churn is {number(ratio(Run(report)['total_bytes'], Run(held)['total_bytes']))} times the bytes of held"


def quality(report, ideal):
    """Control quality against the report of `poletop-peers ideal`."""
    energy, over = (ratio(Run(report)[key], Run(ideal)[key]) for key in ("energy_kwh", "over_limit_bus_s"))
    return f"{energy:.1%} of the ideal energy, and {number(over)} times its bus-seconds over the limit"


def explain(report, plan):
    """A report against the output of `poletop explain --format json`."""
    run = Run(report)
    run.figures["predicted"] = results.prediction(json.loads(plan.read_text()))
    return "predicted/measured: " + "; ".join(
        f"{what} {number(run['predicted.' + path])}/{number(run['controller.' + path])}"
        for path, what in targets.PREDICTED.items()
    )


def sun(record, png):
    """Draws the README's picture, from a record of examples/scenarios/sunrise.toml."""
    return sunrise.draw(Record(record), png, until_s=9)


def main():
    parser = argparse.ArgumentParser(prog="benches/analysis", description=__doc__)
    commands = parser.add_subparsers(required=True)
    for command in (table, lines, draw, steps, readings, reboot, board, churn, quality, explain, sun):
        its = commands.add_parser(command.__name__, help=command.__doc__, description=command.__doc__)
        its.set_defaults(command=command)
        for name in command.__code__.co_varnames[: command.__code__.co_argcount]:
            its.add_argument(name, type=Path, nargs="+" if name == "runs" else None)
    arguments = vars(parser.parse_args())
    try:
        print(arguments.pop("command")(**arguments))
    except (OSError, KeyError, ValueError) as error:
        parser.error(f"cannot use these files: {error!r}")


main()
