"""A standby whose disk is full cannot take over, so somebody must be told before it has to: by a warning, by its exit, or by `check`.
Control: the same pair with room on the disk takes over."""
import re

from rig import *

outcomes = {}
for number, case in enumerate(("room", "full")):
    disk = path(f"{case}-standby")
    os.mkdir(disk), sp.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", disk], check=True)
    origin, standby, _, link = pair(case, 7350 + 2 * number)
    feed = Feed(70)
    feed.to(origin.name, origin), feed.to(standby.name, standby)
    feed.until(5)
    if case == "full":
        # A standby writes all the time, and a disk cannot be made smaller than what it holds.
        size = shutil.disk_usage(disk).used + (16 << 20)
        sp.run(["mount", "-o", f"remount,size={size}", disk], check=True)
        sp.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], stderr=sp.DEVNULL)
        if shutil.disk_usage(disk).free:
            failed("the disk is not full")
    feed.until(25)
    words = run("check", link, text=True).stdout + said(origin.name) + said(standby.name)
    is_told = bool(re.search(r"space|full.disk|disk.(is.)?full", words))
    viewer = Viewer(f"{case}-viewer", link)
    time.sleep(3)
    origin.kill()
    killed = feed.now()
    feed.until(killed + 14)
    outcomes[case] = is_told, share(viewer.frames(), killed + 6, killed + 10)
    stop_all()
    print(f"{case}: {'somebody' if is_told else 'nobody'} spoke of space, and after the origin died a viewer played {outcomes[case][1]:.0%}")
if outcomes["room"][0] or outcomes["room"][1] < 0.99:
    failed("the control went wrong")
is_told, played = outcomes["full"]
verdict(not is_told and played < 0.99, f"{'somebody' if is_told else 'nobody'} spoke of the full disk beforehand, and a viewer played {played:.0%} after the origin died")
