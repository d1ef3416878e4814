"""The README's picture: one feeder through a step of the sun, from the readings in a record."""

from collections import defaultdict

from .plots import new_figure

LIMIT_PU = 1.05
INVERTERS_SHOWN = 6


def draw(record, path, until_s):
    """Of the feeder whose voltage goes highest. Returns a line about it."""
    feeder_of = {bus["id"]: bus["feeder"] for bus in record.sheet("bus")}
    voltages, outputs = (_series(record, name, until_s) for name in ("voltage", "power"))
    highest = max(voltages, key=lambda bus: max(voltages[bus].values()))
    feeder, over = feeder_of[highest], [at for at, pu in voltages[highest].items() if pu > LIMIT_PU]

    figure, (top, bottom) = new_figure(2, 1, (7.5, 4.4), sharex=True)
    for bus in (bus for bus in voltages if feeder_of[bus] == feeder):
        style = dict(color="C3", linewidth=1.8, zorder=3) if bus == highest else dict(color="lightgrey", linewidth=0.8)
        top.plot(voltages[bus].keys(), voltages[bus].values(), **style)
    top.axhline(LIMIT_PU, color="black", linestyle="--", linewidth=0.8)
    top.annotate("the limit", (0.05, LIMIT_PU), xytext=(0, 3), textcoords="offset points")
    top.set_ylabel("voltage, per unit")
    top.set_title("The sun comes out, and the far end of a feeder goes over its limit", loc="left")

    inverters = [row for row in record.sheet("inverter") if feeder_of[row["bus"]] == feeder]
    by_rating = {float(row["rated_kw"]): row["id"] for row in inverters}
    ratings = sorted(by_rating, reverse=True)
    for rated in ratings[:: -(-len(ratings) // INVERTERS_SHOWN)]:
        series = outputs[by_rating[rated]]
        bottom.plot(series.keys(), series.values(), color="C0", linewidth=1.3)
        bottom.annotate(f"  rated {rated:g} kW", max(series.items()), va="center", fontsize=8, annotation_clip=False)
    bottom.set(ylabel="output, kW", xlabel="seconds", xlim=(0, until_s), ylim=(0, None))
    bottom.set_title("Its inverters share the cut in proportion to their output", loc="left")
    figure.savefig(path, dpi=110)
    return f"{feeder} peaked at {max(voltages[highest].values()):.3f} pu, with {len(over)} readings over; drew {path}"


def _series(record, name, until_s):
    series = defaultdict(dict)
    for at, device, value, *_ in record.rows(f"readings/{name}"):
        if 0 <= at <= until_s:
            series[device][at] = float(value)
    return series
