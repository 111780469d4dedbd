# 1191. Two requests a second

An object held four generations, so requests grew with the bitrate. Now it spans 4 to 64: the fewest that keep a viewer to two
requests a second. The span is in the object's name, and each span has its own keys. nginx counts a wide object as several
requests, so its ceiling on bytes still holds. The forecast prices requests at 1 for a million by default.

`league` at a quarter of its size (simulated, seed 1) went from 88,606 requests to 29,157.
