/** The host's side of `Produce`: a block's bytes as they come, and signatures ahead of them. */

import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Call } from "./call.js";
import type {
  ProduceBeginSchema,
  ProduceReplySchema,
  ProduceRequestSchema,
} from "./gen/keelway_pb.js";

const PIECE_BYTES = 256 << 10;
const FULL_SET_BYTES = 30_816;
/** The node holds bytes in its memory for clients until their set is signed. */
const MOST_BYTES_AHEAD = 4 << 20;

export type ProduceCall = Call<typeof ProduceRequestSchema, typeof ProduceReplySchema>;

/** All of a block so far, since each new call starts from the first byte. */
export class Draft {
  readonly pieces: { data: Uint8Array; batchEnds: number[]; end: boolean }[] = [];
  /** Aborts when no call may go on. */
  readonly dropped = new AbortController();
  onPiece = () => {};

  /** Adds a batch. The block's end is a batch's end too, and is not sent as both. */
  add(batch: Uint8Array, endsBlock: boolean): void {
    for (let start = 0; start < Math.max(batch.length, Number(endsBlock)); start += PIECE_BYTES) {
      const isLast = start + PIECE_BYTES >= batch.length;
      const data = batch.subarray(start, start + PIECE_BYTES);
      const batchEnds = isLast && !endsBlock ? [data.length] : [];
      this.pieces.push({ data, batchEnds, end: isLast && endsBlock });
    }
    this.onPiece();
  }
}

/** The requests of one call. */
export class Upload {
  readonly #call: ProduceCall;
  readonly #draft: Draft;
  readonly #signatures: Uint8Array[] = [];
  #sentPieces = 0;
  #sentBytes = 0;
  #allowedBytes = MOST_BYTES_AHEAD;
  #isSending = false;
  #isOver = false;

  constructor(call: ProduceCall, draft: Draft) {
    this.#call = call;
    this.#draft = draft;
  }

  begin(begin: MessageInitShape<typeof ProduceBeginSchema>): void {
    void this.#call.send({ begin });
    this.#draft.onPiece = () => this.#wake();
    this.#wake();
  }

  addSignatures(signatures: Uint8Array[]): void {
    this.#signatures.push(...signatures);
    this.#allowedBytes += signatures.length * FULL_SET_BYTES;
    this.#wake();
  }

  expectNoRoots(): void {
    this.#allowedBytes = Infinity;
    this.#wake();
  }

  end(): void {
    this.#isOver = true;
    this.#call.cancel();
  }

  #wake(): void {
    // A signer may return something that can't be encoded.
    if (!this.#isSending) this.#send().catch((error) => this.#draft.dropped.abort(error));
  }

  /** One message is under way at a time, so that a signature waits behind at most one piece. */
  async #send(): Promise<void> {
    this.#isSending = true;
    while (!this.#isOver) {
      const hasRoom = this.#sentBytes < this.#allowedBytes;
      const piece = hasRoom ? this.#draft.pieces[this.#sentPieces] : undefined;
      if (!piece && this.#signatures.length === 0) break;
      if (piece) {
        this.#sentPieces += 1;
        this.#sentBytes += piece.data.length;
        // A batch's end closes a set, which takes a full one's room.
        const sets = Math.ceil(this.#sentBytes / FULL_SET_BYTES);
        if (piece.batchEnds.length > 0) this.#sentBytes = sets * FULL_SET_BYTES;
      }
      await this.#call.send({ signatures: this.#signatures.splice(0), ...piece });
    }
    this.#isSending = false;
  }
}
