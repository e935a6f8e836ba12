"""A local follower of two nodes has 5,000 blocks. Both nodes are paused for 65 s, and only one
goes on.

Exit 1 if its next block comes over 12 s after that node is ready. The control has 2 blocks.
proxy=1 puts each node behind a gRPC proxy, which answers pings. Options: pause=65 blocks=5000
"""

import grpc

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.cluster import main
from rigs.long_list import LongList
from rigs.remote import API_PORT, remote_flags


async def proxy(net, node):
    pem, key = ((net.folder / it).read_bytes() for it in ("api.pem", "api.key"))
    way = grpc.aio.secure_channel(f"{node.host}:{API_PORT}", grpc.ssl_channel_credentials(pem))

    class All(grpc.GenericRpcHandler):
        def service(self, details):
            async def on(request, context):
                sent = [it for it in details.invocation_metadata if it[0] != "user-agent"]
                call = way.unary_stream(details.method)(request, metadata=sent)
                try:
                    await context.send_initial_metadata(tuple(await call.initial_metadata()))
                    async for it in call:
                        yield it
                except grpc.aio.AioRpcError as error:
                    await context.abort(error.code(), error.details())
                finally:
                    call.cancel()

            return grpc.unary_stream_rpc_method_handler(on)

    server = grpc.aio.server(handlers=[All()], options=[("grpc.http2.max_ping_strikes", 0)])
    server.add_secure_port(f"{node.host}:8011", grpc.ssl_server_credentials([(key, pem)]))
    await server.start()
    return server


async def case(net):
    rig = LongList(net, nodes=2, blocks=2 if CONTROL else opt("blocks", 5000))
    nodes = rig.nodes
    await rig.start_nodes()
    proxies = [await proxy(net, it) for it in nodes] if opt("proxy", 0) else []
    local = [word for it in nodes for word in ("--data-dir", it.data)]
    follower = await rig.follow(remote_flags(nodes, port=8011) if proxies else local)
    for node in nodes:
        node.pause()
    await sleep(opt("pause", 65))
    nodes[1].resume()
    hung, nodes = nodes[0], nodes[1:]
    await until(nodes[0].ready, 30)
    await rig.lead(nodes)
    began = now()
    await within(rig.has_head, 200)
    net.say(f"took {now() - began:.1f} s", follower.errors().splitlines()[-3:])
    is_late = now() - began > 12
    hung.resume()
    follower.stop()
    for it in proxies:
        await it.stop(0)
    return is_late


main(case)
