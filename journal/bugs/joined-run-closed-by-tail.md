# A start with `USE_EXISTING` joined a run that the tail then closed

**Found by:** An independent tester (a model), from the code.

**Cause:** The start wrote nothing, so a stranded close still extended the history. The client was given a run that had closed before its request.

**Fix:** In an open lag window such a start claims the version, as a refused start does.

**Test:** `LagWindowRefusalTest.runThatAStartHasJoinedIsNotClosedByTheTail`.

**Cost:** The workflow's stranded events roll back.
