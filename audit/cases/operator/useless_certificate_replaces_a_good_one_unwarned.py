"""The files of --tls-cert are replaced on air by a certificate for another name. The origin says "Now using the renewed
TLS certificate", no client trusts it any more, and there is no warning. P63, P78.

The control is a renewal for the right name. A fix passes if the old one stays, or the origin warns.
"""

import time

from _common import Origin, failed, is_trusted, names, notes, sh, verdict, warnings

names(live="11.1.0.1")


def issue(name):
    sh(
        f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}/O={time.time()} -addext"
        f" subjectAltName=DNS:{name}"
        " -addext basicConstraints=CA:FALSE -keyout key.new -out crt.new && cat crt.new >> trusted.crt && mv key.new"
        " key.pem && mv crt.new crt.pem"
    )


def trial(name):
    issue(name)
    time.sleep(10)
    seen = is_trusted("live.test"), [it for it in warnings(o.dashboard) if it != "no_sound"]
    print(
        f"renewed for {name}: trusted: {seen[0]}; warnings: {seen[1]}; said:"
        f" {[it for it in notes('origin') if 'TLS' in it][-1:]}"
    )
    return seen


issue("live.test")
o = Origin(
    "origin",
    "--cap",
    "20Mbit",
    "--listen",
    "11.1.0.1:443",
    "--advertise",
    "live.test",
    "--tls-cert",
    "crt.pem",
    "--tls-key",
    "key.pem",
)
trial("live.test") == (True, []) or failed("a good renewal did not work")
verdict(trial("shop.test") == (False, []), "see above")
