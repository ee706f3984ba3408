# The retry of a start ran the workflow again after a reset

- **Found by** an independent tester (a model), clients.
- **Symptom.** A run was reset, and the new run closed. The start, sent again with its request ID, began another run.
- **Cause.** A reset replaced the request ID of the chain's origin with its own.
- **Fix.** The origin also keeps the request ID of the first run. Earlier releases ignore the field.
- **Remains.** A chain that an earlier release has reset has lost the ID.
- **Test.** `RepeatedUpdateTest.retryOfAStartAfterAResetStartsNoRun`.
