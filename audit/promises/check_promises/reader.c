/* Reads and dates what the programs write, on a thread that never waits for Python. See journal 2609. */
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

/* Writes one note to `notes` for each read of a pipe in `poll`. Whoever takes it frees its bytes. */
void read_for_ever(int poll, int notes) {
    static char buffer[1 << 20];
    /* Where that is not allowed, it keeps its usual priority. */
    sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1});
    for (;;) {
        struct epoll_event event;
        struct timespec t;
        if (epoll_wait(poll, &event, 1, -1) < 1) continue;
        int len = read(event.data.fd, buffer, sizeof buffer);
        if (len < 0) abort();
        clock_gettime(CLOCK_REALTIME, &t);
        if (!len) epoll_ctl(poll, EPOLL_CTL_DEL, event.data.fd, 0);
        struct { double at; int fd, len; void *bytes; } note = {
            t.tv_sec + t.tv_nsec / 1e9, event.data.fd, len, memcpy(malloc(len + 1), buffer, len)};
        if (write(notes, &note, sizeof note) != sizeof note) abort();
    }
}
