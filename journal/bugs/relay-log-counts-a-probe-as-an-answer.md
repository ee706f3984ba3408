# The simulator took a request to repeat a call for an acknowledgement

**Found by** seeds 5001175 and 5012968 of `anabranch simulate`, on commit f703b41a.

**Symptom.** `SingleActiveSiteInvariant` reported that the old site had acknowledged a relayed signal after the new site's first commit.

**Cause.** A defect of the check. The old site replied with a `refusal_id` and no response, which asks the relaying node to repeat the call. The new site then served it. `RelayLog` counted every reply as an answer.

**Fix.** `RelayLog` counts only a reply that carries a response. `WinningBranchDispatchInvariant` accepts fewer sites as a result.

**Test.** Both seeds fail on f703b41a and pass with only this change. They are in `regression-seeds.csv`.
