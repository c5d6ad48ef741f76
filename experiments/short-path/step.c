/* Single-steps one wake-up of a node, from the return of its wait to its next.
 *
 *     cc -O2 -o step step.c && ./step PID TRACE && python3 steps.py PROGRAM TRACE...
 *
 * TRACE gets the registers before each instruction, and TRACE.maps the process's mappings. Stepping takes a thousand
 * times as long as running, so the other threads are stopped, and the node is shown a clock that counts instructions.
 * x86-64 only. The node is paused for some tenths of a second, so use a test cluster.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <time.h>

enum { MOST_THREADS = 256, MOST_STEPS = 250000, NS_A_STEP = 3, WAKE_UPS_SKIPPED = 2 };

static int is_wait(long call) { return call == SYS_epoll_wait || call == SYS_epoll_pwait || call == SYS_epoll_pwait2; }

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    int threads[MOST_THREADS], count = 0, poller, status, skipped = 0;
    unsigned long vdso = 0, vdso_end = 0;
    char path[512], line[512];
    sprintf(path, "/proc/%s/maps", argv[1]);
    FILE *maps = fopen(path, "r"), *trace = fopen(argv[2], "w");
    sprintf(path, "%s.maps", argv[2]);
    FILE *copy = fopen(path, "w");
    if (!maps || !trace || !copy) return 1;
    while (fgets(line, sizeof line, maps)) {
        fputs(line, copy);
        if (strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &vdso, &vdso_end);
    }
    sprintf(path, "/proc/%s/task", argv[1]);
    DIR *tasks = opendir(path);
    for (struct dirent *task; (task = readdir(tasks)) && count < MOST_THREADS;) {
        int thread = atoi(task->d_name);
        if (thread && !ptrace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACESYSGOOD)) {
            ptrace(PTRACE_INTERRUPT, thread, 0, 0);
            threads[count++] = thread;
        }
    }
    /* The poller is the thread that reads sockets. */
    struct user_regs_struct r;
    for (int reader = 0;; ptrace(PTRACE_SYSCALL, poller, 0, 0)) {
        if ((poller = waitpid(-1, &status, __WALL)) < 0) return 1;
        ptrace(PTRACE_GETREGS, poller, 0, &r);
        if (WSTOPSIG(status) != (SIGTRAP | 0x80)) continue;
        if (r.orig_rax == SYS_recvfrom || r.orig_rax == SYS_read) reader = poller;
        if (poller == reader && is_wait(r.orig_rax) && (long)r.rax >= 0 && ++skipped > WAKE_UPS_SKIPPED) break;
    }
    for (int i = 0; i < count; i++)
        if (threads[i] != poller) ptrace(PTRACE_INTERRUPT, threads[i], 0, 0);
    /* Steps are quicker on one core. */
    cpu_set_t own, former;
    sched_getaffinity(0, sizeof own, &own), sched_getaffinity(poller, sizeof former, &former);
    sched_setaffinity(poller, sizeof own, &own);
    struct timespec began[12];
    for (int clock = 0; clock < 12; clock++) clock_gettime(clock, &began[clock]);
    for (long step = 0; step < MOST_STEPS; step++) {
        ptrace(PTRACE_GETREGS, poller, 0, &r);
        fwrite(&r, sizeof r, 1, trace);
        if (r.rip >= vdso && r.rip < vdso_end && r.rdi < 12 && r.rdi != CLOCK_THREAD_CPUTIME_ID) {
            long ns = began[r.rdi].tv_nsec + step * NS_A_STEP;
            ptrace(PTRACE_POKEDATA, poller, r.rsi, began[r.rdi].tv_sec + ns / 1000000000);
            ptrace(PTRACE_POKEDATA, poller, r.rsi + 8, ns % 1000000000);
            r.rip = ptrace(PTRACE_PEEKDATA, poller, r.rsp, 0), r.rsp += 8, r.rax = 0;
            ptrace(PTRACE_SETREGS, poller, 0, &r);
            continue;
        }
        if (is_wait(r.rax) && (ptrace(PTRACE_PEEKTEXT, poller, r.rip, 0) & 0xffff) == 0x050f) break;
        ptrace(PTRACE_SINGLESTEP, poller, 0, 0);
        waitpid(poller, &status, __WALL);
    }
    sched_setaffinity(poller, sizeof former, &former);
    fclose(trace), fclose(copy);
    return ptrace(PTRACE_DETACH, poller, 0, 0) != 0;
}
