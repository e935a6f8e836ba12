/** Reads one `Follow` call, and judges when another node would do better. */

import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Address } from "./address.js";
import type { Client } from "./client.js";
import { KeelwayError } from "./errors.js";
import { type FollowBatch, type FollowRequestSchema, Keelway } from "./gen/keelway_pb.js";

/** Five heartbeats. */
const LEAST_PATIENCE_MS = 2_000;
const MOST_PATIENCE_MS = 64_000;
/** How long a call has no event before the nodes are asked for their status. */
const QUIET_MS = 2_000;
const STATUS_MS = 1_000;

/**
 * Ends a call whose node sends no heartbeat, or is not ready while another is.
 *
 * grpc-js shows only whole batches, so a slow link looks like silence at first. The patience
 * therefore doubles with each silence, and then follows the time that batches take.
 */
export class Failover {
  readonly #client: Client;
  readonly #reported = new Map<Address, string>();
  #patienceMs = LEAST_PATIENCE_MS;

  constructor(client: Client) {
    this.#client = client;
  }

  report(node: Address, error: KeelwayError): void {
    if (this.#reported.get(node) === error.message) return;
    this.#reported.set(node, error.message);
    this.#client.onWait(error);
  }

  async *batches(
    node: Address,
    request: MessageInitShape<typeof FollowRequestSchema>,
  ): AsyncGenerator<FollowBatch> {
    const others = this.#client.nodes.filter((it) => it !== node);
    const call = this.#client.open(Keelway.method.follow, { node });
    // Only waits count, since the time that the consumer takes is not the node's fault.
    let [silentMs, quietMs] = [0, 0];
    let reading: Promise<FollowBatch | undefined> | undefined;
    try {
      call.sendLast(request);
      for (;;) {
        const began = performance.now();
        reading ??= call.next();
        const batch = await within(this.#patienceMs - silentMs, reading);
        if (!batch) throw new KeelwayError("disconnected", "the node ended the stream");
        silentMs += performance.now() - began;
        quietMs += performance.now() - began;
        if (batch !== "late") {
          reading = undefined;
          if (!batch.logStalled) {
            // Other batches come at once over any link, and may come again with each call.
            const hasRange = batch.events.some((event) => event.kind.case === "range");
            if (hasRange) this.#setPatience(Math.max(2 * silentMs, this.#patienceMs / 2));
            silentMs = 0;
          }
          if (batch.events.length > 0) {
            quietMs = 0;
            this.#reported.clear();
          }
          yield batch;
        }
        if (silentMs >= this.#patienceMs) {
          this.#setPatience(2 * this.#patienceMs);
          const silence = new KeelwayError("disconnected", `${node.name} sends no heartbeat`);
          if (others.length > 0) throw silence;
          // A lone node may only be paused, and then goes on with this connection.
          this.report(node, silence);
          silentMs = 0;
        }
        // A node that is cut off from its cluster still sends heartbeats.
        if (others.length > 0 && batch !== "late" && quietMs >= QUIET_MS) {
          quietMs = 0;
          await this.#compare(node, others);
        }
      }
    } finally {
      call.cancel();
    }
  }

  #setPatience(ms: number): void {
    this.#patienceMs = Math.min(Math.max(ms, LEAST_PATIENCE_MS), MOST_PATIENCE_MS);
  }

  async #compare(node: Address, others: Address[]): Promise<void> {
    if ((await this.#isReady(node)) !== false) return;
    const answers = await Promise.all(others.map((other) => this.#isReady(other)));
    if (answers.includes(true)) throw new KeelwayError("disconnected", `${node.name} is not ready`);
  }

  /** `undefined` if it does not answer, which over a slow link says nothing. */
  async #isReady(node: Address): Promise<boolean | undefined> {
    const asking = this.#client.ask(Keelway.method.status, {}, { node, timeoutMs: STATUS_MS });
    return (await asking.catch(() => undefined))?.ready;
  }
}

function within<T>(ms: number, answer: Promise<T>): Promise<T | "late"> {
  return new Promise((resolve, reject) => {
    // If this process was busy or paused, the socket is read once more before the answer is late.
    const timer = setTimeout(() => setImmediate(resolve, "late"), Math.max(ms, 1));
    answer.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}
