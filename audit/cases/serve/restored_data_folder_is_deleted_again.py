"""A recording is deleted by mistake on a pair. One server's whole data folder is put back from a copy, to recover it.
Within seconds of that server's start the recording is deleted again, since the note that the deletion has been done
was in the folder too. In the control only the recording's own folder is put back.
"""

import time

from _serve import encode, failed, pair, pictures_in, sh, verdict


def trial(tag, nth, restored):
    first, _ = pair(tag, nth)
    match, recording = first.add("derby"), f"{first.data}/streams/derby"
    encode(tag + "-encoder", match, seconds=5).wait()
    first.call("POST", "streams/derby/end")
    time.sleep(3)
    sh(f"cp -a {first.data} {tag}.copy")
    first.call("DELETE", f"streams/{match['id']}?recording=delete")
    time.sleep(3)
    pictures_in(recording) and failed("it was not deleted")
    first.terminate()
    sh(f"rm -rf {first.data}{restored} && mv {tag}.copy{restored} {first.data}{restored}")
    before = pictures_in(recording) or failed("the copy is empty")
    first.start().ready()
    time.sleep(4)
    print(f"{tag}: {before} pictures were put back, and {pictures_in(recording)} are left")
    return pictures_in(recording) < before


if trial("control", 1, "/streams/derby"):
    failed("the control's recording went too")
verdict(trial("fault", 3, ""), "whether a recording that came back with the whole data folder is deleted again")
