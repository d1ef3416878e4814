"""Writes the benchmark's scenario files for one grid and seed.

    poletop generate lakeshore --controllers 1000 --seed 7 --out target/bench/grid
    python3 benches/scenarios --grid target/bench/grid --seed 7 --out target/bench [NAME ...]
"""

import argparse
import inspect
from pathlib import Path

import million  # noqa: F401
import totals  # noqa: F401
import workloads  # noqa: F401 (it adds to the catalogue, as do the rounds, which it imports)
from catalogue import CATALOGUE
from grid import Grid
from scenario import Scenario


def main():
    names = "\n".join(f"  {name:24}{inspect.getdoc(fill).splitlines()[0]}" for name, fill in CATALOGUE.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"scenarios:\n{names}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--grid", type=Path, required=True, help="a grid folder")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--out", type=Path, required=True, help="the folder for NAME.toml and what it needs")
    parser.add_argument("--seconds", type=float, default=60, help="of work, before the closing freeze")
    parser.add_argument("--no-traces", action="store_true", help="controllers do not say what lay behind a setpoint")
    parser.add_argument("names", nargs="*", metavar="NAME", help="left out: all")
    args = parser.parse_args()
    for name in set(args.names) - set(CATALOGUE):
        parser.error(f"no scenario is called {name}; --help lists them")
    try:
        grid = Grid(args.grid)
    except (OSError, KeyError, ValueError) as error:
        parser.error(f"{args.grid} is not a grid folder: {error!r}")

    args.out.mkdir(parents=True, exist_ok=True)
    for name in args.names or CATALOGUE:
        scenario = Scenario(name, grid, args.seed, args.seconds, args.out)
        scenario.traces = not args.no_traces
        CATALOGUE[name](scenario)
        print(scenario.save())


main()
