"""The node has `api-socket` set, and runs under a filter that answers faccessat2 with EPERM, as
older container and service managers do for calls that they don't know. call=332 is statx on x86-64.

Exit 1 if it does not start and deliver a block. control=1 answers ENOSYS, as an older kernel does.
"""

import errno
import sys

from rigs.basics import CONTROL, opt, within
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, Node, main
from rigs.commands import starts
from rigs.overrides import Own

FILTERED = """#!{python}
import ctypes, os, struct, sys

LOAD_CALL, IF_EQUAL, RETURN, ERRNO, ALLOW = 0x20, 0x15, 6, 0x50000, 0x7FFF0000
SET_NO_NEW_PRIVS, SET_SECCOMP, MODE_FILTER = 38, 22, 2
rules = [
    (LOAD_CALL, 0, 0, 0),
    (IF_EQUAL, 0, 1, {call}),
    (RETURN, 0, 0, ERRNO + {error}),
    (RETURN, 0, 0, ALLOW),
]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in rules))
prctl = ctypes.CDLL(None).prctl
assert prctl(SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
assert prctl(SET_SECCOMP, MODE_FILTER, struct.pack("HP", len(rules), ctypes.addressof(code))) == 0
os.execv({binary!r}, sys.argv)
"""


async def case(net):
    node = Node(net, "node", log_limit="64MiB")
    leaders(net)
    node.data.mkdir()
    node.flags["api_socket"] = node.data / "api.sock"
    script, error = net.folder / "filtered", errno.ENOSYS if CONTROL else errno.EPERM
    script.write_text(
        FILTERED.format(
            python=sys.executable, call=opt("call", 439), error=error, binary=net.binary
        )
    )
    script.chmod(0o755)
    node.net = Own(net, str(script))

    has_started = await starts(node)
    assert "Traceback" not in (node.folder / "log").read_text()
    if not has_started:
        return True
    chain(net, [node])
    tail = Consumer(node)
    return not await within(lambda: tail.blocks, 10)


main(case)
