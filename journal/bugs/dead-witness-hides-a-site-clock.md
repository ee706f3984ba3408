# One dead node disabled the clock correction of a starting site

**Found by** a tester (a model) of the median clock. East restarted with a clock that was 40 days behind while one node of west was down: 6 and 27 of 77 runs were deleted within 20 s. With a clock that was two hours ahead, 13 to 30 of 30 runs timed out at once.

**Cause.** A node asked one node of each other site. If that was the dead one, it had one remote reading, and a peer of its own site, with the same wrong clock, broke the tie. That one answer also released the partition leaders, and the next comparison was 5 s later.

**Fix.** Until it has a majority, a node asks three nodes of each other site, takes each site's first answer, and repeats every 250 ms. It has a majority when every site has answered, or when those that did agree with its clock.

**Cost.** Four more calls at a start. If a whole site is down and the other two clocks disagree, the leaders wait the 2 s of the timeout. No majority exists then, which stays a known issue.

**Test.** `WrongClockRetentionTest.deadNodeOfAnotherSiteDoesNotHideItsClock`; two of its three cases failed. The earlier cases had no dead node, and the simulator's random runs have no clock that is wrong at a start.
