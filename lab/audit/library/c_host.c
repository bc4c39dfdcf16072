// A host in C, which speaks as the Rust host does. One thread submits, many poll, and each blocking step has one of its own.
// It paints over each buffer as soon as that is its own again, so that any later read or write shows.

#include "host.h"
// That defines _GNU_SOURCE, and so comes first.
#include <lanebreak.h>
#include <signal.h>
#include <stdio.h>

static lb_endpoint *endpoint;
static char addresses[NOBODY][24];

// So many that some wait in lb_poll while the others compare megabytes. No time outside lb_poll is excused.
enum { POLLERS = 32 };
// When the library last returned completions or a step to this thread.
static _Thread_local uint64_t returned;

// A token points to one of these. It is never freed, so that a second completion is recorded and not a crash.
typedef struct Work {
    void (*complete)(struct Work *);
    Spec spec;
    lb_request *request;
    uint8_t *lent;
    const Planned *step;
    lb_call *calls;
    lb_result *results;
    uint64_t made, ended;
} Work;

static void must(lb_error *error) {
    if (!error) return;
    // The main thread is about to exit.
    if (error->kind == LB_KIND_CLOSED) pause();
    fprintf(stderr, "%s\n", error->message);
    abort();
}

static void spawn(void *(*run)(void *), void *argument) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, run, argument)) abort();
    pthread_detach(thread);
}

static void take_back(Work *work) {
    note((Line){LENT, true, .t = now(), work->spec.id});
    if (work->lent) explicit_bzero(work->lent, work->spec.response);
    free(work->lent);
    work->lent = NULL;
}

static void answer(Work *work) {
    Spec it = work->spec;
    if (it.act == SLEEP || it.act == HANG) note((Line){DONE, .t = now(), it.id});
    if (it.act > SLEEP) {
        char text[32];
        snprintf(text, sizeof text, "no %lu", it.id);
        must(lb_fail(work->request, it.id >> 16, text));
    } else if (it.response < 1000) {
        must(lb_respond(work->request, (lb_bytes){pattern(it.id, 1), it.response}));
    } else {
        Work *loan = calloc(1, sizeof *loan);
        *loan = (Work){take_back, it, .lent = memcpy(malloc(it.response), pattern(it.id, 1), it.response)};
        note((Line){LENT, .t = now(), it.id});
        must(lb_respond_lent(work->request, (lb_bytes){loan->lent, it.response}, (uintptr_t)loan));
    }
}

static void *answer_later(void *work) {
    usleep(((Work *)work)->spec.delay_us);
    answer(work);
    return NULL;
}

static void serve(lb_request *request) {
    Work *work = calloc(1, sizeof *work);
    const void *metadata = request->metadata.length ? request->metadata.data : NULL;
    *work = (Work){answer, begin_run(returned + request->time_left_us * 1000, metadata, request->body.data, request->body.length),
                   .request = request};
    if (work->spec.act == HANG) {
        must(lb_watch(request, (uintptr_t)work));
    } else if (work->spec.act == SLEEP) {
        spawn(answer_later, work);
    } else {
        answer(work);
        free(work);
    }
}

static void *check_buffers(void *argument) {
    Work *work = argument;
    usleep(300000);
    for (size_t nth = 0; nth < work->step->width; nth++) {
        lb_call *call = &work->calls[nth];
        if (call->into.data) check_paint(work->step[nth].spec.id, call->into.data, call->into.capacity);
        free(call->into.data);
        free((void *)call->request.data);
    }
    return NULL;
}

static void end_step(Work *work) {
    if (__atomic_exchange_n(&work->ended, returned, __ATOMIC_RELAXED)) must(&(lb_error){.message = "a step completed twice"});
    for (size_t nth = 0; nth < work->step->width; nth++) {
        const Spec *it = &work->step[nth].spec;
        lb_call *call = &work->calls[nth];
        lb_result *result = &work->results[nth];
        lb_error error = result->error ? *result->error : (lb_error){0};
        memset((void *)call->request.data, PAINT, call->request.length);
        bool is_right = result->error ? error.kind != LB_KIND_HANDLER_FAILED || it->act > FAIL ||
                                            (it->act == FAIL && error.status_code == (uint16_t)(it->id >> 16))
                                      : is_response(it, result->response.data, result->response.length);
        note((Line){END, error.outcome, !is_right, 0, error.kind, work->ended, it->id, .x = work->made});
        if (call->into.data) memset(call->into.data, PAINT, call->into.capacity);
    }
    lb_results_free(work->results, work->step->width);
    spawn(check_buffers, work);
}

