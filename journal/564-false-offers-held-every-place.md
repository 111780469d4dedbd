# 564. False offers held every place

**How it showed.** Offers need no ticket. A stranger could fill all 96 of a browser's places with calls that led nowhere, for 7 s at a time. The browser could then take no child, and call no parent. An app's places could be filled by way of many prefixes.

**The cause.** A full node gave up only channels that had opened and fallen silent. A call that never opened kept its place until it timed out, and an open one for as long as its peer sent anything at all.

**The fix.** A full node now displaces one of the calls that others have made and that carry no connection of ours. It takes the go-between that has brought most of them, since a neighbour can invent callers, then the prefix that has most among those, and then the oldest.
A newcomer is refused unless that evens the shares or its go-between has none, so a flood does not make the browser build connections without end. The node's own calls always displace one.

Nothing is displaced while such calls hold a quarter of the places or fewer. Otherwise two honest callers could take a last place from each other at every repeat, and neither would finish.

**What it cost.** Nothing until a node is full.

**What is left.** Offers from more prefixes than a node has places look like an honest storm, and compete with it on equal terms.

**Tests.** `false_offers_by_way_of_many_prefixes_leave_a_place_for_a_real_tab`, and the two tests of a flood and a storm of offers in `crates/transport/src/webrtc/tests.rs`.
