"""Takes processor time from some programs, as a container's quota does, and from nothing else on the machine."""

import signal
import threading
import time


def starve(processes, share, seconds, period_s=0.1):
    """Lets them run for only that `share` of each period. Returns the thread that does so."""

    def ration():
        for _ in range(round(seconds / period_s)):
            for order, part in (signal.SIGSTOP, 1 - share), (signal.SIGCONT, share):
                for process in processes:
                    process.send_signal(order)
                time.sleep(period_s * part)

    thread = threading.Thread(target=ration, daemon=True)
    thread.start()
    return thread
