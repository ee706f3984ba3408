# `workflow pause --query` never ended while workflows started faster than it paused them

- **Found by:** a review (a model) of the change that made it page from the oldest run. It was not run on real processes.
- **Showed as:** each new matching workflow joined the end of the list. A pause waits for a second site, so 64 concurrent calls reach a few hundred per second, which is about the rate of starts.
- **Cause:** the list had no upper bound, because a run that continues as new has its successor at the end.
- **Fix:** the command first reads the newest start time that matches. It pauses a later run only if the first run of its chain had started by then. Each chain is paused once, and listing needs no second site.
- **Options:** a bound in the query would lose the successors again. Listing everything first would delay the first pause by the whole list, and keep 30 million IDs.
- **Test:** `PauseCommandTest.pausesSuccessorsButNoWorkflowThatStartsMeanwhile`.
- **Cost:** one description for each run that continues a chain during the command. New workflows need a repetition of the command.
- **Why the simulator missed it:** it does not run the CLI.
