// Prefetches a program's code as a member wakes. It gained nothing: see journal/short-path.md.
//
//   cc -O2 -shared -fPIC prefetch-code.c -o prefetch-code.so
//   LINES=file LD_PRELOAD=./prefetch-code.so harbor node ...
//
// The file has offsets from the program's start, in hexadecimal. The build must read its sockets by the C library.
#define _GNU_SOURCE
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <x86intrin.h>

static char *base;
static unsigned offsets[20000];
static long count;
static unsigned long last;

static int first_object(struct dl_phdr_info *info, size_t size, void *data) {
    base = (char *)info->dlpi_addr;
    return 1;
}

__attribute__((constructor)) static void load(void) {
    dl_iterate_phdr(first_object, 0);
    FILE *file = fopen(getenv("LINES"), "r");
    while (file && count < 20000 && fscanf(file, "%x", offsets + count) == 1) count++;
}

long recv(int socket, void *buffer, size_t length, int flags) {
    if (__rdtsc() - last > 5000000) {
        last = __rdtsc();
        for (long i = 0; i < count; i++) __builtin_prefetch(base + offsets[i], 0, 2);
    }
    return syscall(SYS_recvfrom, socket, buffer, length, flags, 0, 0);
}
