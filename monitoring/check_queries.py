#!/usr/bin/env python3
"""Checks the dashboard and the alert rules against a real Prometheus that scrapes a testnet.

Every query of the dashboard must return a number, every alert rule must evaluate, and every
metric and label value that a rule names must exist. A node's page of metrics must also pass
`promtool check metrics`. Needs `prometheus` and `promtool` on the PATH.

Usage: check_queries.py PATH/TO/keelway
"""

import contextlib
import json
import math
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

FOLDER = Path(__file__).resolve().parent
NODES = 3
TESTNET_SECONDS = 15
GRAFANA_VARIABLES = {"$instance": ".*", "$__rate_interval": "1m"}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def free_ports(count: int) -> range:
    """Consecutive loopback ports, below those that the kernel hands out by itself."""
    for first in range(20_000, 30_000, count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as taken:
            for port in range(first, first + count):
                taken.enter_context(socket.create_server(("127.0.0.1", port)))
            return range(first, first + count)
    sys.exit("no free ports")


def ask(port: int, path: str, **parameters: object) -> dict[str, Any]:
    url = f"http://127.0.0.1:{port}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
    with DIRECT.open(url, timeout=10) as answer:
        data: dict[str, Any] = json.load(answer)["data"]
    return data


@contextlib.contextmanager
def prometheus(port: int, targets: range) -> Iterator[None]:
    addresses = [f"127.0.0.1:{target}" for target in targets]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(FOLDER / "alerts.yml")],
        "scrape_configs": [{"job_name": "keelway", "static_configs": [{"targets": addresses}]}],
    }
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "prometheus.yml").write_text(json.dumps(config))
        flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=error"]
        command = ["prometheus", *flags, f"--web.listen-address=127.0.0.1:{port}"]
        with subprocess.Popen(command, cwd=scratch) as server:
            try:
                wait_for_targets(port)
                yield
            finally:
                server.terminate()


def wait_for_targets(port: int) -> None:
    for _ in range(600):
        with contextlib.suppress(urllib.error.URLError):
            if ask(port, "targets")["activeTargets"]:
                return
        time.sleep(0.1)
    sys.exit("Prometheus did not start")


def dashboard_queries() -> Iterator[str]:
    for panel in json.loads((FOLDER / "dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            query = target["expr"]
            for variable, value in GRAFANA_VARIABLES.items():
                query = query.replace(variable, value)
            yield query


def selectors(query: str) -> Iterator[str]:
    """One selector for each metric in a rule, and for each value in a choice such as `a|b`."""
    for metric, label, values in re.findall(r'(keelway_\w+)(?:\{(\w+)=~?"([^"]*)"\})?', query):
        for value in values.split("|"):
            yield f'{metric}{{{label}="{value}"}}' if label else metric


def gives_a_number(port: int, query: str, since: float) -> bool:
    series = ask(port, "query_range", query=query, start=since, end=time.time(), step=1)["result"]
    return any(math.isfinite(float(value)) for one in series for _, value in one["values"])


def last_page(port: int, testnet: subprocess.Popen[bytes]) -> bytes:
    """A node's metrics as the testnet ends, when every gauge has a value."""
    page = b""
    while testnet.poll() is None:
        url = f"http://127.0.0.1:{port}/metrics"
        with contextlib.suppress(OSError), DIRECT.open(url, timeout=10) as answer:
            page = answer.read()
        time.sleep(1)
    if testnet.returncode or not page:
        sys.exit("the testnet failed, or served no metrics")
    return page


def main(keelway: str) -> int:
    ports = free_ports(1 + NODES)
    with prometheus(ports[0], ports[1:]):
        started = time.time()
        size = ["--nodes", str(NODES), "--seconds", str(TESTNET_SECONDS)]
        command = [keelway, "testnet", *size, "--metrics-port", str(ports[1])]
        with subprocess.Popen(command) as testnet:
            page = last_page(ports[1], testnet)
        subprocess.run(["promtool", "check", "metrics"], input=page, check=True)
        rules = [rule for group in ask(ports[0], "rules")["groups"] for rule in group["rules"]]
        queries = [*dashboard_queries(), *(s for rule in rules for s in selectors(rule["query"]))]
        problems = [f"no data: {q}" for q in queries if not gives_a_number(ports[0], q, started)]
        problems += [f"broken rule: {rule['name']}" for rule in rules if rule["health"] != "ok"]
    print(*problems, f"{len(queries)} queries, {len(rules)} rules, {len(problems)} bad", sep="\n")
    return int(bool(problems))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]) if len(sys.argv) == 2 else __doc__)
