"""What the checks of television feeds add to media_rig: clips that tell the time, and a browser that reads it."""

import itertools
import json
import os
import statistics
import subprocess as sp
import threading
import time

from browser_rig import HOST, open_tab
from media_rig import crc32, path, pid

# A tone that rises from 1 to 5 kHz every 4 s, so that its pitch tells the time.
SWEEP = "-f lavfi -i \"aevalsrc='0.3*sin(2*PI*(1000*mod(t,4)+500*mod(t,4)^2))':s=48000:c=stereo\""
PAGE = """<!doctype html><video id="video" autoplay width="320"></video><script src="/swarmcast.js"></script><script>
const player = new Swarmcast(), screen = new OffscreenCanvas(64, 16).getContext("2d", { willReadFrequently: true });
player.attachMedia(video); player.loadSource("LINK");
const sound = new AudioContext({ sampleRate: 48000 }), bins = new Float32Array(1024), frames = [];
const ear = new AnalyserNode(sound, { fftSize: 2048, smoothingTimeConstant: 0 });
sound.createMediaElementSource(video).connect(ear).connect(sound.destination);
video.requestVideoFrameCallback(function look() {
  video.requestVideoFrameCallback(look);
  screen.drawImage(video, 0, 0, 64, 16);
  const row = screen.getImageData(0, 1, 64, 1).data;
  let number = 0;
  for (let bit = 0; bit < 16; bit++) number |= (row[(4 * bit + 2) * 4 + 1] > 127) << bit;
  ear.getFloatFrequencyData(bins);
  const most = Math.max(...bins), hz = most > -60 ? bins.indexOf(most) * 48000 / 2048 : 0;
  frames.push([number, hz, video.videoWidth, video.videoHeight].join("_"));
});
setInterval(() => fetch(`/look?${frames.splice(0)}`), 250);
</script>"""


def numbered(width=320, height=180, then=""):
    """An input for ffmpeg whose pictures have their number in 16 bars along the top."""
    bars = "nullsrc=s=16x2:r=25,geq=lum='if(bitand(N,pow(2,X)),235,16)':cb=128:cr=128"
    bars += f",scale={width}:{height // 8 * 2}:flags=neighbor"
    return f'-f lavfi -i "testsrc2=s={width}x{height}:r=25[a];{bars}[b];[a][b]overlay{then}"'


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


class Tab:
    """Chromium on the player, with its sound on. The show must be at browser_rig's HOST."""

    def __init__(self, show):
        assert HOST in show.link
        self.browser, self.looks = open_tab(show, PAGE)

    def frames(self):
        """(number, pitch of the sound, width, height) for each picture that it has presented."""
        return [tuple(map(float, it.split("_"))) for look in list(self.looks) for it in look[1:] if it]

    def close(self, after_frames=0):
        deadline = time.time() + 30
        while len(self.frames()) < after_frames and time.time() < deadline:
            time.sleep(0.25)
        self.browser.terminate()
        return self.frames()


def sound_drift_ms(name, frames):
    """How far the sound's lead has moved over a tab's frames, unless they are too few to tell."""
    # The pitch tells the sound's time, and the bars tell the picture's.
    leads = sorted((n / 25, (hz / 1000 - 1 - n / 25 + 2) % 4 - 2) for n, hz, *_ in frames if hz)
    groups = itertools.groupby(leads, lambda it: it[0] // 5)
    by_5_s = [round(1000 * statistics.median(it[1] for it in group)) for _, group in groups]
    print(f"{name}: the sound is ahead by {by_5_s} ms, every 5 s")
    return abs(by_5_s[-1] - by_5_s[0]) if len(by_5_s) >= 8 else None


def probe(file, entries, stream="v:0"):
    """What ffprobe says of each packet, frame or stream. `entries` are such as frame=width,height."""
    words = ["ffprobe", "-v", "quiet", "-select_streams", stream, "-show_entries", entries, "-of", "json"]
    out = sp.run([*words, os.path.join(path(""), file)], stdout=sp.PIPE).stdout
    return json.loads(out or "{}").get(entries.split("=")[0] + "s", [])


def with_map(timed, edit):
    """Rewrites the program map on PID 0x1000. `edit` takes and returns a list of (type, PID, descriptors)."""
    out, counter = [], itertools.count()
    for at, p in timed:
        if pid(p) != 0x1000:
            out.append((at, p))
            continue
        section, entries = p[5 : 8 + ((p[6] & 15) << 8 | p[7]) - 4], []
        n = 12 + section[11]
        body = section[3:n]
        while n < len(section):
            entries.append((section[n], pid(section[n:]), section[n + 5 : n + 5 + section[n + 4]]))
            n += 5 + section[n + 4]
        for kind, number, descriptors in edit(entries):
            body += bytes([kind, 0xE0 | number >> 8, number & 255, 0xF0, len(descriptors)]) + descriptors
        section = b"\2" + (0xB000 | len(body) + 4).to_bytes(2, "big") + body
        data = b"\0" + section + crc32(section)
        for n in range(0, len(data), 184):
            header = bytes([0x47, 0x10 | 0x40 * (n == 0), 0, 0x10 | next(counter) % 16])
            out.append((at, header + data[n : n + 184].ljust(184, b"\xff")))
    return out
