# 646. A listener could read, use and forge the origin's replies

**How it showed,** on simulated time. Someone who could hear an app's datagrams read the keys in its lease. By answering with a cookie of its own, it had the app sign that, and then asked for what it liked with the proof.
And one forged `Denied` stopped the app, on a free stream too.

**The cause.** A proof covered only the cookie, and a reply was believed for its token, which crosses in the clear.

**The fix.** The holder's key and the stream's key already give the two a shared secret, for [sealing the ticket](317-a-ticket-in-the-clear.md). Now each request with a pass has a MAC, and the origin's answers, leases and refusals are sealed.
The pass says so under the origin's signature, so a listener cannot turn that off, and a standby or a restarted origin needs nothing but the pass.
A viewer with no ticket believes a refusal only once the signed time has said that the stream is paid for.

To sign the viewer's address would not have helped. A listener would give its own, as a NAT does.

**What it cost.** 10 bytes on each request of a paid stream, about 33 on each reply, and 12 on each pass. The origin does an X25519 for each pass that it checks, and keeps 33 more bytes for each caller. The time that takes was not measured.
A viewer with no ticket may be told so at its second request, up to a second later. A paying browser's requests no longer get TCP's round trip written into them, and carry the one that it has measured.
The lab's attackers rewrite their requests without the MAC, so on a paid stream the origin refuses them. No scenario has both.
A standby must be upgraded with its origin, since the holders of new passes ignore its plain answers.

**What is left.** A listener can still send a request on unchanged from its own address. That draws a lease which nobody can use, and it can replay an earlier reply.
What an app fetches by plain HTTP can be read, and the keys with it. A free stream has no holder key, so there a forged answer can still say that the swarm is full.

**Tests.** Those whose names begin `a_listener_cannot` or `a_listener_who_sends`, of which the one about a full free stream is expected to fail, and `a_viewer_is_told_what_is_wrong_with_its_ticket`, in `hostile`.
