"""A real nginx, with the configuration that the origin wrote for it."""

import re
import subprocess
import time

TEMPORARY = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"


def start(host, folder, config):
    folder.mkdir()
    (folder / "nginx.conf").write_text(f"""
        daemon off; user root root; pid nginx.pid; worker_rlimit_nofile 16384;
        events {{ worker_connections 8192; }}
        http {{
            access_log off;
            {" ".join(f"{kind}_temp_path {kind};" for kind in TEMPORARY)}
            {re.sub("/var/(lib|log)/nginx", str(folder), config)}
        }}""")
    process = subprocess.Popen([*host.enter, "nginx", "-p", folder, "-c", "nginx.conf", "-e", "error.log"], stdout=subprocess.DEVNULL, start_new_session=True)
    while not (folder / "nginx.pid").exists():
        assert process.poll() is None, "nginx did not start"
        time.sleep(0.02)


def refusals(folder):
    """How many requests it refused for objects that exist."""
    log = [line.split() for line in (folder / "swarmcast.log").read_text().splitlines()]
    objects = {path for _, status, _, _, path in log if status == "200" and path.startswith("/edge/")}
    return sum(status == "429" and path in objects for _, status, _, _, path in log)
