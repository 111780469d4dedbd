# The field's words, and a table for reading the older entries

## The problem

A search of the core for *peer*, *RTT*, *sequence*, *backoff* and *prefix* found none of them.
We had coined over a hundred words instead. "Ticket" had three meanings and "place" five, and `viewer/` was 35 loose files.

## What we did

Types, fields and messages took the terms of QUIC, RTP and the peer-to-peer literature (4c30bba), the core's folders came to
show what owns what (591a1a5), and the drivers (ef79a99), the lab (25033ef) and the players (fc1df4d) followed. Commands,
scenario keys and report keys kept their names. *Lane* stays, since it is a new idea: a substream that a child leases.

A glossary would have cost less, but leaves the code impossible to search. Rewriting the journal would have lost what was thought
at the time. So entries up to 62 keep the old words, and this table translates them.

## Old words to new

| Connections and messages | Now |
|---|---|
| link; link key; watch link | connection; `PeerKey`; `StreamUrl` |
| lease, of lanes | booking. A lease is now only for fetching over HTTP. |
| dial, dialler; Hello, Answer | connect, initiator; Init, Response |
| seen-as; contact; range | reflexive address; `PeerAddress`; `IpPrefix` |
| postcard; caller | `TrackerMessage`; `RequestHeader` |
| Ask, Answer, verdict | `PeerRequest`, `PeerResponse`, `AdmissionDecision` |
| advert, Advertise, Noted | `Announcement`, `Announce`, `AnnounceAck` |
| AskTime, Time; timekeeper | `TimeRequest`, `SignedTime`; `TimeServer` |
| Introduce | `PunchRequest` |
| Up, Down; Report; Bare | `Upstream`, `Downstream`; `ReceiverReport`; `Keepalive` |
| label; a pull's ticket; Declined | `PacketHeader`; `request_id`; `Reject` |
| Tune; Audit; Newer | `ManifestRequest`; `ChecksumRequest`; `StaleEpoch` |
| Refer, Referrals, Notice | `PexRequest`, `PexResponse`, `PexAnnounce` |
| Measured; Bye, farewell | `ProbeResult`; `Close`, `CloseReason` |
| place, short place; stamp | sequence number, `TruncatedSeq`; `Timestamp` |
| span; excess | `TimeDelta`; queuing delay |
| narrow; broad | `small_mtu`; `high_fanout` |
| cadence; upkeep; window | `MeshTimers`; tick; `GenerationCache` |

| A viewer | Now |
|---|---|
| supplier | parent |
| chase; errand; assembly | `PendingGeneration`; a request in flight; `GenerationDecoder` |
| gleaning, parts | partial-rank repair |
| vouch; exhibit; shun | the `verified` flag; `Evidence`; ban |
| wary; alarm | verify-first mode; `PollutionAlert` |
| membership; line; canvass | `TrackerClient`; `TrackerSession`; peer discovery |
| board; inquiries | `PexCache`; `PexClient` |
| whereabouts; cornered | NAT detection; behind a symmetric NAT |
| diary; sample | `QoeStats`; `QoeReport` |
| meter; uplink | `ReceiveStats`; `BandwidthEstimator` |
| hiccup; recheck | `SpuriousCongestionUndo`; `ReprobeTimer` |
| spill; narrows; thrift | `RelayRateController`; `SctpModel`; low-bandwidth mode |
| strength; spare; starving | `upload_lanes`; `pull_credit`; lagging |
| screen; delay | `PlayoutController`; `JitterBuffer` |

| A sender, and the origin | Now |
|---|---|
| supply; outflow; stock | `Sender`; `SendScheduler`; `GenerationSource` |
| wave; ledger; welcome | push round; `LaneAllocator`; `PriorityClass` |
| arrears; hog | overdue pulls; over quota |
| hush | correlated failure |
| reach; second push | `SeedCoverage`; reseeding |
| press; cutter; release | `Signer`; `Segmenter`; `PublishQueue` |
| seat | origin slot |

| A tracker, and access | Now |
|---|---|
| desk; call | `RequestHandler`; `Request` |
| pool; census; shelves | `PeerTable`; `SwarmTotals`; buckets |
| ration; quota | `LoadShedder`; `PrefixLimit` |
| crush; rush; party | overload; a high join rate; `PunchBatch` |
| turnstile; survey | `BrowserJoinLimiter`; `QoeAggregator` |
| pass; shown | `Credential`; `CredentialProof` |
| booth; wallet | `CredentialIssuer`; `Credentials` |
| gate; door; inspector | `TrackerAuthorizer`; `PeerAuthorizer`; `CredentialVerifier` |

| Drivers and the lab | Now |
|---|---|
| switchboard; letter, mail, mailroom | `Signalling`; signalling by HTTP |
| mirror; acquaintances | `StunServer`; `RecentPeers` |
| bell; courier | waker; `SendThread` |
| cue; feed; arrivals | `PlayerCommand`; `PlayerWriter`; `IngestTimestamper` |
| conductor; company; stage | `Orchestrator`; `ProcessGroup`; `Worker` |
| station; bag; parcel; trunk | `SimHost`; `PacketBatch`; `Envelope`; `InterHostTunnel` |
| dice; court; life; spell; tally | `Rng`; `BanStats`; `ViewerSession`; `ConnectedInterval`; metrics |
| world; line; behaviour | `network/`; `AccessLink`; `attackers/` |

Several of these types were replaced soon after, by the designs of later entries. Some entries also name `viewer/adaptive/`, which is now
`viewer/renditions/`, and say *notice* for a `PexAnnounce`, *seat* for a member of the panel, and *tuning* for choosing a keyframe.
