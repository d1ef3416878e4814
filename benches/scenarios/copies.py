"""A grid made of copies of one area. A feeder has an episode only every few seconds, so many take many feeders."""

import csv

# Each table's columns that name something. Its first says whether a row belongs to the area.
NAMES = {
    "controller": ["substation", "id"],
    "feeder": ["controller", "id"],
    "bus": ["feeder", "id", "controller"],
    "line": ["to_bus", "from_bus"],
    "inverter": ["bus", "id"],
}


def fill_with_largest_area(grid, folder):
    """Writes copies of the area of the largest feeder, on no more controllers than `grid` has. Gives how many."""
    largest = max(grid.feeders, key=lambda feeder: (len(feeder.inverters), len(feeder.controllers)))
    area = grid.area_of[largest.head]
    count = len(grid.controllers) // len(grid.areas[area])
    folder.mkdir(exist_ok=True)
    inside = {("substation", area)}
    for table, columns in NAMES.items():
        owner = columns[0].removeprefix("to_")
        rows = [row for row in grid.rows(table) if (owner, row[columns[0]]) in inside]
        inside |= {(table, row.get("id")) for row in rows}
        with open(folder / f"{table}.csv", "w", newline="") as file:
            sheet = csv.DictWriter(file, rows[0].keys(), lineterminator="\n")
            sheet.writeheader()
            for copy in range(count):
                sheet.writerows(row | {column: f"{row[column]}-{copy}" for column in columns} for row in rows)
    return count
