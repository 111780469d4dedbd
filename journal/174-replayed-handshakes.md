# 174: A recorded SRT handshake

## The problem

An SRT encoder proves its passphrase by sending keys that are wrapped under it. The listener contributes nothing to them, so a recording is as good as the original.
[Entry 170](170-srt.md) had each port remember what it had accepted. A drill, `replayed_srt_handshake`, showed the recording accepted in three places all the same: at the standby, at the origin's other input, and after a restart.
Each time it would cut the encoder off, and what was recorded with it could be played under the origin's signature.

## Options

| Option | Judgement |
|---|---|
| Challenge the caller, by sending it keys of which a random half are damaged | Only one who has the passphrase could say which. But it misuses SRT's change of keys, and we cannot test what hardware encoders do with bad ones. Not built. |
| Let nobody displace an encoder that is still sending | After a restart the replayer could be first, and would then keep the real encoder out. |
| Have the origins tell each other what they have accepted | It loses a race, and says nothing while they are parted or one is down. |
| Advise a different `input-key` for each origin | Right, but nothing would notice if the advice were ignored. |
| **Give the standby another passphrase by construction, and keep the list on disk** | Chosen. |

A handshake is valid wherever its passphrase is. So each passphrase now belongs to one machine, and that machine has one list for all its ports.
The standby's passphrase is the input key followed by `-standby`, which it prints when it starts. There is still one secret to copy.

The list is `srt-handshakes` in the data folder, with 8 bytes for each connection. A thread of its own writes it, because a disk that hangs must not keep the encoder out.

## What is left

An origin that is rebuilt on an empty disk has no list, so the guide to running a broadcast says to give it a new input key. A power cut can lose the last entry.
Someone who is on the encoder's path at the time can still alter its video, since SRT does not authenticate packets.
