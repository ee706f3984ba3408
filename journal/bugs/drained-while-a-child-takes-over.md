# A version read `drained` while it passed from a parent to a child

- **Found by:** a tester (a model), in 34 of 1,233 descriptions over a lossy link. No failover is needed.
- **Showed as:** each pinned workflow started an abandoned child and completed. The version read `drained`, on which the manual stops its workers.
- **Causes:** each partition was read once, the child's before its start and the parent's after its close. And a parent that does not wait for the start leaves no open run
  while its message waits, which under replication lag has no bound. The second cause was found while fixing the first.
- **Fix:** if the first round finds no run, a second one follows. Each leader returns its session and a count of the changes to each version's open runs. Equal counts show that no run was open
  when the first round ended. A leader also reads the child starts in its outbox.
- **Options:** two rounds without counts fail if the version passes on twice. Counting a run as open for some seconds after its close needs a bound on the duration of the round.
  An index row for each pending start would be a new format, and a leader of the earlier release would never delete it.
- **Tests:** `DrainageTest` has a case for each cause.
- **Cost:** a second call per partition for a drained version. A version reads `draining` while a partition has undelivered messages of over 256 workflows. Leaders of release 0.4.0 report no counts and no child starts.
- **Why the simulator missed it:** its workflows abandon no children, and no invariant reads the drainage.
