# Why some losses and waits remain

A review (by a model) listed the places where the manual narrows the brief's promises. Each follows from two requirements of the brief: replication is
asynchronous, and a site that cannot confirm that it is active refuses writes. A site cannot tell a dead peer from a cut link.

| Limit | Why no fix exists | What is done instead |
| --- | --- | --- |
| What only a lost site stored is lost | An asynchronous write is acknowledged while it has one copy. Nothing can read a destroyed disk | The window is reported. Multi-site durability waits for a second copy |
| A wiped site shows a stranded tail again only from a site that has it | It has no copy, and no memory of what it showed, so it cannot even record a rollback | It refuses reads, and is no failover target while a complete site has a lease |
| Retiring a site, or `declare-lost`, can lose confirmed history | That needs the loss of both sites that stored it. The alternative is to wait for ever, which is the default | Only an operator can end the wait. The glossary names both commands |
| After `declare-lost`, two sites can write | The last site sees the same whether the others are dead or cut off. Any rule that lets it write alone lets it write in both cases | The declaration's version wins, and the other branch's signals are re-injected |
| After `declare-lost`, writes have one copy and namespaces cannot change | No second site exists to confirm. A change without the global group would fork the directory if the others run | Both resume with a second site |
| A declaration omits a site that is joining, leaving or catching up from empty disks | Its copy can lack any part of the history, not only a recent window, or its removal can have completed | It refuses instead of serving a partial namespace |
| Two sites down stop writes, and two sites survive no loss | If one site of two could write alone, both could during a cut | `declare-lost` |
| The active site fails while a standby is catching up | If the third site lags, the failed site can have the only copy of what the standby confirmed before it lost its disks | The third site takes over whenever it can prove otherwise, and `describe` names the awaited site |
| A namespace of one site has no failover, and is lost with its disks | Its owner chose one copy | Backups, or adding a site |
| Creating or changing a namespace needs the global leader | Two sites that changed the directory without a common majority could activate the same namespace | A failover is relayed through a third site. Other changes are not, which is a gap and not a necessity |
| A namespace at a 0.1.0 site has that release's bugs | Released code cannot be changed | See [K14](bugs/k14-failover-during-upgrade.md) |
| A deployment of one site stops for its upgrade | Raft entries are row writes of one format, so a site runs one release. This is a [design choice](format-upgrade.md), not a necessity | Replicated namespaces move first |
