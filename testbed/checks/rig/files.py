"""Writing files so that a running node never reads half of one."""

import csv
import io
from collections.abc import Mapping, Sequence
from pathlib import Path

Row = Mapping[str, object]


def write(path: str | Path, *lines: str) -> None:
    draft = Path(f"{path}.draft")
    draft.parent.mkdir(parents=True, exist_ok=True)
    draft.write_text("\n".join(lines).removesuffix("\n") + "\n")
    draft.replace(path)


def write_csv(path: str | Path, rows: Sequence[Row]) -> None:
    writer = csv.DictWriter(text := io.StringIO(), list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)
    write(path, text.getvalue())
