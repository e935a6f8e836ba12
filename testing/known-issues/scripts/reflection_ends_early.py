"""A client asks 200 questions on one reflection call. The control asks 100.

Exit 1 if the call ends with OK before each has had its answer.
"""

import grpc

from rigs.api import field
from rigs.basics import CONTROL
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.remote import channel


async def case(net):
    leaders(net, 4, 4)
    node = Node(net, "node", log_limit="64MiB")
    await net.start([node])
    questions = [field(4, b"keelway.v1.Keelway")] * (100 if CONTROL else 200)
    async with channel(node) as way:
        ask = way.stream_stream("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo")
        try:
            answers = [it async for it in ask(iter(questions))]
        except grpc.aio.AioRpcError as error:
            net.say("it was refused:", error.details())
            return CONTROL
    net.say(f"{len(answers)} of {len(questions)} answers")
    return len(answers) < len(questions)


main(case)
