/** Joins a follower's ranges into whole blocks, and gives each after its parent. */

import type { Client } from "./client.js";
import { Follower } from "./follower.js";
import type { Block, FollowEvent, Range } from "./gen/keelway_pb.js";
import { copy, nameOf } from "./inventory.js";

export interface WholeBlock {
  slot: bigint;
  id: Buffer;
  parentSlot: bigint;
  /** All zeros for a chain's first block. */
  parentId: Buffer;
  data: Buffer;
  /** Offsets in `data` at which a batch ends. */
  batchEnds: number[];
}

export interface BlocksOptions {
  /** It gets all events but ranges. */
  onEvent?: (event: FollowEvent) => void;
  /**
   * The most bytes for blocks that are unfinished or lack their parent. Past that, their bytes are
   * dropped, and the node is asked again when their turn comes. The default is 1 GiB.
   */
  memoryLimit?: number;
}

/** The bytes of a block that is begun, or that waits for its parent. */
class Version {
  /** `undefined` once they are dropped for want of memory. */
  parts: Uint8Array[] | undefined = [];
  batchEnds: number[] = [];
  size = 0;
  /** A part is a view, which keeps the node's whole message in memory. */
  heldBytes = 0;
}

interface Finished {
  block: Omit<WholeBlock, "data" | "batchEnds">;
  /** Its name by each of its ids. */
  names: string[];
  version: Version;
}

/**
 * Iterate over it for each whole block from a slot on, once, and after its parent.
 *
 * A block needs no parent if it is a chain's first, or if its parent is below the lowest slot.
 * It waits and fails over as a `Follower` does.
 */
export class Blocks implements AsyncIterable<WholeBlock> {
  readonly #follower: Follower;
  readonly #onEvent: BlocksOptions["onEvent"];
  readonly #begun = new Map<bigint, Version>();
  readonly #byParent = new Map<string, { parentSlot: bigint; children: Finished[] }>();
  readonly #ready: Finished[] = [];
  /** Each block, by each of its names. */
  readonly #given = new Map<string, { slot: bigint; id: Buffer }>();
  /** The versions that hold bytes. The first has gone longest without a range. */
  readonly #holding = new Set<Version>();
  #freeBytes: number;
  #lowestSlot = 0n;

  /** `fromSlot` `undefined` means the present. */
  constructor(client: Client, fromSlot: bigint | undefined, options: BlocksOptions = {}) {
    this.#follower = new Follower(client, fromSlot);
    this.#onEvent = options.onEvent;
    this.#freeBytes = options.memoryLimit ?? 1 << 30;
  }

  /** Raises the lowest slot. Call it as your root moves: a node allows 32,768 entries. */
  forgetBelow(slot: bigint): void {
    if (slot <= this.#lowestSlot) return;
    this.#lowestSlot = slot;
    this.#follower.forgetBelow(slot);
    for (const [name, it] of this.#given) if (it.slot < slot) this.#given.delete(name);
    for (const at of this.#begun.keys()) if (at < slot) this.#discard(at);
    for (const [name, it] of this.#byParent) if (it.parentSlot < slot) this.#releaseChildren(name);
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<WholeBlock> {
    yield* this.#giveReady();
    for await (const event of this.#follower) {
      this.forgetBelow(this.#follower.inventory.lowestSlot ?? 0n);
      const { kind } = event;
      // The root may have moved while the event was on its way here.
      const isPassed = kind.value && "slot" in kind.value && kind.value.slot < this.#lowestSlot;
      if (isPassed) continue;
      if (kind.case === "range") this.#add(kind.value);
      else if (kind.case === "block") this.#finish(kind.value);
      else if (kind.case === "abandoned") this.#discard(kind.value.slot);
      if (kind.case !== "range") this.#onEvent?.(event);
      if (this.#ready.length > 0) yield* this.#giveReady();
    }
  }

  #add({ slot, data, batchEnds }: Range): void {
    const version = this.#begun.get(slot) ?? new Version();
    this.#begun.set(slot, version);
    if (!version.parts) return;
    if (version.parts.at(-1)?.buffer !== data.buffer) {
      version.heldBytes += data.buffer.byteLength;
      this.#freeBytes -= data.buffer.byteLength;
    }
    version.parts.push(data);
    for (const end of batchEnds) version.batchEnds.push(version.size + end);
    version.size += data.length;
    this.#holding.delete(version);
    for (const oldest of this.#holding) {
      if (this.#freeBytes >= 0) break;
      this.#dropBytes(oldest);
    }
    this.#holding.add(version);
  }

  #finish({ slot, id, parentSlot, parentId, alpenglow }: Block): void {
    const version = this.#begun.get(slot);
    if (!version) throw new Error(`the node ended slot ${slot} before it began it`);
    this.#begun.delete(slot);
    const block = { slot, id: copy(id), parentSlot, parentId: copy(parentId) };
    const names = (alpenglow ? [id, alpenglow.id] : [id]).map((it) => nameOf(slot, it));
    // With an Alpenglow header, `parentId` is only the node's guess.
    const namedId = alpenglow?.parentId ?? parentId;
    const parent = nameOf(parentSlot, namedId);
    const given = this.#given.get(parent);
    if (given) block.parentId = given.id;
    if (given || namedId.every((byte) => byte === 0) || parentSlot < this.#lowestSlot) {
      this.#ready.push({ block, names, version });
    } else {
      const waiting = this.#byParent.get(parent) ?? { parentSlot, children: [] };
      waiting.children.push({ block, names, version });
      this.#byParent.set(parent, waiting);
    }
  }

  #discard(slot: bigint): void {
    const version = this.#begun.get(slot);
    if (version) this.#dropBytes(version);
    this.#begun.delete(slot);
  }

  #dropBytes(version: Version): void {
    this.#holding.delete(version);
    this.#freeBytes += version.heldBytes;
    Object.assign(version, { parts: undefined, batchEnds: [], heldBytes: 0 });
  }

  #releaseChildren(parent: string): void {
    for (const child of this.#byParent.get(parent)?.children ?? []) {
      child.block.parentId = this.#given.get(parent)?.id ?? child.block.parentId;
      this.#ready.push(child);
    }
    this.#byParent.delete(parent);
  }

  *#giveReady(): Generator<WholeBlock> {
    for (let next = this.#ready.shift(); next; next = this.#ready.shift()) {
      const { block, names, version } = next;
      const { parts, batchEnds } = version;
      this.#dropBytes(version);
      if (block.slot < this.#lowestSlot) continue;
      if (!parts) {
        this.#follower.askAgain(block);
        continue;
      }
      for (const name of names) {
        this.#given.set(name, block);
        this.#releaseChildren(name);
      }
      yield { ...block, data: Buffer.concat(parts), batchEnds };
    }
  }
}
