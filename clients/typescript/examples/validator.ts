/** A toy validator that builds on the longest chain: `validator DATA_DIR KEY_FILE ROOT_FILE`. */

import { hash } from "node:crypto";
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { Blocks, Client, Leader } from "keelway";

const FINAL_DEPTH = 32; // The toy has no votes, so a block is final once this many are built on it.
const [dataDir, keyFile, rootFile] = process.argv.slice(2);
if (!dataDir || !keyFile || !rootFile) throw new Error("give DATA_DIR KEY_FILE ROOT_FILE");
const client = new Client(dataDir);
const leader = Leader.open(client, keyFile);
const genesis = { slot: -1, id: "00".repeat(32), parent: "", height: 0, state: "" };
type Bank = typeof genesis; // The state after a block.
let root: Bank = existsSync(rootFile) ? JSON.parse(readFileSync(rootFile, "utf8")) : genesis;
let head = root;
const banks = new Map([[root.id, root]]);

async function lead(): Promise<never> {
  for (;;) {
    const { slot, newest } = await leader.nextTurn();
    if (head.slot >= slot || (newest && head === genesis)) continue; // No block to build on yet.
    const parent = { slot: BigInt(head.slot), id: Buffer.from(head.id, "hex") };
    const data = Buffer.from(`the transactions of slot ${slot}`);
    await leader
      .produce(slot, head === genesis ? undefined : parent, data)
      .catch((error) => console.error(`slot ${slot} is lost: ${error.message}`));
  }
}

void lead();
const blocks = new Blocks(client, BigInt(root.slot + 1));
for await (const block of blocks) {
  const before = banks.get(block.parentId.toString("hex"));
  if (!before) continue; // It is on a fork that the root has left.
  const state = hash("sha256", Buffer.concat([Buffer.from(before.state), block.data]));
  const [slot, id] = [Number(block.slot), block.id.toString("hex")];
  const bank = { slot, id, parent: before.id, height: before.height + 1, state };
  banks.set(id, bank);
  console.log(`slot ${slot} height ${bank.height} state ${state}`);
  if (bank.height > head.height || (bank.height === head.height && slot > head.slot)) {
    head = root = bank;
    for (let depth = 0; depth < FINAL_DEPTH; depth++) root = banks.get(root.parent) ?? root;
  }
  if (root.height > 0) {
    writeFileSync(`${rootFile}.new`, JSON.stringify(root), { flush: true });
    renameSync(`${rootFile}.new`, rootFile);
    for (const old of banks.values()) if (old.slot < root.slot) banks.delete(old.id);
    blocks.forgetBelow(BigInt(root.slot + 1));
    await client.setRoot(BigInt(root.slot)).catch(() => {}); // If the node is away, the next does.
  }
}
