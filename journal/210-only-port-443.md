# 210: Viewers who have only TCP port 443

## The problem

Offices, schools and hotels often let out nothing else. The documents said that an edge serves "offices that block UDP", and the tests agreed, because their firewall blocked only UDP.
But a viewer must get its lease from the origin before it may use the edge, and the origin was on port 7350. So the guide's three servers gave such a viewer a page and no picture, and `swarmcast check --strict` passed.

## Options

| | For | Against |
|---|---|---|
| Pass the WebSocket through the edge | The origin stays on 7350 | Needs an edge, and one that carries WebSockets. Every join then arrives from the edge's address. |
| A reverse proxy in front of the origin | Was already possible | The same loss of addresses, and another program to set up |
| **The origin on 443** | Nothing in between, and the certificate needs that port anyway ([209](209-a-certificate-of-its-own.md)) | The port cannot be shared with a web server, and takes a privilege |

The service is given that one capability, and nothing else.

## The check

Reading the ports in the link would have caught the guide's fault, and `swarmcast check` does that first. If they are all 443, it then joins a second time with UDP switched off, and waits for verified video.
That also catches a certificate that only TCP viewers need, and a cap or a budget with no room for them. It is a warning, since everyone else can watch, so `--strict` fails on it.

The second join found a fault on its first run. **An app with IPv6 and no UDP could never watch a paid stream.** Over the WebSocket the origin sees a viewer at a made-up address, which is written as IPv6.
The viewer took the cookie for that address as the answer to its IPv6 probe, had none left to show its pass with, and asked for a lease for ever. Free streams need no cookie there, and no test had tickets, IPv6 and
no UDP at once. Our first guess, that the check's two viewers were competing for one ticket, was wrong.
