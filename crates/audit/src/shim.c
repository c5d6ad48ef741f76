// Preloaded into the nodes. It makes a node's disk and wall clock do what its settings in the file $AUDIT_SHIM say.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// In the order of `Knob`, in shim.rs.
struct knobs { int64_t hung, full, sync_ms, read_ns_each_byte, clock_s; };

static const int64_t MS = 1000000;
static struct knobs none;
static volatile struct knobs *mine = &none;

// Every `harbor` command loads this. Only `harbor node --id I` heeds it.
__attribute__((constructor)) static void find_knobs(int count, char **words) {
    for (int i = 2; i + 1 < count && !strcmp(words[1], "node"); i++) {
        if (strcmp(words[i], "--id")) continue;
        int id = atoi(words[i + 1]), file = open(getenv("AUDIT_SHIM"), O_RDONLY);
        struct knobs *all = mmap(0, (id + 1) * sizeof none, PROT_READ, MAP_SHARED, file, 0);
        if (all == MAP_FAILED) abort();
        mine = all + id;
        close(file);
    }
}

// It ends at once when the disk is mended.
static void delay(volatile int64_t *knob, int64_t unit_ns) {
    for (int64_t waited_ns = 0; mine->hung || waited_ns < *knob * unit_ns; waited_ns += MS) usleep(1000);
}

#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    REAL(pwrite64);
    delay(&mine->hung, 0);
    if (!mine->full) return real(file, bytes, count, at);
    errno = ENOSPC;
    return -1;
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t at) {
    REAL(pread64);
    delay(&mine->read_ns_each_byte, count);
    return real(file, bytes, count, at);
}

int fsync(int file) {
    REAL(fsync);
    delay(&mine->sync_ms, MS);
    return real(file);
}

int fdatasync(int file) {
    REAL(fdatasync);
    delay(&mine->sync_ms, MS);
    return real(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    REAL(clock_gettime);
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += mine->clock_s;
    return result;
}

// Asynchronous writes would pass by all of the above. A node that is refused them writes from a thread.
long refuse_aio(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
long refuse_aio(long number, long a, long b, long c, long d, long e, long f) {
    REAL(syscall);
    if (number != SYS_io_setup) return real(number, a, b, c, d, e, f);
    errno = ENOSYS;
    return -1;
}
