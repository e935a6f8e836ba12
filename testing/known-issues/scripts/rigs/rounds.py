"""Chains with several seats and short rounds."""

from rigs.basics import now, sleep
from rigs.blocks import Block
from rigs.cluster import write_leaders


class Rounds:
    """Gives the net this timing, with 80 s behind it and a schedule for `seconds` more."""

    def __init__(self, net, seats, ms, key_of, seconds=60):
        self.net, self.seats, self.ms, self.heads = net, seats, ms, {}
        net.leader = {slot: key_of(slot) for slot in range((80 + seconds) * 1000 // ms * seats)}
        write_leaders(net.folder / "schedule.json", net.leader)
        net.flags |= dict(proposers=seats, slot_ms=ms)
        net.genesis_ms, net.tip = int(1000 * (now() - 80)), lambda: self.current() * seats

    def current(self):
        return int(1000 * now() - self.net.genesis_ms) // self.ms

    async def wait_for(self, number):
        """Waits until that round begins, and returns its slots."""
        await sleep(max(0, (self.net.genesis_ms + number * self.ms) / 1000 - now()))
        return range(number * self.seats, (number + 1) * self.seats)

    def block(self, slot, sets=1, k=2):
        """A block on the last one of its seat."""
        seat = slot % self.seats
        block = Block(self.net.leader[slot], slot, self.heads.get(seat), sets=sets, k=k)
        self.heads[seat] = self.net.signed[slot] = block
        return block
