# 12404: twenty consumers never catch up once they are behind

Status: open

Found by a model testing nodes at their limits.

**Trigger.** A member with four cores has 20 consumers at full load, which are on time. The node pauses once, for 3 s.

**How it shows.** The node logs on time again, but its consumers fall further behind until the load stops: by 15 to 38 blocks after 30 s. With 17 they caught up. On a second try, 20 fell behind with no pause.

**Cause,** by reading. Live readers share the log's cache. Past it, each reads and checks the same bytes again (`log/src/reader.rs`), so being behind costs more than the node has to spare.

**A fix to try.** Let readers that are behind share one read of each block. Or serve first those that are nearest to the cache.

**Test.** None. It takes about 12 quiet cores for a minute, and a number of consumers that is just within what those cores can feed.
