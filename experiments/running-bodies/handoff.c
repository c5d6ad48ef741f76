// What it costs to keep a body from blocking its loop. See journal/running-bodies.md.
//
//   cc -O2 -pthread -o handoff handoff.c && ./handoff PROCESSES SECONDS
//
// Each process wakes 250 times a second, as a member does, and runs one empty body.
#define _GNU_SOURCE
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

enum { RATE = 250 };
enum way { UNGUARDED, ALARM, TICKING, WORKER, WAYS };
static const char *NAMES[WAYS] = {"inline, unguarded", "inline, under an alarm", "inline, watchdog ticks each 2 ms",
                                  "on a worker thread"};
static enum way way;
static sem_t work;
static int done, timer;

static void *second_thread(void *unused) {
    for (eventfd_t count;;) {
        if (way == TICKING) usleep(2000);
        else if (way == WORKER) sem_wait(&work), eventfd_write(done, 1);
        else eventfd_read(timer, &count);
    }
    return unused;
}

static void run(int seconds) {
    done = eventfd(0, 0), timer = timerfd_create(CLOCK_MONOTONIC, 0);
    sem_init(&work, 0, 0);
    pthread_t thread;
    pthread_create(&thread, 0, second_thread, 0);
    srand(getpid());
    for (int i = 0; i < seconds * RATE; i++) {
        usleep(rand() % (2000000 / RATE));
        eventfd_t count;
        if (way == WORKER) sem_post(&work), eventfd_read(done, &count);
        if (way == ALARM) {
            timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 2000000}, 0);
            timerfd_settime(timer, 0, &(struct itimerspec){0}, 0);
        }
    }
}

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    int processes = atoi(argv[1]), seconds = atoi(argv[2]);
    for (way = 0; way < WAYS; way++) {
        for (int i = 0; i < processes; i++)
            if (!fork()) run(seconds), _exit(0);
        double us = 0;
        for (struct rusage used; wait3(0, 0, &used) > 0;)
            us += (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1e6 + used.ru_utime.tv_usec + used.ru_stime.tv_usec;
        printf("%-34s %5.1f us a body\n", NAMES[way], us / processes / seconds / RATE);
    }
}
