"""Any user of the origin's machine can read a paid stream from its log. Control: that user cannot read the key."""
import glob, os, subprocess as sp, sys

from rig import *

NOBODY = 65534
can_read = lambda path: sp.run(["cat", path], user=NOBODY, group=NOBODY, extra_groups=[], capture_output=True).returncode == 0

os.umask(0o022)
with Rig(sys.argv[1]) as rig:
    os.chmod(rig.work, 0o755)
    rig.host("o", ORIGIN)
    rig.origin(12_000, "--require-tickets")
    rig.feed(4), rig.until(4), rig.stop()
    segments = [it for it in glob.glob(f"{rig.work}/origin/log/*.seg") if os.path.getsize(it)]
    saved = glob.glob(f"{rig.work}/origin/input/*.rec")
    is_control_sound = segments and saved and can_read(f"{rig.work}/origin.err") and not can_read(f"{rig.work}/origin/key")
    readable = sum(map(can_read, segments + saved))
print(f"another user can read {readable} of the log's {len(segments)} segments and the input's {len(saved)}")
sys.exit(2 if not is_control_sound else int(readable > 0))
