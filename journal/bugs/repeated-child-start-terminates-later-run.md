# A repeated child start could terminate a later run

**Found by:** An independent tester (a model), from the code.

**Cause:** A parent saw its child start before that start was confirmed. If the start rolled back, the message was delivered again, and with
`TERMINATE_IF_RUNNING` it ended a run that a client had started after the parent's event.

**Fix:** The parent gets the reply to such a start only once it is confirmed, as for [a cancellation](h-6-cancel-reaches-later-chain.md). A repetition is then a
first delivery as far as the parent knows.

**Test:** `UnconfirmedMessageScenarioTest.parentLearnsOfATerminatingChildStartOnlyOnceThatCannotRollBack`. The same tester suspected that signals which differ only in
their headers share an ID. They do, but a lost signal is no longer sent: `signalOfTheWinnerIsNotTakenForALostOneWithAnotherHeader` passed without a change.

**Cost:** A second round trip for the reply.
