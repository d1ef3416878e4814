"""Operators at the command line. Each command is recorded with its answer."""
import contextlib
import itertools
import json
import os
import random
import subprocess
import threading

from rig.waiting import now

from . import grid

SAVED, REFUSED, UNKNOWN = 0, 1, 3


class Operators:
    def __init__(self, poletop, model, work, events, rng):
        self.poletop, self.work, self.events, self.rng = poletop, work, events, rng
        self.ids, self.editions = itertools.count(1), itertools.count(1)
        self.exports = False  # whether programs have the dispatcher's output
        self.knows_stop = True  # Releases before 0.6.0 have no such clause, and a stop holds only `limit`.
        self.numbers = itertools.cycle(range(1, 1000))
        self.feeders = list(model["feeder"])[1:]  # f0 is left to `put_for_a_while`.
        self.exemptible = rng.sample(list(model["inverter"]), 8)

    def read(self, *words, who="view", timeout=3, must=None):
        """Asks, and gives the answer or None. `must` is a promise and the outcome that it calls for."""
        status, answer = self._run("read", words, who, timeout, must=must)
        return answer if status == 0 else None

    def change(self, words, who="administer", timeout=4, tries=3, must=None, **meaning):
        """Sends a change, and repeats it while its outcome is unknown. Gives its revision, if it was saved."""
        request = f"r{next(self.ids)}"
        for _ in range(tries):
            status, answer = self._run("change", [*words, "--id", request], who, timeout, id=request, must=must, **meaning)
            if status != UNKNOWN:
                break
        if status == SAVED and random.random() < 0.1:
            self._run("change", [*words, "--id", request], who, timeout, id=request, must=None, **meaning)
        return answer["revision"] if status == SAVED else None

    def put(self, fact, key, number=None, for_s=None, **how):
        words = ["put", fact, *self._cells(fact, key), *([f"n={number}"] if fact != "exempt" else [])]
        return self.change(words + (["--for", f"{for_s}s"] if for_s else []), rows=[[fact, key, number]], for_s=for_s, **how)

    def delete(self, fact, key, **how):
        return self.change(["delete", fact, *self._cells(fact, key)], deletes=[fact, key], **how)

    def put_mark(self, **how):
        return self.put("mark", random.choice(self.feeders), next(self.numbers), **how)

    def put_file(self, last=None, **how):
        """Marks every feeder at once. `last` is the value in the file's last row."""
        rows = [["mark", feeder, next(self.numbers)] for feeder in self.feeders]
        rows[-1][2] = last or rows[-1][2]
        path = self.work / f"marks{next(self.ids)}.csv"
        path.write_text("feeder,n\n" + "".join(f"{feeder},{n}\n" for _, feeder, n in rows))
        return self.change(["put", "mark", "--from", str(path)], rows=rows, **how)

    def put_for_a_while(self, seconds):
        self.put("mark", "f0", next(self.numbers), timeout=15)
        return self.put("mark", "f0", next(self.numbers), for_s=seconds, timeout=15)

    def deploy(self, whole_grid=None, model=None, timeout=15, spare=None, flags=(), **how):
        """Deploys a new edition if `whole_grid` is given, a grid if `model` is, or both."""
        words, meaning = ["deploy", "--yes", *flags], {}
        if whole_grid is not None:
            path, meaning["program"] = self._program(whole_grid, spare)
            words.append(path)
        if model:
            folder = self.work / f"grid{next(self.ids)}"
            grid.write_csv(model, folder)
            words += ["--grid", str(folder)]
            meaning["model"] = model
        return self.change(words, timeout=timeout, **meaning, **how)

    def shadow(self, whole_grid):
        """Stores a shadow, and gives a function that promotes it."""
        path, program = self._program(whole_grid)
        self.change(["deploy", "--shadow", path], timeout=15, shadow=program)
        return lambda **how: self.change(["promote", path, "--yes"], timeout=15, program=program, **how)

    def roll_back(self, to=None, **how):
        return self.change(["rollback", "--yes", *([str(to)] if to else [])], timeout=15, rollback=to or "last", **how)

    @contextlib.contextmanager
    def busy(self, pause=1.0):
        """While this lasts, three operators change facts and a fourth reads them. They finish what they have begun."""
        done = threading.Event()

        def work(act, rng):
            while not done.wait(rng.uniform(0, 2 * pause)):
                act(rng)

        acts = [lambda rng, who=who: self._change_a_fact(rng, who) for who in ("ann", "bob", "cyd")]
        acts.append(lambda rng: self.read("facts" if rng.random() > 0.2 * pause else "history"))
        threads = [threading.Thread(target=work, args=(act, random.Random(self.rng.random())), daemon=True) for act in acts]
        for thread in threads:
            thread.start()
        try:
            yield done.set
        finally:
            done.set()
            for thread in threads:
                thread.join()

    def _change_a_fact(self, rng, who):
        feeder, inverter = rng.choice(self.feeders), rng.choice(self.exemptible)
        rng.choices([lambda: self.put("mark", feeder, next(self.numbers), who=who),
                     lambda: self.delete("mark", feeder, who=who),
                     lambda: self.put("exempt", inverter, who=who),
                     lambda: self.delete("exempt", inverter, who=who),
                     lambda: self.put("cap", "", next(self.numbers), who=who),
                     lambda: self.put_file(who=who)], [10, 3, 3, 3, 1, 1])[0]()

    @staticmethod
    def _cells(fact, key):
        return {"mark": [f"feeder={key}"], "exempt": [f"inverter={key}"], "cap": []}[fact]

    def _program(self, whole_grid, spare=None):
        edition = next(self.editions)
        program = dict(edition=edition, whole_grid=whole_grid, restless=self.rng.random() < 0.5, spare=spare, exports=self.exports)
        path = self.work / f"edition{edition}.rules"
        text = grid.program_text(**program)
        path.write_text(text if self.knows_stop else text.replace(" stop none.", "."))
        return str(path), program

    def _run(self, kind, words, who, timeout, **fields):
        command = [self.poletop, *words, "--json", "--timeout", f"{timeout}s", "--profile", self.work / f"cluster/operators/{who}.toml"]
        # An account remembers when it first sent each lift's id, and other runs have used the same ids.
        account = os.environ | {"XDG_STATE_HOME": str(self.work)}
        since = now()
        try:
            done = subprocess.run(command, env=account, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=3 * timeout + 30)
            status, text, error = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            status, text, error = "hung", "", ""
        if status == 4:  # An override is saved, and the answer names the devices that have not confirmed it.
            status = SAVED
        answer = json.loads(text) if text.strip() else None
        for row in (answer or {}).get("records", []):
            row.pop("signature", None)
        (answer or {}).pop("preview", None)
        self.events.add(kind, since=since, who=who, words=words, status=status, answer=answer, error=error[-500:], **fields)
        return status, answer
