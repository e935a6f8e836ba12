"""A chain that is already running, for the pages on which a reader joins one.

It has a mock of Solana's RPC, and one member that leads a block in each of its slots.
"""

import http.server
import json
import re
import subprocess
import threading
import time
from pathlib import Path

RPC_PORT = 8899
MEMBER_ADDRESS = "127.0.0.1:18002"
CHAIN_VERSION = 4242
EPOCH_SLOTS = 8192
SLOT_SECONDS = 0.4
FIRST_SLOT = 1000


class MockRpc(http.server.ThreadingHTTPServer):
    """Its validators lead one slot each, in turn."""

    def __init__(self, validators: list[str]) -> None:
        super().__init__(("127.0.0.1", RPC_PORT), Handler)
        self.validators, self.started = validators, time.monotonic()

    def answer(self, method: str) -> object:
        identity, count = self.validators[0], len(self.validators)
        return {
            "getHealth": "ok",
            "getGenesisHash": identity,
            "getIdentity": {"identity": identity},
            "getClusterNodes": [{"pubkey": identity, "shredVersion": CHAIN_VERSION}],
            "getSlot": FIRST_SLOT + int((time.monotonic() - self.started) / SLOT_SECONDS),
            "getLeaderSchedule": {
                key: list(range(place, EPOCH_SLOTS, count))
                for place, key in enumerate(self.validators)
            },
            "getEpochSchedule": {
                "slotsPerEpoch": EPOCH_SLOTS,
                "leaderScheduleSlotOffset": EPOCH_SLOTS,
                "warmup": False,
                "firstNormalEpoch": 0,
                "firstNormalSlot": 0,
            },
        }.get(method)


class Handler(http.server.BaseHTTPRequestHandler):
    server: MockRpc

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        result = self.server.answer(request["method"])
        body = json.dumps({"jsonrpc": "2.0", "id": request["id"], "result": result}).encode()
        self.send_response(200)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


def new_key(folder: Path) -> str:
    printed = subprocess.check_output(["keelway", "init", folder], text=True)
    return str(re.findall(r"^Identity.*: (\w+)$", printed, re.MULTILINE)[0])


def start(folder: Path, readers_folder: Path) -> dict[str, str]:
    """Gives the reader a staked key, and returns the shell variables that the pages use.

    The programs run until the page's namespace ends.
    """
    member_key, readers_key = new_key(folder / "member"), new_key(folder / "reader")
    (folder / "reader/identity.json").rename(readers_folder / "validator-keypair.json")
    rpc = f"http://127.0.0.1:{RPC_PORT}"
    threading.Thread(target=MockRpc([member_key, readers_key]).serve_forever, daemon=True).start()
    own = "--identity member/identity.json --data-dir data"
    run = (
        f"keelway run {own} --rpc {rpc} --slot-ms 400 --observers 4 --log-limit 256MiB "
        f"--listen {MEMBER_ADDRESS} --entrypoint {MEMBER_ADDRESS} --cold-start"
    )
    lead = f"date | keelway submit - --next {own}"
    with (folder / "member.log").open("w") as log:
        script = f"{run} & while true; do {lead}; done"
        subprocess.Popen(["bash", "-c", script], cwd=folder, stdout=log, stderr=log)
    return {"RPC": rpc, "ENTRYPOINT": MEMBER_ADDRESS, "UPSTREAM": f"{member_key}@{MEMBER_ADDRESS}"}
