"""An origin takes an encoder, and is then started again to play a file, which is only in the log. One sector near the
start of that run's segment cannot be read. `export` must lose only the pictures near it, and say so.
Control: the same sector reads back as zeros.
"""

from _bad_sector import SECTOR, BadSector
from _store import BOX, Film, Origin, export, failed, files, files_of, footage, frames_of, path, runs, shutil, time
from _store import verdict

OFFSET = 20 * SECTOR
film = Film(footage("film.ts", 14))
frames = frames_of("film.ts")
with open(path("second.ts"), "wb") as second:
    second.write(b"".join(frames[100:]))

origin = Origin("match")
origin.give(b"".join(frames[:100])), origin.end(), time.sleep(1)
Origin("match", "--input", "second.ts").process.wait(60)
shutil.copytree(path("match"), path("control"))
with open(files("control", "log")[-1], "r+b") as segment:
    segment.seek(OFFSET), segment.write(bytes(SECTOR))
BadSector(BOX, files("match", "log")[-1], OFFSET)

results = {}
for name in ("control", "match"):
    status, words = export(name + ".ts", name)
    pictures = [it for file in files_of(name + ".ts") for it in film.pictures(file)]
    print(f"{name}: pictures {runs(pictures)}, status {status}: {words}")
    results[name] = len(frames) - len(set(pictures) - {-1}), "amaged" in words
if results["control"][0] > 100 or not results["control"][1]:
    failed("the control lost too much, or did not say so")
lost, is_told = results["match"]
verdict(lost > 100 or not is_told, f"{lost} pictures are left out, {'with' if is_told else 'with no'} word of damage")
