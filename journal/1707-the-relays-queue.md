# 1707. The guide's relay dropped bursts

Found by the outside check of 0.5.0, ingest 7. Four pauses of an encoder cost both recordings 156 to 245 pictures.

**Cause.** ffmpeg's queue holds 60 packets, and drops on overflow.

**Fix.** The guide sets `queue_size=10000`, by arithmetic about two minutes.

**Test.** `guides_relay_loses_a_burst.py`.

**Cost.** What queues while a connection times out may follow the reconnection, with a delay that no timestamp shows. That was not measured.
