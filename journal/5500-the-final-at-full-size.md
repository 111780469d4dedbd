# 5500. The final at full size, and where its time goes

## The questions

One machine of 32 cores holds a few thousand packed apps, and its packets never leave it.

1. With one socket for each pack, does a machine of eight cores hold 1,600 apps, tunnels included? Seven machines answer that.
2. Do several trackers' swarms hold, with bundles that are spread over many machines? About 40,000 apps answer that.
3. Do the shipped servers and the swarm hold the brief's 400,000, and where does the time go?
