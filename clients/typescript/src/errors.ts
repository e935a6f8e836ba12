/** Why a call failed. */

import { type StatusObject, status } from "@grpc/grpc-js";

const TEMPORARY = ["disconnected", "catching_up", "busy", "stopping", "not_stored", "stalled"];

export class KeelwayError extends Error {
  override name = "KeelwayError";

  /** `reason` is a refusal of docs/api.md, `disconnected`, or `closed` after `Client.close`. */
  constructor(
    readonly reason: string,
    message: string,
  ) {
    super(`${reason}: ${message}`);
  }

  /** Whether waiting may cure it. */
  get isTemporary(): boolean {
    return TEMPORARY.includes(this.reason);
  }

  static fromGrpc(error: StatusObject, node: string): KeelwayError {
    const [refusal] = error.metadata.get("keelway-error");
    if (refusal) return new KeelwayError(refusal.toString(), error.details);
    if (error.code === status.UNIMPLEMENTED) {
      return new KeelwayError("invalid", `${node} lacks this call; upgrade it`);
    }
    // grpc-js adds the time, which would make each try look like a new cause.
    const why = error.details.replace(/ \(\d{4}-[^)]*Z\)|\. Resolution note: $/g, "");
    return new KeelwayError("disconnected", `${node}: ${why}`);
  }
}
