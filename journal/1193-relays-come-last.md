# 1193. Relays come last

A relay was kept about as busy as viewers, though its bytes are paid for. Now a lane from a relay costs more than any thin booking
from a viewer. With 80 apps that have upload to spare and two relays, the simulated offload is at least 0.65.

Two tests with relays now fail, and this change is the suspect. See [1190](1190-the-edge-sends-the-rest.md).
