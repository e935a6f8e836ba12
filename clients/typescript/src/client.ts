/** The connections to a validator's nodes, and the calls that have one answer. */

import { setMaxListeners } from "node:events";
import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import type * as grpc from "@grpc/grpc-js";
import { type Address, type Credentials, parseAddress } from "./address.js";
import { Call, type Method } from "./call.js";
import { KeelwayError } from "./errors.js";
import { Keelway, type NodeStatus, type SetEpochRequestSchema } from "./gen/keelway_pb.js";

export const CALL_MS = 10_000;
/** A try costs one `connect`, and a longer pause would add to the node's own time to restart. */
export const RETRY_MS = 100;
const MOST_IDLE_CHANNELS = 3;

export interface ClientOptions extends Credentials {
  /** It is told when a wait for a node starts, or its cause changes. */
  onWait?: (error: KeelwayError) => void;
}

export interface CallOptions {
  /** One of `Client.nodes`. The default is the first. */
  node?: Address;
  timeoutMs?: number;
}

/**
 * The way to a node, and to others that followers fail over to.
 * The calls of this class make one try, on the first node.
 */
export class Client {
  readonly nodes: readonly [Address, ...Address[]];
  readonly onWait: (error: KeelwayError) => void;
  readonly #idle = new Map<Address, grpc.Client[]>();
  readonly #closing = new AbortController();

  /** A node is a data folder, `unix:SOCKET` or `https://HOST:PORT`. */
  constructor(nodes: string | readonly string[], options: ClientOptions = {}) {
    const [first, ...others] = [nodes].flat().map((node) => parseAddress(node, options));
    if (!first) throw new Error("a client needs a node");
    this.nodes = [first, ...others];
    this.onWait = options.onWait ?? ((error) => console.warn(`waiting: ${error.message}`));
    setMaxListeners(0, this.#closing.signal);
  }

  /** @internal Aborts when the client is closed. */
  get closed(): AbortSignal {
    return this.#closing.signal;
  }

  /** What the node is doing. It answers also while it is catching up. */
  status(): Promise<NodeStatus> {
    return this.ask(Keelway.method.status, {});
  }

  /** Sets the window's tip. `undefined` hands it back to the clock. */
  async setTip(slot: bigint | undefined): Promise<void> {
    await this.ask(Keelway.method.setTip, { slot });
  }

  /** Holds the window's tail at your last rooted slot, durably. `undefined` lets go of it. */
  async setRoot(slot: bigint | undefined): Promise<void> {
    await this.ask(Keelway.method.setRoot, { slot });
  }

  /** Gives the node an epoch's leaders and stakes. The same one may be given again. */
  async setEpoch(epoch: MessageInitShape<typeof SetEpochRequestSchema>): Promise<void> {
    await this.ask(Keelway.method.setEpoch, epoch);
  }

  /** Makes any call of `messages.Keelway.method` that has one answer. */
  async ask<In extends DescMessage, Out extends DescMessage>(
    method: Method<In, Out> & { methodKind: "unary" },
    request: MessageInitShape<In>,
    options: CallOptions = {},
  ): Promise<MessageShape<Out>> {
    const call = this.open(method, { timeoutMs: CALL_MS, ...options });
    try {
      const reply = await call.sendLast(request).next();
      if (!reply || (await call.next())) throw new KeelwayError("disconnected", "a bad answer");
      return reply;
    } finally {
      call.cancel();
    }
  }

  /** Starts any call, on a connection of its own. Read it to its end, or cancel it. */
  open<In extends DescMessage, Out extends DescMessage>(
    method: Method<In, Out>,
    { node = this.nodes[0], timeoutMs = Infinity }: CallOptions = {},
  ): Call<In, Out> {
    const { closed } = this;
    closed.throwIfAborted();
    const idle = this.#idle.get(node) ?? [];
    this.#idle.set(node, idle);
    const channel = idle.pop() ?? node.connect();
    // gRPC would pause before it tried a failed channel again, so a new one takes its place.
    const release = (isSound: boolean) => {
      if (isSound && !closed.aborted && idle.length < MOST_IDLE_CHANNELS) idle.push(channel);
      else channel.close();
    };
    return new Call({ node, channel, closed, release }, method, Date.now() + timeoutMs);
  }

  /** Hangs up. Each call, follower and leader of this client then fails with `closed`. */
  close(): void {
    this.#closing.abort(new KeelwayError("closed", "the client is closed"));
    for (const idle of this.#idle.values()) for (const channel of idle.splice(0)) channel.close();
  }
}
