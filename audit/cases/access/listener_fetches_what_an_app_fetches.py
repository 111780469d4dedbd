"""With no trusted certificate, whoever is on an app's path can read a paid object's address, and fetch it (P65).

This script is that path. The control is the same address with one digit of its key changed.
"""

from _listener import listen

listen()
