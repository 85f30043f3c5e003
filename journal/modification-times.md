# Modification times

The writer stamped each object. After a writer whose clock was 20 minutes fast, `If-Modified-Since` got 304 for the
replacement. Two versions within one second had the same fault with perfect clocks.

| Option | Verdict |
| --- | --- |
| 304 only for an exactly equal date | Two versions in one second still collide, and the time still decreases. |
| Never 304 by date | Right, but S3 clients and caches expect it. |
| The primary looks up the previous version | An index lookup for every put, and a delete forgets the time. |
| Move a second version to the next second | A key that is replaced often runs into the future. |
| The log carries the group's latest time, and the primary marks a version whose second may be shared (built) | 10 bytes in each log entry, and a set of the current second's key hashes. |

The time is the earlier of the writer's and the primary's. With the primary's alone, one node whose clock is years
ahead would put every later object of its groups into the future, for good.

The log does not know the times that 0.2.0's primaries stored. For those, the gateway ignores a date in its own
future, which covers a fast writer until that date has passed.
