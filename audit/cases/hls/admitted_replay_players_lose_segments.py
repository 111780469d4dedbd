#!/usr/bin/env python3
"""With two languages, a replay lets in more HLS players than it feeds, and they are refused segments (P251, P280,
P535).

Each segment of sound is paced as if it were the whole picture. As many ffmpegs as the origin lets in play a replay of
32 s, with keyframes 4 s apart. In the control the stream has one language, which stays with its picture.
"""

import time

from _hls import BOX, FPS, Feed, Site, clip, failed, said, spawn, together, verdict, wait_for

CLIPS = {"one-language": clip(32, "one", 100, 600), "two-languages": clip(32, "two", 100, 600, ("eng", "fra"))}


def trial(name):
    site = Site(name, "--hls --rewind 1h --end-after 2", pair=False, edge=False, cap="12Mbit")
    site.start("A")
    Feed(CLIPS[name], site.inputs())
    homes = [site.machine(f"p{it}", f"11.{site.n}.{10 + it}.1") for it in range(13)]
    if not wait_for(lambda: "plays the replay" in site.said("A"), 70):
        failed(f"{name} did not end")
    command = f"ffmpeg -v warning -re -i {site.url['A']}/hls/master.m3u8 -map 0:v:0 -map 0:a:0 -c copy -f framecrc"
    began, players = (
        time.time(),
        [
            spawn(f"{name}{n}", f"{it} {command} {name}{n}.crc".split())
            for n, it in enumerate(homes)
            if not time.sleep(1)
        ],
    )
    wait_for(lambda: all(it.poll() is not None for it in players), 100)
    let_in = [n for n in range(len(homes)) if BOX.read(f"{name}{n}.crc")]
    counts = [
        [sum(line.startswith(f"{it},") for line in BOX.read(f"{name}{n}.crc").splitlines()) for it in (0, 1)]
        for n in let_in
    ]
    seconds = [(round(pictures / FPS), round(sounds * 1024 / 48000)) for pictures, sounds in counts]
    refusals = sum(said(f"{name}{n}").count("503") for n in let_in)
    print(
        f"{name}: {len(let_in)} were let in, had {refusals} answers of 503, and took {time.time() - began:.0f} s;"
        f" seconds of picture and sound: {seconds}"
    )
    if len(let_in) < 3:
        failed("too few were let in")
    return sum(min(it) < 31 for it in seconds)


control, harmed = together(*(lambda it=it: trial(it) for it in CLIPS))
if control:
    failed("the control's players lost segments")
verdict(harmed, f"{harmed} players that were let in lost picture or sound")
