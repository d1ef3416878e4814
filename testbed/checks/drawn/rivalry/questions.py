"""What the tools are asked. Each answer is cut down to what does not depend on the moment, or on the `take`."""

import contextlib
import json
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from rig.modbus import ModbusMaster

from .first import FACTS, FEEDERS, INVERTERS, OUT_OF_RANGE, PRIVATE, SAGGING, Meaning
from .twin import Twin

# The columns that the first program declares. The other's may add to them.
SHARED = {"bus": "id feeder controller", "inverter": "id bus rated_kw", "voltage": "bus pu"}
SCADA_TAGS, USUAL_CEILING, AS_WRITTEN = "i3", 1.05, "as at the equipment"


@dataclass
class Question:
    """Until `is_ready`, even the twin with no other program has yet to take the last step in."""

    name: str
    ask: Callable[[Twin], Any]
    is_ready: Callable[[Any], bool] = lambda _: True


class Unanswered(Exception):
    pass


def _json(twin: Twin, line: str) -> Any:
    done = twin.run(f"{line} --json --timeout 10s")
    with contextlib.suppress(ValueError):
        if "error" not in (answer := json.loads(done.stdout)):
            return answer
    raise Unanswered(done.said[:300])


def _only(fields: str, of: Any) -> list[Any]:
    return [(of or {}).get(it) for it in fields.split()]


def watch(relation: str, twin: Twin) -> dict[str, list[Any]]:
    answer = _json(twin, f"watch {relation} --once")
    columns = answer["table"]["columns"]
    wanted = SHARED.get(relation) or " ".join(it for it in columns if it not in ("age_ms", "command"))
    rows = sorted((_only(wanted, dict(zip(columns, it, strict=True))) for it in answer["table"]["rows"]), key=str)
    return {"rows": rows, "in doubt": [len(answer["doubtful"])]}


def watch_limit(twin: Twin) -> object:
    shown = {it[0]: it[1] for it in _json(twin, "watch limit --once")["table"]["rows"] if it[0] in INVERTERS}
    return {it: AS_WRITTEN if kw == twin.limit(it) else kw for it, kw in shown.items()}


def why(inverter: str, twin: Twin) -> object:
    outputs = _json(twin, f"why {inverter}")["outputs"]
    outputs += [other for it in outputs for other in it.get("others", [])]
    own = [it for it in outputs if it["output"] == "limit" and it.get("program", "main") == twin.meaning.first.name]
    claims = [(it["reason"]["kind"], it["reason"].get("winner"), it["disagreement"]) for it in own]
    return [claims, [it["disagreement"] for it in outputs if it["disagreement"]]]


def why_then(inverter: str, twin: Twin) -> object:
    """The latest that is recorded."""
    answers = (_json(twin, f"why {inverter} --at '{ago}s ago'") for ago in (3, 6, 12, 24, 48))
    answer: Any = next((it for it in answers if not it["is_gap"]), {"measured": [], "setpoints": []})
    measured = [
        [*_only("feeder lowest_pu highest_pu", it), bool(it["metered_s"]), it["lost_kwh"] is not None]
        for it in answer["measured"]
        if it["kind"] == "inverter"
    ]
    limits = [it for it in answer["setpoints"] if it["output"] == "limit"]
    return measured, [(it["feeder"], it["rated_kw"], it["ceiling_pu"] or USUAL_CEILING) for it in limits]


def status(rival: str, twin: Twin) -> object:
    answer = _json(twin, "status")
    alarms = [it for it in answer["alarms"] if rival not in str(it)]
    # The stop leaves an output of the other program's running, if that has no `stop` value.
    lacking = [it for it in answer["lacking"] if "RUNNING" not in it]
    return [alarms, lacking, *_only("held overdue outdated_devices override_count troubles", answer)]


def alarms(rival: str, twin: Twin) -> list[list[str]]:
    """The other program has alarms of its own, and its fail-safe is a claim like any other."""
    active = [it for it in _json(twin, "alarms")["alarms"] if not it["cleared_ms"]]
    return sorted(it["key"] for it in active if rival not in str(it["key"]) and "failsafe" not in it["key"])


