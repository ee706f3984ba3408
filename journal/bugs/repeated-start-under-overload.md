# A repeated start can wait for minutes under overload

- **Found by** the developers' [load tests](h8-h17-u1-unexplained-loads.md#tests) (models).
- **Symptom.** While a site gets more starts than it can run, a client that repeats a refused start can be refused for minutes.
- **Cause.** Each attempt has the same chance, however long its client has waited.
- **Test.** `AdmissionControllerTest.repeatedStartsAreAdmittedWithinAMinuteOfOverload` is expected to fail.
- **Tried, and reverted.** A node remembered the last 10,000 refused workflow IDs of a namespace. For a second after it had refused a repeat, it gave its guaranteed starts only to repeats.
  That passes the test, in which few clients repeat. But every SDK repeats, so the repeats then compete only with each other.

The controller alone, with a manual clock, was offered 16 starts per second for 10 minutes, and admitted 5. Of each 16 clients, 15 repeated every second. Each row has three seeds.

| Rule | Of 9,000 repeating clients, admitted within a minute | Longest wait of an admitted start, s |
| --- | --- | --- |
| The same chance | 1,224; 1,226; 1,233 | 597; 562; 572 |
| Repeats first | 1,229; 1,195; 1,200 | 551; 569; 549 |

No order of admission bounds the wait while repeating clients arrive faster than starts are admitted.
