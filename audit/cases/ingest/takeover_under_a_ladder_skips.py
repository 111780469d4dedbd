"""Both origins make a ladder of one encoder's feed, and one is killed, paused or cut off between keyframes.
A viewer must miss no picture and no sound, get none twice, and wait no more than 1.5 s beyond the standby's lag.

The ladders differ, so that they cannot make the same bytes. One standby's feed is later, and one has other timestamps.
"""

import itertools

from _camera import background, begin, clip, pair, pause, sandbox, sound, sp, together

box = begin()
camera = clip(box, "camera.flv", 26)


def kill(first, _):
    first.origin.kill()


def kill_standby(_, second):
    second.origin.kill()


def stop_for_3_s(first, _):
    background(pause, first.origin.pid, 3)


def cut_off(first, _):
    chain = f"inet t{first.port} c"
    rules = [f"add table inet t{first.port}", f"add chain {chain} {{ type filter hook input priority 0; }}"]
    rules += [f"add rule {chain} udp {end} {first.port} drop" for end in ("sport", "dport")]
    sp.run(["nft", "; ".join(rules)], check=True)


def run(name, fault, fault_at, lag=0, offset=0):
    flags = ["--ladder", "180p:600kbit,90p:250kbit"]
    first, second = pair(box, name, "rtmp", *flags)
    box.stop(second.origin)
    second.flags[second.flags.index(flags[1])] = "180p:560kbit,90p:230kbit"
    second.start()
    viewer = first.watch()
    first.roll()
    first.encode("encoder", camera)
    first.until(lag)
    second.encode("encoder", camera, f"-output_ts_offset {offset} {second.target()}")
    first.until(fault_at)
    fault(first, second)
    first.until(24)
    played = viewer.judge()
    lost = len(set(range(150, 450)) - set(played.numbers))
    heard = [it for it in sound(viewer.file) if it is not None]
    step = max(abs(later - earlier - 0.1) for earlier, later in itertools.pairwise(heard))
    times = [it for it in viewer.times if it > first.began + fault_at - 1]
    still = max(later - earlier for earlier, later in itertools.pairwise(times)) - lag
    print(f"{name}: {lost} lost; still for {still:.2f} s beyond the lag; the sound is off by {step:.2f} s; {played}")
    # A tenth of a second of sound that has the joint in it tells no time.
    return lost + played.backward + played.spoilt + (still > 1.5) + (step > 0.25)


if __name__ == "__main__":
    faults = together(
        (run, "killed", kill, 12.3),
        (run, "paused", stop_for_3_s, 12.65),
        (run, "cut-off", cut_off, 12.5),
        (run, "standby-killed", kill_standby, 12.3),
        (run, "later", kill, 12.9, 2),
        (run, "other-timestamps", kill, 13.1, 0, 100),
    )
    sandbox.verdict(any(faults), f"pictures lost, repeated or spoilt, and other faults: {faults}")
