// What the hosts in C and Go share: settings, the clock, the record, the sleeping threads, and the plan that `plans.py` wrote.

#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define MS UINT64_C(1000000)
#define PAINT 0xA5

// These are the numbers of `record.py`.
enum { BEGIN = 1, END, RUN, DONE, STALL, MARK, BUFFER = 14, LENT };
enum { UP = 1, DRAINING_CALLS = 3, DRAINED };
enum { SLEEP = 1, FAIL, PANIC, HANG };
enum { INTO = 4, METADATA = 6, UNARY_GRPC };
enum { BLOCKS = 8, NOBODY = 255 };

typedef struct {
    uint8_t kind, a, b, c;
    uint32_t n;
    uint64_t t, id, x, y, z, w, v;
} Line;

// It travels as the head of its own request.
typedef struct {
    uint64_t id;
    uint32_t request, response;
    uint8_t to, backup, act, method;
    uint32_t delay_us;
} Spec;

// The `width` calls of a step follow each other in the plan, which ends with a width of 0.
typedef struct {
    Spec spec;
    uint64_t at, timeout, cancel_after;
    uint16_t width, style, flags, layer;
} Planned;

static Line *record;
static uint8_t *pool;

static uint64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return 1000 * MS * time.tv_sec + time.tv_nsec;
}

static void sleep_until(uint64_t at) {
    struct timespec time = {(time_t)(at / (1000 * MS)), (long)(at % (1000 * MS))};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL)) continue;
}

// The kind is written last, so that a kill leaves no part of a line.
static void note(Line line) {
    Line *place = record + __atomic_add_fetch((uint64_t *)record, 1, __ATOMIC_RELAXED);
    uint8_t kind = line.kind;
    line.kind = 0;
    *place = line;
    __atomic_store_n(&place->kind, kind, __ATOMIC_RELEASE);
}

static void mark(uint8_t what) { note((Line){MARK, what, .t = now()}); }

static void note_begin(const Planned *call, uint64_t t) {
    Spec it = call->spec;
    uint32_t n = call->flags << 16 | call->style << 8 | it.act;
    note((Line){BEGIN, call->layer, it.to, it.backup, n, t, it.id, (uint64_t)it.request << 32 | it.response, call->timeout,
                .z = it.delay_us * UINT64_C(1000)});
}

// The bytes of a request, for part 0, or of its response.
static uint8_t *pattern(uint64_t id, uint64_t part) {
    uint64_t x = ((id ^ part << 29) + part) * 0x9E3779B97F4A7C15;
    x = (x ^ x >> 32) * 0xD6E8FEB86659FD93;
    return pool + (x ^ x >> 29) % (1 << 20);
}

static bool is_response(const Spec *spec, const void *data, size_t length) {
    return spec->act <= SLEEP && length == spec->response && (!length || !memcmp(data, pattern(spec->id, 1), length));
}

// Records a run. Its head is the metadata, if there is any.
static Spec begin_run(uint64_t deadline, const void *metadata, const uint8_t *body, size_t length) {
    Spec it;
    memcpy(&it, metadata ? metadata : body, sizeof it);
    size_t head = metadata ? 0 : sizeof it;
    note((Line){RUN, .t = now(), it.id, deadline, (uint64_t)it.request << 32 | it.response});
    if (length != head + it.request || (it.request && memcmp(body + head, pattern(it.id, 0), it.request) != 0))
        note((Line){RUN, true, .t = now(), it.id});
    return it;
}

static void check_paint(uint64_t id, const uint8_t *buffer, size_t length) {
    note((Line){BUFFER, .b = buffer[0] != PAINT || memcmp(buffer, buffer + 1, length - 1) != 0, .t = now(), id});
}

static _Noreturn void *sleep_on(void *core) {
    cpu_set_t only = {0};
    CPU_SET((size_t)core, &only);
    sched_setaffinity(0, sizeof only, &only);
    for (uint64_t woke = now();;) {
        uint64_t due = woke + 4 * MS;
        sleep_until(due);
        woke = now();
        if (woke > due + 6 * MS) note((Line){STALL, .t = woke, .x = due});
    }
}

static void *map(const char *variable) {
    const char *path = getenv(variable);
    int file = open(path ? path : "", O_RDWR);
    return mmap(NULL, lseek(file, 0, SEEK_END), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
}

// Gives the first step of the plan that is not yet due.
static const Planned *start_host(void) {
    record = map("AUDIT_RECORD");
    pool = map("AUDIT_POOL");
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    for (size_t core = 0; core < CPU_SETSIZE; core++)
        if (CPU_ISSET(core, &allowed)) pthread_create(&(pthread_t){0}, NULL, sleep_on, (void *)core);
    const Planned *step = map("AUDIT_PLAN");
    while (step->width && step->at < now()) step += step->width;
    return step;
}
