"""The list of open bugs, and the README's lines and the journal's files that must agree with it."""

import re
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIST = HERE / "bugs.toml"
SCRIPTS = HERE / "scripts"
README = HERE.parents[1] / "README.md"
JOURNAL = HERE.parents[1] / "journal/bugs"
SECTION = re.compile(r"^## Known issues\n.*?(?=^## |\Z)", re.MULTILINE | re.DOTALL)
ROW = re.compile(r"^\| (\d+) \|.*\n", re.MULTILINE)


@dataclass(frozen=True)
class Test:
    bug: int
    run: str
    seconds: int
    cores: int = 0

    @property
    def script(self) -> Path:
        return SCRIPTS / self.run.split()[0]

    @property
    def options(self) -> list[str]:
        return self.run.split()[1:]


@dataclass(frozen=True)
class Bug:
    tests: list[Test]
    untested: str = ""


def read_list() -> dict[int, Bug]:
    bugs = {}
    for number, entry in tomllib.loads(LIST.read_text()).items():
        tests = [Test(int(number), **test) for test in entry.pop("tests", [])]
        bugs[int(number)] = Bug(tests, **entry)
    return bugs


def journal_files() -> dict[int, list[Path]]:
    files = defaultdict(list)
    for path in sorted(JOURNAL.glob("[0-9]*-*.md")):
        files[int(path.name.split("-")[0])].append(path)
    return dict(files)


def is_fixed(journal_file: Path) -> bool:
    return re.search(r"^Status: fixed", journal_file.read_text(), re.MULTILINE) is not None


def disagreements() -> list[str]:
    """What is wrong with the list. None of it depends on timing or on the machine."""
    bugs, journal = read_list(), journal_files()
    section = SECTION.search(README.read_text())
    places = {
        "the README's known issues": [int(it) for it in ROW.findall(section[0] if section else "")],
        "the open files of journal/bugs": [
            number for number, files in journal.items() if not any(map(is_fixed, files))
        ],
    }
    wrong = [f"bug {n} has several journal files" for n, files in journal.items() if files[1:]]
    for place, numbers in places.items():
        wrong += [f"bug {n} is in {LIST.name}, but not in {place}" for n in bugs.keys() - numbers]
        wrong += [f"bug {n} is in {place}, but not in {LIST.name}" for n in numbers - bugs.keys()]
    for number, bug in bugs.items():
        if not bug.tests and not bug.untested:
            wrong.append(f"bug {number} has neither a test nor a reason")
        wrong += [f"{test.script} is missing" for test in bug.tests if not test.script.is_file()]
    for script in SCRIPTS.rglob("*.py"):
        try:
            compile(script.read_text(), script, "exec")
        except SyntaxError as error:
            wrong.append(f"{script} does not compile: {error}")
    return wrong


def prune() -> None:
    """Takes out each bug that the journal calls fixed, and then each file that no test needs."""
    fixed = set()
    for number, files in journal_files().items():
        if any(map(is_fixed, files)):
            fixed.add(number)
        # The record of a real attempt replaces that of a bug which nobody had tried.
        if any(not path.stem.endswith("-untried") for path in files):
            for path in JOURNAL.glob(f"{number:03}-*-untried.md"):
                path.unlink()

    def unless_fixed(entry: re.Match[str]) -> str:
        return "" if int(entry[1]) in fixed else entry[0]

    README.write_text(SECTION.sub(lambda it: ROW.sub(unless_fixed, it[0]), README.read_text()))
    entries = re.sub(r"^\[(\d+)\]\n(?:.+\n)*\n*", unless_fixed, LIST.read_text(), flags=re.M)
    LIST.write_text(entries.rstrip() + "\n")

    needed = {SCRIPTS / "ruff.toml", SCRIPTS / "rigs/__init__.py"}
    unread = [test.script for bug in read_list().values() for test in bug.tests]
    while unread:
        if (path := unread.pop()) not in needed:
            needed |= {path, path.with_suffix(".rs")}
            text = path.read_text()
            unread += [SCRIPTS / f"rigs/{it}.py" for it in re.findall(r"from rigs\.(\w+)", text)]
            needed |= {SCRIPTS / "rigs" / it for it in re.findall(r'"(\w+\.c)"', text)}
    for path in set(SCRIPTS.rglob("*.*")) - needed:
        path.unlink()
