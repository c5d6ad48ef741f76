// Stands in for a busy host: takes a sixth of one core for so many seconds, mostly in short spans. thief CORE SECONDS
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(int count, char **words) {
    if (count != 3) return 2;
    cpu_set_t core = {0};
    CPU_SET(atoi(words[1]), &core);
    srand(atoi(words[1]) + 1);
    if (sched_setaffinity(0, sizeof core, &core) || sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1})) {
        perror("thief");
        return 1;
    }
    for (long end = now_us() + atol(words[2]) * 1000000; now_us() < end;) {
        usleep(rand() % 1000);
        for (long until = now_us() + (rand() % 200 ? 70 : 4000); now_us() < until;) {}
    }
}
