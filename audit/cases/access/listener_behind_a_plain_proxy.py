"""An origin that names a reverse proxy, and has no certificate, lets a listener read a paid object's address (P65).

The control is the same address with one digit of its key changed.
"""

from _listener import listen

listen("--trusted-proxy 11.3.0.1")
