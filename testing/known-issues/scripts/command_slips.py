"""Small faults of the operator's commands, one for each value of `how`.

import: `peers import --update` on a list with three coming changes must keep the stakes in
force. later: it must keep changes after `--from-slot`. safe: `status` must not call a restart
safe after a refused reload. reset: `log reset` must leave a foreign folder named `log` alone.
expired: a reload may correct the leader of an expired slot. empty: `schedule = []` must be
refused. tilde: `data-dir = "~/kw"` must not make a folder named `~`. advice: damage in `slots/`
alone must not bring the advice to reset the log. rate: `serve-rate = 100` must be refused or
named. special: `peers import --out` must not replace a named pipe.

Exit 1 if the command does otherwise. control=1 leaves the trigger out.
"""

import asyncio
import json
import os
import signal
import subprocess
from pathlib import Path

from rigs.basics import opt, sleep
from rigs.blocks import Key
from rigs.chains import broadcast, write_schedule
from rigs.cluster import User, main
from rigs.commands import Box, run_command
from rigs.network import get_page


async def case(net):
    K, how, control = net.binary, opt("how", "reset"), opt("control", 0)
    os.chdir(net.folder)
    L, M = Key("l"), Key("m")
    net.schedule(lambda s: L)
    if (
        how == "import"
    ):  # three members change their keys later in the epoch, and then the next epoch is imported
        ks = [Key(f"v{i}") for i in range(7)]
        at = [500000, 600000, 700000][: 2 if control else 3]
        Path("p").write_text(
            f"{ks[6].text} 127.0.0.9:8002 100\n"
            + "".join(
                (
                    f"{ks[i].text} 127.0.0.{i + 1}:8002 100 none@{s}\n{ks[i + 3].text} "
                    f"127.0.0.{i + 1}:8002 100@{s}\n"
                )
                for i, s in enumerate(at)
            )
        )
        Path("v").write_text(
            json.dumps(
                {"validators": [{"identityPubkey": k.text, "activatedStake": 200} for k in ks[3:]]}
            )
        )
        code, out, _ = await run_command(
            K, "peers", "import", "v", "--update", "p", "--from-slot", 864000
        )
        print(Path("p").read_text() + "->\n" + out)
        return code == 0 and ks[0].text not in out
    if how in ("later", "special"):
        a, b, c = (Key(f"v{i}") for i in range(3))
        at = 800000 if control else 900000
        Path("p").write_text(f"{a.text} 127.0.0.1:8002 100\n{b.text} 127.0.0.2:8002 0@{at}\n")
        Path("v").write_text(
            json.dumps({"validators": [{"identityPubkey": a.text, "activatedStake": 200}]})
        )
        if how == "special" and not control:
            os.mkfifo("out")
            os.open("out", os.O_RDWR)
        r = await run_command(
            K, "peers", "import", "v", "--update", "p", "--from-slot", 864000, "--out", "out"
        )
        print(r, subprocess.getoutput("ls -l out"))
        return r[0] == 0 and (
            b.text not in Path("out").read_text()
            if how == "later"
            else not control and Path("out").is_file()
        )
    if how == "reset":
        if not control:
            Path("var/log").mkdir(parents=True)
            Path("var/log/syslog").write_text("not Keelway's")
        r = await run_command(K, "log", "reset", "--data-dir", "var")
        print(r)
        return r[0] == 0
    ns = [Box(net, f"n{i}") for i in range(3 if how == "rate" else 2)]
    n = ns[0]
    for m in ns:
        m.peers.write_text("".join(f"{x.key.text} {x.host}:8002 100\n" for x in ns))
        m.config["metrics"] = m.host + ":9102"
    if how == "tilde":
        os.environ["HOME"] = str(net.folder / "home")
        n.config["data_dir"] = os.environ["HOME"] + "/kw" if control else "~/kw"
        n.save()
        r = await run_command(K, "run", "--config", n.toml, patience=2)
        print(r[0], os.listdir(n.folder))
        return (n.folder / "~").exists()
    if how == "rate":  # only n gets the packets
        n.config["serve_rate"] = "100MiB" if control else 100
        n.save()
        if (await run_command(K, "run", "--config", n.toml, patience=2))[0] == 2:
            return False
        await asyncio.gather(*(m.start() for m in ns))
        broadcast(net, lambda: [n], sets=1, k=4)
        c = User(ns[1])
        await sleep(15)
        doctor, status = [await run_command(K, w, "--config", n.toml) for w in ("doctor", "status")]
        print(c.account(net.signed), "doctor", doctor[0], "status", status[0])
        return len(c.blocks) < 10 and "serve-rate" not in doctor[1] + status[1]
    own = n.folder / "s.json"
    write_schedule(net, own, 0, 4000)
    n.config["schedule"] = str(own)
    await net.start(ns)
    broadcast(net, lambda: ns, sets=1, k=4)
    await sleep(3)
    if how == "safe":
        if not control:
            n.peers.write_text("oops\n")
        await n.reload()
        r = await n.report()
        metric = [
            line
            for line in get_page(n, "metrics")[1].splitlines()
            if line.startswith("keelway_safe_to_restart")
        ]
        text = [
            line
            for line in (await run_command(K, "status", "--config", n.toml))[1].splitlines()
            if "restart" in line
        ]
        await n.stop(signal.SIGTERM)
        again = await run_command(K, "run", "--config", n.toml, patience=2)
        print(text, metric, "the restart:", again[0], again[2][-90:])
        return r["restart_risk"] == "" and again[0] == 2
    if how == "expired":  # the window is 850 to 1016
        if not control:
            net.leader[100] = M
        write_schedule(net, own, 0, 4000)
        r = await n.reload()
        print(r, [f for f in (await n.report())["findings"] if f["name"] == "reload_refused"])
        return r[0] != 0
    if how == "empty":
        if not control:
            n.config["schedule"] = []
        r = await n.reload()
        await n.stop(signal.SIGTERM)
        n.save()
        again = await run_command(K, "run", "--config", n.toml, patience=2)
        print("reload:", r, "run:", again[0])
        return not control and (r[0] == 0 or again[0] is None)
    if how == "advice":
        await n.stop(signal.SIGTERM)
        if not control:
            (n.data / "slots/identity").write_bytes(b"")
        r = await run_command(K, "log", "verify", "--config", n.toml)
        print(r)
        return "log reset" in r[1]


main(case)
