# Six pages of the console misled

**Found by** a tester (a model) of 0.4.0, in Chromium.

| What showed | Cause | Fix |
| --- | --- | --- |
| A drained site lost its mark once it was stopped | The mark came from that site's own answer | It comes from the site with the newest record |
| A healthy standby showed events "not yet at" the site that wrote them | A standby learns its peers' positions only every 2 s | They are shown once they are 6 s old, or the peer is unreachable |
| The failover dialog showed a green "Nothing rolls back" for a target that is drained, or that the active site cannot reach | It checked only the target's own status | It names the reason, and disables the button |
| A search for a prefix said "Nothing has rolled back" | The search matches whole IDs | The text says so. The page also reads on while a page is empty and has a successor, which gave the same wrong text |
| A refresh erased the search box | It replaced the input | The focused input keeps its text and selection |
| An unknown namespace in the URL showed another one in the selector | The selector lacked that option | Every selector includes its value |

**Tests:** four cases of `console.test.js`, which `ConsoleIT` runs. They inject the drain mark and the lags into the responses. The earlier cases covered only what the pages were designed to show. **Cost:** none.
