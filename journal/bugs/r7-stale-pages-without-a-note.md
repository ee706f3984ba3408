# R7: pages of an isolated or lagging site had no note

- **Found by** an independent tester (a model), console.
- **Symptom.** Namespaces showed an old active site, and a history "workflow not found", without a note. Workflows had none for the first 10 s.
- **Cause.** The notes came only from the answering site's own report of gaps, which starts some seconds after a link fails. A page that failed dropped its notes. Namespaces checked only the selected namespace.
- **Fix.** A page of workflows carries a note until the site has confirmed that it is active, and its error carries the same note. Namespaces asks every site, and marks each record that its active site and a majority of its sites do not confirm.
- **Tests.** `console.test.js`, run by `ConsoleIT`: "marks a standby's list and its missing workflow…" and "marks the active site as unconfirmed…". Both replace one response in the browser, and cut no real link.
- **Cost.** A standby's pages of workflows always have a note.
