"""A spare whose folder has an old takeover must follow its primary after a key rotation.

The spare takes over and dies. The primary takes the place back, and later rotates its key.
Epochs later the spare starts, with `primary` set to the new key, as docs/moving.md says.
control=1: the spare had not taken over. again=1: it is started a second time.
"""

import signal

from rigs.basics import opt, until
from rigs.cluster import main
from rigs.retired_key import lacks_blocks, start_after_rotation


async def case(net):
    spare = await start_after_rotation(net, opt("epoch", 129))
    if opt("again", 0):
        await until(spare.ready, 10)
        await spare.stop(signal.SIGTERM)
        await spare.start()
    return await lacks_blocks(net, spare, 60)


main(case)
