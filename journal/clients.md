# Clients for Python and TypeScript

## The problem

A model that tried the project as a new user wrote a validator in TypeScript. It had to write the follower's list, the parents-first order and a note of led slots itself. With gRPC's default backoff, its first vote came 5.4 s after its node had caught up.

## Choices

No option was timed: the machine's load was over 100 throughout. `clients/check KEELWAY --bench` is there for that.

**Messages.** They are generated at install, so that keelway.proto stays their only source.

- Python's build hook runs `grpc_tools.protoc`. Generated code refuses older runtime libraries, so the wheel requires the versions that built it. Compiling at import would have made `grpcio-tools` a dependency and given no types. The examples still do that, in `checkout.py`, because they must run uninstalled.
- TypeScript uses protobuf-es. `@grpc/proto-loader` with `longs: Number` would round `ReadMark.run`, a random 64-bit number, and stakes. So slots are `bigint`.

**package.json is at the root,** because npm installs only a git repository's top folder. For a folder, npm runs `prepare` without the development tools, so that script installs them if they are missing.

**Coming back.** A channel that has failed is closed, and each has a subchannel pool of its own. So gRPC's backoff never applies, and the client tries every 100 ms. Sound channels are kept, so `produce` needs no new handshake.

**Silence.** The stock libraries show only whole messages, so a large batch on a slow link looks like a hung node. The patience doubles with each silence, as it did in `follow.py`. A lone node is never left for silence.

**Memory in `Blocks`.** A liar can leave every block unfinished, and fetched ancestors come newest first, so waiting bytes need a bound. Past it, the version that has gone longest without a range loses its bytes. When its turn comes, the client takes it off its list and calls again. `FetchBlock` would also do, but would need retries and failover of its own.

## Wrong guesses

- To count a batch's end as a whole further set against the 4 MiB of unsigned bytes charges more than its roots give back, so a block of many batches would stop for ever. The count is rounded up to a set instead. `produces_more_batches_than_may_be_unsigned` guards that.
- The first cases used blocks without a parent as markers. The node refuses those once the chain has begun.
