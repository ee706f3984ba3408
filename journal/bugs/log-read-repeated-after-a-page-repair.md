# A read of the origin log failed when it was repeated after a page repair

- **Found by** the simulator (seed 211, with unreadable pages). Release 0.4.0 has the same code.
- **Symptom.** A peer's fetch failed with "the snapshot is closed".
- **Cause.** A query that meets a corrupt page runs again after the repair. `OriginLog.readSegment` created its `SegmentReader` outside the query, so the second run had the first one's
  closed snapshot. It also had the entries read so far, which it could have returned twice.
- **Fix.** Each run creates its own reader.
- **Test.** Seed 211 of `RandomSimulationTest` failed without the fix, and passed with it on the same commit. No scripted test shows it.
