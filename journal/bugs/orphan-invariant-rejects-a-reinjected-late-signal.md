# The simulator rejected a late signal that two rollbacks had passed on

**Found by** seed 5016102 of `anabranch simulate`, on commit f703b41a.

**Symptom.** `OrphanSignalInvariant` reported a signal that was taken back from an orphan that had never received it.

**Cause.** A defect of the check. A branch delivered the signal, terminated the orphan and recorded the signal as late. That branch then lost, and the winner copied the record. The copy must name the orphan, so that a replacement gets the signal.

**Fix.** The invariant accepts an exact copy of an earlier losing branch's receipt, if no chain of the winning branch has the signal.

**Test.** The seed fails on f703b41a and passes with only this change. It is in `regression-seeds.csv`.

**Tightened** after a review (a model). The exemption accepted a copy that was not late, any number of copies, and the copy of a record that was itself invalid.
A copy must now be late and the branch's first record of the signal, and the copied record is checked on its own branch. `OrphanSignalInvariantTest` has each case.
