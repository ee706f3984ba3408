# A move of the archive restored a run that `archive remove` had erased

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The operator copied the archive, erased a workflow, set the new URL, and copied the remaining objects without overwriting any, as the manual said. A history read then returned the run with its input.
- **Cause.** The manual's procedure treated batches as immutable, but a removal rewrites them.
- **Fix.** Only [the procedure](../../docs/archive.md#move-it) changed. It suspends removals, and overwrites the changed objects before the change of URL. Sibling: a lost batch must be restored in its latest version.
- **Limit.** The server does not detect an outdated batch. An operator who omits step 3 still restores the run.
- **Considered, not built.** Applying `removedRunIds` at the new URL. An announcement has neither a workflow ID nor batch numbers, and the partitions have read it before the move, so this needs a read of every manifest, or a new stored record of removals. Hiding the run from reads would leave its bytes in the store and in the feed.
- **Wrong guess.** That repeating the removal after the move is enough. An index block that is written after a removal lacks the erased runs. In the simulator, with 18 later runs in separate batches, the repeated command succeeded and left the run in the feed.
- **Test.** `ArchiveMoveTest.runThatWasErasedDuringTheFirstCopyStaysErased` follows the procedure, and fails without step 3. The tester's script passes with `rsync -r --checksum` as step 3, and still fails without it.
- **Cost.** A move compares the content of all objects, and no removal can run meanwhile. **Why the simulator missed it.** Its random runs never change the URL.
