# 506: an import late in an epoch replaces the next epoch's stakes

Status: fixed

**Found by** a model trying other projects' public bug reports on 0.6.0.

**How it showed.** On a chain that began with short epochs, the next epoch was imported, and then this one again from 50,000 slots before its end. The next epoch's stakes were gone.

## Cause

An import replaces later ones of its own epoch ([182](182-import-keeps-a-mistaken-change.md)), and found the epoch by dividing by 432,000. By the source of Solana's `EpochSchedule`, a warm-up doubles
epochs from 32 slots, and the first of full length starts at 2^19 - 32 = 524,256, the figure that Agave's own tests use. The length is a setting of the genesis too, so any chain with shorter epochs had the same fault.

## Fix

The import replaces a later one only if it knows the epochs: from `--epochs`, or because its slot or an earlier import's is the start of one of Solana's usual epochs, with or without a warm-up.
Otherwise it keeps the later import and says so. The length also decides how old a rotation the stakes may not know of, and how many slots of old stakes are kept.

Requiring `--epochs` would break scripts that follow 0.6.0's manual. The schedule files know the boundaries, but the import is not given them.

## What is left

Without `--epochs`, a chain with short epochs is taken for Solana's if an import falls on one of Solana's boundaries by chance, and the list does not yet name three imports at equal steps. The import names what it replaces.

## Tests

`an_import_leaves_the_next_epochs_stakes_wherever_epochs_begin` and `a_slot_that_was_too_high_is_corrected_wherever_epochs_begin` failed before the fix. The script `epochs_after_warmup` passes.

## Cost

Correcting one slot in mid-epoch by another needs `--epochs` if the list has no import at an epoch's start.
