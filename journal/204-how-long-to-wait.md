# 204. How long the loader waits for the swarm

## The problem

hls.js asks for a segment as soon as a playlist lists it. The swarm has all of it a segment's length and a second or two later. So nothing is saved unless the loader
holds the request, and every moment that it holds it comes out of the player's buffer.

## The rule

Wait only while the CDN could still deliver **what is missing** in time: at half its measured speed, with a reserve of half the object's duration, between 0.7 and 2 s.

The first design fetched whole segments when it gave up. Arithmetic ruled it out. A 4 s segment is needed 8 s after it appears, and is complete after about 6 s.
A viewer with 5 Mbit/s needs 2 + 3.2 s of margin for a whole one, so it would give up on every segment when it was half there, and download all of them one and a half times.
With a range request the margin shrinks as the pieces come. It also makes use of the first segment after joining, of which a viewer gets only the end.

A range overlaps what the swarm brought by 256 bytes. If they differ, the loader fetches the whole and leaves the swarm for good, since the link is for another stream or
this viewer has a copy of its own. That is a safety net and not a guarantee: a whole hit may come before any range. If the CDN refuses a range, it is asked for no more.

## What not to wait for

Ads, other languages, subtitles, the past and a quality that the swarm has not yet switched to could each have had a rule. One covers them: an object that has not begun to arrive is waited for only if the
swarm brought some of the last 6 s that the player loaded on the same track. The first segments of an ad are still waited for, for 4 s at most and never past the deadline.

It has to be the last 6 s and not the last object. With parts, a player that uses the CDN is always several ahead of the swarm, so the swarm would never seem to have the one before.

## When to be in the swarm

A member downloads the stream whether or not the player uses it. So the loader joins only when the picture is moving and the player has caught up, and leaves when the swarm has supplied under
a fifth of 30 s, or a download beside it is nearly slower than real time. It comes back after 10 s, and then after twice as long each time.

Joining only where the measured rate is twice the bitrate was considered and dropped: an adaptive player sits at 1.4 to 2.8 times by design, so most constrained viewers would never have joined.

## The delay is left alone

The loader could raise hls.js's target latency by itself for low-latency streams. It does not, since that would make it worse than the CDN alone in a way that the site did not choose.
The documents say which setting to change. With parts of 1 s and `liveSyncDuration: 4.7`, three viewers had each part 3.5 to 4.8 s before they needed it, so we recommend 4.
