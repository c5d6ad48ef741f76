// What one durable overwrite costs when hundreds of processes share a disk. See journal/syncing.md.
//
//   cc -O2 -pthread -o syncing syncing.c && ./syncing WAY DIR PROCESSES PERIOD_US KIB SECONDS
//
// Each process has an epoll loop, as a node does, and starts one write each period. Processor time is the
// whole machine's, because most of it is spent in kernel threads: run this on a quiet one. The kernel samples
// it on its tick, so pick a period that is no multiple of a millisecond.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MUST(ok) do { if (!(ok)) { perror(#ok); exit(1); } } while (0)
enum { FILE_BYTES = 2 << 20, BINS = 100000, BIN_US = 10 };
enum way { NOTHING, INLINE, THREAD_FDATASYNC, THREAD_DIRECT, AIO, URING, UNFLUSHED, OWN_FLUSH, SHARED_FLUSH, ONE_FLUSH, WAYS };
static const char *NAMES[WAYS] = {"nothing", "inline", "thread-fdatasync", "thread-direct", "aio", "uring",
                                  "unflushed", "own-flush", "shared-flush", "one-flush"};

static struct {
    pthread_barrier_t ready;
    long writes, latency[BINS], blocked[BINS];
    _Atomic int writing, wanted, begun, ended;
} *shared;
static int clean;
static enum way way;
static int file, done;
static long bytes, offset;
static char *buffer;
static sem_t work;
static aio_context_t aio;
static struct { int fd; char *rings; struct io_uring_sqe *sqes; struct io_uring_params p; } ring;

static long now_us(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

static void wake(_Atomic int *word) { syscall(SYS_futex, word, FUTEX_WAKE, 1 << 30, 0, 0, 0); }
static void await(_Atomic int *word, int seen) { syscall(SYS_futex, word, FUTEX_WAIT, seen, 0, 0, 0); }

// Flushes the device for all processes, through a file that has nothing of its own to write.
static void *flusher(void *unused) {
    for (int seen = 0;; wake(&shared->ended)) {
        while (shared->wanted == seen) await(&shared->wanted, seen);
        seen = shared->wanted, shared->begun++;
        MUST(fdatasync(clean) == 0);
        shared->ended++;
    }
    return unused;
}

static void *worker(void *unused) {
    while (sem_wait(&work) == 0) {
        MUST(pwrite(file, buffer, bytes, offset) == bytes);
        if (way == THREAD_FDATASYNC) MUST(fdatasync(file) == 0);
        eventfd_write(done, 1);
    }
    return unused;
}

static void prepare(const char *path) {
    file = open(path, O_RDWR | O_CREAT | (way == THREAD_FDATASYNC ? 0 : way >= UNFLUSHED ? O_DIRECT : O_DIRECT | O_DSYNC), 0600);
    MUST(file >= 0 && unlink(path) == 0);
    buffer = mmap(0, FILE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(buffer, 7, bytes);
    MUST(write(file, buffer, FILE_BYTES) == FILE_BYTES && fsync(file) == 0);
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    done = eventfd(0, 0);
    pthread_t thread;
    sem_init(&work, 0, 0);
    if (way == THREAD_FDATASYNC || way == THREAD_DIRECT) pthread_create(&thread, 0, worker, 0);
    if (way == AIO || way >= UNFLUSHED) MUST(syscall(SYS_io_setup, 1, &aio) == 0);
    if (way == URING) {
        MUST((done = ring.fd = syscall(SYS_io_uring_setup, 2, &ring.p)) >= 0);
        ring.rings = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring.fd, IORING_OFF_SQ_RING);
        ring.sqes = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring.fd, IORING_OFF_SQES);
    }
}

static void start(void) {
    if (way == INLINE) MUST(pwrite(file, buffer, bytes, offset) == bytes);
    if (way == THREAD_FDATASYNC || way == THREAD_DIRECT) sem_post(&work);
    if (way == ONE_FLUSH) shared->writing++;
    if (way == AIO || way >= UNFLUSHED) {
        struct iocb op = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = file, .aio_buf = (long)buffer,
                          .aio_nbytes = bytes, .aio_offset = offset, .aio_flags = IOCB_FLAG_RESFD, .aio_resfd = done};
        MUST(syscall(SYS_io_submit, aio, 1, &(struct iocb *){&op}) == 1);
    }
    if (way == URING) {
        ring.sqes[0] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = file, .addr = (long)buffer, .len = bytes, .off = offset};
        __atomic_fetch_add((unsigned *)(ring.rings + ring.p.sq_off.tail), 1, __ATOMIC_RELEASE);
        MUST(syscall(SYS_io_uring_enter, ring.fd, 1, 0, 0, 0, 0) == 1);
    }
}

