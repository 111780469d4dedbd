# The journal

One entry for each key decision: the problem, the options with their numbers, and our wrong guesses. Entries stay as they were written, so
their figures are of their day, and a later entry may replace an earlier one's design. Those up to 62 are from release 0.1, and use
[older words](68-names.md#old-words-to-new). [The implementation notes](../docs/contributor/architecture.md#where-each-decision-is-made) say what is in use now.

## The codec, connections and the wire

- [1. The codec: sums in registers, elimination in tiles](01-codec.md)
- [2. Links: Noise NK in 22 bytes, cheap enough to simulate](02-links.md)
- [4. The drivers](04-drivers.md)
- [72. Answering from the address that was called](72-answering-from-the-called-address.md)
- [84. A wire format that can change](84-a-wire-that-can-change.md)
- [85. One copy of the cryptography, and no aws-lc](85-one-copy-of-the-cryptography.md)

## The origin, and its safety

- [3. The origin's log](03-origin-log.md)
- [20. Epochs and signed time: safe by construction, live by repair](20-epochs-and-time.md)
- [23. Late plays on a starved machine](23-late-plays.md)
- [17. When the origin loses its children](17-losing-the-seeds.md)
- [94. Acknowledged seeding](94-acknowledged-seeding.md)
- [107. A large swarm on a small origin](107-a-small-origin.md)
- [108. When there are too few parents](108-few-parents.md)
- [109. Admitting for the peak](109-admitting-for-the-peak.md)
- [216. One ledger](216-one-ledger.md)
- [217. A steady price, and a reserve for busy scenes](217-a-steady-price.md)
- [164. A few viewers behind a narrow origin](164-a-few-viewers.md)
- [165. Asking the tabs what they decided](165-asking-the-tabs.md)
- [82. The origin's children are drawn by lot](82-origin-slots.md)
- [70. One budget for strangers](70-one-budget-for-strangers.md)
- [71. The kernel's share of the cap](71-the-kernels-share-of-the-cap.md)
- [130. A standby origin](130-standby.md)
- [175. An origin is healthy if it makes progress](175-health-is-progress.md)
- [176. The two origins are alike](176-two-origins-alike.md)
- [156. What the audit found at a takeover](156-takeovers.md)

## Scheduling and repair

- [10. Upload scheduling: standing pushes, a short hold, and pulls for the rest](10-scheduling.md)
- [12. The join storm: upload before you can watch](12-join-storm.md)
- [24. The slowest repair sets the delay](24-the-slow-tail.md)
- [18. Gleaning: finishing a generation that nobody nearby holds](18-gleaning.md)
- [19. Short of upload: finish the old before starting the new](19-arrears.md)
- [86. Rank feedback, and one loss detector](86-rank-feedback.md)
- [87. The first picture has the earliest deadline](87-the-first-picture.md)
- [92. Sharing an uplink: deadlines and fair shares](92-deadline-scheduling.md)

## Congestion control

- [11. Finding an uplink that nobody has measured](11-uplink.md)
- [89. A line that is too slow](89-downlink.md)
- [90. One estimator for every uplink](90-uplink.md)
- [163. How much to yield to a transfer](163-beside-a-transfer.md)
- [247. The reserve that lay in shared lines](247-a-reserve-in-shared-lines.md)
- [91. Short of processor](91-processor.md)
- [76. The household's TCP, and how near the model is to Linux](76-competing-tcp.md)

## Neighbours, NAT and admission

- [13. Neighbours and churn](13-neighbours.md)
- [88. One rule for how many parents to keep](88-parents.md)
- [15. NATs: keep the open viewers for those who need them](15-nat.md)
- [78. Reachability: find out whom a viewer can connect to, before it plays](78-reachability.md)
- [79. Scarce paths: supply and demand for each class](79-scarce-paths.md)
- [14. Admission: by the load of the whole swarm](14-admission.md)
- [81. Admission when one prefix may be a liar or a carrier](81-admission-by-prefix.md)
- [83. Shedding waits, and how full a swarm can be](83-shedding-and-supply.md)
- [33. Fewer introductions](33-introductions.md)
- [93. One load shedder at the tracker](93-one-load-shedder.md)
- [95. The audience that really comes: what holds `world.toml` back](95-the-world.md)
- [215. Believe what is delivered](215-trust.md)
- [219. A building draws a few copies](219-a-few-copies.md)
- [201. Apps and browsers on one LAN](201-apps-and-browsers-on-a-lan.md)
- [202. The ledger and shared addresses, with real programs](202-real-programs-and-the-ledger.md)

## Attackers

- [16. Pollution: recode freely, and turn wary when attacked](16-pollution.md)
- [21. The open internet: rationing by standing and by range](21-open-internet.md)
- [80. Liars: what each could do, and the rule against them](80-liars.md)
- [150. An edge is a stranger with an allowance](150-an-edge-is-a-stranger.md)
- [151. Leases that come back](151-leases-that-come-back.md)
- [152. More things that must be shared by prefix](152-a-share-for-each-prefix.md)
- [153. Fuzzing past the cookie](153-fuzzing-past-the-cookie.md)
- [158. False shortfalls](158-false-shortfalls.md)
- [173. The kernel's answers to stray segments](173-stray-segments.md)
- [181. A lease is a promise, and a proxy is not a neighbour](181-leases-and-proxies.md)
- [182. Tickets follow corrections of the clock](182-the-date-for-tickets.md)
- [183. Limits that bind only when others want the same thing](183-sharing-an-address.md)
- [233. A fresh attack on what 0.3 added: what broke, and what held](233-a-fresh-attack.md)
- [234. Channels that carry nothing](234-unused-channels.md)
- [235. A lease must not outgrow the ledger](235-leases-and-the-ledger.md)
- [238. A second attack: what a stranger's call can cost](238-a-second-attack.md)

## Browsers

- [40. Signalling: the offer goes back through whoever named the peer](40-signalling.md)
- [41. Data channels: shorter blocks, and an SCTP of our own](41-data-channels.md)
- [42. Links with a limit of their own](42-narrow-links.md)
- [43. A crowd of tabs: neighbours as trackers](43-neighbours-as-trackers.md)
- [44. Real tabs: why pictures froze, and where a join's time went](44-first-picture.md)
- [45. Tabs did not know their own uplinks](45-tabs-uplinks.md)
- [96. One WebSocket for each tab, and a panel for the count](96-one-websocket.md)
- [97. Where a tab's first seconds go](97-first-picture.md)
- [98. When to ask neighbours, and when a tracker](98-peer-exchange.md)
- [99. 5,000 browser joins a second](99-browser-joins.md)
- [105. A whole match in one tab, and Firefox](105-a-whole-match.md)
- [117. What is left of a tab's join and upload](117-the-last-tenth.md)
- [140. The npm package](140-the-npm-package.md)
- [141. Where a tab's processor time goes](141-a-tabs-processor.md)
- [142. Where a tab's bytes go](142-a-tabs-bytes.md)
- [185. Datagrams in RTP audio](185-rtp.md)
- [186. A link that tests itself](186-falling-back.md)
- [187. Native nodes speak SRTP too](187-native-srtp.md)
- [188. Fetching the first video while the player loads](188-head-start.md)
- [190. A browser on a shared line](190-a-browser-on-a-shared-line.md)
- [191. A link on the wire, and the round trips of a first visit](191-a-link-on-the-wire.md)
- [192. A browser's processor time on RTP](192-a-browsers-processor-on-rtp.md)
- [189. A forecast that includes the page](189-a-forecast-with-the-page.md)
- [223. What a crowd of real browsers found in the new join](223-real-browsers-on-rtp.md)
- [177. The player's controls, its fallback, and a site's policy](177-the-players-controls.md)

## The edge

- [100. What a cache can hold](100-objects.md)
- [101. A budget that holds](101-a-budget-that-holds.md)
- [102. When a viewer fetches](102-when-to-fetch.md)
- [103. Real caches and real players](103-real-caches.md)

## Video and renditions

- [50. Taking video from an encoder](50-ingest.md)
- [73. An encoder returns](73-an-encoder-returns.md)
- [170. An input needs proof of its key](170-srt.md)
- [171. Dates, crashes and lost tracks, through ffmpeg](171-through-ffmpeg.md)
- [172. Captions, languages and cues](172-captions-languages-and-cues.md)
- [174. A recorded SRT handshake](174-replayed-handshakes.md)
- [74. The encoder's port and the player's](74-the-media-ports.md)
- [75. Players that catch up](75-players-that-catch-up.md)
- [110. Carrying CMAF](110-cmaf.md)
- [111. A ladder in, and warnings about the input](111-a-ladder-in.md)
- [112. Switching, as seen on the screen](112-switching-on-the-screen.md)
- [113. Renditions: a swarm for each, and switches at keyframes](113-renditions.md)
- [114. One audience's upload for several renditions](114-sharing-upload.md)
- [218. A lower picture comes before a skip](218-step-down.md)
- [245. Stepping down together](245-stepping-down-together.md)
- [240. Room for a busy scene, and who may give it away](240-room-for-a-busy-scene.md)
- [242. Softening that softened nobody](242-softening.md)
- [115. A ladder, an edge and a small origin](115-where-the-origins-bytes-go.md)
- [116. Thin lines, with an edge and a ladder](116-thin-lines-with-an-edge.md)
- [246. Finding a thin line before it has choked](246-finding-a-thin-line.md)
- [243. An edge that looked full](243-an-edge-that-looked-full.md)
- [157. Lines that slow down, recover, or only just suffice](157-slow-lines.md)

## For broadcasters

- [60. The dashboard rides on adverts](60-dashboard.md)
- [61. Relays are viewers who are believed](61-relays.md)
- [62. A ticket is shown once, and exchanged for a pass](62-tickets.md)
- [131. What people see](131-what-people-see.md)
- [212. Counting every viewer once](212-counting-every-viewer-once.md)
- [178. Where the declared rate comes from](178-where-the-declared-rate-comes-from.md)
- [132. Changes on air](132-changes-on-air.md)
- [133. Checking a broadcast from outside](133-check.md)
- [134. Deployment that has been run](134-deployment.md)
- [209. An origin that gets its own certificate](209-a-certificate-of-its-own.md)
- [210. Viewers who have only TCP port 443](210-only-port-443.md)
- [179. A newcomer follows the documents](179-a-newcomer-follows-the-documents.md)
- [211. The new guide, followed from behind a firewall](211-the-guide-followed.md)

## Beside an HLS service

- [203. HLS segments travel by name, inside the ordinary stream](203-names-inside-the-stream.md)
- [204. How long the loader waits for the swarm](204-how-long-to-wait.md)
- [205. What a hit tells the player about its line](205-what-a-hit-tells-the-player.md)
- [206. Comparing loaders](206-comparing-loaders.md)
- [207. Low-latency HLS in the tests](207-low-latency-in-the-tests.md)
- [208. The stall that was our packager's](208-a-sliding-playlist.md)
- [224. What the CDN still sends](224-what-the-cdn-still-sends.md)

## For viewers and embedders

- [184. Watching with no peers](184-no-peers.md)
- [51. A viewer at home](51-at-home.md)
- [120. A viewer as a library](120-a-library.md)
- [121. Kotlin and Swift get an address, not bytes](121-kotlin-and-swift.md)
- [122. Five platforms from one Debian machine](122-other-platforms.md)
- [123. A viewer's cost is its wake-ups](123-fewer-wake-ups.md)

## Measuring

- [5. Measuring half a million viewers without keeping their history](05-measuring.md)
- [6. Simulating 400,000 viewers on the shipped core](06-simulator.md)
- [7. Running a scenario for real, and whether the simulator agrees](07-real-sockets.md)
- [22. Fuzzing, a thousand seeds and a three-hour match](22-fuzz-and-soak.md)
- [30. One run on many machines](30-many-machines.md)
- [31. A storm at an eighth of the bitrate](31-scaling-down.md)
- [32. What a node costs](32-cost.md)
- [77. A harder lab, and how the old core fared in it](77-lines-as-they-are.md)
- [104. A rig for real browsers on many machines](104-the-rig.md)
- [106. What 150 real browsers found](106-real-crowds.md)
- [239. A storm with shared addresses](239-a-storm-with-shared-addresses.md)
- [155. Auditing match day by its pictures](155-auditing-match-day.md)
- [237. An audit with NAT, Firefox and servers that ail](237-ailing-servers.md)
- [244. After the origin's uplink recovers](244-after-a-slow-uplink.md)
- [241. What 5,000 drawn swarms found in 0.3](241-the-soak-again.md)
- [193. What lay idle, and why a viewer waited](193-what-lay-idle.md)
- [194. Rates, not certainties](194-rates-not-certainties.md)
- [195. Everyday broadcasts](195-everyday-broadcasts.md)
- [196. Buildings and insiders in the lab](196-buildings-and-insiders.md)
- [197. Two things that the lab did not notice](197-two-things-the-lab-missed.md)

## The code itself

- [68. The field's words, and a table for reading the older entries](68-names.md)
- [69. Tunables are data, and the core says why](69-params-and-diagnostics.md)
- [160. A stranger's first hour](160-a-strangers-first-hour.md)
- [161. What moved to a library, and what did not](161-libraries.md)
- [162. The size of the core, before and after](162-the-size-of-the-core.md)
- [180. Tests that were loosened](180-loosened-tests.md)
- [198. The simulator's stand-ins, behind one interface](198-stand-ins.md)
- [199. Three crates, and a check for the rest](199-crates-and-layers.md)
- [200. Diagnostics in a page](200-diagnostics-in-a-page.md)
- [220. Code that no browser runs](220-what-no-browser-runs.md)
- [221. The time that the tests take](221-the-time-of-the-tests.md)
- [213. Link profiles](213-link-profiles.md)
- [214. One host](214-one-host.md)
- [227. One upstream budget](227-one-upstream-budget.md)
- [228. One way out, and true reasons](228-true-reasons.md)
- [229. The edge's client changes nothing but itself](229-the-edges-seam.md)
- [230. What does not pay: less than we hoped](230-what-does-not-pay.md)
- [231. Each rule, switched off](231-each-rule-switched-off.md)

## Bugs of 0.3: the recording and the broadcaster's tools

- [250. A start keeps what it cannot read](250-a-start-keeps-what-it-cannot-read.md)
- [251. An export replaces nothing until it is whole](251-an-export-replaces-nothing-until-it-is-whole.md)
- [252. An exported MP4 has one timeline](252-an-exported-mp4-has-one-timeline.md)
- [253. `verify` finds a missing segment](253-verify-finds-a-missing-segment.md)
- [254. An unreadable sector is damage like any other](254-an-unreadable-sector-is-damage.md)
- [255. A folder keeps to one stream](255-a-folder-keeps-to-one-stream.md)
- [256. A flag drops no other setting](256-a-flag-drops-no-other-setting.md)
- [257. `check` waits to see a viewer keep up](257-check-waits-to-see-a-viewer-keep-up.md)
- [258. `check` asks each server who it is](258-check-asks-each-server-who-it-is.md)
- [259. The origin looks up its own name again](259-the-origin-looks-up-its-name-again.md)
- [260. An expired certificate is warned of](260-an-expired-certificate-is-warned-of.md)
- [261. A new cap is judged by the whole stream](261-a-cap-is-judged-by-the-whole-stream.md)
- [262. Ready means that video moves](262-ready-means-that-video-moves.md)
- [263. A standby tries its disk](263-a-standby-tries-its-disk.md)
- [264. Every queue is warned of](264-every-queue-is-warned-of.md)
- [265. A stopped rendition has no share of a relay](265-a-stopped-rendition-has-no-share.md)
- [266. An order number may be a number](266-an-order-number-may-be-a-number.md)
- [267. SIGHUP does not stop a server](267-sighup-does-not-stop-a-server.md)
- [268. Restarts remember failed orders](268-restarts-remember-failed-orders.md)
- [269. Languages count in a ladder's declared rate](269-languages-count-in-a-ladders-rate.md)
- [270. SRT handshakes are saved after a failed write](270-srt-handshakes-are-saved-after-a-failed-write.md)
- [271. The origin's unit needs no other file](271-the-origins-unit-needs-no-other-file.md)
- [272. Safeguards that no test noticed](272-safeguards-that-no-test-noticed.md)
- [273. The origin's image may listen on port 443](273-the-image-may-listen-on-443.md)
- [274. An export holds all that it replaces](274-an-export-holds-all-that-it-replaces.md)
- [275. Three more states of a log](275-three-more-states-of-a-log.md)
- [276. `check` judges by the end of its trial](276-check-judges-by-the-end-of-its-trial.md)
- [277. `watch` keeps an earlier recording](277-watch-keeps-an-earlier-recording.md)
- [278. A new cap allows for the busiest passage](278-a-cap-allows-for-the-busiest-passage.md)
- [480. A file that the caller opened was emptied](480-a-file-that-the-caller-opened.md)
- [640. A log that had lost its end passed `verify`](640-a-log-that-lost-its-end.md)
- [641. Two writers of one file, and `--events -`](641-two-writers-of-one-file.md)
- [642. The kernel's limit followed a cap that was refused](642-the-kernel-followed-a-refused-cap.md)

## Bugs of 0.3: what strangers could do

- [311. One parent cancelled all the others' pushes](311-early-claims.md)
- [280. The kernel's replies are limited by group](280-replies-are-limited-by-group.md)
- [281. A member's followers are entered on a timer](281-followers-are-entered-on-a-timer.md)
- [282. Whom a browser checks](282-whom-a-browser-checks.md)
- [283. A flood at another port](283-a-flood-at-another-port.md)
- [284. A flood of finished handshakes](284-finished-handshakes.md)
- [285. Room for one reply on each connection](285-room-for-one-reply-each.md)
- [286. A limit in the kernel](286-a-limit-in-the-kernel.md)
- [287. What goes to an HLS upstream is counted](287-the-upstream-is-counted.md)
- [290. A constant rate needs no reserve](290-a-constant-rate-needs-no-reserve.md)
- [291. A few prefixes could have everyone silenced](291-a-few-prefixes-silenced-everyone.md)
- [292. The kernel's limit follows the cap](292-the-kernels-limit-follows-the-cap.md)
- [293. Squatters scared a viewer's children away](293-squatters-scared-children-away.md)
- [320. A neighbour framed a browser](320-framing-a-browser.md)
- [560. UDP input signed forged packets](560-udp-input.md)
- [561. Someone on the encoder's path](561-the-encoders-path.md)
- [562. A cookie for offers](562-a-cookie-for-offers.md)
- [563. A private address stays behind its own public one](563-the-same-address.md)
- [564. False offers held every place](564-false-offers-held-every-place.md)
- [565. One address could take every handshake](565-handshakes-are-shared.md)
- [566. Two epochs with one tag](566-two-epochs-with-one-tag.md)
- [567. One address could use up the offer of top-ups](567-the-offer-of-top-ups.md)
- [568. Attacks that look just like honest viewers](568-what-no-tracker-can-tell.md)
- [569. A browser answers every check](569-a-browser-answers-every-check.md)
- [570. Liars who come first lower their parents' uplinks](570-liars-who-come-first.md)
- [571. An app that can show no cookie](571-an-app-with-no-cookie.md)
- [572. A browser's quota of signals](572-a-browsers-quota-of-signals.md)
- [573. A forger in a carrier's prefix](573-a-forger-in-a-carriers-prefix.md)
- [574. Two attacks that had no test](574-two-attacks-that-had-no-test.md)
- [800. SRT that cannot be altered on its way](800-srt-with-gcm.md)
- [801. A forger's WebSockets counted as many hosts](801-a-forgers-websockets.md)
- [802. A few addresses used up nginx's limits](802-a-reserve-at-the-edge.md)
- [804. Silent connections to the RTMP port, and an attack that no longer attacked](804-two-attacks-of-the-audit.md)
- [803. Fixes for attacks that did more harm than good](803-fixes-that-did-more-harm.md)
- [843. Nobody heard of a ban](843-a-ban-is-reported.md)
- [805. A listener kept a newcomer from a free stream](805-a-forged-refusal-of-a-path.md)
- [808. AES-GCM does not keep libsrt's video from being altered](808-gcm-can-be-downgraded.md)
- [809. A forged verdict still keeps a newcomer waiting](809-forged-verdicts-with-several-trackers.md)
- [810. Three more trials against attacks](810-three-more-trials.md)
- [811. Attacks that three fixes withstood](811-attacks-that-the-fixes-withstood.md)
- [922. Four more attacks that stay open](922-attacks-that-stay.md)
- [881. A part of a flood stayed cleared](881-a-part-of-a-flood-stayed-cleared.md)
- [920. A newcomer asks again when the true cookie comes](920-asking-again-at-a-true-cookie.md)

## Bugs of 0.3: tickets and passes

- [314. A pass was never replaced](314-a-pass-was-never-replaced.md)
- [315. The edge fetched in the clear](315-the-edge-fetched-in-the-clear.md)
- [316. A tracker showed a viewer's pass to the origin](316-a-tracker-showed-a-pass-on.md)
- [318. An expired relay was believed](318-an-expired-relay.md)
- [319. A log that any local user could read](319-a-log-that-anyone-could-read.md)
- [317. A ticket crossed in the clear](317-a-ticket-in-the-clear.md)
- [322. A listener used up a sealed ticket](322-a-listener-used-up-a-sealed-ticket.md)
- [324. The edge behind a reverse proxy, and old releases](324-the-edge-behind-a-proxy.md)
- [643. A separate tracker kept a viewer who had withdrawn consent](643-a-tracker-kept-a-withdrawn-viewer.md)
- [644. A separate tracker stayed free](644-a-tracker-stayed-free.md)
- [645. An expired relay was believed on a free stream](645-an-expired-relay-on-a-free-stream.md)
- [646. A listener could read, use and forge the origin's replies](646-a-listener-and-the-origins-replies.md)
- [647. One pass worked from any number of addresses](647-one-pass-from-many-addresses.md)
- [648. Keys that outlast a ticket](648-keys-that-outlast-a-ticket.md)
- [655. A listener held all of a ticket's addresses](655-a-listener-held-a-tickets-addresses.md)
- [656. A buyer on the move was taken for six](656-a-buyer-on-the-move.md)
- [649. Jumping the queue, which is not fixed](649-jumping-the-queue.md)
- [806. A buyer was refused on its sixth network](806-a-buyers-sixth-network.md)
- [807. A listener kept out a buyer that had moved](807-a-new-key-for-a-new-network.md)

## Bugs of 0.3: hangs and takeovers

- [310. One late answer stalled every later pull](310-one-late-answer.md)
- [312. A clock that stood still](312-a-clock-that-stood-still.md)
- [323. What a frozen viewer holds](323-what-a-frozen-viewer-holds.md)
- [313. A step down that played and then stalled](313-a-step-down-that-stalls.md)
- [340. A newcomer with no peers looks for the standby](340-a-newcomer-looks-for-the-standby.md)
- [341. Telling an origin of a later epoch, with no parent](341-telling-an-origin-of-a-later-epoch.md)
- [342. An origin took its own silence for the other's](342-our-own-silence.md)
- [343. Two needless waits at a takeover](343-two-needless-waits.md)
- [344. Knowing a keyframe by its content](344-knowing-a-keyframe-by-its-content.md)
- [345. The encoder, after a pause of the origin](345-an-encoder-after-the-origins-pause.md)
- [346. A rendition that has gone](346-a-rendition-that-has-gone.md)
- [347. Drawn sequences of faults](347-sequences-of-faults.md)
- [348. Everyone hears of the end](348-everyone-hears-of-the-end.md)
- [349. Two slow disks](349-two-slow-disks.md)
- [350. Frozen for 7 s more, after a slow uplink](350-after-a-slow-uplink.md)
- [351. A takeover that an answer about peers told of](351-a-takeover-told-by-a-tracker.md)
- [352. A heartbeat's other fields](352-a-heartbeats-other-fields.md)
- [353. A lagging ladder, and a loop of half a minute](353-a-lagging-ladder.md)
- [354. Telling the queue of the end, unasked](354-telling-the-queue-unasked.md)
- [355. More drawn sequences](355-more-drawn-sequences.md)
- [580. A viewer heard of a takeover, and then waited](580-a-lease-from-the-standby.md)
- [585. The edge asks one origin first](585-one-playlist.md)
- [584. A backlog that shrinks slowly](584-a-backlog-that-shrinks-slowly.md)
- [586. Stalled downloads did not fit a lowered cap](586-stalled-downloads-and-a-lowered-cap.md)
- [587. `watch` with an earlier broadcast's link](587-an-earlier-broadcasts-link.md)
- [581. A keyframe that one feed lost](581-a-keyframe-that-was-due.md)
- [582. A lag that nobody knows](582-a-lag-that-nobody-knows.md)
- [583. An origin whose video reaches nobody](583-an-origin-that-reaches-nobody.md)
- [588. Two encoders](588-two-encoders.md)
- [589. Frozen machines in drawn sequences, and three faults that stay](589-frozen-machines-and-what-is-left.md)
- [590. An origin that was frozen](590-an-origin-that-was-frozen.md)
- [591. A viewer that could not date its run](591-a-run-with-no-date.md)
- [592. A choked line seems faster than it is](592-a-choked-line-seems-faster.md)
- [593. Lost frames were taken for a lag](593-lost-frames-and-two-encoders.md)
- [594. Two takeovers with no fault](594-takeovers-with-no-fault.md)
- [740. A queue was taken for silence](740-a-queue-is-not-silence.md)
- [741. A backlog that was kept through a freeze](741-a-backlog-kept-through-a-freeze.md)
- [742. Two encoders that are set for low latency](742-two-low-latency-encoders.md)
- [743. An origin whose HTTP alone fails](743-an-origin-whose-http-fails.md)
- [744. An audience too small to be a quorum](744-too-few-for-a-quorum.md)
- [745. Two origins with one key](745-two-origins-with-one-key.md)
- [746. Two skips that stay](746-two-skips-that-stay.md)
- [747. A burst was cut from the recording](747-a-burst-was-cut-from-the-recording.md)
- [748. A small quorum must agree](748-a-small-quorum-must-agree.md)
- [910. A viewer was queued by the origin beside a sound edge](910-refused-by-the-origin-beside-a-sound-edge.md)
- [961. What the wait for input costs](961-what-the-wait-for-input-costs.md)
- [900. A long race filled the origin's memory](900-a-long-race-filled-the-origins-memory.md)
- [749. A newcomer waits for the origin's next input](749-a-newcomer-that-waits-for-input.md)

## Bugs of 0.3: the player

- [370. Text from a neighbour](370-text-from-a-neighbour.md)
- [371. Consent outlasts a restart](371-consent-outlasts-a-restart.md)
- [372. A damaged frame is not a pause](372-a-damaged-frame-is-not-a-pause.md)
- [373. The age of the frame on screen](373-the-age-of-the-frame-on-screen.md)
- [374. When the sound stops](374-when-the-sound-stops.md)
- [375. Another match in the same player](375-another-match-in-the-same-player.md)
- [376. The fallback on air](376-the-fallback-on-air.md)
- [377. A frame with no address](377-a-frame-with-no-address.md)
- [378. A write that is cut off](378-a-write-that-is-cut-off.md)
- [379. The library's callbacks](379-the-librarys-callbacks.md)
- [380. Firefox, and a server that is down](380-firefox-and-a-server-that-is-down.md)
- [381. A crashed core, and a repeated cue](381-a-crashed-core-and-a-repeated-cue.md)
- [382. A hidden tab that fell silent](382-a-hidden-tab-that-fell-silent.md)
- [383. An animation that never ran](383-an-animation-that-never-ran.md)
- [384. Checks that know a late write](384-checks-that-know-a-late-write.md)
- [385. Old pictures that remain](385-old-pictures-that-remain.md)
- [626. A second program hid the loss of sound, and two checks missed late writes](626-two-programs-and-late-writes.md)
- [627. A site's own style kept an old picture on the screen](627-a-site-that-insists-on-opacity.md)
- [600. Slides, and sound with no picture](600-slides-and-sound-alone.md)
- [601. Chromium, and a server that is down](601-chromium-and-a-server-that-is-down.md)
- [602. A listener that throws](602-a-listener-that-throws.md)
- [603. Old pictures that no program can remove](603-old-pictures-that-no-page-can-remove.md)
- [605. Two tests of the screen that relied on luck](605-two-tests-that-relied-on-luck.md)
- [607. Motion after slides](607-motion-after-slides.md)
- [608. A seek into a slide](608-a-seek-into-a-slide.md)
- [701. Picture-in-picture kept an old picture while the page was busy](701-a-twin-for-picture-in-picture.md)
- [702. The first slide waited for the second](702-the-first-slide.md)
- [703. A still in picture-in-picture grew old unnoticed](703-a-still-in-picture-in-picture.md)
- [704. Slides up to 4.5 s apart](704-slides-up-to-four-and-a-half-seconds-apart.md)
- [870. A test assumed that the first browser feeds the second](870-either-browser-may-feed-the-other.md)
- [871. A browser's slow first second can cost its neighbour the picture](871-a-slow-first-second.md)
- [872. What is left of picture-in-picture](872-what-is-left-of-picture-in-picture.md)

## Bugs of 0.3: admission and places

- [400. A still picture made leases cheap](400-one-price.md)
- [401. A place is kept](401-a-place-is-kept.md)
- [402. A rate that nobody declared](402-an-undeclared-rate.md)
- [403. A cap that was lowered below the leases](403-a-lowered-cap.md)
- [404. Trackers and edges that turned the reserve off](404-the-same-reserve-everywhere.md)
- [405. Leases that were too small to be of use](405-part-of-a-stream.md)
- [406. The dashboard went blank between renewals](406-between-renewals.md)
- [407. Strong newcomers with nobody to probe](407-nobody-to-probe.md)
- [408. Two neighbours were a crowd](408-two-neighbours.md)
- [409. A quiet passage foretells a busy one](409-a-lull.md)
- [410. The origin booked more than it could send](410-an-overbooked-origin.md)
- [415. New browsers took the lanes of those who were watching](415-newcomers-took-the-seeding.md)
- [416. A hiccup's backlog was cleared too slowly](416-a-backlog-that-ends.md)
- [425. Places lapsed while the encoder was away](425-an-outage-of-the-encoder.md)
- [426. Two more faults of a lowered cap](426-more-on-a-lowered-cap.md)
- [427. A restart on an empty disk gave the leases to the queue](427-places-on-an-empty-disk.md)
- [428. A still picture, with no declared rate](428-a-still-picture-with-no-declared-rate.md)
- [520. Viewers behind symmetric NATs skipped in busy scenes](520-a-reserve-on-scarce-paths.md)
- [521. Viewers behind symmetric NATs lost their places in a short cut](521-a-scarce-place-is-kept.md)
- [522. A route that grew longer was taken for a queue](522-a-longer-route.md)
- [523. Two parted origins each granted the edge's whole budget](523-two-origins-and-one-budget.md)
- [524. Saved places took watchers' leases after a restart](524-places-have-dates.md)
- [525. Leases that could not wait for the swarm's growth](525-urgent-leases.md)
- [526. Viewers could not keep up with a distant edge](526-a-distant-edge.md)
- [527. Leases were raised too late after a still picture](527-raising-a-lease.md)
- [540. A step down could freeze the picture for seconds](540-a-step-down-that-froze.md)
- [542. A slow server was blamed on the viewer's line](542-a-slow-server-is-not-a-slow-line.md)
- [541. A trial of a better rendition sent its viewer further down](541-a-trial-that-sent-its-viewer-down.md)
- [544. A crowd that stepped down could not start where it had left off](544-a-rescue-that-began-too-late.md)
- [543. A crowd's cost in quality, and lines that barely suffice](543-two-faults-that-remain.md)
- [500. In a shortage, everyone lost the picture before anyone was queued](500-the-newest-go-first.md)
- [501. In a long busy scene, parents stayed overbooked](501-a-long-scene-is-the-rate.md)
- [502. The soak did not judge promise 4](502-judging-promise-4.md)
- [503. Viewers were shed for a scene that buffers could absorb](503-a-scene-that-buffers-absorb.md)
- [504. Attacks on the cutoff](504-attacks-on-the-cutoff.md)
- [760. A short shortage cost the newest their places](760-yielding-before-leaving.md)
- [761. A reserve that came too late, and a wait that was too long](761-a-reserve-too-late-and-a-wait-too-long.md)
- [762. A short, deep scene made earlier viewers skip](762-a-deep-scene.md)
- [763. What a separate tracker lacked](763-what-a-separate-tracker-lacked.md)
- [764. More attacks on the cutoff](764-more-attacks-on-the-cutoff.md)
- [765. Skips in a short scene had three causes](765-skips-in-a-short-scene.md)
- [545. Video held for a change of rendition could be repeated, or late](545-what-a-switch-holds.md)
- [606. A reserve that outlasted its minute](606-a-reserve-that-outlasted-its-minute.md)
- [528. One network took most of the edge](528-one-network-and-the-edge.md)
- [841. An office filled its third of the edge at the best rendition](841-an-office-filled-its-third-at-the-best-rendition.md)
- [529. Two faults in the keeping of places](529-two-faults-in-the-keeping-of-places.md)
- [530. A slow edge cost a viewer its place](530-a-slow-edge-and-a-lost-place.md)
- [720. The origin and its relay overbooked when a busy scene began](720-servers-overbooked-in-a-busy-scene.md)
- [721. A quiet passage was taken for a fault of the edge](721-a-quiet-passage-and-the-edge.md)
- [722. The edge's reserve was counted twice](722-a-reserve-that-was-counted-twice.md)
- [723. The origin let in more viewers than nginx had requests for](723-more-viewers-than-requests.md)
- [724. A viewer that changed rendition could leave its lease running](724-a-lease-that-was-left-running.md)
- [725. Neighbours who left cost an office its quality](725-a-neighbour-cost-an-office-its-quality.md)
- [726. A limit on requests that came late, or did not follow the budget](726-a-limit-that-came-late.md)
- [727. Three faults of leases that stay](727-three-faults-of-leases-that-stay.md)
- [546. Two old faults behind tests that sit on their limits](546-two-faults-behind-red-tests.md)
- [547. A trial failed on a line with ample room](547-a-trial-on-an-ample-line.md)
- [780. Neither of two streams saw that their line was full](780-two-streams-on-one-line.md)
- [781. A viewer on HTTP alone did not step down](781-stepping-down-on-http.md)
- [782. A crowd took the part of the cap that a better rendition lived on](782-a-crowd-took-the-cap.md)
- [783. Only one rendition knew that the clock had stood still](783-one-rendition-knew-that-the-clock-had-stood-still.md)
- [784. One stall sent viewers on HTTP to the lowest rendition](784-one-stall-is-not-a-slow-path.md)
- [785. A flash crowd queued behind itself](785-a-flash-crowd-queued-behind-itself.md)
- [940. A viewer that had just woken tried a better rendition](940-a-trial-on-waking.md)
- [941. A viewer that came back just before a keyframe started there](941-the-keyframe-before-a-return.md)
- [960. A late stream kept viewers on a low rendition](960-a-late-stream-kept-viewers-on-a-low-rendition.md)

## Bugs of 0.3: video input

- [430. An advertiser could take the names of the match's segments](430-an-advertisers-names.md)
- [431. An advertiser could fill the origin's memory](431-oversized-segments.md)
- [432. Valid keyframes were not recognised](432-keyframes-not-recognised.md)
- [433. A new program map was ignored](433-a-new-program-map.md)
- [434. PES packets with no timestamp were dropped](434-packets-with-no-timestamp.md)
- [435. Negative composition offsets made decoding times go backwards](435-negative-composition-offsets.md)
- [436. With a ladder, a gap in the sound froze the picture, and late sound was lost](436-a-ladder-and-its-sound.md)
- [437. With a ladder, the first second's frame rate held for ever](437-a-ladders-frame-rate.md)
- [438. Why Chromium does not start on open GOPs](438-chromium-and-open-gops.md)
- [439. With a ladder, a short gap in the input cost 9 s more](439-a-ladder-after-a-gap.md)
- [440. A late picture, and some AAC, were taken for wrong codecs](440-taken-for-wrong-codecs.md)
- [441. Fresh tokens and one troubled variant stopped the whole HLS swarm](441-fresh-tokens.md)
- [442. Sound waited for the next picture](442-sound-with-no-picture.md)
- [443. Edit lists were ignored](443-edit-lists.md)
- [444. Cues were not restamped, and a repeated one was told only once](444-two-faults-of-cues.md)
- [445. Lost packets were not counted, and a ladder stalled at RTMP's wrap](445-lost-packets-and-a-wrap.md)
- [446. A stall before the writer began was taken for a backlog](446-a-stall-before-the-writer-began.md)
- [447. A damaged program map was followed](447-a-damaged-program-map.md)
- [448. A paused HTTP player was cut off](448-a-paused-http-player.md)
- [449. Starting Chromium with no IDR picture](449-starting-with-no-idr-picture.md)
- [621. An advertiser on the match's own host could take a name](621-an-advertiser-on-the-same-host.md)
- [622. Sound was lost at a change of layout](622-a-change-of-layout.md)
- [623. Repackaged B-frames with no timestamp had wrong times](623-untimed-b-frames.md)
- [624. Starting Chromium on CAVLC and on encrypted video](624-more-streams-with-no-idr-picture.md)
- [620. The last frames over SRT were lost](620-the-last-frames-over-srt.md)
- [625. With a ladder, late sound was lost up to the next keyframe](625-late-sound-between-keyframes.md)
- [628. A ladder lost pictures at RTMP's wrap](628-a-ladder-at-rtmps-wrap.md)
- [629. Browsers keep their sound through a change of layout](629-a-source-buffer-for-the-sound.md)
- [630. A track that had not begun cost a ladder its first pictures](630-a-silent-track-in-mp4.md)
- [631. A ladder lost five frames of every track as it took up late sound](631-sound-from-one-ffmpeg-to-the-next.md)
- [632. A player checks a segment that was fetched with a query](632-a-player-checks-with-the-cdn.md)
- [633. A ladder lost a long fragment's sound, and a picture with no parameter sets](633-long-fragments-and-parameter-sets.md)
- [820. A player checks a segment whenever its own address has a query](820-a-viewers-own-query.md)
- [821. Late sound that a ladder could not take over has an ffmpeg of its own](821-an-ffmpeg-for-late-sound.md)
- [822. An MP4 export lacked the sound at a change of layout](822-a-change-of-layout-in-an-export.md)
- [823. A ladder and a picture that stops](823-a-ladder-and-a-still.md)
- [824. Faults beside an ffmpeg for late sound](824-faults-beside-late-sound.md)
- [825. A slide show lost its sound in a ladder](825-slides-through-a-ladder.md)
- [826. The check with the CDN, when the CDN is slow or fails](826-the-check-with-the-cdn.md)
- [930. Sound that is far ahead of a ladder's slides](930-sound-far-ahead-of-a-ladders-slides.md)
- [931. Sound that began between keyframes was lost up to the next](931-sound-that-begins-between-keyframes.md)
- [932. Two ways to push pictures out of ffmpeg, and neither works](932-pushing-pictures-out-of-ffmpeg.md)
- [970. Sound that came before a jump kept it open](970-sound-that-comes-before-a-jump.md)
- [971. Two limits of slide shows that stay](971-two-limits-of-slide-shows.md)
- [950. A jump that the sound made first was left open](950-a-jump-that-the-sound-makes-first.md)
- [951. A ladder lost its sound once that had gone back](951-sound-that-went-back-was-lost-for-good.md)
- [921. A segment that was fetched with another query is not played](921-another-query-is-other-video.md)

## Bugs of 0.3: the build and the tests

- [460. The program did not compile for Windows](460-the-windows-build.md)
- [461. Known issues, and tests that are expected to fail](461-known-issues.md)
- [462. Undoing what was eased](462-undoing-what-was-eased.md)
- [463. Why Firefox's tests fail on a busy machine](463-firefox-on-a-busy-machine.md)
- [604. A wait for a processor was taken for a queue](604-a-wait-that-was-taken-for-a-queue.md)
- [321. The page outgrew its limit](321-the-page-outgrew-its-limit.md)
- [609. A test that needed a lucky admission](609-a-test-that-needed-a-lucky-admission.md)
- [840. Polluters who come first hold a small origin](840-polluters-who-come-first.md)
- [842. Faults that were seen once](842-faults-that-were-seen-once.md)
- [933. The origin's memory over eight hours](933-the-origins-memory.md)
- [680. The audit's encoder dropped the end of a frame](680-the-audits-encoder-dropped-bytes.md)
- [681. Chromium froze at a hole in the picture](681-a-step-down-still-freezes.md)
- [860. The audit took two source buffers for one](860-the-audit-and-two-source-buffers.md)
- [700. The page carried parts of mpegts.js that it never runs](700-mpegts-js-without-its-unused-parts.md)
- [861. A viewer let its only parent go](861-the-only-parent-was-let-go.md)
- [890. Tests that had become weaker](890-tests-that-had-become-weaker.md)
- [882. Three tests that failed now and then](882-three-tests-that-failed-now-and-then.md)
- [880. A burst was taken for a lie](880-a-burst-was-taken-for-a-lie.md)
- [883. A punch that overtook the tracker's answer](883-a-punch-that-overtook-the-answer.md)
- [980. One viewer resumed late after a slow uplink](980-one-viewer-resumed-late.md)

## Since release 0.4

<!-- Made by `make lists`. -->

- [1000. Floors for marks](1000-floors-for-marks.md)
- [1001. Paired runs against a release, and quick cases](1001-paired-runs.md)
- [1002. A short manual, and lists made from files](1002-a-short-manual.md)
- [1003. The verdicts on releases 0.3 and 0.4](1003-verdicts-on-0.3-and-0.4.md)
- [1004. Simulated results of releases 0.1 and 0.2](1004-simulated-results-of-0.1-and-0.2.md)
- [1005. Real results of releases 0.1 and 0.2](1005-real-results-of-0.1-and-0.2.md)
- [1006. Simulated results of releases 0.3 and 0.4](1006-simulated-results-of-0.3-and-0.4.md)
- [1010. Saving the input as it came](1010-saving-the-input.md)
- [1011. A disk that fills](1011-a-disk-that-fills.md)
- [1012. Joining two origins' folders](1012-joining-two-folders.md)
- [1013. Two races on a filling disk](1013-two-races-on-a-filling-disk.md)
- [1020. Dating by timestamps](1020-dating-by-timestamps.md)
- [1021. An unknown lag is skipped](1021-an-unknown-lag-is-skipped.md)
- [1022. Resuming a file](1022-resuming-a-file.md)
- [1023. A waiting viewer follows a takeover](1023-a-waiting-viewer-follows-a-takeover.md)
- [1024. The allowance for jitter makes a late feed seem younger](1024-the-allowance-for-jitter.md)
- [1026. Healthy feeds that were taken for old](1026-healthy-feeds-that-were-taken-for-old.md)
- [1030. Television feeds](1030-television-feeds.md)
- [1031. Sound that drifts from the picture](1031-sound-that-drifts.md)
- [1032. Closing a jump for each track](1032-closing-jumps-for-each-track.md)
- [1033. Pushing slides through a ladder](1033-pushing-slides-through-a-ladder.md)
- [1034. SRT input on a busy machine](1034-srt-on-a-busy-machine.md)
- [1035. No filler within a picture](1035-no-filler-within-a-picture.md)
- [1036. Replacing ffmpeg at an advert](1036-replacing-ffmpeg-at-an-advert.md)
- [1037. Grey slides](1037-grey-slides.md)
- [1040. RTMPS is the way in](1040-rtmps.md)
- [1041. An HLS name always has its host](1041-a-name-has-its-host.md)
- [1042. No picture-in-picture without a twin](1042-no-window-without-a-twin.md)
- [1043. The origin sets the kernel's limit itself](1043-the-origin-sets-the-kernels-limit.md)
- [1044. A starved origin says so](1044-a-starved-origin-says-so.md)
- [1045. Moving a CAVLC slice without damage](1045-moving-a-cavlc-slice.md)
- [1046. Apps fetch a paid stream over TLS on any port](1046-paid-objects-over-tls.md)
- [1047. Walking every kind of CAVLC slice](1047-walking-every-kind-of-cavlc-slice.md)
- [1048. Origins that lack a trusted certificate, or a privilege](1048-origins-that-lack-a-certificate-or-a-privilege.md)
- [1049. Mirrors by wildcard](1049-mirrors-by-wildcard.md)
- [1050. Each of the origin's HLS segments begins at a keyframe](1050-segments-that-stand-alone.md)
- [1051. Figures and messages that were false](1051-false-reports.md)
- [1052. Browser tests say who feeds whom, and when they were starved](1052-browser-tests-and-a-busy-machine.md)
- [1055. A second reading of the false reports, the HLS segments and the television feeds](1055-a-second-reading-of-reports-and-feeds.md)
- [1060. The origin in parts](1060-the-origin-in-parts.md)
- [1061. Any CDN as the edge](1061-any-cdn-as-the-edge.md)
- [1062. No skip after a silent edge](1062-no-skip-after-a-silent-edge.md)
- [1065. Several caches in one network](1065-several-caches-in-one-network.md)
- [1066. An absent origin is not a busy one](1066-an-absent-origin-is-not-a-busy-one.md)
- [1070. Measuring a storm on real servers](1070-measuring-a-storm.md)
- [1071. Why the origin's benchmark showed 0.4% of the cap](1071-the-origins-benchmark.md)
- [1080. Callers back off](1080-callers-back-off.md)
- [1081. Admitting callers](1081-admitting-callers.md)
- [1082. Visits and the cap](1082-visits-and-the-cap.md)
- [1083. Video never waits for newcomers](1083-video-never-waits-for-newcomers.md)
- [1084. A distant rush](1084-a-distant-rush.md)
- [1090. A second reading of the recording](1090-a-second-reading-of-the-recording.md)
- [1095. Checking the recording, the dating and the ways in](1095-checking-the-recording-and-the-dating.md)
- [1096. The check on seed 15](1096-the-check-on-seed-15.md)
- [1100. Protocol 2](1100-protocol-2.md)
- [1101. A recording that resumed too soon](1101-a-recording-that-resumed-too-soon.md)
- [1102. Wrong answers that were left](1102-wrong-answers-that-were-left.md)
- [1103. What the merged servers broke](1103-what-the-merged-servers-broke.md)
- [1104. Work that is only in the history](1104-work-that-is-only-in-the-history.md)
- [1110. Tying the standby's clock to the origin's](1110-tying-the-standbys-clock.md)
- [1111. The time through trackers and parents](1111-the-time-through-parents.md)
- [1112. No allowance for a late feed](1112-no-allowance-for-a-late-feed.md)
- [1113. A browser that changes network](1113-a-change-of-network.md)
- [1114. Runs and threads in a relay](1114-runs-and-threads-in-a-relay.md)
- [1115. A whole queue lost to the cap](1115-a-queue-lost-to-the-cap.md)
- [1116. A swarm that is late together](1116-a-swarm-that-is-late-together.md)
- [1117. Thirty seeds for a trial that crowds out](1117-thirty-seeds-for-a-trial.md)
- [1130. The control connection](1130-the-control-connection.md)
- [1131. A swarm for each tracker](1131-a-swarm-for-each-tracker.md)
- [1132. One budget for many trackers](1132-one-budget-for-many-trackers.md)
- [1133. Passes from trackers](1133-passes-from-trackers.md)
- [1150. The list of trackers](1150-the-list-of-trackers.md)
- [1151. A viewer calls one tracker](1151-one-tracker.md)
- [1152. Rows for only a sample](1152-rows-for-a-sample.md)
- [1153. An absent origin, or a busy one](1153-absent-or-busy.md)
- [1154. Sockets are held briefly](1154-sockets-held-briefly.md)
- [1155. A join as one request and one reply](1155-one-request-one-reply.md)
- [1170. A thread for each core](1170-a-thread-for-each-core.md)
- [1171. One cap for many threads](1171-one-cap-for-many-threads.md)
- [1172. Ending STUN keepalives](1172-ending-stun-keepalives.md)
- [1173. Defences without filters](1173-defences-without-filters.md)
- [1174. Tickets are opened early](1174-tickets-are-opened-early.md)
- [1210. The origin smooths a busy scene](1210-the-origin-smooths-a-busy-scene.md)
- [1211. Two triggers for the cutoff](1211-two-triggers-for-the-cutoff.md)
- [1213. Servers that cost something](1213-servers-that-cost-something.md)
- [1214. Slow joins in a new swarm](1214-slow-joins-in-a-new-swarm.md)
- [1230. Many streams on one port](1230-many-streams-on-one-port.md)
- [1231. Two servers and one list of streams](1231-two-servers-and-one-list.md)
- [1232. A backup encoder](1232-a-backup-encoder.md)
- [1233. One cap and one edge budget for many streams](1233-one-budget-for-many-streams.md)
- [1234. One tracker or relay for every stream](1234-following-a-server.md)
- [1250. mpegts.js only for streams that need it](1250-mpegts-on-demand.md)
- [1251. A buffer that follows the supply](1251-an-adaptive-buffer.md)
- [1252. Quick starts for apps, and from the origin](1252-quick-starts-for-all.md)
- [1253. Playing the opening while the core loads](1253-the-opening.md)
- [1254. A worker that sleeps between ticks](1254-a-sleeping-worker.md)
- [1270. A second reading of the changed tests](1270-a-second-reading-of-the-changed-tests.md)
- [1280. Servers killed in a storm](1280-servers-killed-in-a-storm.md)
- [1285. Words that outlast their speaker](1285-words-that-outlast-their-speaker.md)
- [1290. The check on seed 16](1290-the-check-on-seed-16.md)
- [1300. Two requests a second, longer leases, and no budget](1300-two-requests-a-second.md)
- [1301. The bill](1301-the-bill.md)
- [1302. Why a browser's uplink was never rated above 18.5 Mbit/s](1302-a-browsers-uplink.md)
- [1303. The edge sends the rest](1303-the-edge-sends-the-rest.md)
- [1304. A budget that binds](1304-a-budget-that-binds.md)
- [1305. The budget after a lost server](1305-the-budget-after-a-lost-server.md)
- [1320. A hiccup is not a queue](1320-a-hiccup-is-not-a-queue.md)
- [1321. A small, new swarm doubts only bold claims](1321-doubt-only-bold-claims.md)
- [1322. The cutoff does not wait while viewers lag](1322-no-wait-while-viewers-lag.md)
- [1323. Two waits that we traced and did not remove](1323-two-waits-that-stay.md)
- [1324. What is left of slow joins and skips](1324-what-is-left-of-joins-and-skips.md)
- [1340. What kept sockets open, and what a join still costs](1340-what-kept-sockets-open.md)
- [1341. A relay, measured](1341-a-relay-measured.md)
- [1342. Bundles, and displacing finished sockets](1342-bundles-and-displacement.md)
- [1343. The simulator's prices, again](1343-the-simulators-prices.md)
- [1360. TCP follows UDP](1360-tcp-follows-udp.md)
- [1361. What a tracker may claim](1361-what-a-tracker-may-claim.md)
- [1362. A restart keeps the clock](1362-a-restart-keeps-the-clock.md)
- [1363. A lease outlives its run](1363-a-lease-outlives-its-run.md)
- [1364. A storm on many machines](1364-a-storm-on-many-machines.md)
- [1365. An answer to an earlier request](1365-an-answer-to-an-earlier-request.md)
- [1366. Two sizes of prefix](1366-two-sizes-of-prefix.md)
- [1367. Headcounts](1367-headcounts.md)
- [1368. Leases that a restart forgets](1368-leases-that-a-restart-forgets.md)
- [1369. Four trackers on one machine, again](1369-four-trackers-again.md)
- [1380. The waterfall of a first visit at 5% loss](1380-the-waterfall.md)
- [1381. An opening that speaks to its tracker, and feeds the viewer](1381-an-opening-that-speaks.md)
- [1382. Why a browser is further behind with an edge](1382-delay-with-an-edge.md)
- [1383. A page that does not watch every frame](1383-watching-fewer-frames.md)
- [1400. A lone server assumes nothing](1400-a-lone-server-assumes-nothing.md)
- [1401. A cap that is booked but not sent](1401-a-cap-that-is-booked-but-not-sent.md)
- [1402. Many matches, as a user meets them](1402-many-matches-as-a-user-meets-them.md)
- [1420. HLS segments are made on demand, from an index](1420-segments-from-an-index.md)
- [1421. One HLS playlist through a takeover](1421-one-playlist-through-a-takeover.md)
- [1422. Tickets and leases for players that know neither](1422-tickets-and-leases-for-hls.md)
- [1423. Why Chromium's own player failed to start](1423-chromiums-second-look.md)
- [1424. The window and the replay, by HLS](1424-the-window-and-the-replay-by-hls.md)
- [1440. An index beside the log](1440-an-index-beside-the-log.md)
- [1441. Leases on old video](1441-leases-on-old-video.md)
- [1442. Each origin copies the window from the other](1442-each-origin-copies-the-window.md)
- [1443. One player for live and old video](1443-one-player-for-live-and-old-video.md)
- [1460. A ceiling on renditions](1460-a-ceiling-on-renditions.md)
- [1461. Carried sound that drifts](1461-carried-sound-that-drifts.md)
- [1462. One sandbox, one delay line, one bucket and one cookie](1462-one-of-each.md)
- [1463. The office is marked again](1463-the-office-is-marked-again.md)
- [1464. Thin tabs over ten seeds](1464-thin-tabs-over-ten-seeds.md)
- [1480. Runs for many matches, televisions and rewind](1480-runs-for-matches-televisions-and-rewind.md)
- [1481. A second reading of changed tests](1481-a-second-reading-of-changed-tests.md)
- [1482. The check on seed 17](1482-the-check-on-seed-17.md)
- [1500. The copy that waited](1500-the-copy-that-waited.md)
- [1501. Joining two runs by their pictures](1501-joining-two-runs-by-their-pictures.md)
- [1502. Two origins, and one budget for old video](1502-two-origins-and-old-video.md)
- [1503. Control datagrams with no tag](1503-control-datagrams-with-no-tag.md)
- [1504. HLS players at trackers](1504-hls-players-at-trackers.md)
- [1505. The replay on a pair of servers](1505-the-replay-on-a-pair-of-servers.md)
- [1506. Four misses that stay](1506-four-misses-that-stay.md)
- [1520. Overloaded trackers stay near their capacity](1520-overload-that-passes.md)
- [1521. Leases in a crowd](1521-leases-in-a-crowd.md)
- [1522. Back to the edge](1522-back-to-the-edge.md)
- [1523. Two million at 25,000 a second](1523-two-million-again.md)
- [1524. The storms of 0.5, and what they miss](1524-the-storms-of-0.5.md)
- [1540. A review of all that changed since 0.4](1540-a-review-of-all-since-0.4.md)
- [1541. Every test that changed since 0.4](1541-every-test-that-changed-since-0.4.md)
- [1560. Strangers and bad input at the new surfaces](1560-strangers-at-the-new-surfaces.md)
- [1561. Fuzzing for release 0.5](1561-fuzzing-for-release-05.md)
- [1580. Every case, before release 0.5](1580-every-case-before-the-release.md)
- [1581. A gap after the opening](1581-a-gap-after-the-opening.md)
- [1582. Withhold one segment, not two](1582-one-segment-withheld.md)
- [1600. The bill across a restart](1600-the-bill-across-a-restart.md)
- [1601. HLS players on the bill](1601-hls-players-on-the-bill.md)
- [1602. One copy of each object](1602-one-copy-of-each-object.md)
- [1603. A reserve in each part of nginx's limits](1603-a-reserve-in-each-part.md)
- [1604. A member's followers are summed as they change](1604-a-members-followers-are-summed-as-they-change.md)
- [1605. A starved tracker's places](1605-a-starved-trackers-places.md)
- [1606. The audit on protocol 2](1606-the-audit-on-protocol-2.md)
- [1610. An origin's places after a takeover](1610-an-origins-places-after-a-takeover.md)
- [1620. The upgrade from 0.4, followed as a user would](1620-the-upgrade-from-0.4.md)
- [1621. The packages of 0.5](1621-the-packages-of-0.5.md)
- [1640. What got worse since 0.4, and what we tried](1640-what-got-worse-since-0.4.md)
- [1641. What real browsers still miss](1641-what-real-browsers-still-miss.md)
- [1660. The page watches every frame again](1660-watching-every-frame-again.md)
- [1661. A lost viewer keeps the call that would save it](1661-a-call-that-was-under-way.md)
- [1662. Two faults from the check on seed 18](1662-two-faults-from-seed-18.md)
- [1670. The check on seed 18](1670-the-check-on-seed-18.md)
- [1700. A second retention deleted an only copy](1700-a-second-retention.md)
- [1701. Waiting viewers filled the disk](1701-a-reserve-for-each-fixture.md)
- [1702. The evidence for trimming the log](1702-evidence-for-trimming.md)
- [1703. Retention went by files' dates](1703-retention-went-by-files-dates.md)
- [1704. A stalled disk stopped the reading of input](1704-a-stalled-disk-stopped-the-reading.md)
- [1705. Unread events cut a recording](1705-unread-events-cut-a-recording.md)
- [1706. Two viewers wrote over each other](1706-two-viewers-shared-a-file.md)
- [1707. The guide's relay dropped bursts](1707-the-relays-queue.md)
- [1708. Old video was exported after new](1708-old-video-after-new.md)
- [1709. A lost cover repeated video under retention](1709-a-lost-cover-under-retain.md)
- [1710. `verify` passed missing video](1710-verify-passed-missing-video.md)
- [1711. A power cut made `verify` fail for good](1711-zeros-after-a-power-cut.md)
- [1712. Ended matches were never trimmed](1712-ended-matches-are-trimmed.md)
- [1713. A filling disk deleted the other origin's video](1713-copies-may-be-the-only-ones.md)
- [1714. A dead thread left a server half alive](1714-vital-threads.md)
- [1715. RTMP's aggregates were dropped](1715-rtmp-aggregates.md)
- [1716. A restarted UDP encoder lost its start](1716-a-restarted-udp-encoder.md)
- [1717. Hanging up lost a backlog for little gain](1717-hanging-up-for-nothing.md)
- [1719. `verify` failed after a spell back on 0.5.0](1719-verify-after-a-spell-on-0.5.md)
- [1720. Retention deleted input in place of log that was not yet covered](1720-a-log-ahead-of-its-cover.md)
- [1740. Every match has an id of its own](1740-every-match-has-an-id-of-its-own.md)
- [1741. A request reaches only the match that it meant](1741-a-request-reaches-only-the-match-that-it-meant.md)
- [1742. A deletion's answer is true](1742-a-deletions-answer-is-true.md)
- [1743. The survivor's copy goes only when it is spare](1743-the-survivors-copy-goes-only-when-it-is-spare.md)
- [1744. A setting that is put back while apart](1744-a-setting-that-is-put-back.md)
- [1745. Requests that race](1745-racing-requests.md)
- [1746. Unreadable is not empty, and damaged is not sound](1746-unreadable-is-not-empty.md)
- [1747. Tickets wait for no disk](1747-tickets-wait-for-no-disk.md)
- [1748. The reverse proxy refused every body](1748-the-reverse-proxy-refused-every-body.md)
- [1749. A withdrawal that the server cannot read](1749-a-withdrawal-that-the-server-cannot-read.md)
- [1750. Withdrawals outlive a disk](1750-withdrawals-outlive-a-disk.md)
- [1751. A deletion is done once](1751-a-deletion-is-done-once.md)
- [1752. A request that waited through a pause took the next match](1752-requests-that-wait-through-a-pause.md)
- [1753. The command, repeated at a parted server, deleted a kept recording](1753-a-lone-server-deletes-only-by-id.md)
- [1754. A repeated `PUT` undid the other server's changes](1754-a-repeated-edit.md)
- [1755. A restored recording was not its match's](1755-a-folder-is-known-by-its-link.md)
- [1756. A server with a full disk answered from a list that it knew to be old](1756-a-server-that-cannot-save.md)
- [1757. A copy of `streams.json` no longer restored later matches](1757-a-match-comes-back-by-its-id.md)
- [1758. A recording that came back with the whole data folder was deleted again](1758-a-deletion-is-noted-in-the-list.md)
- [1759. A full disk refused the deletion that would free it](1759-room-for-the-list.md)
- [1760. An origin that could not save a withdrawal could not start](1760-learnt-withdrawals.md)
- [1780. A change of encoder repeated video](1780-lining-up-two-encoders.md)
- [1781. An encoder in reserve went on air with old video](1781-a-reserve-has-a-clock.md)
- [1782. Sound alone kept a backup off air](1782-an-encoder-with-no-picture.md)
- [1783. A paused UDP encoder's backlog played as live](1783-a-paused-udp-encoder.md)
- [1784. A measured lag outlived its encoder](1784-a-lag-outlived-its-encoder.md)
- [1785. Files started apart, and went on between keyframes](1785-files-start-together.md)
- [1786. A takeover repeated part of a file](1786-positions-in-a-file.md)
- [1787. A backup that connected late repeated video](1787-a-backup-that-connects-late.md)
- [1788. A packet that came twice garbled its picture](1788-packets-that-come-twice.md)
- [1789. A jump in a backlog made the rest pass for new](1789-a-jump-in-a-backlog.md)
- [1790. A reboot with a slow clock repeated a file](1790-a-schedule-with-no-clock.md)
- [1791. Subtitles began again after a restart](1791-subtitles-after-a-restart.md)
- [1792. Renditions of two encoders were lined up by arrival](1792-renditions-of-two-encoders.md)
- [1793. A paused UDP source was never played again](1793-a-udp-source-that-was-paused.md)
- [1794. A ladder resumed a capture too early](1794-resuming-a-capture.md)
- [1795. A hung ffmpeg stopped a file for good](1795-a-hung-ffmpeg-and-a-file.md)
- [1796. A file in long fragments was sent to nobody](1796-a-file-in-long-fragments.md)
- [1797. SRT failed on a server's second address](1797-srt-on-a-second-address.md)
- [1798. A smooth feed was called bursty](1798-a-busy-scene-is-no-burst.md)
- [1799. A pipe that closed in a break ended the match](1799-a-pipe-that-closes-in-a-break.md)
- [1800. The last pictures of a UDP sender were never sent](1800-the-end-of-a-udp-stream.md)
- [1801. Two encoders that began on one slate were lined up wrongly](1801-two-encoders-on-one-slate.md)
- [1803. A reconnection at a takeover cost 8 s](1803-a-lag-through-a-reconnection.md)
- [1804. One lost datagram made a takeover skip 8 s](1804-one-damaged-keyframe.md)
- [1805. A takeover repeated the sound over a still picture](1805-a-lag-over-a-still-picture.md)
- [1806. A steady lag was slowly forgotten](1806-a-steady-lag.md)
- [1807. A late frame was reported too young](1807-a-late-frame-among-prompt-ones.md)
- [1808. A lagging rendition made viewers of another skip](1808-a-rendition-that-lags.md)
- [1820. One storyline for every reader of several runs](1820-one-storyline.md)
- [1821. The HLS replay follows the log](1821-the-hls-replay-follows-the-log.md)
- [1822. A cut between the origins ended the replay](1822-a-cut-ended-the-replay.md)
- [1823. A dead rendition ended the replay](1823-a-dead-rendition-ended-the-replay.md)
- [1824. What two encoders sent was played twice](1824-two-encoders-played-twice.md)
- [1825. Ending a quiet match broke its replay](1825-the-end-is-a-flag.md)
- [1826. A returning server erased the other's HLS](1826-a-server-erased-hls.md)
- [1827. The HLS replay lacked what the log had](1827-hls-lacked-what-the-log-had.md)
- [1828. A returning server copied no replay](1828-a-returning-server-copied-no-replay.md)
- [1829. The standby left with the replay](1829-the-standby-left-with-the-replay.md)
- [1830. A power cut hid the end of a replay](1830-a-power-cut-hid-the-end.md)
- [1831. A busy origin took the window with it](1831-room-for-the-copy.md)
- [1832. Every playlist began with a discontinuity](1832-a-false-discontinuity.md)
- [1833. No HLS number names two segments](1833-editions.md)
- [1834. Each takeover left a hole in HLS](1834-the-hole-at-each-takeover.md)
- [1835. After one rendition's gap, players stalled between renditions](1835-renditions-keep-in-step.md)
- [1836. Two steps of the program clock passed for jumps](1836-the-clock-wraps-and-slides.md)
- [1837. A live subtitle was shown again](1837-a-subtitle-came-again.md)
- [1838. HLS refused its window while no video was coming](1838-the-window-at-half-time.md)
- [1839. Admitted players of a replay were refused segments](1839-sound-was-paced-as-picture.md)
- [1860. Parameter sets that come only once](1860-parameter-sets-that-come-once.md)
- [1861. The export of an HLS input was garbage](1861-export-of-hls-input.md)
- [1862. A track that began late was not exported](1862-a-track-that-began-late.md)
- [1863. Saved sound was left out without a word](1863-counting-what-is-exported.md)
- [1864. A join dropped what the standby broadcast](1864-a-join-followed-a-take-across-its-hole.md)
- [1865. A backup with another muxer ended the picture](1865-a-change-of-muxer.md)
- [1866. An export as MPEG-TS went back in time between RTMP and SRT](1866-an-export-folded-back.md)
- [1867. A join dropped the standby's run of release 0.4](1867-a-join-dropped-a-run-of-0-4.md)
- [1868. A join preferred the damaged copy](1868-a-join-preferred-the-damaged-copy.md)
- [1869. One step of a clock scrambled a join](1869-a-clocks-step-scrambled-a-join.md)
- [1870. A join left a whole folder for the other's backup encoder](1870-a-join-left-a-whole-folder.md)
- [1871. A rehearsal was mixed into the match](1871-a-rehearsal-in-the-match.md)
- [1872. `--from` missed its moment after reconnections](1872-from-missed-its-moment.md)
- [1873. A second export as MP4 was refused falsely](1873-a-second-export-was-refused.md)
- [1874. An SEI in its own RTMP message gave Chromium no picture](1874-an-sei-in-its-own-message.md)
- [1875. An MP4 clip claimed all the time before it](1875-a-clip-claimed-the-time-before-it.md)
- [1876. `export` failed with a read-only temporary folder](1876-export-needed-a-temporary-folder.md)
- [1877. Joined logs repeated what parted origins both sent](1877-joined-logs-repeated-video.md)
- [1878. A join of two encoders repeated or lost their lag](1878-two-encoders-lag.md)
- [1879. A join left out a group that two folders had between them](1879-a-group-in-two-folders.md)
- [1880. `watch --output match.mp4` went back in time](1880-a-viewers-mp4-went-back-in-time.md)
- [1881. `watch` swapped the languages after a backup encoder](1881-languages-swapped-after-a-backup.md)
- [1882. Half a picture stopped Chromium](1882-half-a-picture.md)
- [1883. HLS's English track played French](1883-hls-languages-went-by-position.md)
- [1884. The HLS replay was described by its ending alone](1884-a-replay-described-by-its-end.md)
- [1885. Sound that began late made the HLS replay unplayable](1885-silence-in-hls.md)
- [1886. `export` ignored the only copy that was left](1886-export-ignored-the-copies.md)
- [1887. The sound of long chunks drifted from the picture](1887-sound-of-long-chunks.md)
- [1888. A join repeated a frame of sound](1888-a-join-repeated-sound.md)
- [1889. Interrupted exports left their drafts behind](1889-abandoned-drafts.md)
- [1890. `export` said falsely that the log may have more](1890-a-false-note-of-the-log.md)
- [1891. An MP4's first sound was misplaced](1891-a-clips-first-sound.md)
- [1900. An edge trusts a tracker only for minutes, and only one with a key](1900-an-edge-trusts-a-tracker-for-minutes.md)
- [1901. The edge's key was in nginx's error log](1901-the-edges-key-in-a-log.md)
- [1902. A player's address behind a cache](1902-who-is-behind-the-edge.md)
- [1903. A server's link was served by a starting tracker](1903-the-servers-link-stays-private.md)
- [1904. The address for televisions uses HTTPS](1904-the-printed-address-uses-https.md)
- [1905. The kernel's limit was missing, and nothing said so](1905-the-kernels-limit-was-missing-unseen.md)
- [1906. `check` showed a private viewer to others](1906-a-check-without-peers.md)
- [1907. A refusal of a ticket waits for the signed time](1907-a-refusal-waits-for-the-time.md)
- [1908. A standby that needs no ticket made a paid stream free](1908-a-looser-standby.md)
- [1909. One count of a ticket's addresses](1909-one-count-of-a-tickets-addresses.md)
- [1910. Each paid or replayed segment needs a grant](1910-each-segment-needs-a-grant.md)
- [1911. The origin's CDN token was sent to every viewer](1911-the-origins-token-in-names.md)
- [1912. Low-latency players drew on the edge without limit](1912-low-latency-players-and-the-budget.md)
- [1913. One address could download the page without limit](1913-one-address-and-the-page.md)
- [1930. Links dropped a refusal of peers](1930-links-dropped-a-refusal-of-peers.md)
- [1931. A second withdrawal of consent was ignored](1931-a-second-withdrawal-of-consent.md)
- [1932. The fallback played with no ticket](1932-the-fallback-played-with-no-ticket.md)
- [1933. A new ticket repeated video](1933-a-new-ticket-repeated-video.md)
- [1934. An expired ticket lost the viewer's place](1934-an-expired-ticket-lost-the-place.md)
- [1935. A new ticket changed the language](1935-a-new-ticket-changed-the-language.md)
- [1936. "Go live" showed an old picture](1936-go-live-showed-an-old-picture.md)
- [1937. A frozen page woke up paused](1937-a-frozen-page-woke-paused.md)
- [1938. Old cues fired after a pause](1938-old-cues-fired-after-a-pause.md)
- [1939. A slow spell ended the replay](1939-a-slow-spell-ended-the-replay.md)
- [1940. Old video hung at a gap in the feed](1940-old-video-hung-at-a-gap.md)
- [1941. Old video was lost at a break in the timestamps](1941-old-video-was-lost-at-a-break.md)
- [1942. A bad picture stopped the page's replay](1942-a-bad-picture-stopped-the-replay.md)
- [1943. There was no way back to a broadcast that had resumed](1943-no-way-back-to-a-resumed-broadcast.md)
- [1944. One place decides a viewer's state](1944-one-place-decides-a-viewers-state.md)
- [1945. A removed match's replay waited for ever](1945-a-removed-replay-waited-for-ever.md)
- [1946. A step back could not cross a break](1946-a-step-back-could-not-cross-a-break.md)
- [1947. Old video ignored the menu of qualities](1947-old-video-ignored-the-menu.md)
- [1948. A match's title was below the fold](1948-the-title-was-below-the-fold.md)
- [1949. Skips across epochs were not counted](1949-skips-across-epochs-were-not-counted.md)
- [1950. A run's dates were 8 s in the future](1950-dates-were-in-the-future.md)
- [1951. The origin's page played unverified video unasked](1951-unverified-video-played-unasked.md)
- [1952. The loader played another match](1952-the-loader-played-another-match.md)
- [1953. The loader played an old segment of the same name](1953-the-loader-played-an-old-segment.md)
- [1956. A pause during a stall undid itself](1956-a-pause-in-a-stall-undid-itself.md)
- [1957. `goLive()` did not end a pause](1957-go-live-did-not-end-a-pause.md)
- [1958. A fallback that had ended said "Paused"](1958-an-ended-fallback-said-paused.md)
- [1970. A change of network played video twice](1970-the-splicer-outlasts-a-session.md)
- [1971. The viewer's own HLS started players on old video](1971-local-hls-after-a-pause.md)
- [1972. A restarted `watch` gave its segments' numbers again](1972-local-hls-after-a-restart.md)
- [1973. Players that had left kept their places at `watch`](1973-departed-players-kept-their-places.md)
- [1974. A pasted certificate chain lost its intermediate](1974-pasted-certificates.md)
- [1975. A certificate for another name replaced a good one](1975-a-useless-renewal.md)
- [1976. A second reading of the tests that changed after 0.5.0](1976-a-second-reading-of-changed-tests.md)
- [1977. An origin that served the replay ended the next broadcast](1977-a-replay-beside-the-next-broadcast.md)
- [1978. A restart of 3 s threw a replay's HLS player to the end](1978-a-restart-ended-a-replay.md)
- [1979. At half-time HLS players were let in beyond the budget](1979-places-at-half-time.md)
- [1983. An office skips a thousandth](1983-an-office-skips-a-thousandth.md)
- [2300. A relay left at half-time](2300-a-relay-left-at-half-time.md)
- [2301. A relay with an expired link stayed ready](2301-a-relay-with-an-expired-link-stayed-ready.md)
- [2302. UDP that is blocked on air](2302-udp-that-is-blocked-on-air.md)
- [2303. Apps went on calling a stopped tracker](2303-apps-went-on-calling-a-stopped-tracker.md)
- [2304. An abandoned run was named as the successor](2304-an-abandoned-run-was-named-as-successor.md)
- [2305. A standby that could not send](2305-a-standby-that-could-not-send.md)
- [2306. Nobody signed the end](2306-nobody-signed-the-end.md)
- [2307. A relay out of reach](2307-a-relay-out-of-reach.md)
- [2308. Places on the edge after a takeover](2308-places-after-a-takeover.md)
- [2309. The queue took the places after an outage](2309-the-queue-took-the-places-after-an-outage.md)
- [2350. One bill through a takeover](2350-one-bill-through-a-takeover.md)
- [2351. The bill had what the edge did not send](2351-what-the-edge-did-not-send.md)
- [2352. Old video was billed as nothing, or to another match](2352-old-video-on-the-bill.md)
- [2353. A promoted standby counted its part twice](2353-a-promoted-standbys-summary.md)
- [2354. The dashboard read NaN, and its total was not the sum of its rows](2354-the-dashboards-sums.md)
- [2355. An origin fed in fragments was unready half the time](2355-input-in-fragments.md)
- [2356. One failed write ended the log](2356-one-failed-write.md)
- [2357. A length of time caused a panic](2357-a-length-that-panics.md)
- [2358. A steady queue was miscounted](2358-a-short-queue-is-counted.md)
- [2359. `--quality lowest` began on the best rendition](2359-quality-from-the-start.md)
- [2360. Apps were not told that a broadcast had not begun, or was over](2360-why-an-app-has-no-video.md)
- [2550. After a pause, viewers were answered from the old list of matches](2550-viewers-requests-after-a-pause.md)
- [2551. A confirmed deletion left a recording that was behind a link](2551-a-recording-behind-a-link.md)
- [2552. A change of roles deleted a restored recording again](2552-a-change-of-roles-repeated-a-deletion.md)
- [2553. A server with a stalled disk sold tickets for a deleted match](2553-tickets-from-a-stalled-disk.md)
- [2554. A match with a long name came back without its recording](2554-a-long-name-came-back-cut.md)
- [2555. After its rehearsal was moved away, a match could not be exported](2555-a-folder-that-was-moved-away.md)
- [2556. A stale copy in memory let an old disk serve at once](2556-a-stale-copy-in-memory.md)
- [2557. `report` gave wrong totals for a season](2557-a-seasons-report.md)
- [2558. A useless certificate ended the warning of an expired one](2558-a-useless-certificate-ended-the-warning.md)
- [2559. A standby that began as a copy shared the first server's summary](2559-a-standby-made-from-a-copy.md)
- [2560. A clock that was once fast spoilt later edits](2560-a-clock-that-was-once-fast.md)
- [2561. Tests made strict again](2561-tests-made-strict-again.md)
- [2600. A lagging encoder's backlog was dropped](2600-a-backlog-is-never-dropped.md)
- [2601. A backlog passed for new after a reconnection](2601-a-backlog-after-a-reconnection.md)
- [2602. A join left out part of a group that came through two muxers](2602-a-group-from-two-muxers.md)
- [2603. Retention had lost its crash tests](2603-crashing-retention.md)
- [2604. A full disk trimmed matches on another disk](2604-trimming-on-another-disk.md)
- [2606. A takeover over a still picture stood still for 8 s](2606-what-is-new-over-a-slate.md)
- [2607. `verify` passed a hole in the copies of the other origin's log](2607-a-hole-in-the-copies.md)
- [2608. Unlike encoders were lined up by the worst case, or by clocks](2608-lining-up-by-decoding.md)
- [2609. The check's own reader was late](2609-the-checks-own-reader-was-late.md)
- [2610. Inputs that cannot be told apart](2610-inputs-that-cannot-be-told-apart.md)
- [2611. A late encoder kept a standby or a backup off air](2611-a-late-encoder-kept-relief-away.md)
- [2650. Two more ways to give an HLS number again](2650-numbers-given-again.md)
- [2651. GStreamer and Shaka stopped when numbers jumped](2651-placeholders-after-a-jump.md)
- [2652. A segment that died with its origin held players up](2652-a-dead-segment-is-a-gap.md)
- [2653. With its index lost, HLS gave an English player French](2653-a-track-is-named-by-its-language.md)
- [2654. With its index lost, live HLS had no window](2654-the-window-from-the-log.md)
- [2655. An edge that could reach only the standby had no HLS](2655-an-edge-cut-off-from-the-origin.md)
- [2656. Chromium's own player failed at a takeover](2656-chromium-and-a-short-segment.md)
- [2657. A corrected clock stopped the standby's copy](2657-a-corrected-clock-stopped-the-copy.md)
- [2658. With no edge, an HLS player stopped with its origin](2658-a-backup-for-players-with-no-edge.md)
- [2659. The last third of a second at a takeover](2659-room-for-the-standbys-hls.md)
- [2660. A run's last HLS segment could end within a picture](2660-part-of-a-picture-in-hls.md)
- [2661. Late sound that is not AAC made the HLS replay unplayable](2661-silence-in-the-sounds-codec.md)
- [2662. Rare keyframes gave `stream.m3u8` segments with none](2662-rare-keyframes-at-low-latency.md)
- [2663. A playlist of HEVC had no `CODECS`](2663-hevc-had-no-codecs.md)
- [2664. Without a replay, HLS players could miss the end](2664-players-missed-the-end.md)
- [2700. nginx reports what HLS players fetch](2700-nginx-reports-what-players-fetch.md)
- [2701. A buyer who was behind was refused at the end of a full match](2701-places-at-the-end-of-a-match.md)
- [2702. nginx repeated a yes without limit](2702-nginx-repeated-a-yes-for-ever.md)
- [2703. What the bill missed of leases](2703-what-the-bill-missed-of-leases.md)
- [2704. A match was billed for the standby's copy of another](2704-a-copy-on-anothers-bill.md)
- [2705. A link pins the origin's key](2705-a-link-pins-the-origins-key.md)
- [2706. One address held up every HLS player](2706-one-address-held-up-hls.md)
- [2707. Holes that stay in paid video, and two doubts](2707-holes-that-stay-in-paid-video.md)
- [2750. A place brings its room](2750-a-place-brings-its-room.md)
- [2751. The last place on the edge](2751-the-last-place-on-the-edge.md)
- [2752. A tracker that runs for moments](2752-a-tracker-that-runs-for-moments.md)
- [2753. Leaving a small tracker in time](2753-leaving-a-small-tracker-in-time.md)
- [2754. A closed pipe is not the end](2754-a-closed-pipe-is-not-the-end.md)
- [2755. A replay in mid-match](2755-a-replay-in-mid-match.md)
- [2756. The last second of a half](2756-the-last-second-of-a-half.md)
- [2757. Places through half-time](2757-places-through-half-time.md)
- [2800. A chosen quality after a break](2800-a-chosen-quality-after-a-break.md)
- [2801. A trial of a relay](2801-a-trial-of-a-relay.md)
- [2802. Where 0.5 plays less than 0.4](2802-where-0.5-plays-less-than-0.4.md)
- [2850. Video that was missed just before the end was never reported](2850-a-gap-before-the-end.md)
- [2851. A local HLS player lifted an app's ceiling on the rate](2851-a-player-lifted-the-ceiling.md)
- [2852. The viewer's own HLS still gave old video to a second player, and after the end](2852-local-hls-for-each-player.md)
- [2853. Half-time ended players of the viewer's own HLS](2853-half-time-ended-local-hls-players.md)
- [2854. A restarted `watch` still froze its HLS players](2854-a-restart-begins-a-new-timeline.md)
- [2855. Shaka showed half of the viewer's own HLS](2855-browsers-get-whole-groups-of-pictures.md)
- [2856. An HLS segment could be listed with no duration](2856-a-segment-of-no-duration.md)
- [2900. A shared slate proved another match](2900-a-shared-slate-proved-another-match.md)
- [2901. Room that was kept free was billed](2901-room-kept-free-was-billed.md)
- [2902. A ticket renewed in a pause moved the picture](2902-a-ticket-renewed-in-a-pause.md)
- [2903. A file's link was taken for the name of a player](2903-a-files-link-taken-for-a-player.md)
- [2904. A tracker was listed as `[::1]`](2904-a-tracker-listed-as-loopback.md)
- [2905. RTMPS listened before it had its certificate](2905-rtmps-before-its-certificate.md)
- [2906. Null packets passed for input](2906-null-packets-passed-for-input.md)
- [3000. The log was ahead of `/status`](3000-the-log-was-ahead-of-the-status.md)
- [3001. A pause in a break lost what followed](3001-a-pause-in-a-break.md)
- [3002. An expired ticket ended a pause](3002-an-expired-ticket-ended-a-pause.md)
- [3003. A paused viewer never learned that the link had resumed](3003-paused-through-a-resumption.md)
- [3004. The end was taken for a chosen place](3004-the-end-was-taken-for-a-choice.md)
- [3005. A seek that could never be made stopped live video](3005-a-seek-that-could-never-be-made.md)
- [3006. An early page was offered no replay](3006-no-replay-for-an-early-page.md)
- [3007. A page that missed the end waited beside the replay](3007-an-end-that-was-missed.md)
- [3008. A pause lost the cues that were announced before it](3008-a-pause-lost-a-cue.md)
- [3009. A new ticket lifted a script's limits](3009-a-new-ticket-lifted-limits.md)
- [3010. An expired ticket played the replay from memory](3010-a-replay-from-memory.md)
- [3011. A match's first browser is never fed](3011-a-first-browser-is-never-fed.md)
- [3100. Two late feeds left a hole in the replay](3100-two-late-feeds.md)
- [3101. A stall beside a second encoder lost a backlog](3101-a-stall-beside-a-second-encoder.md)
- [3102. A holding loop lined a backup up wrongly](3102-a-loop-lined-a-backup-up-wrongly.md)
- [3103. A join took a replay for the same moment](3103-a-join-took-a-replay-for-the-same-moment.md)
- [3104. Sound before a keyframe took the export's name](3104-sound-before-a-keyframe-took-the-exports-name.md)
- [3105. Half a fragment kept the whole one out](3105-half-a-fragment-kept-the-whole-one-out.md)
- [3106. H.265 with open groups was out of order after a gap](3106-open-groups-after-a-gap.md)
- [3107. A join lost sound where two muxers had interleaved it differently](3107-sound-at-a-change-of-muxer.md)
- [3108. A join repeated a logged run that the other origin had saved](3108-a-logged-run-that-the-other-saved.md)
- [3109. Matches that started on a full port shared 128 descriptors](3109-matches-that-start-on-a-full-port.md)
- [3150. With rare keyframes, a browser on the viewer's own HLS stopped at a break, and lost the end](3150-long-segments-and-short-timeouts.md)
- [3151. With no edge, Shaka went through the standby, and froze with it](3151-shaka-went-through-the-standby.md)
- [3152. After a takeover, Shaka could show only half of the video](3152-shaka-after-dates-leap.md)
- [3153. With no edge, Shaka changes language when its origin dies](3153-shaka-and-a-backups-sound.md)
- [3154. hls.js gave up if it was opened on the viewer's own HLS at half-time](3154-local-hls-opened-at-half-time.md)
- [3155. An HLS player whose ticket had expired was still counted](3155-an-expired-player-was-counted.md)
- [3156. A playlist's first number could fall by two](3156-a-first-number-fell.md)
- [3200. A bill in parts](3200-a-bill-in-parts.md)
- [3201. A match was billed for replies to another's encoder](3201-replies-to-anothers-encoder.md)
- [3202. `check` blamed a standby that had just started](3202-check-blamed-a-starting-standby.md)
- [3203. `verify` blamed the path of a match that never began](3203-verify-of-a-match-that-never-began.md)
- [3204. Refused requests were not billed](3204-refused-requests-were-not-billed.md)
- [3205. A new ticket sent a viewer to the back of the queue](3205-a-new-ticket-lost-the-seat.md)
- [3206. Dropping a seller threw out viewers who rewound](3206-a-dropped-seller-and-old-video.md)
- [3207. Paused browsers counted as playing](3207-paused-browsers-counted-as-played.md)
- [3208. Video in fragments read as frozen](3208-fragments-read-as-frozen.md)
- [3209. The median delay was rounded twice](3209-the-median-delay-was-rounded-twice.md)
- [3210. A line is judged by its first packets: a fix that we undid](3210-a-line-judged-by-its-first-packets.md)
- [3211. An origin whose uplink is full says so](3211-a-full-uplink-says-so.md)
- [3250. No end for an audience on the edge](3250-no-end-for-the-edge.md)
- [3251. A newcomer takes the time from its parents](3251-the-time-from-parents.md)
- [3252. A first lease outlasts a move](3252-a-first-lease-outlasts-a-move.md)
- [3253. A tracker that hears no origin](3253-a-deaf-tracker.md)
- [3255. Waiting for what was given up](3255-waiting-for-what-was-given-up.md)
- [3256. A slow disk publishes in steps](3256-a-slow-disk-publishes-in-steps.md)
- [3257. A browser loses its place to a slow edge](3257-a-browser-loses-its-place.md)
- [3300. Lower renditions lived on the edge](3300-lower-renditions-lived-on-the-edge.md)
- [3301. Waiting for a dead edge](3301-waiting-for-a-dead-edge.md)
- [3302. A slow start with no UDP](3302-a-slow-start-with-no-udp.md)
- [3303. Too many yielded for a lost relay](3303-too-many-yielded-for-a-relay.md)
- [3304. A cutoff that came after its scene](3304-a-cutoff-after-its-scene.md)
- [3305. A stray keyframe put off the jump](3305-a-stray-keyframe.md)
- [3350. A restored note of a full disk deleted later matches](3350-a-restored-note-of-a-full-disk.md)
- [3351. A segment of HLS was exported twice](3351-a-segment-exported-twice.md)
- [3352. A restart cost a whole segment of HLS](3352-a-restart-cost-a-whole-segment.md)
- [3353. One 503 for `EXT-X-MAP` cost a logged segment](3353-a-refused-map.md)
- [3354. A disk with no inodes left stopped the origin](3354-no-inodes-left.md)
- [3355. An advertisement at another sample rate broke an export up](3355-an-advert-at-another-sample-rate.md)
- [3400. Tests for known issues that had none](3400-tests-for-issues-that-had-none.md)
- [3450. A refused HLS player counts as waiting](3450-a-refused-hls-player-waits.md)
- [3451. An HLS player's place follows it](3451-an-hls-players-place-follows-it.md)
- [3452. Another match's demand revoked places at trackers](3452-another-matchs-demand-revoked-places.md)
- [3453. Moved places at a tracker that dies](3453-moved-places-at-a-tracker-that-dies.md)
- [3500. An encoder that waited for its turn lost its video](3500-a-waiting-encoder-lost-its-video.md)
- [3520. An outage of an HLS playlist leaves a hole in the recording](3520-an-outage-of-an-hls-playlist.md)
- [3540. A deleted bill voided later parts](3540-a-deleted-bill-voided-later-parts.md)
- [3541. A deleted bill voided another match's](3541-a-deleted-bill-voided-another-match.md)
- [3600. A match of 0.5 could not be restored](3600-a-match-of-0.5-could-not-be-restored.md)
- [3601. A second folder from 0.5](3601-a-second-folder-from-0.5.md)
- [3602. The file's server won over the command line's](3602-the-files-server-won.md)
- [3603. A renewed ticket reused a nonce](3603-a-renewed-ticket-reused-a-nonce.md)
- [3604. A replay taken for a wrong clock](3604-a-replay-taken-for-a-wrong-clock.md)
- [3605. A backup with no rewind](3605-a-backup-with-no-rewind.md)
- [3606. A bad new ticket in a replay](3606-a-bad-new-ticket-in-a-replay.md)
- [3620. Only the encoder on air was recorded](3620-off-air-video.md)
- [3621. A backup with other lip sync cost 8 s](3621-other-lip-sync.md)
- [3640. An HLS input is saved like any other](3640-an-hls-input-is-saved.md)
- [3641. Two restarts, or a slow one, lost segments of HLS](3641-two-restarts-lost-a-segment.md)
- [3642. A refused `EXT-X-MAP` and a restart lost segments](3642-a-refused-map-and-a-restart.md)
- [3660. A join of two encoders trusted a wrong clock](3660-a-join-trusted-a-wrong-clock.md)
- [3661. A removal dropped the last copy of a bill](3661-a-removal-dropped-the-last-copy-of-a-bill.md)
- [3662. `verify` passed copies that had lost their end](3662-verify-passed-copies-that-had-lost-their-end.md)
- [3663. Going back to 0.5 doubled a bill](3663-going-back-to-0-5-doubled-a-bill.md)
- [3664. Refused low-latency players were not billed](3664-refused-low-latency-players-were-not-billed.md)
- [3665. Logged H.265 with open groups was out of order after a restart](3665-logged-open-groups-after-a-restart.md)
- [3666. An export of the log had half a picture](3666-half-a-picture-in-the-log.md)
- [3680. A ticket that was renewed in an outage was said to have expired](3680-a-renewal-in-an-outage-was-told-expired.md)
- [3681. A new ticket blacked out a replay](3681-a-new-ticket-blacked-out-a-replay.md)
- [3682. A new ticket ended the fallback](3682-a-new-ticket-ended-the-fallback.md)
- [3700. The upgrade from 0.5, and the way back](3700-the-upgrade-from-0.5.md)
- [3701. HLS players are told that an empty edge is full](3701-an-empty-edge-is-full.md)
- [3720. A ticket gained addresses at the standby during a break](3720-a-ticket-at-the-standby.md)
- [3721. HLS was down after the origin died in a break](3721-hls-after-a-death-in-a-break.md)
- [3722. A rolling restart of the trackers gave a ticket five more addresses](3722-a-rolling-restart-of-trackers.md)
- [3730. Following the manual froze HLS in an upgrade from 0.5](3730-the-manual-froze-hls-in-an-upgrade.md)
- [3731. `check` passed a frozen playlist](3731-check-passed-a-frozen-playlist.md)
- [3732. The last playlist took back segments](3732-the-last-playlist-took-back-segments.md)
- [3733. An old cache takes the playlist back](3733-an-old-cache-takes-the-playlist-back.md)
- [3734. The HLS window lacks what the standby broadcast](3734-the-hls-window-lacks-a-run.md)
- [3740. HLS players at one address overbook a new run](3740-one-address-overbooks-a-new-run.md)
- [3741. A paused origin gives HLS players' places away](3741-a-paused-origin-loses-hls-places.md)
- [3742. Behind nginx, a short silence loses an HLS player's place](3742-a-short-silence-loses-an-hls-place.md)
- [3743. An HLS player whose address changes loses its place](3743-a-new-address-loses-an-hls-place.md)
- [3744. An idle edge is full at a takeover](3744-an-idle-edge-is-full-at-a-takeover.md)
- [3750. A takeover stops a dropped seller's HLS players](3750-a-dropped-sellers-hls-players.md)
- [3751. A dropped seller's viewers lasted an hour at a tracker](3751-a-dropped-seller-and-a-trackers-pass.md)
- [3752. A dropped seller's viewer cannot go back to live](3752-a-dropped-seller-and-a-new-session.md)
- [3760. A replay outlasted its ticket](3760-a-replay-outlasts-its-ticket.md)
- [3770. Two encoders were off air at once, and export gave neither](3770-two-encoders-off-air.md)
- [3771. A second export of two live folders failed](3771-a-second-export-of-off-air-video.md)
- [3772. A backup had the only copy of a break, and was not saved](3772-a-backup-that-is-behind.md)
- [3780. A kill amid a backlog of HLS lost segments that had been sent](3780-a-kill-amid-a-backlog.md)
- [3781. A filling disk deleted the only copy of some HLS segments](3781-a-trimmed-log-had-the-only-copy.md)
- [3782. A stale HLS playlist made the export repeat all since](3782-a-stale-playlist-was-saved-again.md)
- [3783. A failed first fetch after a restart split an HLS input](3783-a-failed-first-fetch.md)
- [3784. Some refused HLS segments were not tried again](3784-refused-segments-are-not-tried-again.md)
- [3785. Some holes in an HLS input were missed, and some were made up](3785-holes-in-hls-are-misjudged.md)
- [3786. The last picture of an HLS input was dropped if it filled its packet](3786-the-last-picture-of-a-segment.md)
- [3787. A change of an HLS ladder repeated a segment in the export](3787-a-change-of-ladder-repeats-a-segment.md)
- [3800. A removed match's replay played on](3800-a-removed-replay-played-on.md)
- [3801. A page that was opened in a restart never got the replay](3801-a-page-opened-in-a-restart.md)
- [3802. The step for going back to 0.5 named the wrong folder](3802-the-wrong-name-for-going-back.md)
- [3803. A report dropped an earlier bill](3803-a-report-dropped-an-earlier-bill.md)
- [3804. Going back to 0.5 doubled every bill](3804-going-back-doubled-every-bill.md)
- [3805. The last second beat the replay](3805-the-last-second-beat-the-replay.md)
- [3806. A standby that was still copying cut a replay short](3806-a-standby-cut-a-replay-short.md)
- [3807. A paused origin billed its pause](3807-a-pause-was-billed.md)
- [3808. A restored match had not begun](3808-a-restored-match-had-not-begun.md)
- [3809. No HLS replay after going back to 0.5](3809-no-hls-replay-after-going-back.md)
- [3810. `export --input 128` mixed encoders that were off air at once](3810-off-air-video-as-an-input.md)
- [3811. An export of the log lacks a segment of HLS that was only partly sent](3811-a-half-logged-segment.md)
- [3815. The ladder of another packager lost a segment or two](3815-another-packagers-ladder.md)
- [3816. A part that is never served is not taken from its segment](3816-a-part-that-is-never-served.md)
- [3817. A packager that started again cost segments, in silence](3817-a-packager-that-starts-again.md)
- [3818. The end of a slow backlog was never asked for](3818-the-end-of-a-slow-backlog.md)
- [3819. A stale low-latency playlist after a restart spoilt the export](3819-stale-parts-after-a-restart.md)
- [3830. A join dropped video after a hold-up](3830-a-join-after-a-hold-up.md)
- [3831. An export was silent on the copies of a short gap](3831-copies-of-a-short-gap.md)
- [3832. A live copy of a filling disk fails `verify`](3832-a-live-copy-of-a-filling-disk.md)
- [3850. A survivor left before it had ended the playlist](3850-a-survivor-left-before-the-end.md)
- [3851. An ended match's summary lagged at the other server](3851-an-ended-matchs-summary-lagged.md)
- [3852. A case judged a bill from too small a sample](3852-a-bill-from-too-small-a-sample.md)
- [3853. A woken origin kept room for nobody](3853-room-kept-for-nobody.md)
- [3870. A backup's only copy of a gap was still not saved](3870-three-gaps-that-a-backup-could-fill.md)
- [3871. An encoder that was a little ahead was not saved](3871-an-encoder-a-little-ahead.md)
- [3885. A stale standby gave old HLS as live](3885-a-stale-standby-gave-old-hls-as-live.md)
- [3900. A standby that woke to a dead origin gave an old segment again](3900-a-stale-tail-opened-an-edition.md)
- [3901. An origin on an empty disk took the playlist back](3901-a-cache-was-checked-before-the-copy.md)
- [3902. With no edge, a restart in a break ended HLS players](3902-a-restart-in-a-break-ended-hls-players.md)
- [3920. A queue never learnt of the end](3920-a-queue-never-learnt-of-the-end.md)
- [3921. A timeline stopped where the page was cut off](3921-a-timeline-stopped-at-a-cut.md)
- [3922. Waiting pages are told "full" at kick-off](3922-full-at-kick-off.md)
- [3923. A latecomer raised the peak](3923-a-latecomer-raised-the-peak.md)
- [3930. A takeover during a change of encoder repeated video](3930-a-takeover-during-a-change-of-encoder.md)
- [3940. At a high rate, a backup was not saved from before a gap](3940-a-look-back-at-a-high-rate.md)
- [3941. A join of unlike encoders may trust a wrong clock](3941-a-wrong-clock-and-unlike-encoders.md)
- [3950. A packager that passes its old numbers unseen](3950-a-packager-that-passes-its-old-numbers.md)
- [3951. A join repeats more after two slow links](3951-a-join-after-two-slow-links.md)
- [3952. A hidden Firefox once fed nobody](3952-a-hidden-firefox-fed-nobody.md)
- [3953. The check of the promises on seed 21](3953-the-check-on-seed-21.md)
- [3954. The audit of 0.6.0](3954-the-audit-of-0-6-0.md)
- [4000. A gate of rates](4000-a-gate-of-rates.md)
- [4001. What the checks of 0.6.0 left untraced](4001-what-the-last-checks-left-untraced.md)
- [4050. A backlog at the start of a source](4050-a-backlog-at-the-start.md)
- [4051. Saving every encoder](4051-saving-every-encoder.md)
- [4052. Three guesses about the other encoder, removed](4052-three-guesses-removed.md)
- [4100. An HLS segment is known by its bytes](4100-an-hls-segment-is-known-by-its-bytes.md)
- [4101. Loose playlists and cookies](4101-loose-playlists-and-cookies.md)
- [4102. A viewer in another folder checks each segment](4102-another-folder-is-checked.md)
- [4150. An export never splices two encoders](4150-two-encoders-are-never-spliced.md)
- [4151. The length of a gap](4151-the-length-of-a-gap.md)
- [4152. Which of a reserve is exported](4152-video-beside-a-hole.md)
- [4200. AAC that says more than an ADTS header can](4200-aac-that-says-more-than-adts.md)
- [4201. What only a container says of a picture](4201-what-only-a-container-says.md)
- [4202. No slides under a ladder](4202-no-slides-under-a-ladder.md)
- [4203. Sound that begins or changes between keyframes](4203-sound-that-begins-or-changes.md)
- [4204. Encrypted open GOPs, again](4204-encrypted-open-gops-again.md)
- [4250. The edge's bill is its log](4250-the-bill-is-the-edges-log.md)
- [4251. An earlier release sets the bill aside](4251-an-earlier-release-sets-the-bill-aside.md)
- [4252. Counting those who watch old video](4252-counting-those-who-watch-old-video.md)
- [4253. HLS output: three fixes, and two that need a shared log](4253-hls-after-faults-what-is-left.md)
- [4300. One script for old engines and new](4300-one-script-for-old-engines.md)
- [4301. One speed on televisions and in WebKit](4301-one-speed.md)
- [4302. Two old pictures that no page can remove](4302-two-old-pictures-that-stay.md)
- [4303. What old data channels carry](4303-what-old-data-channels-carry.md)
- [4350. A dead server's share of the edge](4350-a-dead-servers-share.md)
- [4351. A late fetch is raced](4351-a-late-fetch-is-raced.md)
- [4352. Leases with no table: a model](4352-leases-with-no-table-a-model.md)
- [4400. The shipped servers behind a gateway](4400-the-shipped-servers-behind-a-gateway.md)
- [4500. Terms: one log with two writers](4500-terms.md)
- [4501. One leader](4501-one-leader.md)
- [4502. How long a silence](4502-how-long-a-silence.md)
- [4503. Objects across terms](4503-objects-across-terms.md)
- [4550. The link between two origins](4550-the-link-between-two-origins.md)
- [4551. Backfill](4551-backfill.md)
- [4600. HLS is a function of the log](4600-hls-from-the-log.md)
- [4650. Cuts by content](4650-cuts-by-content.md)
- [4651. Sending again](4651-sending-again.md)
- [4700. Two packagers have two clocks and two counts](4700-two-packagers-have-two-clocks.md)
- [4701. Two showings, or a wrong clock](4701-two-showings-or-a-wrong-clock.md)
- [4702. An export goes by numbers](4702-an-export-goes-by-numbers.md)
- [4750. Pictures that ffmpeg holds](4750-pictures-that-ffmpeg-holds.md)
- [4751. Backlogs that drain slowly](4751-backlogs-that-drain-slowly.md)
- [4752. A ladder goes on from the log](4752-a-ladder-goes-on-from-the-log.md)
- [4753. Comparing a feed with the log](4753-comparing-a-feed-with-the-log.md)
- [4800. One budget, and no shares](4800-one-budget-and-no-shares.md)
- [4801. A permit at the edge](4801-a-permit-at-the-edge.md)
- [4850. An Android library with no Android](4850-an-android-library.md)
- [4851. Narrow paths, and translators](4851-narrow-paths-and-translators.md)
- [4852. One loader for pages and apps](4852-one-loader-for-pages-and-apps.md)
- [4853. Functions in order of likeness](4853-functions-in-order-of-likeness.md)
- [4900. The shipped servers on many machines](4900-the-shipped-servers-on-many-machines.md)
- [5000. A disk that is rolled back](5000-a-disk-that-is-rolled-back.md)
- [5001. Doubt that did not end](5001-doubt-that-did-not-end.md)
- [5002. One name for one video](5002-one-name-for-one-video.md)
- [5003. Two origins, and two changes of encoder](5003-two-changes-of-encoder.md)
- [5050. A new term stands](5050-a-new-term-stands.md)
- [5051. Three ways past the edge's budget](5051-three-ways-past-the-budget.md)
- [5052. What the copy is sure of](5052-what-the-copy-is-sure-of.md)
- [5053. A lag that viewers can see](5053-a-lag-that-viewers-can-see.md)
- [5054. The targets of terms, measured](5054-the-targets-of-terms.md)
- [5100. Cards: joining browsers with no offer and no answer](5100-cards.md)
- [5150. One STUN exchange](5150-one-stun-exchange.md)
- [5151. Cards in the page](5151-cards-in-the-page.md)
- [5152. Parents before the core](5152-parents-before-the-core.md)
- [5200. Where a storm's time goes, before and after cards](5200-where-a-storms-time-goes.md)
- [5201. Cards in the simulator, and the slowest joins](5201-cards-in-the-simulator.md)
- [5250. Opening trackers ahead](5250-opening-trackers-ahead.md)
- [5251. Overload](5251-overload.md)
- [5252. An app's tick](5252-an-apps-tick.md)
- [5253. An app's memory](5253-an-apps-memory.md)
- [5254. AES, and runs at the origin](5254-aes-and-runs.md)
- [5255. The wire's cost](5255-the-wires-cost.md)
- [5300. Queued beside spare upload](5300-queued-beside-spare-upload.md)
- [5301. Room for joins on a small origin](5301-room-for-joins.md)
- [5302. Thin lines and carriers in a league](5302-thin-lines-and-carriers-in-a-league.md)
- [5303. A swarm to step down to](5303-a-swarm-to-step-down-to.md)
- [5350. Crates that show the design, and a shorter manual](5350-rooms.md)
- [5351. Results up to 0.6](5351-results-up-to-0.6.md)
- [5500. The final at full size, and where its time goes](5500-the-final-at-full-size.md)
- [5503. mpv after a break](5503-mpv-after-a-break.md)
- [5600. ffplay had no sound card](5600-ffplay-had-no-sound-card.md)
- [5601. Polls that just missed a segment](5601-polls-that-just-missed-a-segment.md)
- [5700. One address for one subtitle](5700-one-address-for-one-subtitle.md)
- [5750. Takeovers for nothing](5750-takeovers-for-nothing.md)
- [5751. The end, after a restart](5751-the-end-after-a-restart.md)
- [5752. An origin that keeps being stopped](5752-an-origin-that-keeps-being-stopped.md)
- [5850. All the cases before 0.7](5850-all-the-cases-before-0.7.md)
- [5900. The checks of 0.7.0](5900-the-checks-of-0-7-0.md)
- [5950. Measuring 0.7 against 0.6.0, and against p2p-media-loader 5.1](5950-measuring-0.7.md)
- [6000. The final on 0.7.0](6000-the-final-on-0-7-0.md)
- [6100. The log ran ahead of its cover](6100-the-log-ran-ahead-of-its-cover.md)
- [6101. A run that only the log has](6101-a-run-that-only-the-log-has.md)
- [6102. Arrivals do not date a backlog](6102-arrivals-do-not-date-a-backlog.md)
- [6110. Copies have no order](6110-copies-have-no-order.md)
- [6111. A clip goes by when its video was made](6111-a-clip-goes-by-when-video-was-made.md)
- [6113. A stall shows in its own folder](6113-a-stall-shows-in-its-own-folder.md)
- [6150. GStreamer showed part of a segment twice](6150-gstreamer-showed-part-of-a-segment.md)
- [6151. ExoPlayer on the origin's HLS, and one writer of playlists](6151-exoplayer-on-the-origins-hls.md)
- [6200. Panics that only trap](6200-panics-that-only-trap.md)
- [6201. A segment that is its parts](6201-a-segment-that-is-its-parts.md)
- [6202. A starved Firefox goes back](6202-a-starved-firefox-goes-back.md)
- [6203. The proxy, with time to run](6203-the-proxy-with-time-to-run.md)
- [6250. What filled a small origin's room for joins](6250-what-filled-a-small-origin.md)
- [6251. Revoked leases that lingered](6251-revoked-leases-that-lingered.md)
- [6252. A weak crowd of browsers is served less than in 0.6](6252-a-weak-crowd-of-browsers.md)
- [6300. A renewal's last chance](6300-a-renewals-last-chance.md)
- [6301. A standby tests its hearing](6301-a-standby-tests-its-hearing.md)
- [6302. Only manifests cross](6302-only-manifests-cross.md)
- [6303. A stopped machine is no queue](6303-a-stopped-machine-is-no-queue.md)
- [6304. A spent origin leaves](6304-a-spent-origin-leaves.md)
- [6350. A queued browser listens, and does not keep asking](6350-listening-in-the-queue.md)
- [6400. A manual of 30,000 words](6400-a-manual-of-thirty-thousand-words.md)
- [6500. Dealing viewers to the machines that have time](6500-dealing-viewers-to-machines.md)
- [6501. Slow streams were held too long](6501-slow-streams-were-held-too-long.md)
- [6900. Two requests to add one match, which both gave way](6900-two-adds-that-both-gave-way.md)
- [6901. A request that waited through a pause changed a later match](6901-a-held-request-changed-a-later-match.md)
- [6902. A name that fell free during a race was added twice](6902-a-name-that-fell-free.md)
- [6903. A stage for timed tests](6903-a-stage-for-timed-tests.md)
- [6904. Tests that had become weaker](6904-tests-that-had-become-weaker.md)
- [6905. Which limits are impossible](6905-which-limits-are-impossible.md)
- [6906. A holder was refused beside an empty edge](6906-a-doubtful-place-beside-an-empty-edge.md)
- [7000. Roles change on proof](7000-roles-change-on-proof.md)
- [7001. Giving way forgot the log](7001-giving-way-forgot-the-log.md)
- [7002. A standby that had never heard the origin ousted it](7002-a-standby-that-never-heard-the-origin.md)
- [7003. A takeover dated its backlog as fresh](7003-a-backlog-was-dated-as-fresh.md)
- [7004. A cut that only the edge sees](7004-a-cut-that-only-the-edge-sees.md)
- [7005. A standby's fast clock ended every buyer's stream](7005-a-standbys-fast-clock.md)
- [7006. A returning standby ousted a healthy origin](7006-a-returning-standby-ousted-the-origin.md)
- [7007. One slow write was never forgotten](7007-one-slow-write-was-never-forgotten.md)
- [7008. An origin that named itself as its partner took the broadcast](7008-an-origin-named-itself.md)
- [7009. Takeovers with a rendition away](7009-takeovers-with-a-rendition-away.md)
- [7010. Two faults of upgrading a pair from 0.7](7010-upgrading-a-pair-from-0-7.md)
- [7011. Nobody could rewind after a death in a break](7011-no-rewind-after-a-death-in-a-break.md)
- [7012. A slowed uplink was relieved late, or never](7012-a-slowed-uplink-was-not-relieved.md)
- [7013. A false alarm left a hole in the standby's objects](7013-a-hole-after-a-false-alarm.md)
- [7100. Level means level](7100-level-means-level.md)
- [7101. What excuses missing log](7101-what-excuses-missing-log.md)
- [7102. Levelling under `serve`](7102-levelling-under-serve.md)
- [7103. The copy keeps up](7103-the-copy-keeps-up.md)
- [7104. Recording stopped with room left](7104-recording-stopped-with-room-left.md)
- [7105. Mending saved input](7105-mending-saved-input.md)
- [7106. The copy in a busy scene](7106-the-copy-in-a-busy-scene.md)
- [7107. Short replays](7107-short-replays.md)
- [7108. A quota](7108-a-quota.md)
- [7160. A whole replay was called incomplete](7160-a-whole-replay-was-called-incomplete.md)
- [7200. An export checks itself](7200-an-export-checks-itself.md)
- [7201. A resend is known by its bytes](7201-a-resend-is-known-by-its-bytes.md)
- [7202. A group with a hole](7202-a-group-with-a-hole.md)
- [7203. Epochs that overlap in an export](7203-epochs-that-overlap.md)
- [7204. Video that the folder had](7204-video-that-the-folder-had.md)
- [7205. A live backup](7205-a-live-backup.md)
- [7260. A clip with a repeated advert](7260-a-clip-with-a-repeated-advert.md)
- [7261. A splice needs one clock](7261-a-splice-needs-one-clock.md)
- [7262. The pointer to the log](7262-the-pointer-to-the-log.md)
- [7300. A second half that came after the end was dropped](7300-a-second-half-after-the-end.md)
- [7301. An HLS input behind a load balancer was saved 25 times](7301-hls-behind-a-load-balancer.md)
- [7302. `send` kept pictures without their keyframe](7302-send-kept-pictures-without-their-keyframe.md)
- [7303. A picture's time depended on when its reader had started](7303-times-that-depended-on-the-start.md)
- [7304. Subtitles ran early after a change of encoder](7304-subtitles-after-a-change-of-encoder.md)
- [7305. Live subtitles ended when their pipe was made again](7305-a-pipe-of-cues-that-is-made-again.md)
- [7306. `send` took every hang-up for a broken link](7306-why-an-encoder-is-dropped.md)
- [7307. The match resumed the rehearsal's file](7307-a-rehearsals-schedule.md)
- [7308. A restart beside a backup with more delay repeated video](7308-a-restart-beside-a-later-backup.md)
- [7309. Feeds that only seem late](7309-feeds-that-only-seem-late.md)
- [7310. A failed input that closed last left the broadcast with no end](7310-a-failed-input-that-closes-last.md)
- [7311. An HLS segment that was still being uploaded was saved as whole](7311-a-segment-saved-while-it-was-uploaded.md)
- [7312. Files were refused for the wrong reason](7312-files-refused-for-the-wrong-reason.md)
- [7320. Fragments that grew long passed for fresh](7320-fragments-that-grew-long.md)
- [7321. `send` gave up on a server that was starting](7321-a-starting-server-called-keys-wrong.md)
- [7400. The last match's picture](7400-the-last-matchs-picture.md)
- [7401. The player's files, from either origin](7401-the-players-files-from-either-origin.md)
- [7402. An error is no proof](7402-an-error-is-no-proof.md)
- [7403. A refusal that was dropped, or late](7403-a-refusal-that-was-dropped-or-late.md)
- [7404. Defaults that a page can make safe](7404-defaults-that-a-page-can-make-safe.md)
- [7405. The loader behind a redirect](7405-the-loader-behind-a-redirect.md)
- [7406. Shaka's timer ran while the swarm was awaited](7406-shakas-timer-ran-while-the-swarm-was-awaited.md)
- [7407. Firefox remembers a failed import](7407-firefox-remembers-a-failed-import.md)
- [7408. A licence that never came](7408-a-licence-that-never-came.md)
- [7409. Room in the page](7409-room-in-the-page.md)
- [7410. Segments that were still being uploaded](7410-segments-that-were-still-being-uploaded.md)
- [7411. The proxy's addresses](7411-the-proxys-addresses.md)
- [7412. The proxy's connections were frailer than a player's](7412-the-proxys-connections.md)
- [7413. VLC cannot wait for a segment](7413-vlc-cannot-wait-for-a-segment.md)
- [7414. An app needed the domain's certificate](7414-an-app-needed-the-domains-certificate.md)
- [7415. A plus in a token](7415-a-plus-in-a-token.md)
- [7420. A listed sound that brought nothing](7420-a-listed-sound-that-brought-nothing.md)
- [7421. VLC after half-time](7421-vlc-after-half-time.md)
- [7422. Languages in two letters](7422-languages-in-two-letters.md)
- [7423. A rendition that has stopped](7423-a-rendition-that-has-stopped.md)
- [7424. A gap whose first picture had no PCR](7424-a-gap-whose-first-picture-had-no-pcr.md)
- [7425. Low-latency dates left out breaks](7425-low-latency-dates-left-out-breaks.md)
- [7426. Shaka on a placeholder, again](7426-shaka-on-a-placeholder-again.md)
- [7427. Asking mpv what it has in hand](7427-asking-mpv-what-it-has-in-hand.md)
- [7430. An opening from whichever origin leads](7430-an-opening-from-whichever-origin-leads.md)
- [7431. Firefox hung at a gap in old video](7431-firefox-hung-at-a-gap-in-old-video.md)
- [7460. A rendition that was held up](7460-a-rendition-that-was-held-up.md)
- [7461. Sound that lags never came back](7461-sound-that-lags-never-came-back.md)
- [7500. Two origins compare their settings](7500-two-origins-compare-their-settings.md)
- [7501. A tracker's link was older than the pair](7501-a-trackers-link-was-older-than-the-pair.md)
- [7502. `check` passed an origin that was not recording](7502-check-passed-an-origin-that-was-not-recording.md)
- [7503. `check` failed a sound replay](7503-check-failed-a-sound-replay.md)
- [7504. A survivor's totals were its own share](7504-a-survivors-totals-were-its-own-share.md)
- [7505. A replay had no hours, and lost money](7505-a-replay-had-no-hours-and-lost-money.md)
- [7506. Removing a match lowered a counter](7506-removing-a-match-lowered-a-counter.md)
- [7507. An overstated rate kept the cap](7507-an-overstated-rate-kept-the-cap.md)
- [7508. The dashboard misread replays and ended matches](7508-the-dashboard-misread-replays.md)
- [7509. The bill's check could not fail](7509-the-bills-check-could-not-fail.md)
- [7510. A new input key was ignored in silence](7510-a-new-input-key-was-ignored.md)
- [7511. A leaseholder that moved counted twice](7511-a-leaseholder-that-moved-counted-twice.md)
- [7560. A copied folder changed the sellers](7560-a-copied-folder-changes-the-sellers.md)
- [7561. Turning tickets on refused a seller that both origins list](7561-turning-tickets-on-refuses-a-seller.md)
- [7600. nginx counted a wide object as a narrow one](7600-a-wide-object-counted-as-narrow.md)
- [7601. A raised budget put viewers out](7601-a-raised-budget-put-viewers-out.md)
- [7602. Places lapsed while no server could answer](7602-places-lapsed-while-nobody-could-answer.md)
- [7603. A takeover made a tracker revoke places](7603-a-takeover-revoked-places.md)
- [7604. A tracker's short outage cost places half a minute later](7604-a-place-at-two-trackers.md)
- [7605. Holders were told that they were queued while the origin was down](7605-queued-with-no-queue.md)
- [7606. The edge's file under Debian's own nginx.conf](7606-the-edges-file-on-debian.md)
- [7607. A tracker knows the edge by a key](7607-a-tracker-knows-the-edge-by-a-key.md)
- [7608. A tracker's permits are dated](7608-a-trackers-permits-are-dated.md)
- [7609. Two unlike edges overwrote each other's limits](7609-two-unlike-edges.md)
- [7700. A separate tracker kept the last run's renditions](7700-a-tracker-forgets-the-last-runs-renditions.md)
- [7701. Stalls, and a fall in the origin's uplink, in the lab](7701-stalls-and-a-falling-uplink-in-the-lab.md)
- [7702. An app's own stalls added up to its whole delay](7702-our-own-stalls-add-no-delay.md)
- [7703. A newcomer's line was judged by its first packets](7703-a-second-of-evidence-against-a-line.md)
- [7704. A viewer's line was blamed for the origin's full uplink](7704-the-edge-shows-that-a-line-is-not-full.md)
- [7705. A viewer that had been let in could miss the end](7705-those-who-were-let-in-hear-of-the-end.md)
- [7720. An office waited beside an idle cap](7720-an-office-waited-beside-an-idle-cap.md)

<!-- End of the list. -->
