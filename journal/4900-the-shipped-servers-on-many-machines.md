# 4900. The shipped servers on many machines

## The questions

One machine of 32 cores holds about 3,000 packed apps at 500 kbit/s with room to spare, and its packets never leave it.

1. Do the gateways, the tunnels and `merge` work when each server has a machine to itself? Six machines answer that.
2. Do the shipped origin, standby and tracker hold a crowd that no one machine can play?
