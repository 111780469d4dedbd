"""Each origin has an encoder of its own, set for low latency, and the standby's is 2.5 s behind. The origin is killed. No viewer should see a picture twice.
Control: no delay. Each picture shows its number in ten stripes, above noise that always needs more bits than it gets."""
from rig import *

DELAYS, KEY = [0, 2.5, 2.5], "a-key-for-this-case"
number = "color=s=320x32:r=25:d=36,geq=lum='40+160*mod(floor(N/pow(2,floor(X/32))),2)':cb=128:cr=128"
busy = "color=s=160x80:r=25:d=36,geq=lum='128+(50+mod(floor(N/3)*floor(N/3)*floor(N/3)*7+floor(N/3)*3,997)/7)*(random(1)-0.5)':cb=128:cr=128,scale=320:160"
picture = f"{number}[number];{busy}[busy];[number][busy]vstack"
for name, keyframes in ("first", 50), ("second", 43):
    encode = f"-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -b:v 600k -minrate 600k -maxrate 600k -bufsize 24k -nal-hrd cbr -g {keyframes} -sc_threshold 0 -pix_fmt yuv420p"
    sp.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", picture, *encode.split(), path(name + ".flv")], check=True)


def publish(name, port, delay):
    time.sleep(delay)
    spawn(f"encoder{port}", f"ffmpeg -v error -re -i {name}.flv -c copy -f flv rtmp://127.0.0.1:{port}/live/{KEY}".split())


def pictures(viewer):
    decode = "-vsync passthrough -vf crop=320:16:0:0,scale=10:1:flags=area -pix_fmt gray -f rawvideo -"
    raw = sp.run(["ffmpeg", "-v", "quiet", "-i", path(viewer.name + ".ts"), *decode.split()], stdout=sp.PIPE).stdout
    return [sum((shade > 120) << bit for bit, shade in enumerate(raw[at:at + 10])) for at in range(0, len(raw) - 9, 10)]


pairs = [pair(f"case{i}", 7350 + 2 * i, 0.01, [("--input", f"rtmp://127.0.0.1:{1935 + 2 * i + it}", "--input-key", KEY) for it in (0, 1)]) for i in range(len(DELAYS))]
for i, delay in enumerate(DELAYS):
    in_background(publish, "first", 1935 + 2 * i, 0)
    in_background(publish, "second", 1936 + 2 * i, delay + 0.2)
viewers = [Viewer(origin.name + "-viewer", link) for origin, _, _, link in pairs]
time.sleep(20)
for origin, *_ in pairs:
    time.sleep(0.7)
    origin.kill()
time.sleep(11)
stop_all()
seen = [pictures(it) for it in viewers]
for delay, numbers in zip(DELAYS, seen):
    print(f"with the standby's feed {delay} s later: {repeats(numbers)} pictures twice; played {runs(numbers)}")
if any(not it or min(it) > 400 or max(it) < 620 for it in seen) or repeats(seen[0]):
    failed("a viewer did not play from both origins, or the control went wrong")
verdict(any(map(repeats, seen)), f"pictures played twice: {[repeats(it) for it in seen]}")
