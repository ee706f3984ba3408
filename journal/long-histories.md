# Long histories

## Problem

The user's shipments reach 2,400 events, and its rebuilds 40,000. Above 1,024 events, a workflow left the disk cache altogether. [large-store.md](large-store.md#long-histories) saw the throughput fall to a third there,
at 24 device reads per step. A burst of large histories, and three other runs, had never finished.

## The cliff

| Cause | Change |
| --- | --- |
| Each replay scanned the store: blocks with their rows and checksum rows, or the whole extent for each page. Each wake-up read the head from RocksDB | Full pages are in the disk cache, and the workflow's slot has the last page (a3156023) |
| Each page after the first waited up to 40 ms for the background pacer | A cached page does not. A read of the store still does |
| Each page was read twice | [A token estimates its page](#every-large-page-was-read-twice) (90991ad6) |

| Option | Outcome |
| --- | --- |
| Raise the limit of a slot | Rejected: a step whose worker has the run cached would read and checksum the whole history |
| Make the scan cheaper, without a cache | Rejected. In a profile with everything in memory, a read of 2,400 events took only 1.3 ms, a quarter of it for the extent. The cost is the lookups of a store that is not in memory |
| Cache only full pages | Rejected: each replay would still scan the store for its last page |
| Pages of 256 events | Not built. A cached step would read a quarter of the bytes, but histories of 256 to 1,024 events would lose their single read |
| **Full pages in slots of their own, and the last page with the head** | Chosen. A page names the transition of its last event, so it needs no invalidation |

`LongHistoryBenchmark` has one node and one partition. Every step loads its workflow, and the table files are evicted from the page cache every second. A worker that has not cached the run reads the history, as the Java SDK does.

```sh
./mvnw -Dquick -pl system-tests -am test -Dtest=LongHistoryBenchmark [-Dhistory.release=DIR]
```

0f843d5b against 90991ad6, alternating, on three cores of a busy machine that also ran the client. Each figure is the median of a run's three rounds. The CPU omits the JIT compiler and compactions.
The new build also has other work on the cost of a step, so compare each length with 150 events of the same build.

| Worker | Events | Old CPU, µs | New CPU, µs | Old median, ms | New median, ms | KB read: old; new |
| --- | --- | --- | --- | --- | --- | --- |
| Cached | 150 | 1,462; 1,345; 1,239 | 1,297; 1,114; 1,023 | 10; 8; 7 | 7; 6; 5 | 21; 19 |
| Cached | 1,000 | 1,557; 1,603; 1,343 | 1,515; 1,269; 1,235 | 9; 10; 7 | 8; 6; 6 | 135; 116 |
| Cached | 1,100 | 1,328; 1,282; 1,450 | 1,298; 1,029; 914 | 8; 8; 8 | 8; 5; 5 | 0; 8 |
| Cached | 2,400 | 1,539; 1,177; 1,348 | 1,341; 961; 825 | 10; 7; 7 | 8; 5; 4 | 0; 49 |
| Cached | 40,000 | 1,454; 1,914; 1,859 | 1,590; 1,123; 1,203 | 11; 10; 11 | 12; 6; 6 | 0; 9 |
| Not cached | 150 | 1,663; 1,739; 1,703 | 1,777; 1,284; 1,248 | 11; 11; 10 | 11; 6; 6 | 21; 20 |
| Not cached | 1,000 | 2,018; 2,235; 2,564 | 2,431; 1,860; 2,003 | 13; 15; 16 | 15; 9; 8 | 136; 126 |
| Not cached | 1,100 | 3,526; 3,736; 3,253 | 2,634; 1,840; 1,835 | 18; 19; 17 | 16; 10; 10 | 270; 299 |
| Not cached | 2,400 | 7,927; 8,079; 8,510 | 3,693; 2,698; 2,181 | 54; 40; 39 | 22; 15; 10 | 698; 479 |
| Not cached | 40,000 | 87,553; 92,492; 102,665 | 24,913; 23,003; 16,564 | 698; 638; 609 | 184; 122; 96 | 12,966; 5,842 |

- **A cached step of 2,400 events costs 0.8 to 1.0 times one of 150. The old build met that target too**, at 0.9 to 1.1. Its heads fitted RocksDB's block cache here, which those of a large store do not.
  The new build instead reads the last page at each wake-up, which is 70 KB on average.
- A replay adds 0.4 to 1.0 µs per event at 2,400 and 40,000 events, where it added 2.2 to 3.0.
- The cache by itself, in one run of an earlier form of the benchmark, took 2,400 events from 5,068 to 2,629 µs, and 40,000 from 72,375 to 22,466. The estimate then halved the bytes read. Its gain in CPU is within the noise.
- **Not measured:** a store far above the memory, several nodes, and the first replays after a change of leader, which read the store as before. Pages compete with workflows for `disk-cache-size`, in the order of their arrival.
- A last page above 512 KiB still keeps its workflow out of the cache.

### Every large page was read twice

The benchmark read 11.4 MB for a history of 5.7. A leader answers a read above 128 KiB with its size, and the calling node [repeats it](call-memory.md#responses) with a reservation. A full page has about 140 KB.
A token now carries an estimate from the previous page, and the node reserves that first. The first page has no token, and is still read twice. A larger limit would weaken the bound on memory.

### Wrong guesses

- **The first benchmark was cold.** A workflow that returns soon counts as busy and stays in memory, so two thirds of those with 2,400 events were never loaded. It now evicts them, and checks the loads.
- **A page from any token can be cached.** A client can send a position in an earlier run, whose events have the same IDs. Only a position inside the run fills the cache.

## A burst of large histories

One node on three cores, 8 partitions, 128 clients, and 1,000 workflows of 50 random signals of 20 KB, without a worker. The last three columns include 15 s after the burst, or 10 in the first new run, which also had a profiler.
The order alternated, except that the third runs of the new build and of the one without packing came later.

| Build | Seconds | CPU, s | GB written | Store and pages, GB |
| --- | --- | --- | --- | --- |
| 0f843d5b | 42; 50; 34 | 92; 97; 98 | 14.3; 13.4; 14.0 | 4.6; 4.7; 5.4 |
| A backlog in one packing (7ad72079) | 26; 23; 20 | 43; 45; 40 | 7.0; 7.1; 7.0 | 1.9; 1.5; 2.0 |
| The same without packing | 22; 19; 18 | 34; 34; 31 | 5.0; 5.1; 4.8 | 1.2; 1.0; 1.7 |
| 0f843d5b, 10,000 workflows of 5 signals | 20 | 35 | 4.3 | 1.3 |

[The cause](bugs/k31-burst-of-large-histories.md) was the suspected one. Packing still writes the data twice more, to the log and to the pages. Three nodes with 300 workflows took 21 s before and 17 after, in one run each.

No run hung. With 1,500 workflows, the old build held 18 to 35 MB/s to the end, at which 6.5 GB take about the 300 s of that run's timeout. The size of 6.5 GB was not repeated.

| Other run without a report | Explanation |
| --- | --- |
| The node replacement with 10 GB of pages | It wrote its data as this burst |
| 4,000 workflows of 1,500 events without packing | Not repeated. Their creation is 600,000 steps, which take 8 minutes at that run's 1,250 steps/s |
| `time-queries` with a million workflows | Not repeated. 100,000 took 39 s on three cores, 26 of them for the starts, so a million are near the timeout |
