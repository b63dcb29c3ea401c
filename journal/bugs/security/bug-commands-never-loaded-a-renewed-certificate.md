# The archiver and the standby never loaded a renewed certificate

2027-01-10 · current

**How it showed.** A model, testing clients and tools, renewed the cluster's certificate by the guide. Once the old one had expired and a store node restarted, neither command could connect again, and neither ended.
The archive's backlog filled, and 70 of 150 creates were refused. A standby that was then promoted lacked all 150.

**Cause.** Only a node's main loop looked at the files again. Commands read them once, on the assumption that they end soon.

**Fix.** Every command's network between nodes looks at them each second, on a loop of its own. So `import --follow`, `roll` and `top` follow a renewal too.

**Cost.** One more thread in a command that has TLS.

**Test.** `CertificateWatcherTest.aCommandThatRunsOnTakesUpARenewal`.
