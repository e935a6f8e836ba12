# 13390: a conflict that the switch to Alpenglow could explain may never be reported

Status: open

The fix of 12202 brought it, knowingly.

**How it shows.** Under Solana's rules, a conflict between what may be a Tower block and one with a header is held back until later blocks show which protocol the chain is under. It is never reported if the chain halts or the node restarts within those eight slots, or if its slot is within 64 of the chain's last Tower block. No block is replaced unless the chain descends from the other version.

**Why it is open.** Until the chain goes on, the node can't tell the lie from the switch, and must accuse no honest leader. Keeping the proof over a restart needs a new record in the log.

**Test.** `halted_tower_chain_hides_conflict.py`.
