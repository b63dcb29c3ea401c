# A combined node ran out of direct memory

2027-01-10 · current

**How it showed.** A model, testing the limits, ran `combined` with `store.memory=400m` and a heap of 3 GB. When 600 clients each sent 1 MB slowly, the process ended with `Cannot reserve 524288 bytes of direct buffer memory`, in two runs of two. As two processes it closed 51 connections and served on.

**Cause.** The launcher limited direct memory to the store's memory. But a server keeps unfinished frames and large replies there, up to three eighths of its own heap.

**Fix.** The limit is the store's memory plus the server's heap, which is what the two have as separate processes.

**Cost.** Under such a flood those buffers come on top of the node's 80% of the machine, as they do for a server alone.

**Test.** `NodeMemoryTest.bothRolesShareWhatAStoreNodeAloneWouldHave`.