def facts(twin: Twin) -> list[list[Any]]:
    rows = [it for it in _json(twin, "facts")["facts"] if it["operator"] != "vpp"]
    return sorted((_only("relation row operator in_use", it) for it in rows), key=str)


def override(name: str, twin: Twin) -> object:
    """The stop also reaches the other program's own outputs."""
    count = _json(twin, f"overrides {name}")["overrides"][0]["confirmations"]
    unconfirmed = [it for it in count["unconfirmed"] if it.startswith("inverter/")]
    return unconfirmed, None if name == "stop" else count["devices"]


def customers(twin: Twin) -> object:
    return sorted({it["customer"] for it in _json(twin, "report --by customer")["rows"]} & set(INVERTERS))


def points(meaning: Meaning) -> list[tuple[str, str, str]]:
    """Each one's relation, key and column. One with no column is an indication."""
    high, peak = meaning.first.full("high"), meaning.first.full("peak")
    views = [("high", ""), (high, ""), ("peak", "max_v"), (peak, "max_v")]
    rest = [("voltage", "b0", "pu"), ("tag", "i0", ""), ("cap", "i1", "kw"), ("inverter", "i2", "rated_kw")]
    return [(name, feeder, column) for name, column in views for feeder in FEEDERS] + rest + [("limit", "i0", "kw")]


def file_of_points(meaning: Meaning) -> list[str]:
    lines = [f'[[toggle]]\nname = "tag"\nfact = "tag"\nrow = {{ inverter = "{SCADA_TAGS}" }}\nmodbus = 0']
    for place, (relation, key, column) in enumerate(points(meaning)):
        lines += [f'[[measurement]]\ncolumn = "{column}"' if column else "[[indication]]"]
        lines += [f'name = "{place}"\nrelation = "{relation}"\nkey = ["{key}"]\nmodbus = {2 * place}']
    return lines


def scada(place: int, twin: Twin) -> object:
    (relation, key, column), master = points(twin.meaning)[place], ModbusMaster(twin.port + 60)
    with master.link, master.incoming:
        value = master.number(2 * place) if column else master.indication(2 * place)
    return AS_WRITTEN if relation == "limit" and value == twin.limit(key) else value


def all_questions(meaning: Meaning, rival: str) -> list[Question]:
    first, read = meaning.first, [[it, pu] for it, pu in meaning.pu.items() if meaning.is_read(it)]
    trips = [[it, float(it in meaning.tripped)] for it in INVERTERS]
    saved = sum(len(rows) for name, rows in meaning.rows.items() if name != "envelope")
    views = [name for it in PRIVATE for name in (it, first.full(it)) if name != first.full("trip")]
    questions = [
        Question("watch voltage", partial(watch, "voltage"), lambda it: it["rows"] == read),
        Question(f"watch {first.full('trip')}", partial(watch, first.full("trip")), lambda it: it["rows"] == trips),
        Question("facts", facts, lambda it: len(it) == saved),
        Question("watch limit", watch_limit),
        Question("status", partial(status, rival)),
        Question("report", customers, lambda it: it == list(INVERTERS)),
        *(Question(f"watch {it}", partial(watch, it)) for it in (*views, *FACTS, "bus", "inverter")),
        *(Question(f"why {it}", partial(why, it)) for it in INVERTERS),
        *(Question(f"why {it} --at", partial(why_then, it)) for it in ("i0", "i2")),
        *(Question(f"overrides {it}", partial(override, it), lambda it: not it[0]) for it in meaning.at_most),
        *(Question(f"SCADA {it[0]} {it[1]}", partial(scada, n)) for n, it in enumerate(points(meaning))),
    ]
    # An input is shared, and the other program's range may admit a reading that the first's does not.
    if OUT_OF_RANGE in meaning.pu.values():
        questions = [it for it in questions if it.name.split()[1:2] != ["voltage"]]
    # Losing its sensor does not clear an alarm, so what is listed then depends on when the historian last looked.
    if len(read) == len(meaning.pu):
        sags = SAGGING in meaning.pu.values()
        questions.append(Question("alarms", partial(alarms, rival), lambda it: any("low" in key for key in it) == sags))
    return questions
