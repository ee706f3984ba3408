# A workflow's signal failed, and was then applied (partly fixed)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A signal's delivery and reply were stranded, and its target closed at the new site. The sender got a failure. The stranded delivery then reopened the target or became a late signal.
- **Cause:** A sender waited for a tail only if the new site had not written to the target, but a delivery is re-injected regardless.
- **Fix:** A signal carries the failover version of its enqueueing. One from before the failover gets the existing wait of 60 s while the lag window is open or the target has pending inputs.
- **Test:** `StrandedDeliveryTest.senderWaitsForTheStrandedDelivery`
- **Cost:** Such a signal to a closed workflow fails up to 60 s later.
- **Remains:** The old site returns after that wait (`senderOfALateSignalGetsNoFailureDuringALongOutage`, an expected failure). Without the limit, the sender would stall while that site is down.
