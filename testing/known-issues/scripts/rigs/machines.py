"""Machines with network namespaces of their own, and NAT routers. The rig is the internet."""

import os
import subprocess
import time

from rigs.commands import Box


class Space:
    """A network namespace. Without `own`, the rig's."""

    links = 0

    def __init__(self, own=True):
        self.enter, self.pid = [], os.getpid()
        if own:
            self.pid = subprocess.Popen(["unshare", "--net", "sleep", "3600"]).pid
            while os.readlink(f"/proc/{self.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.005)
            self.enter = ["nsenter", "--target", str(self.pid), "--net"]
        self.ip("link set lo up")

    def run(self, *words, text=None):
        subprocess.run([*self.enter, *words], input=text, text=True, check=True)

    def ip(self, *commands):
        self.run("ip", "-batch", "-", text="\n".join(commands))

    def route_for(self, prefix):
        """Makes it the router of the network `prefix`.0/24."""
        self.prefix = prefix
        self.ip("link add lan type bridge", f"addr add {prefix}.1/24 dev lan", "link set lan up")
        self.run("sysctl", "-qw", "net.ipv4.ip_forward=1")
        return self

    def plug_into(self, router, number):
        Space.links += 1
        link, self.address = f"v{Space.links}", f"{router.prefix}.{number}"
        router.ip(
            f"link add {link} type veth peer name eth0 netns {self.pid}",
            f"link set {link} master lan up",
        )
        self.ip(f"addr add {self.address}/24 dev eth0", "link set eth0 up")
        self.ip(f"route add default via {router.prefix}.1")
        return self


def internet():
    return Space(own=False).route_for("198.51.100")


def nat(outside, number, prefix, forwards, hairpin=False):
    """`forwards` maps outside ports to inside addresses, for both TCP and UDP."""
    router = Space().plug_into(outside, number).route_for(prefix)
    match = f"{'' if hairpin else 'iifname eth0'} fib daddr type local"
    rules = "".join(
        f"{match} {kind} dport {port} dnat to {to};"
        for port, to in forwards.items()
        for kind in ("tcp", "udp")
    )
    table = (
        f"table ip nat {{ chain a {{ type nat hook prerouting priority -100; {rules} }};"
        "chain b { type nat hook postrouting priority 100; oifname eth0 masquerade;"
        f"ip saddr {prefix}.0/24 ct status dnat masquerade; }}; }}"
    )
    router.run("nft", "-f", "-", text=table + "\n")
    return router


def machine(net, name, router, number, **config):
    """A node with the default `listen`, alone on its machine."""
    node = Box(net, name, **dict(listen=None, peers=None, schedule=None) | config)
    node.space = Space().plug_into(router, number)
    node.prefix, node.host = node.space.enter, node.space.address
    return node
