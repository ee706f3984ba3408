# The simulated operator repeated a refused failover (seed 4206911)

- **Found by** the simulator, at d31ec17b.
- **Symptom.** Without automatic failover, the probe of `PartialOutage` did not complete in 90 s.
- **Cause.** The check always asked for the first survivor. That site had restarted and could lack a tail, so the server refused, and named the other survivor as complete. The server was right.
- **Change.** The check takes the site that the refusal names. Its timeout and its assertions are unchanged.
  A reviewer (a model) found it slightly weaker, because a wrong refusal would pass. It now accepts only the refusal of a restarted site, but still takes the server's word for that.
- **Test.** The seed passes on d31ec17b with this change.
