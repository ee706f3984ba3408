# The founding node dropped its configured peer addresses

- **Found by** an independent tester (a model), with `cut_is_bypassed.py`.
- **Symptom.** In a new cluster with `--relay-node-links`, east-1 connected directly to its peers about 4.5 s after `cluster cut` or `isolate`. A deployment with proxies between a site's nodes would have lost that route until a restart.
- **Cause.** `site init` copied the founding node's configured addresses into the site state. Each peer then registered its own address, which the [fix for reused node names](reused-node-name-is-unreachable.md) took for a move. Release 0.4.0 does not have the bug.
- **Fix.** Nodes pass on only the address that a node has configured for itself. `site init` takes it from each founder's answer. A node without a site state, which knows only its configured addresses, sends none with a leader hint.
- **Cost.** None: no further call or field.
- **Tests.** `SiteInitTest.foundsTheSiteWithTheAddressThatEachNodeRegisters` and `ClusterViewTest`.
- **Why the random checks missed it.** The simulator's network has no addresses. `check --scenario node-faults` and `slow-node` do not verify that a network fault holds, so their earlier faults on a site's first node could end early.
