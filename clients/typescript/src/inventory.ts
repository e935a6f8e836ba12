/** What a follower has, which is all that a node needs to go on from there. */

import type { MessageInitShape } from "@bufbuild/protobuf";
import { extractAt, popSlots, pushAt } from "./by-slot.js";
import type { FollowEvent, FollowRequestSchema, ReadMark } from "./gen/keelway_pb.js";

export const MOST_ENTRIES = 32_768;

/** One version of a block. */
export interface BlockRef {
  slot: bigint;
  id: Uint8Array;
}

export interface LinkedBlock extends BlockRef {
  parentSlot: bigint;
  parentId: Uint8Array;
  alpenglow?: { id: Uint8Array; parentId: Uint8Array };
}

/** An event's bytes are a view of its whole batch, which a copy does not keep in memory. */
export function copy(bytes: Uint8Array): Buffer {
  return Buffer.alloc(bytes.length, bytes);
}

export class Inventory {
  readonly #blocks = new Map<bigint, LinkedBlock[]>();
  readonly #begun = new Map<bigint, { slot: bigint; nextIndex: number; lastRoot: Uint8Array }>();
  readonly #conflicts = new Map<bigint, { slot: bigint; kind: string }[]>();
  #blocksAndConflicts = 0;
  readTo: ReadMark | undefined;
  /** Has each call give everything oldest first until it has caught up. */
  wantsOldestFirst = false;

  constructor(
    /** `undefined` until a node has said which slot is the present one. */
    public lowestSlot: bigint | undefined,
    readonly isEarly: boolean,
  ) {}

  /** How many entries its request has. */
  get size(): number {
    return this.#blocksAndConflicts + this.#begun.size;
  }

  /** Raises the lowest slot. It never goes down. */
  forgetBelow(slot: bigint): void {
    if (slot < 0n || (this.lowestSlot !== undefined && slot <= this.lowestSlot)) return;
    const from = this.lowestSlot ?? 0n;
    this.lowestSlot = slot;
    popSlots(this.#begun, from, slot);
    this.#blocksAndConflicts -= popSlots(this.#blocks, from, slot).flat().length;
    this.#blocksAndConflicts -= popSlots(this.#conflicts, from, slot).flat().length;
  }

  /** Takes a whole block off the list, so that the next call gives it again. */
  forgetBlock({ slot, id }: BlockRef): void {
    const isIt = (it: BlockRef) => Buffer.compare(it.id, id) === 0;
    this.#blocksAndConflicts -= extractAt(this.#blocks, slot, isIt).length;
  }

  /** Takes in an event. It returns false for one below the lowest slot. */
  note({ kind }: FollowEvent): boolean {
    if (!kind.value || !("slot" in kind.value)) return true;
    const { slot } = kind.value;
    if (slot < (this.lowestSlot ?? 0n)) return false;
    if (kind.case === "range") {
      this.#begun.set(slot, { slot, nextIndex: kind.value.end, lastRoot: copy(kind.value.root) });
    } else if (kind.case === "block") {
      const { id, parentSlot, parentId, alpenglow } = kind.value;
      this.#blocksAndConflicts += 1;
      pushAt(this.#blocks, slot, {
        slot,
        id: copy(id),
        parentSlot,
        parentId: copy(parentId),
        ...(alpenglow && {
          alpenglow: { id: copy(alpenglow.id), parentId: copy(alpenglow.parentId) },
        }),
      });
      this.#begun.delete(slot);
    } else if (kind.case === "abandoned") {
      this.#begun.delete(slot);
    } else if (kind.case === "conflict") {
      const conflict = { slot, kind: kind.value.kind };
      const repeats = extractAt(this.#conflicts, slot, (it) => it.kind === conflict.kind);
      this.#blocksAndConflicts += 1 - repeats.length;
      pushAt(this.#conflicts, slot, conflict);
    }
    return true;
  }

  request(): MessageInitShape<typeof FollowRequestSchema> {
    const isSlow = this.wantsOldestFirst && this.lowestSlot !== undefined;
    const { run, position } = this.readTo ?? {};
    return {
      fromSlot: this.lowestSlot,
      blocks: [...this.#blocks.values()].flat(),
      begun: [...this.#begun.values()],
      conflicts: [...this.#conflicts.values()].flat(),
      early: this.isEarly,
      readTo: isSlow ? { run, position, slow: true } : this.readTo,
    };
  }
}