static void finish(int epoll) {
    struct epoll_event event;
    if (way == NOTHING || way == INLINE) return;
    while (epoll_wait(epoll, &event, 1, -1) != 1) {}
    if (way == AIO || way >= UNFLUSHED) {
        struct io_event result;
        MUST(syscall(SYS_io_getevents, aio, 1, 1, &result, 0) == 1 && result.res == bytes);
    }
    if (way == OWN_FLUSH) MUST(fdatasync(clean) == 0);
    if (way == ONE_FLUSH) shared->writing--;
    if (way >= SHARED_FLUSH) {
        int needed = shared->begun + 1;
        if (way == SHARED_FLUSH || !shared->writing) shared->wanted++, wake(&shared->wanted);
        for (int ended; (ended = shared->ended) < needed;) await(&shared->ended, ended);
    }
    if (way == URING) {
        unsigned head = __atomic_fetch_add((unsigned *)(ring.rings + ring.p.cq_off.head), 1, __ATOMIC_ACQ_REL);
        MUST(((struct io_uring_cqe *)(ring.rings + ring.p.cq_off.cqes))[head % ring.p.cq_entries].res == bytes);
    }
}

static void count(long *bins, long us) {
    __atomic_fetch_add(&bins[us / BIN_US < BINS ? us / BIN_US : BINS - 1], 1, __ATOMIC_RELAXED);
}

// All processes write at the same moments, as members do when a round closes.
static void run(long period, long seconds) {
    int epoll = epoll_create1(0);
    MUST(epoll_ctl(epoll, EPOLL_CTL_ADD, done, &(struct epoll_event){.events = EPOLLIN | EPOLLET}) == 0);
    pthread_barrier_wait(&shared->ready);
    for (long end = now_us() + seconds * 1000000, due = now_us() / period * period; now_us() < end;) {
        long wait = (due += period) - now_us();
        if (wait > 0) usleep(wait);
        long began = now_us();
        start();
        count(shared->blocked, now_us() - began);
        finish(epoll);
        count(shared->latency, now_us() - began);
        __atomic_fetch_add(&shared->writes, 1, __ATOMIC_RELAXED);
        offset = (offset + bytes) % (FILE_BYTES - bytes);
    }
    pthread_barrier_wait(&shared->ready);
}

static double busy_us(void) {
    long user, nice, system, idle, iowait, irq, softirq;
    FILE *stat = fopen("/proc/stat", "r");
    MUST(fscanf(stat, "cpu %ld %ld %ld %ld %ld %ld %ld", &user, &nice, &system, &idle, &iowait, &irq, &softirq) == 7);
    fclose(stat);
    return (system + irq + softirq) * 1e6 / sysconf(_SC_CLK_TCK);
}

// The device's counters: see the kernel's Documentation/block/stat.rst.
enum { WRITES = 4, SECTORS = 6, FLUSHES = 15, FLUSH_MS = 16, COUNTERS };
static void add_counters(long *sums, int sign) {
    struct stat file;
    char path[64];
    MUST(fstat(clean, &file) == 0);
    snprintf(path, sizeof path, "/sys/dev/block/%u:%u/stat", major(file.st_dev), minor(file.st_dev));
    FILE *counters = fopen(path, "r");
    MUST(counters);
    for (long i = 0, value; i < COUNTERS && fscanf(counters, "%ld", &value) == 1; i++) sums[i] += sign * value;
    fclose(counters);
}

static double percentile_ms(long *bins, double share) {
    long seen = 0, bin = 0;
    while ((seen += bins[bin]) < share * shared->writes) bin++;
    return (bin + 1) * BIN_US / 1e3;
}

int main(int argc, char **argv) {
    MUST(argc == 7);
    while (way < WAYS && strcmp(NAMES[way], argv[1])) way++;
    MUST(way < WAYS);
    int processes = atoi(argv[3]), seconds = atoi(argv[6]);
    bytes = atol(argv[5]) << 10;
    shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_barrierattr_t across;
    pthread_barrierattr_init(&across);
    pthread_barrierattr_setpshared(&across, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&shared->ready, &across, processes + 1);
    MUST((clean = open(argv[0], O_RDONLY)) >= 0);
    for (int i = 0; i < processes; i++) {
        if (fork()) continue;
        char path[4096];
        snprintf(path, sizeof path, "%s/%d", argv[2], i);
        prepare(path);
        run(atol(argv[4]), seconds);
        usleep(100000);
        return 0;
    }
    pthread_t thread;
    pthread_create(&thread, 0, flusher, 0);
    pthread_barrier_wait(&shared->ready);
    long device[COUNTERS] = {0};
    add_counters(device, -1);
    double before = busy_us();
    pthread_barrier_wait(&shared->ready);
    add_counters(device, 1);
    printf("%-12s %s x %s KiB / %s us: %ld/s, %.0f us each; durable p50 %.1f p83 %.1f p99 %.1f; start p99 %.1f; device %ld writes/s, %ld flushes/s of %.1f ms\n",
           NAMES[way], argv[3], argv[5], argv[4], shared->writes / seconds, (busy_us() - before) / shared->writes,
           percentile_ms(shared->latency, 0.5), percentile_ms(shared->latency, 0.83), percentile_ms(shared->latency, 0.99),
           percentile_ms(shared->blocked, 0.99), device[WRITES] / seconds, device[FLUSHES] / seconds,
           device[FLUSH_MS] / (device[FLUSHES] + 1e-9));
    while (wait(0) > 0) {}
}