static lb_call prepare(const Planned *planned) {
    const Spec *it = &planned->spec;
    size_t head = planned->style == METADATA ? 0 : sizeof *it;
    uint8_t *request = malloc(head + it->request + 1);
    memcpy(mempcpy(request, it, head), pattern(it->id, 0), it->request);
    lb_call call = {addresses[it->to], "tokio", {request, head + it->request}, .metadata = {it, sizeof *it - head}};
    if (it->backup != NOBODY) call.backup = addresses[it->backup];
    if (planned->style == INTO) call.into = (lb_buffer){malloc(it->response + 1), it->response + 1};
    return call;
}

static void *make_step(void *planned) {
    const Planned *step = planned;
    Work *work = calloc(1, sizeof *work);
    *work = (Work){end_step, .step = step, calloc(step->width, sizeof(lb_call)), calloc(step->width, sizeof(lb_result))};
    for (size_t nth = 0; nth < step->width; nth++) work->calls[nth] = prepare(step + nth);
    work->made = now();
    for (size_t nth = 0; nth < step->width; nth++) note_begin(step + nth, work->made);
    if (step->flags & BLOCKS) {
        must(lb_step(endpoint, work->calls, work->results, step->width, step->timeout / 1000));
        returned = now();
        end_step(work);
        return NULL;
    }
    must(lb_submit(endpoint, work->calls, work->results, step->width, step->timeout / 1000, (uintptr_t)work));
    if (step->cancel_after) {
        sleep_until(work->made + step->cancel_after);
        must(lb_cancel(endpoint, (uintptr_t)work));
    }
    return NULL;
}

static void *follow_plan(void *first) {
    for (Planned *step = first; step->width; step += step->width) {
        sleep_until(step->at);
        if (now() > step->at + 200 * MS) continue;
        if (step->flags) {
            spawn(make_step, step);
        } else {
            make_step(step);
        }
    }
    return NULL;
}

static void *poll_for_ever(void *unused) {
    for (;;) {
        lb_completion completions[8];
        size_t count;
        must(lb_poll(endpoint, completions, 8, -1, &count));
        returned = now();
        for (lb_completion *it = completions; it < completions + count; it++)
            it->request ? serve(it->request) : ((Work *)it->token)->complete((Work *)it->token);
    }
    return unused;
}

static void end_drain(Work *work) { __atomic_store_n(&work->ended, now(), __ATOMIC_RELAXED); }

int main(void) {
    sigset_t stop = {0};
    sigaddset(&stop, SIGTERM);
    sigprocmask(SIG_BLOCK, &stop, NULL);
    const Planned *plan = start_host();
    for (int host = 0; host < NOBODY; host++) snprintf(addresses[host], sizeof *addresses, "10.88.0.%d:7400", host + 1);
    lb_setting methods[] = {{"serve", "tokio"}, {"serve", "inline"}, {"serve", "blocking"}};
    must(lb_open(getenv("AUDIT_ADDRESS"), methods, 3, &endpoint));
    mark(UP);
    for (int nth = 0; nth < POLLERS; nth++) spawn(poll_for_ever, NULL);
    spawn(follow_plan, (void *)plan);

    sigwait(&stop, &(int){0});
    Work drain = {.complete = end_drain};
    must(lb_drain(endpoint, (uintptr_t)&drain));
    mark(DRAINING_CALLS);
    while (!__atomic_load_n(&drain.ended, __ATOMIC_RELAXED)) usleep(1000);
    mark(DRAINED);
    lb_close(endpoint);
    _exit(0);
}
