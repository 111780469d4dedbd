"""One encoder's stream reaches the standby 2.5 s later than the origin, by RTMP, and both make a ladder of it. The origin is
killed. No viewer should see a picture twice, in H.264 or in a codec that only ffmpeg knows. Controls: no delay, and no ladder. Each picture shows its number in two shades of grey."""
from rig import *

# On one machine, two ladders that are set alike can make the same bytes, and hide the bug.
LADDERS = [("--ladder", "600kbit,300kbit"), ("--ladder", "550kbit,280kbit")]
CASES = [(0, LADDERS), (2.5, [(), ()]), (2.5, LADDERS), (2.5, LADDERS)]
CLIPS = ["clip", "clip", "clip", "sorenson"]
KEY = "a-key-for-this-case"
number = "color=s=320x96:r=25:d=40,geq=lum='30+6*if(lt(X,W/2),mod(N,32),floor(N/32))':cb=128:cr=128"
picture = f"{number}[number];testsrc2=s=320x96:r=25:d=40,noise=c0s=20:c0f=t[busy];[number][busy]vstack"
sp.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", picture, "-c:v", "libx264", "-tune", "zerolatency", "-b:v", "1M", "-g", "50", "-sc_threshold", "0", path("clip.flv")], check=True)
sp.run(["ffmpeg", "-v", "error", "-i", path("clip.flv"), "-c:v", "flv", "-b:v", "1M", "-g", "50", path("sorenson.flv")], check=True)


def publish(name, clip, port, delay):
    time.sleep(delay)
    spawn(name, f"ffmpeg -v error -re -i {clip}.flv -c copy -f flv rtmp://127.0.0.1:{port}/live/{KEY}".split())


def pictures(viewer):
    decode = "-vsync passthrough -vf crop=320:64:0:0,scale=4:2:flags=area -pix_fmt yuv420p -f rawvideo -"
    raw = sp.run(["ffmpeg", "-v", "quiet", "-i", path(viewer.name + ".ts"), *decode.split()], stdout=sp.PIPE).stdout
    return [round((raw[at] - 30) / 6) + 32 * round((raw[at + 3] - 30) / 6) for at in range(0, len(raw) - 11, 12)]


listening = lambda port, ladder: ("--input", f"rtmp://127.0.0.1:{port}", "--input-key", KEY, *ladder)
pairs = [pair(f"case{i}", 7350 + 2 * i, 0.01, [listening(1935 + 2 * i + it, ladders[it]) for it in (0, 1)]) for i, (_, ladders) in enumerate(CASES)]
for i, (delay, _) in enumerate(CASES):
    in_background(publish, f"first{i}", CLIPS[i], 1935 + 2 * i, 0)
    in_background(publish, f"second{i}", CLIPS[i], 1936 + 2 * i, delay)
viewers = [Viewer(origin.name + "-viewer", link) for origin, _, _, link in pairs]
time.sleep(14.5)
for origin, *_ in pairs:
    origin.kill()
time.sleep(12)
stop_all()
seen = [pictures(it) for it in viewers]
for (delay, (ladder, _)), clip, numbers in zip(CASES, CLIPS, seen):
    print(f"{clip}, standby's feed {delay} s later, {'with a' if ladder else 'no'} ladder: {repeats(numbers)} pictures twice; played {runs(numbers)}")
if any(not it or min(it) > 250 or max(it) < 450 for it in seen) or repeats(seen[0]):
    failed("a viewer did not play from both origins, or the control went wrong")
verdict(any(map(repeats, seen)), f"pictures played twice: {[repeats(it) for it in seen]}")
