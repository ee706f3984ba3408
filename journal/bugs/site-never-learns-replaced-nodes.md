# A returning site never learned of another site's new nodes

- **Found by** an independent tester (a model), record of requests.
- **Symptom.** All nodes of east were replaced while west was down. West then stayed "catching up" for ever, although central knew the new nodes.
- **Cause.** `RemoteSitePoller` asked only a site's own known nodes for its members.
- **Fix.** After three unanswered polls of a site, it also adds the members that other sites know for it. It changes no member that it knows, because a third site's knowledge can be older.
- **Remains.** With only two sites, the configuration must list a current node.
- **Test.** `RemoteSiteReplacementTest`.
