# A reset parent is told that its completed child was terminated

- **Found by:** a tester (a model), as control-9.
- **Showed as:** the child had been reset and had completed, and another chain had taken its workflow ID.
- **Cause:** the lookup followed the child's successors from its first run, and stopped at the run that the reset had terminated.
- **Fix:** it starts from the chain's last reset, which the request table names.
- **Remainder:** another tester (a model) got the same answer by deleting the child's last run. The lookup now ignores earlier runs of a chain whose deleted run is the current one.
- **Test:** `ResetChildResultTest`.
- **Cost:** one more read when the start of a closed child is repeated.
- **Why the simulator missed it:** no invariant compares a parent's result with its child's last run.
