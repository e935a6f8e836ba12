# Listing a backlog once

## The problem

With sixteen seats, a node that missed 30 s lacks about 7,000 blocks. Lists of those blocks starved their transfer in three ways: [12401](bugs/12401-a-poll-outgrows-a-narrow-link.md), [12402](bugs/12402-surveys-starve-transfers.md) and [10306](bugs/10306-a-site-catches-up-slowly.md).
