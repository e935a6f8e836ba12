/** Leads a key's slots: waits for its turn, and signs the sets that the node makes of its bytes. */

import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Address } from "./address.js";
import { CALL_MS, type Client, RETRY_MS } from "./client.js";
import { KeelwayError } from "./errors.js";
import { Keelway, type MayLeadReply } from "./gen/keelway_pb.js";
import type { BlockRef } from "./inventory.js";
import { noteFolders } from "./key-names.js";
import { Keypair, type Signer } from "./keys.js";
import { claim } from "./note.js";
import { Draft, Upload } from "./upload.js";

const TURN_WAIT_MS = 1_000;
/** After so long, a block's other nodes are asked whether one has taken over. */
const FAILOVER_MS = 2_000;
/** A tip can go back, so the turns that were given are listed, and not just the highest. */
const REMEMBERED_TURNS = 1024;
/** A longer timer would fire at once. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const ROOT_BYTES = 32;
const MOST_BLOCK_BYTES = 63_109_120;

export interface Turn {
  slot: bigint;
  /** The node's highest whole block below the slot. Your own fork choice picks the parent. */
  newest: BlockRef | undefined;
}

/** It leads through the node that gave its last turn, or before that the client's first. */
export class Leader {
  readonly #client: Client;
  readonly #signer: Signer;
  readonly #turns: bigint[] = [];
  /** One wait for a turn is open at each node, or a silent one would get a connection per turn. */
  readonly #waiting = new Map<Address, Promise<unknown>>();
  #notes: string[];
  #node: Address;

  /** `notes` is the folder of what this key has signed. */
  constructor(client: Client, signer: Signer, notes: string) {
    this.#client = client;
    this.#node = client.nodes[0];
    this.#signer = signer;
    this.#notes = [resolve(notes)];
  }

  /** It keeps its notes in `KEY_FILE.signed`, by whichever name the file is opened. */
  static open(client: Client, keyFile: string): Leader {
    const leader = new Leader(client, Keypair.read(keyFile), `${keyFile}.signed`);
    leader.#notes = noteFolders(keyFile);
    return leader;
  }

  /** Asks once whether the key may lead now, and if not, why. */
  mayLead(): Promise<MayLeadReply> {
    return this.#ask(this.#node, 0n, 0);
  }

