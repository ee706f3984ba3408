# An update-with-start terminated a run that had completed its update, and ran it again

- **Found by:** an independent tester (a model), clients, in a comparison with Temporal
- **Cause:** With `TERMINATE_EXISTING`, the run's update IDs were compared only if the start had the same request ID.
- **Fix:** A completed update with that ID is returned under every conflict policy. Temporal's development server does the same.
- **Test:** `RepeatedUpdateTest.terminatingUpdateWithStartReturnsTheResultOfACompletedUpdate`
