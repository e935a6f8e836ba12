"""Reads the `console` blocks of a page, and compares the output that they show with a real one."""

import re
from collections import Counter
from dataclasses import dataclass, field

PROMPT = "$ "
OMITTED = "..."
INTERRUPT = "^C"
# Keys and hashes, and then numbers with their units. These differ from run to run.
VARYING = re.compile(r"\b[0-9A-Za-z]{32,}\b|\b\d+(\.\d+)?( (ms|s|min|h|days|B|[KMGT]iB)\b)?")


@dataclass
class Step:
    """A command on a page, and the lines that the page shows below it."""

    line_number: int
    command: str
    shown: list[str] = field(default_factory=list)

    def is_interrupted(self) -> bool:
        return INTERRUPT in self.shown

    def lines_missing_from(self, output: str) -> list[str]:
        """The output may have further lines, and any order: slots don't wait for each other."""
        wanted = Counter(pattern(line) for line in self.shown if line not in (OMITTED, INTERRUPT))
        printed = Counter(pattern(line) for line in output.splitlines())
        return [line for line in (wanted - printed).elements() if line]


def pattern(line: str) -> str:
    return " ".join(VARYING.sub("#", line).split())


def steps_of(page: str) -> list[Step]:
    steps: list[Step] = []
    in_block, indent = False, 0
    for number, text in enumerate(page.splitlines(), start=1):
        line = text[indent:]
        if text.lstrip().startswith("```"):
            # A block under a numbered step is indented.
            in_block, indent = text.lstrip() == "```console", text.index("`")
        elif not in_block:
            continue
        elif line.startswith(PROMPT):
            steps.append(Step(number, line.removeprefix(PROMPT)))
        elif steps[-1].command.endswith("\\"):
            steps[-1].command += "\n" + line
        else:
            steps[-1].shown.append(line)
    return steps
