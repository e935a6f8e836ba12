"""Checks both examples against a real node's `api-listen`, with files that `openssl` has made."""

import json
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from check import PATIENCE_SECONDS, running, slot_of, submit, udp_payloads

# The commands of docs/api.md.
MAKE_FILES = """
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650 -subj /CN=keelway \
    -addext subjectAltName=IP:127.0.0.1 -keyout api.key -out api.pem
openssl rand -hex 32 > read.token
openssl rand -hex 32 > wrong.token
"""


def check(keelway: Path, folder: Path) -> None:
    subprocess.run(MAKE_FILES, shell=True, cwd=folder, check=True, capture_output=True)
    made = subprocess.check_output(
        [keelway, "testnet", "capture", "honest", "--blocks=1", "--out", folder]
    )
    fragments = udp_payloads(folder / "fragments.pcap")
    slot = slot_of(fragments[0])
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    settings = [
        *("--listen=127.0.0.1:0", "--genesis-unix-ms=0", "--tip=host", "--log-level=warn"),
        f"--schedule={folder}/schedule.json",
        f"--chain-version={json.loads(made)['chain_version']}",
        f"--api-listen={address}",
        f"--api-read-token-file={folder}/read.token",
    ]
    tls = [f"--api-cert-file={folder}/api.pem", f"--api-key-file={folder}/api.key"]

    def first_word(scheme: str, token_file: str, program: str, start: str) -> str:
        example = [sys.executable, str(Path(__file__).with_name(program).resolve())]
        flags = [f"--api={scheme}://{address}", f"--token-file={token_file}", "--ca-file=api.pem"]
        command = ["timeout", str(PATIENCE_SECONDS), *example, *flags, start]
        with subprocess.Popen(
            command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as reader:
            assert reader.stdout
            line: str = reader.stdout.readline()
            reader.terminate()
        return line.split(":")[0]

    for scheme, more in [("https", tls), ("http", [])]:
        with running(keelway, "run", *settings, *more, "--data-dir", folder / scheme):
            submit(folder / scheme, slot, fragments)
            tokens = "wrong.token", "read.token"
            said = [first_word(scheme, name, "read_blocks.py", f"{scheme}.db") for name in tokens]
            assert said == ["bad_token", f"block {slot}"], (scheme, said)
            said = [first_word(scheme, name, "follow.py", str(slot)).split()[0] for name in tokens]
            assert said == ["bad_token", str(slot)], (scheme, said)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        check(Path(sys.argv[1]).resolve(), Path(temporary))
    print("the Python examples got their block over TCP, and only with the right token")
