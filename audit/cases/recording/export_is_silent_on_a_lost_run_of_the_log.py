"""A pair plays a file, which is only in the log, and then takes an encoder. The file's segment is then deleted,
damaged, or closed to the user who exports. `export` must say that it has left something out for that reason, or fail.
Control: a lone origin's folder, for the last two. It is as silent on the first.
"""

from _store import BOX, PORTS, Clock, Film, Origin, failed, files, files_of, footage, frames_of, os, pair, path, run
from _store import runs, shutil, sp, verdict

film, frames, FILE = Film(footage("film.ts", 16)), frames_of("film.ts"), ("--input", "first.ts")
with open(path("first.ts"), "wb") as first:
    first.write(b"".join(frames[:200]))
origins = [Origin("lone", *FILE), *pair("pair", (FILE, FILE))]
[it.process.wait(60) for it in origins]
for origin in origins:
    origin.udp = next(PORTS)
    origin.flags[-1:] = f"udp://127.0.0.1:{origin.udp}", "--end-after", "2"
    origin.start()
clock = Clock()
[clock.feed(it, frames[200:]) for it in origins], [it.process.wait(60) for it in origins]
os.chmod(BOX.folder, 0o777)
BOX.program = shutil.copy(BOX.program, path("swarmcast"))


def damage(segment):
    with open(segment, "r+b") as file:
        file.write(bytes(4096))


harms = {"sound": len, "deleted": os.remove, "damaged": damage, "closed": lambda it: os.chmod(it, 0o600)}
silent = {}
for source in ("lone", "pair-a"):
    for how, harm in harms.items():
        shutil.copytree(path(source), path(name := f"{source}-{how}"))
        sp.run(f"chgrp -R 1234 {name} && chmod -R g+rX {name}", shell=True, cwd=BOX.folder, check=True)
        harm(files(name, "log")[0])
        done = run("export", name, "--output", name + ".ts", text=True, user=1234, group=1234, extra_groups=[])
        pictures = [it for file in files_of(name + ".ts") for it in film.pictures(file)]
        print(f"{name}: pictures {runs(pictures)}, status {done.returncode}:", *done.stderr.splitlines())
        lost = len(frames) - len(set(pictures) - {-1})
        if lost > 5 and done.returncode == 0 and "Damaged or missing" not in done.stderr:
            silent[name] = lost
if {"lone-sound", "lone-damaged", "lone-closed", "pair-a-sound"} & set(silent):
    failed("a control lost video in silence")
verdict(silent, f"pictures that are left out with no word of damage: {silent}")
