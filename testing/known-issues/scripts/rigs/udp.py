"""The kernel's counters of UDP in this network namespace."""

from pathlib import Path


def udp_counts():
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (it.split()[1:] for it in lines if it.startswith("Udp:"))
    return dict(zip(names, map(int, values), strict=True))
