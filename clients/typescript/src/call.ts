/** One gRPC call of any kind. On the wire, each is a stream in both directions. */

import {
  create,
  type DescMessage,
  type DescMethod,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import type { Address } from "./address.js";
import { KeelwayError } from "./errors.js";

export type Method<In extends DescMessage, Out extends DescMessage> = DescMethod & {
  input: In;
  output: Out;
};

/** A call's use of a connection. */
export interface Lease {
  node: Address;
  channel: grpc.Client;
  /** Aborts when the client is closed. */
  closed: AbortSignal;
  /** `isSound` says that the call ended well, so that another may use the connection. */
  release(isSound: boolean): void;
}

export class Call<In extends DescMessage, Out extends DescMessage> {
  readonly #lease: Lease;
  readonly #input: In;
  readonly #stream: grpc.ClientDuplexStream<Buffer, MessageShape<Out>>;
  readonly #replies: AsyncIterator<MessageShape<Out>>;
  readonly #status: Promise<grpc.StatusObject>;

  constructor(lease: Lease, method: Method<In, Out>, deadline: number) {
    this.#lease = lease;
    this.#input = method.input;
    this.#stream = lease.channel.makeBidiStreamRequest(
      `/${method.parent.typeName}/${method.name}`,
      (encoded: Buffer) => encoded,
      (bytes) => fromBinary<Out>(method.output, bytes),
      lease.node.headers,
      { deadline },
    );
    const cancel = () => this.cancel();
    lease.closed.addEventListener("abort", cancel);
    // The status says the same.
    this.#stream.on("error", () => {});
    this.#status = new Promise((resolve) => {
      this.#stream.on("status", (status: grpc.StatusObject) => {
        lease.closed.removeEventListener("abort", cancel);
        lease.release(status.code === grpc.status.OK);
        resolve(status);
      });
    });
    this.#replies = this.#stream[Symbol.asyncIterator]();
  }

  /** Resolves when the connection has taken the message, or the call has ended. */
  send(message: MessageInitShape<In>): Promise<unknown> {
    const { buffer, byteOffset, length } = toBinary(this.#input, create(this.#input, message));
    const encoded = Buffer.from(buffer, byteOffset, length);
    return Promise.race([new Promise((sent) => this.#stream.write(encoded, sent)), this.#status]);
  }

  /** Sends the only request. */
  sendLast(message: MessageInitShape<In>): this {
    void this.send(message);
    this.#stream.end();
    return this;
  }

  /** The next reply, or `undefined` once the call has ended well. */
  async next(): Promise<MessageShape<Out> | undefined> {
    const next = await this.#replies.next().catch(() => undefined);
    if (next && !next.done) return next.value;
    const status = await this.#status;
    if (status.code === grpc.status.OK) return undefined;
    this.#lease.closed.throwIfAborted();
    throw KeelwayError.fromGrpc(status, this.#lease.node.name);
  }

  /** It does nothing to a call that has ended. */
  cancel(): void {
    this.#stream.cancel();
  }
}
