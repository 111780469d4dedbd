"""Each origin has an encoder of its own, and the standby's is 2.5 s behind. The origin is killed. No viewer should see a picture twice, by RTMP or by UDP.
Control: no delay. Each picture shows its number in two shades of grey, above noise that comes and goes."""
from rig import *

CASES = [(0, "rtmp"), (2.5, "rtmp"), (2.5, "udp")]
KEY = "a-key-for-this-case"
number = "color=s=320x96:r=25:d=36,geq=lum='30+6*if(lt(X,W/2),mod(N,32),floor(N/32))':cb=128:cr=128"
busy = "color=s=80x24:r=25:d=36,geq=lum='128+mod(N*N*N*7+N*N*3,997)/8*(random(1)-0.5)':cb=128:cr=128,scale=320:96"
picture = f"{number}[number];{busy}[busy];[number][busy]vstack"
for name, rate, keyframes in ("first", "1M", 50), ("second", "900k", 43):
    encode = f"-c:v libx264 -preset veryfast -b:v {rate} -maxrate {rate} -bufsize 2M -g {keyframes} -sc_threshold 0 -pix_fmt yuv420p"
    sp.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", picture, *encode.split(), path(name + ".flv")], check=True)


def publish(name, way, port, delay):
    time.sleep(delay)
    to = f"flv rtmp://127.0.0.1:{port}/live/{KEY}" if way == "rtmp" else f"mpegts udp://127.0.0.1:{port}?pkt_size=1316"
    spawn(f"encoder{port}", f"ffmpeg -v error -re -i {name}.flv -c copy -f {to}".split())


def pictures(viewer):
    decode = "-vsync passthrough -vf crop=320:64:0:0,scale=4:2:flags=area -pix_fmt yuv420p -f rawvideo -"
    raw = sp.run(["ffmpeg", "-v", "quiet", "-i", path(viewer.name + ".ts"), *decode.split()], stdout=sp.PIPE).stdout
    return [round((raw[at] - 30) / 6) + 32 * round((raw[at + 3] - 30) / 6) for at in range(0, len(raw) - 11, 12)]


listening = lambda way, port: ("--input", f"{way}://127.0.0.1:{port}", *(("--input-key", KEY) if way == "rtmp" else ()))
pairs = [pair(f"case{i}", 7350 + 2 * i, 0.01, [listening(way, 1935 + 2 * i + it) for it in (0, 1)]) for i, (_, way) in enumerate(CASES)]
for i, (delay, way) in enumerate(CASES):
    in_background(publish, "first", way, 1935 + 2 * i, 0)
    in_background(publish, "second", way, 1936 + 2 * i, delay + 0.2)
viewers = [Viewer(origin.name + "-viewer", link) for origin, _, _, link in pairs]
time.sleep(21)
for origin, *_ in pairs:
    origin.kill()
time.sleep(12)
stop_all()
seen = [pictures(it) for it in viewers]
for (delay, way), numbers in zip(CASES, seen):
    print(f"by {way}, with the standby's feed {delay} s later: {repeats(numbers)} pictures twice; played {runs(numbers)}")
if any(not it or min(it) > 400 or max(it) < 620 for it in seen) or repeats(seen[0]):
    failed("a viewer did not play from both origins, or the control went wrong")
verdict(repeats(seen[1]) or repeats(seen[2]), f"pictures played twice: {[repeats(it) for it in seen]}")