  /** Waits, through any outage, for a slot that the key may lead now. None comes twice. */
  async nextTurn(): Promise<Turn> {
    const over = new AbortController();
    const waiting = this.#firstTurn(this.#client.nodes, 0n, over.signal);
    const { node, ...turn } = await waiting.finally(() => over.abort());
    this.#node = node;
    if (this.#turns.push(turn.slot) > REMEMBERED_TURNS) this.#turns.shift();
    return turn;
  }

  /**
   * Makes the slot's block, and resolves to its id once it is durable.
   *
   * `parent` is `undefined` for a chain's first block. `block` is all of its bytes, which must not
   * change meanwhile, or its batches, each of which leaves as it comes. It waits for the node, the
   * signer and the batches for `timeoutMs` in all.
   *
   * After any failure or crash it is safe to call again, with
   * any bytes: the same block is finished, or the call fails with `already_begun`. It gives up once
   * another of the client's nodes offers the key a later turn.
   */
  async produce(
    slot: bigint,
    parent: BlockRef | undefined,
    block: Uint8Array | Iterable<Uint8Array> | AsyncIterable<Uint8Array>,
    { timeoutMs = 60_000 } = {},
  ): Promise<Buffer> {
    if (block instanceof Uint8Array && block.length > MOST_BLOCK_BYTES) {
      throw new KeelwayError("invalid", `a block has at most ${MOST_BLOCK_BYTES} bytes`);
    }
    const node = this.#node;
    const parentRef = parent && { slot: parent.slot, id: parent.id };
    const [draft, deadline] = [new Draft(), performance.now() + timeoutMs];
    const fill = async () => {
      if (block instanceof Uint8Array) return draft.add(block, true);
      for await (const batch of block) {
        if (draft.dropped.signal.aborted) return;
        // The caller may use its buffer again for the next batch.
        draft.add(Buffer.copyBytesFrom(batch), false);
      }
      draft.add(new Uint8Array(), true);
    };
    const others = this.#client.nodes.filter((it) => it !== node);
    // To wait for a lost member would cost the key's next turns.
    sleep(FAILOVER_MS, undefined, { signal: draft.dropped.signal })
      .then(() => this.#firstTurn(others, slot + 1n, draft.dropped.signal))
      .then(() => {
        const why = "another node has become the member; go on to the next turn";
        draft.dropped.abort(new KeelwayError("disconnected", why));
      })
      // Their refusals are no reason to give up the block.
      .catch(() => {});
    // The signer, the note's disk or the batches may hang, which gRPC's deadline does not end.
    const giveUp = () => {
      const why = `the block was not made in ${timeoutMs / 1000} s`;
      draft.dropped.abort(new KeelwayError("disconnected", why));
    };
    const timer = setTimeout(giveUp, Math.min(timeoutMs + RETRY_MS, LONGEST_TIMER_MS));
    const { closed } = this.#client;
    const dropped = new Promise<never>((_, reject) => {
      const { signal } = draft.dropped;
      signal.addEventListener("abort", () => reject(signal.reason));
      closed.addEventListener("abort", () => reject(closed.reason), { signal });
    });
    try {
      const sending = this.#retry(
        () => this.#call(node, slot, parentRef, draft, deadline),
        deadline,
        draft.dropped.signal,
      );
      return (await Promise.race([Promise.all([sending, fill()]), dropped]))[0];
    } finally {
      clearTimeout(timer);
      draft.dropped.abort();
    }
  }

  /** The first yes of any of them. They are asked until `over` aborts. */
  #firstTurn(
    nodes: readonly Address[],
    fromSlot: bigint,
    over: AbortSignal,
  ): Promise<Turn & { node: Address }> {
    const waitOn = async (node: Address) => {
      // Only the first call counts on the tip to have moved on, which saves calls.
      const afterLast = (this.#turns.at(-1) ?? -1n) + 1n;
      for (let first = afterLast > fromSlot ? afterLast : fromSlot; ; first = fromSlot) {
        const ask = () => this.#waitOnce(node, first, over);
        const { now, slot, newest } = await this.#retry(ask, Infinity, over);
        if (now && slot !== undefined) return { node, slot, newest };
      }
    };
    return Promise.any(nodes.map(waitOn)).catch((all: AggregateError) =>
      Promise.reject(all.errors[0]),
    );
  }

  #waitOnce(node: Address, fromSlot: bigint, over: AbortSignal): Promise<MayLeadReply> {
    const reply = Promise.resolve(this.#waiting.get(node)).then(() => {
      over.throwIfAborted();
      return this.#ask(node, fromSlot, TURN_WAIT_MS);
    });
    this.#waiting.set(
      node,
      reply.catch(() => {}),
    );
    return reply;
  }

  /** It passes over the turns that were given. */
  async #ask(node: Address, fromSlot: bigint, waitMs: number): Promise<MayLeadReply> {
    const request = { leader: this.#signer.publicKey, fromSlot, waitMs };
    const options = { node, timeoutMs: CALL_MS + waitMs };
    for (;;) {
      const reply = await this.#client.ask(Keelway.method.mayLead, request, options);
      if (reply.slot === undefined || !this.#turns.includes(reply.slot)) return reply;
      request.fromSlot = reply.slot + 1n;
    }
  }

  async #call(
    node: Address,
    slot: bigint,
    parent: BlockRef | undefined,
    draft: Draft,
    deadline: number,
  ): Promise<Buffer> {
    const timeoutMs = deadline - performance.now();
    const call = this.#client.open(Keelway.method.produce, { node, timeoutMs });
    const upload = new Upload(call, draft);
    const end = () => upload.end();
    draft.dropped.signal.addEventListener("abort", end);
    let maySign = false;
    let id: Buffer | undefined;
    try {
      upload.begin({ slot, leader: this.#signer.publicKey, parent });
      for (let reply = await call.next(); reply; reply = await call.next()) {
        const { accepted, roots } = reply;
        if (accepted?.attempt.length) {
          for (const folder of this.#notes) {
            await claim(folder, accepted.chainVersion, slot, accepted.attempt);
          }
          maySign = true;
        } else if (accepted) {
          upload.expectNoRoots();
        }
        if (roots.some((root) => !maySign || root.length !== ROOT_BYTES)) {
          throw new KeelwayError("invalid", "the node offers a root that it may not");
        }
        upload.addSignatures(await Promise.all(roots.map((root) => this.#signer.sign(root))));
        if (reply.id.length > 0) id = Buffer.from(reply.id);
      }
    } catch (error) {
      draft.dropped.signal.throwIfAborted();
      throw error;
    } finally {
      draft.dropped.signal.removeEventListener("abort", end);
      end();
    }
    if (!id)
      throw new KeelwayError("disconnected", "the node ended the call without the block's id");
    return id;
  }

  async #retry<T>(call: () => Promise<T>, deadline: number, over: AbortSignal): Promise<T> {
    for (let reported = ""; ; await sleep(RETRY_MS)) {
      over.throwIfAborted();
      try {
        return await call();
      } catch (error) {
        const mayWait = error instanceof KeelwayError && error.isTemporary;
        if (!mayWait || performance.now() + RETRY_MS >= deadline) throw error;
        if (reported !== error.message) this.#client.onWait(error);
        reported = error.message;
      }
    }
  }
}
