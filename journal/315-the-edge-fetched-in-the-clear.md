# 315. The edge fetched in the clear

**How it showed.** Someone read one request from nginx to the origin. With the object's name they fetched 5 MB of a paid stream in 20 s, with no ticket.
With the edge's key they took its place in the origin's order, and the edge's viewers played 12 to 14%. The origin had a certificate.

**The cause.** Every `proxy_pass` in the file that the origin writes was `http://`.

**The fix.** nginx fetches by HTTPS, and verifies the origin. The origin's public certificate would not do for that: many origins have none, or one that nginx cannot verify,
and a standby has another name. So an origin with an edge has a second certificate, which follows from the stream's key. It shows that only to whoever asks for `origin.swarmcast.invalid`,
and writes its authority to `edge-trust.pem`. A standby has the same one, and it is never renewed. [A reverse proxy shows it too](324-the-edge-behind-a-proxy.md).

The edge's key is derived differently, since the old one may have been overheard. The origin still accepts the key by plain HTTP: refusing it there would
protect nothing, because whoever has overheard it can use HTTPS too.

**What it costs.**

- There is a second file to copy to the edge. Without it nginx does not start, and says why.
- Each of the edge's connections begins with a TLS handshake, which comes out of the cap.
- After an upgrade, an edge with the old file or key is served like any viewer until it has the new one. The new file does not work with an origin or standby of 0.3.

**Test.** `an_edge_tells_its_key_to_the_origin_and_to_nobody_on_the_way_or_in_its_place`, in `processes`, with a real nginx.
