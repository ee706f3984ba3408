# One count blocked the lists of all namespaces

- **Found by** an independent tester (a model), guards.
- **Symptom.** A count with `NOT IN` and 5,000 values held the scan pool for over 60 s, with a deadline of 5 s. Long chains of operators got `INTERNAL`.
- **Cause.** Each comparison parsed the attribute's JSON again, and a slice had 1,000 rows whatever they cost. The SQL parser recurses per operator.
- **Fix.** `RunMatcher` decodes and sorts an attribute once per run. Large filters and large runs shorten a slice, and the deadline is
  checked between slices as before. A sort by close time no longer holds large memos. A stack overflow of the parser is `INVALID_ARGUMENT`.
- **Tests.** `IndexScanTest.sliceOfALargeFilterReadsFewRuns` and `longChainOfOperatorsIsAnInvalidQuery`.
