"""The list of bugs and their scripts. The known issues and the journal must agree with it."""

import re
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIST = HERE / "bugs.toml"
SCRIPTS = HERE / "scripts"
ROOT = HERE.parents[1]
KNOWN_ISSUES = ROOT / "docs/known-issues.md"
JOURNAL = ROOT / "journal/bugs"
ROW = re.compile(r"^\| (\d+) \|.*\n", re.MULTILINE)


@dataclass(frozen=True)
class Test:
    bug: int
    run: str
    seconds: int
    cores: int = 0
    fixed: bool = False

    @property
    def script(self) -> Path:
        return SCRIPTS / self.run.split()[0]

    @property
    def limit(self) -> int:
        """Seconds after which the script is taken to hang. A busy machine can treble its time."""
        return 3 * self.seconds + 120

    @property
    def options(self) -> list[str]:
        return self.run.split()[1:]


@dataclass(frozen=True)
class Bug:
    tests: list[Test]
    untested: str = ""


def read_list() -> dict[int, Bug]:
    bugs, fixed = {}, with_status("fixed")
    for key, entry in tomllib.loads(LIST.read_text()).items():
        number = int(key)
        status = {"fixed": number in fixed}
        tests = [Test(number, **status | test) for test in entry.pop("tests", [])]
        bugs[number] = Bug(tests, **entry)
    return bugs


def journal_files() -> dict[int, list[Path]]:
    files = defaultdict(list)
    for path in sorted(JOURNAL.glob("[0-9]*-*.md")):
        files[int(path.name.split("-")[0])].append(path)
    return dict(files)


def with_status(status: str) -> set[int]:
    return {
        number
        for number, files in journal_files().items()
        if any(re.search(f"^Status: {status}", it.read_text(), re.MULTILINE) for it in files)
    }


def disagreements() -> list[str]:
    """What is wrong with the list. None of it depends on timing or on the machine."""
    bugs, journal = read_list(), journal_files()
    unfixed = journal.keys() - with_status("fixed")
    still_open = unfixed - with_status("limit")
    rows = {int(it) for it in ROW.findall(KNOWN_ISSUES.read_text())}
    untested = {number for number, bug in bugs.items() if bug.untested}
    tested = {number for number, bug in bugs.items() if bug.tests}
    faults = {
        "has several journal files": {number for number, files in journal.items() if files[1:]},
        f"is in {LIST.name}, but has no journal file": bugs.keys() - journal.keys(),
        "is open, but not in the known issues": still_open - rows,
        "is in the known issues, but is not open": rows - still_open,
        f"is unfixed, but has no test and no reason in {LIST.name}": unfixed - tested - untested,
        f"is fixed, but {LIST.name} calls it untested": untested - unfixed,
    }
    wrong = [f"bug {n} {fault}" for fault, numbers in faults.items() for n in sorted(numbers)]

    listed = {test.script for bug in bugs.values() for test in bug.tests}
    present = set(SCRIPTS.glob("*.py"))
    wrong += [f"{script} is missing" for script in sorted(listed - present)]
    wrong += [f"{script} is not in {LIST.name}" for script in sorted(present - listed)]
    for script in SCRIPTS.rglob("*.py"):
        try:
            compile(script.read_text(), script, "exec")
        except SyntaxError as error:
            wrong.append(f"{script} does not compile: {error}")
    return wrong
