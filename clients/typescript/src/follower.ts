/** A `Follow` call that outlives connections. */

import { setTimeout as sleep } from "node:timers/promises";
import type { Address } from "./address.js";
import { type Client, RETRY_MS } from "./client.js";
import { KeelwayError } from "./errors.js";
import { Failover } from "./failover.js";
import type { FollowEvent } from "./gen/keelway_pb.js";
import { type BlockRef, Inventory, MOST_ENTRIES } from "./inventory.js";

/**
 * A new call ends the node's searches for ancestors, so one is made only to drop this many.
 * It also sends the whole list, so it must drop a quarter as many as that has.
 */
const MOST_FORGOTTEN = 256;
/** How a node ends a call whose list has grown too long. */
const TOO_LONG = `invalid: a follower may have at most ${MOST_ENTRIES} `;

/**
 * Iterate over it for the events of every block from a slot on, and of their ancestors.
 *
 * It waits for a node that is down, busy or catching up, or fails over, and goes on where it was.
 * It throws only a `KeelwayError` that waiting can't cure.
 */
export class Follower implements AsyncIterable<FollowEvent> {
  readonly inventory: Inventory;
  readonly #failover: Failover;
  readonly #nodes: [Address, ...Address[]];
  /** The entries that the node still keeps for this call, though they are forgotten here. */
  #forgotten = 0;
  #needsNewCall = false;
  /** Nodes in a row whose answer no waiting can cure. */
  #refusals = 0;

  /**
   * `fromSlot` `undefined` means the present. With `early`, ranges don't wait for the node's disk,
   * so save and vote on nothing until their `block`.
   */
  constructor(client: Client, fromSlot?: bigint, { early = false } = {}) {
    this.inventory = new Inventory(fromSlot, early);
    this.#failover = new Failover(client);
    this.#nodes = [...client.nodes];
  }

  /** Raises the lowest slot. Call it as your root moves: a node allows 32,768 entries. */
  forgetBelow(slot: bigint): void {
    const before = this.inventory.size;
    this.inventory.forgetBelow(slot);
    this.#forgotten += before - this.inventory.size;
  }

  /** Makes a block that was given come once more. */
  askAgain(block: BlockRef): void {
    this.inventory.forgetBlock(block);
    this.#needsNewCall = true;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<FollowEvent> {
    for (;;) {
      const [node] = this.#nodes;
      try {
        yield* this.#call(node);
      } catch (error) {
        if (!(error instanceof KeelwayError) || error.reason === "closed") throw error;
        // The node's copy of the list also has what was forgotten here, or is yet to be read.
        if (error.message.startsWith(TOO_LONG) && this.inventory.size <= MOST_ENTRIES) continue;
        this.#refusals = error.isTemporary ? 0 : this.#refusals + 1;
        if (this.#refusals >= this.#nodes.length) throw error;
        this.#failover.report(node, error);
        this.#nodes.push(...this.#nodes.splice(0, 1));
        await sleep(RETRY_MS / this.#nodes.length);
      }
    }
  }

  /** Ends when the node needs a new request. */
  async *#call(node: Address): AsyncGenerator<FollowEvent> {
    const has = this.inventory;
    this.#forgotten = 0;
    this.#needsNewCall = false;
    for await (const batch of this.#failover.batches(node, has.request())) {
      has.forgetBelow(batch.fromSlot);
      for (const event of batch.events) {
        this.#refusals = 0;
        if (has.note(event)) yield event;
        // The node may be fetching more of what is no longer wanted.
        else this.#needsNewCall = true;
      }
      has.readTo = batch.readTo;
      const room = Math.max(MOST_ENTRIES - has.size, 0);
      const mostForgotten = Math.min(room, Math.max(MOST_FORGOTTEN, has.size / 4));
      if (this.#needsNewCall || this.#forgotten > mostForgotten) return;
    }
  }
}
