"""site_server.py PORT [CERTIFICATE]: serves the current folder, by HTTPS if it has a certificate with its key."""

import ssl
import sys
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer


def main(port, certificate=None):
    server = ThreadingHTTPServer(("", int(port)), SimpleHTTPRequestHandler)
    if certificate:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate)
        # One slow handshake must not hold up the others.
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    server.serve_forever()


if __name__ == "__main__":
    main(*sys.argv[1:])
