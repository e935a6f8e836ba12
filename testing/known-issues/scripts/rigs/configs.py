"""Nodes that run from a config file which a script changes setting by setting."""

import json
import subprocess

from rigs.basics import CHAIN, now, within
from rigs.cluster import own_chain
from rigs.network import pcap


def configure(node, **settings):
    """Writes the node's config, with these settings changed. None removes one."""
    node.config = node.folder / "keelway.toml"
    node.settings = (
        getattr(
            node,
            "settings",
            dict(listen=f"{node.host}:8002", data_dir=node.data, owners=1, log_limit="128MiB"),
        )
        | settings
    )
    node.config.write_text(
        "".join(
            f"{k.replace('_', '-')} = {json.dumps(v, default=str)}\n"
            for k, v in node.settings.items()
            if v is not None
        )
    )


def listed(node):
    return own_chain(node.net) | dict(
        peers=node.net.folder / "peers.txt", identity=node.key.write(node.folder / "key.json")
    )


async def launch(node, patience=20):
    """Starts the node from its config. True once it answers, False if it exits or stays silent."""
    node.process, node.started = (
        subprocess.Popen(
            [node.net.binary, "run", "--config", node.config],
            stderr=(node.folder / "log").open("a"),
        ),
        now(),
    )

    async def settled():
        return node.process.poll() is not None or await node.call("Status")

    return bool(await within(settled, patience)) and node.process.poll() is None


async def replay(node, fragments, *more):
    """Replays into the stopped node's folder."""
    net = node.net
    pcap(capture := node.folder / "live.pcap", fragments, now(), 1e-5)
    return await node.command(
        "replay",
        capture,
        "--schedule",
        net.folder / "schedule.json",
        "--chain-version",
        CHAIN,
        "--out",
        node.folder / "out",
        "--log-limit",
        node.settings["log_limit"],
        *more,
    )
