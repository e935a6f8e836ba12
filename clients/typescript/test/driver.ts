/** Runs one job on the TypeScript client. clients/tests/rig.py describes the jobs and their output. */

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Blocks, Client, Follower, KeelwayError, Keypair, Leader } from "keelway";

const job = JSON.parse(process.argv[2] ?? "");
process.chdir(job.cwd ?? ".");
const from = job.from === undefined ? undefined : BigInt(job.from);
const hex = (bytes: Uint8Array) => Buffer.from(bytes).toString("hex");

function say(kind: string, fields: object = {}): void {
  const plain = (_: string, value: unknown) => (typeof value === "bigint" ? Number(value) : value);
  console.log(JSON.stringify({ kind, ...fields }, plain));
}

const client = new Client(job.nodes, {
  tokenFile: job.token_file,
  caFile: job.ca_file,
  onWait: (error) => say("wait", { why: error.message }),
});

async function* batchesOfInput(): AsyncGenerator<Buffer> {
  for await (const line of createInterface(process.stdin)) yield Buffer.from(line, "hex");
}

const jobs: Record<string, () => Promise<void>> = {
  async events() {
    for await (const { kind } of new Follower(client, from, { early: job.early })) {
      if (kind.case === "range") {
        say("range", {
          slot: kind.value.slot,
          start: kind.value.start,
          data: hex(kind.value.data),
        });
      } else if (kind.case === "block") {
        say("block", { slot: kind.value.slot, id: hex(kind.value.id) });
      } else if (kind.case === "abandoned") {
        say("abandoned", { slot: kind.value.slot });
      }
    }
  },

  async blocks() {
    const chain = new Blocks(client, from, { memoryLimit: job.memory_limit });
    for await (const { slot, id, data, batchEnds } of chain) {
      say("block", { slot, id: hex(id), data: job.quiet ? "" : hex(data), batch_ends: batchEnds });
      if (job.keep !== undefined) chain.forgetBelow(slot - BigInt(job.keep));
    }
  },

  async root() {
    await client.setRoot(BigInt(job.slot));
    say("root");
  },

  async turns() {
    const leader = Leader.open(client, job.key);
    say("may_lead", { now: (await leader.mayLead()).now });
    for (;;) {
      const { slot, newest } = await leader.nextTurn();
      say("turn", { slot, newest: newest ? hex(newest.id) : null });
      if (!job.file) continue;
      say("produced", { id: hex(await leader.produce(slot, newest, readFileSync(job.file))) });
    }
  },

  async produce() {
    let leader = Leader.open(client, job.key);
    process.chdir(job.then_cwd ?? ".");
    let parent = job.parent && {
      slot: BigInt(job.parent[0]),
      id: Buffer.from(job.parent[1], "hex"),
    };
    const whole = job.file && readFileSync(job.file);
    let limit = job.waits_for_ever ? { timeoutMs: Infinity } : {};
    if (job.signer_hangs) {
      const sign = () => new Promise<Uint8Array>(() => say("signing"));
      leader = new Leader(client, { publicKey: Keypair.read(job.key).publicKey, sign }, "notes");
      limit = { timeoutMs: 10_000 };
    }
    for (const slot of job.slots.map(BigInt)) {
      const began = performance.now();
      parent = { slot, id: await leader.produce(slot, parent, whole ?? batchesOfInput(), limit) };
      say("produced", { id: hex(parent.id), ms: performance.now() - began });
    }
  },
};

await jobs[job.do]?.().catch((error) => {
  if (!(error instanceof KeelwayError)) throw error;
  say("error", { reason: error.reason, why: error.message });
});
