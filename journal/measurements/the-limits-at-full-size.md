# The limits at full size

2027-01-10 · current

## The question

On a few cores, a lost rack, an overload and a lost server no longer cost a live session. Does that hold at the brief's size, when they come together?
One machine cannot say: the main job alone fills it, and its listeners would starve its servers.

The smallest cluster that answers it is [the main job's](where-the-time-goes-on-separate-machines.md), and four machines more. Three hold the rack and its 5,000 recursive listeners, and one holds only stock clients.
