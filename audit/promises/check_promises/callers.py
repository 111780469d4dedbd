"""HTTP clients on the stage's hosts. Each keeps all that it asked and was answered."""

import ctypes
import http.client
import threading
from types import SimpleNamespace as Bag

CLONE_NEWNET = 0x40000000
# Many callers get the same video, so each body is kept once.
BODIES = {}


class Caller:
    def __init__(self, stage, host):
        self.stage, self.host, self.calls, self.connections = stage, host, [], {}

    def start(self, work, *args):
        """Does the work on a thread that is in the host's network."""

        def inside():
            self.move_to(self.host)
            work(*args)

        self.thread = threading.Thread(target=inside, daemon=True)
        self.thread.start()

    def move_to(self, host):
        with open(f"/run/netns/h{host.number}") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0

    def ask(self, url, method="GET", body=None, headers=(), timeout=15):
        """The status is 0 if no whole answer came. As in a browser, a kept connection that has closed is replaced."""
        _, _, server, path = url.split("/", 3)
        call = Bag(url=url, method=method, request=body, sent=self.stage.now(), status=0, body=b"", headers={})
        fresh = http.client.HTTPConnection(server, timeout=timeout)
        for connection in filter(None, [self.connections.pop(server, None), fresh]):
            try:
                connection.request(method, "/" + path, body, dict(headers))
                reply = connection.getresponse()
                content = reply.read()
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                if isinstance(error, TimeoutError):
                    break
            else:
                call.status, call.headers, call.body = reply.status, reply.headers, BODIES.setdefault(content, content)
                self.connections[server] = connection
                break
        call.got = self.stage.now()
        self.calls.append(call)
        return call


def ask_once(stage, host, *request):
    caller = Caller(stage, host)
    caller.start(caller.ask, *request)
    caller.thread.join()
    return caller.calls[0]
