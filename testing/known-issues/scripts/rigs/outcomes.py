"""Sends a node fragments, and waits until it has counted them."""

from rigs.basics import until


async def settle(node, fragments):
    async def counted():
        outcomes = (await node.command("status"))[1][0]["outcomes"]
        return sum(outcomes.values()) - outcomes["malformed"] - outcomes["probe"]

    async def is_settled():
        return await counted() >= before + len(fragments)

    before = await counted()
    node.net.send(fragments, [node])
    await until(is_settled, 10)
