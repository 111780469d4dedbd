# What a cache can hold

## The problem

Any HTTP cache should work as an edge, with no module and no trust. A cache keeps whole, unchanging files under a name. Our unit is a
generation of about 130 ms, of which a viewer may want a few blocks, or all and the next as soon as it exists.

## Choices

These were weighed on paper; only the last was built.

| An object is | Requests a second at 2 Mbit/s | Against |
|---|---|---|
| One generation | 7 to 8 | Requests would cost about as much as bytes at a CDN's prices, and a far viewer needs many at once |
| A keyframe interval, sent as it grows | 0.5 | nginx makes all but the first reader wait for the end of the file |
| Both, for repairs and for following | Either | The cache fills twice from the origin's cap |
| Coded packets | 7 to 8 | Nobody can verify them alone, and they are no more useful than source blocks |
| **Four generations** | **2.0 to 2.2** | Up to half a second of delay for those who follow it |

A repair needs no format of its own. A decoder that lacks `d` packets is almost always completed by any `d` source blocks, and the manifests say
where those lie, so it is a `Range` of the same object. The blocks are tried on a copy of the decoder, so a lying edge cannot get an honest parent blamed.

## Names

The path has the epoch's nonce, so no restart can give it two contents, whatever the disk and the clock say. It has one spelling, since each other
would be a miss. An object that is about to exist is waited for at the origin, so followers need not poll, and "not yet" is never cacheable.

For paid streams, signed URLs would need a module, and one for each CDN. Encrypting objects would leave the bytes free to fetch, and the bill open to anyone.
So the *name* holds a secret, which comes with a lease and changes every 256 objects. A cache holds the object under no other name, and so keeps
strangers out without knowing it. Free streams use the same names, which also keeps crawlers off the bill.
