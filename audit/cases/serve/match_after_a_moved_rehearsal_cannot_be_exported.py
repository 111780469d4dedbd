"""After a rehearsal the stream goes idle, and the operator moves its folder away. The real match is then recorded,
with no warning, into a new folder that has no `link`, `key` or label. `export` and `verify` refuse that, the API's
`recording` names a folder that does not exist, and a restart does not mend it (P465).

Control: the folder is copied.
"""

import time

from _serve import Server, encode, failed, pictures_in, sh, verdict

server = Server("server", 1, "--rewind", "3h").start().ready()
matches = {name: server.add(name) for name in ("copied", "moved")}


def play(seconds):
    for encoder in [encode(name, match, seconds=seconds) for name, match in matches.items()]:
        encoder.wait(30)


play(2)
time.sleep(55)
sh("cp -a server/streams/copied . && mv server/streams/moved .")
play(8)
for name in matches:
    server.stream("end", name)
time.sleep(3)
server.terminate()
server.start().ready()
found = {it: max(pictures_in(server.show(it)["recording"]), pictures_in(f"server/streams/{it}")) for it in matches}
print(
    f"pictures: {found}; the API names {server.show('moved')['recording']}; there are {sh('ls server/streams').split()}"
)
if found["copied"] < 200:
    failed("the control has no recording")
verdict(found["moved"] < 190, f"{found['moved']} of the match's 200 pictures can be exported")
