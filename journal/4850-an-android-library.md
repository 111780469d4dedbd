# 4850. An Android library with no Android

**The problem.** Two thirds of a league's audience is on televisions, and no library had been built for any. Fire TV Sticks are 32-bit. Media3 1.4.1 with default settings also stopped for good after a break of 10 s, or 35 s before kick-off.

## Keeping ExoPlayer through a break

It calls a playlist stuck if one load finds it unchanged 3.5 target durations after the last change. Our target is 1 s. It also gives up on a connection that is silent for 8 s, which is why we answered after 5.

| Option | Verdict |
|---|---|
| The helper prepares the player again | Built, since a long pause needs it anyway. Alone it would show an error every few seconds, and help no app that gives our address to its own player. |
| The playlist grows by `EXT-X-GAP` entries | Not built. ffmpeg 5 and VLC share these playlists and do not know the tag, so each player would need its own numbering. Gaps of real length would add the break to the delay. It is the only way through a cache, so `--hls` needs it, and that is still a known issue: its segments' numbers are to be signed, and nothing is signed in a break. |
| **Hold the request, and send a blank line every 5 s** | **Chosen.** The timeout is for each read, and a playlist that is never repeated is never stuck. It changes no playlist. |

Browsers' players time the whole request, and ffmpeg and VLC already wait, so they are served as before. AVPlayer is held like ExoPlayer, and has not been tried either way.

Release 0.6 failed in our reruns too, on the local address after 37 s of waiting and in a break of 25 s. It survived one break of 10 s there, and none on `--hls`.

**Measured,** with real ExoPlayer under Robolectric and nothing decoded: a bare player and the example each waited 45 s for kick-off and 45 s at half-time, with no error. After a pause of 90 s the example met `BEHIND_LIVE_WINDOW`, and the helper brought it back.

## Building with no NDK

Debian, conda-forge and Zig have no NDK or libc for Android. Rust's own library for it needs only a linker, an unwinder and the names of the system's functions.

- Clang and lld link it, and LLVM's unwinder is compiled from Zig's copy of the source.
- The first recipe linked against empty stand-ins, so a function that Android lacks would have failed only on a device. Now the stand-ins hold a list, and the link refuses any other symbol. We checked each against the ARM and ARM64 libraries of Android 6 that unidbg 0.9.8 carries. x86-64 needs no others.
- Kotlin's compiler is run straight from Maven's jars, against Robolectric's copy of Android's classes. An AAR is a zip file.

**What this does not show.** No Android has loaded the AAR, and Gradle has not merged it. The tests run its classes on Linux's native library. The same Rust runs on 32-bit ARM Linux under QEMU, which tries the word size and the codec, but not Android's libc.

`make dist dist-test` has not been run whole with these parts. Under QEMU the viewer played every byte, but sent only 0.9 MB, too little for its child.

Robolectric and Android's classes are 600 MB, so these tests are in `make android-test` and not in `make test`. That has the rule itself, as two unit tests.
