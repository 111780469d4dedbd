"""What two scripts share: a viewer, one of whose writes strace holds for 9 s, and a control."""
import subprocess, sys, time

from loopback import Broadcast, seal


def plays_over_the_limit(program):
    """The held viewer's events with a delay of over 8 s."""
    seal()
    broadcast = Broadcast(program, "10Mbit", 30)
    try:
        time.sleep(1)
        viewers = {}
        for name, delay_us in ("control", 1), ("held", 9_000_000):
            open(broadcast.path(f"{name}.ts"), "w").close()
            wrap = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-P", broadcast.path(f"{name}.ts"), "-e", "trace=write", "-e", f"inject=write:delay_enter={delay_us}:when=40"]
            viewers[name] = broadcast.watch(name, wrap=wrap)
        try:
            [it.wait(70) for it in viewers.values()]
        except subprocess.TimeoutExpired:
            print("A viewer did not end.")
            sys.exit(2)
        late = {}
        for name in viewers:
            late[name] = [it for it in broadcast.events(name) if (it.get("delay_ms") or 0) > 8_000]
            print(f"{name}: {broadcast.said(name)[-1]}")
            for event in late[name]:
                print("    over 8 s:", {key: event.get(key) for key in ("event", "delay_ms", "reason", "late")})
        if late["control"] or len(broadcast.events("control")) < 100 or len(broadcast.events("held")) < 100:
            print("The control failed.")
            sys.exit(2)
        return late["held"]
    finally:
        broadcast.close()
