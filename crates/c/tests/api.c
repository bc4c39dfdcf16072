// The C library's own tests. lab/languages runs them under AddressSanitizer, which also finds leaks.
// That cannot see the library's reads and writes, so memory that was lent is made unusable as soon as it has been returned.
#include <assert.h>
#include <glob.h>
#include <lanebreak.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { LONG = 8 << 20, PATIENCE_MS = 20000 };

#define OK(returned) expect(returned, 0, __LINE__)
#define FAILS(returned, kind) expect(returned, kind, __LINE__)
#define INVALID(returned) FAILS(returned, LB_KIND_INVALID_ARGUMENT)

static void expect(lb_error *error, unsigned kind, int line) {
    if ((error ? error->kind : 0) != kind) {
        fprintf(stderr, "line %d: %s\n", line, error ? error->message : "no error");
        abort();
    }
    lb_error_free(error);
}

static lb_endpoint *server, *client;
static lb_call call;

static lb_endpoint *open_endpoint(void) {
    lb_setting settings[] = {{"serve", "other"}, {"serve", "work"}};
    lb_endpoint *endpoint;
    OK(lb_open("127.0.0.1:0", settings, 2, &endpoint));
    return endpoint;
}

static lb_completion next(lb_endpoint *endpoint) {
    lb_completion completion;
    size_t count;
    OK(lb_poll(endpoint, &completion, 1, PATIENCE_MS, &count));
    assert(count == 1);
    return completion;
}

static void completes(lb_endpoint *endpoint, uint64_t token) {
    lb_completion completion = next(endpoint);
    assert(!completion.request && completion.token == token);
}

static char *map(char filling) {
    char *memory = mmap(NULL, LONG, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    assert(memory != MAP_FAILED);
    return memset(memory, filling, LONG);
}

static bool is(lb_bytes bytes, const char *text) {
    return bytes.length == strlen(text) && memcmp(bytes.data, text, bytes.length) == 0;
}

// Answers each request with the endpoint's address if it is empty, and otherwise with itself.
static void *serve(void *endpoint) {
    lb_completion completion;
    size_t count;
    lb_error *error;
    while (!(error = lb_poll(endpoint, &completion, 1, -1, &count))) {
        if (count == 0 || !completion.request) continue;
        lb_bytes address = {lb_address(endpoint), strlen(lb_address(endpoint))};
        OK(lb_respond_lent(completion.request, completion.request->body.length ? completion.request->body : address, 0));
    }
    FAILS(error, LB_KIND_CLOSED);
    return NULL;
}

static void a_handler_sees_its_whole_request_and_its_error_reaches_the_caller(void) {
    lb_result result;
    call.request = (lb_bytes){"body", 4};
    call.metadata = (lb_bytes){"trace", 5};
    OK(lb_submit(client, &call, &result, 1, 1500000, 7));
    lb_request *request = next(server).request;
    assert(is(request->body, "body") && is(request->metadata, "trace") && !lb_is_cancelled(request));
    assert(!strcmp(request->method, "work") && !strcmp(request->peer, lb_address(client)) && !strcmp(request->role, "tester"));
    assert(request->time_left_us > 0 && request->time_left_us <= 1500000);
    OK(lb_fail(request, 404, "no such key"));
    completes(client, 7);
    assert(result.error->kind == LB_KIND_HANDLER_FAILED && result.error->outcome == LB_OUTCOME_EXECUTED);
    assert(result.error->status_code == 404 && !strcmp(result.error->status_message, "no such key"));
    lb_results_free(&result, 1);
    lb_results_free(&result, 1);
}

static void a_step_mixes_buffers_and_failures_and_keeps_its_order(void) {
    pthread_t pool[3];
    for (int i = 0; i < 3; i++) pthread_create(&pool[i], NULL, serve, server);
    char *request = map('r'), *room = map(0), small[3];
    lb_call calls[5] = {call, call, call, call, call};
    calls[0].request = calls[3].request = (lb_bytes){request, LONG};
    calls[0].into = (lb_buffer){room, LONG};
    calls[1].method = "absent";
    calls[2].request = calls[4].request = (lb_bytes){"four", 4};
    calls[2].into = (lb_buffer){small, sizeof small};
    lb_result results[5];
    OK(lb_step(client, calls, results, 5, 0));
    assert(results[0].response.data == room && results[0].response.length == LONG && !memcmp(room, request, LONG));
    assert(results[1].error->kind == LB_KIND_UNKNOWN_METHOD && results[1].error->outcome == LB_OUTCOME_NOT_EXECUTED);
    assert(results[2].error->kind == LB_KIND_RESPONSE_TOO_LARGE && results[2].error->response_bytes == 4);
    assert(results[3].response.length == LONG && !memcmp(results[3].response.data, request, LONG));
    assert(is(results[4].response, "four"));
    munmap(request, LONG);
    munmap(room, LONG);
    lb_results_free(results, 5);
    OK(lb_step(client, NULL, NULL, 0, 0));
    lb_close(server);
    for (int i = 0; i < 3; i++) pthread_join(pool[i], NULL);
}

static void a_call_that_is_cancelled_at_any_moment_returns_its_buffers(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, serve, server);
    int cancelled = 0, whole = 0;
    for (unsigned wait_us = 0; whole < 3; wait_us += 100 + wait_us / 8) {
        char *request = map('r'), *room = map(0);
        call.request = (lb_bytes){request, LONG};
        call.into = (lb_buffer){room, LONG};
        lb_result result;
        OK(lb_submit(client, &call, &result, 1, 0, wait_us));
        usleep(wait_us);
        OK(lb_cancel(client, wait_us));
        completes(client, wait_us);
        assert(result.error ? result.error->kind == LB_KIND_CANCELLED : !memcmp(room, request, LONG));
        *(result.error ? &cancelled : &whole) += 1;
        // The addresses stay taken, so that a late read or write cannot land in the next round's memory.
        assert(!mprotect(request, LONG, PROT_NONE) && !mprotect(room, LONG, PROT_NONE));
        lb_results_free(&result, 1);
    }
    assert(cancelled > 0);
    lb_close(server);
    pthread_join(thread, NULL);
}

static void a_watch_tells_a_handler_that_its_caller_has_given_up(void) {
    lb_result result;
    OK(lb_submit(client, &call, &result, 1, 0, 1));
    lb_request *request = next(server).request;
    OK(lb_watch(request, 2));
    OK(lb_cancel(client, 1));
    completes(client, 1);
    assert(result.error->outcome == LB_OUTCOME_UNKNOWN);
    completes(server, 2);
    assert(lb_is_cancelled(request));
    OK(lb_respond(request, (lb_bytes){0}));
    lb_results_free(&result, 1);
}

static void a_job_that_is_started_too_late_was_not_executed(void) {
    lb_free(server);
    OK(lb_open("127.0.0.1:0", (lb_setting[]){{"serve", "work"}, {"jobs", "true"}}, 2, &server));
    call.peer = lb_address(server);
    lb_result result;
    OK(lb_submit(client, &call, &result, 1, 500000, 1));
    lb_job *job = next(server).job;
    completes(client, 1);
    usleep(100000);
    assert(job && !lb_start(job) && !lb_start(NULL) && result.error->outcome != LB_OUTCOME_EXECUTED);
    lb_results_free(&result, 1);
}

static void a_request_that_is_expired_was_not_executed(void) {
    lb_result result;
    OK(lb_submit(client, &call, &result, 1, 0, 1));
    assert(lb_expire(next(server).request) && !lb_expire(NULL));
    completes(client, 1);
    assert(result.error->kind == LB_KIND_EXPIRED && result.error->outcome == LB_OUTCOME_NOT_EXECUTED);
    lb_results_free(&result, 1);
}

static void a_drain_refuses_new_calls_and_waits_for_the_others(void) {
    lb_result results[2];
    OK(lb_submit(client, &call, &results[0], 1, 0, 1));
    lb_request *request = next(server).request;
    OK(lb_drain(server, 9));
    OK(lb_step(client, &call, &results[1], 1, 0));
    assert(results[1].error->kind == LB_KIND_DRAINING);
    lb_completion completion;
    size_t count;
    OK(lb_poll(server, &completion, 1, 100, &count));
    assert(count == 0);
    OK(lb_respond(request, (lb_bytes){"last", 4}));
    completes(server, 9);
    completes(client, 1);
    assert(is(results[0].response, "last"));
    lb_results_free(results, 2);
}

static void freeing_an_endpoint_writes_its_results_and_spares_its_requests(void) {
    lb_result result;
    call.request = (lb_bytes){"kept", 4};
    call.into = (lb_buffer){map(0), LONG};
    OK(lb_submit(client, &call, &result, 1, 0, 1));
    lb_request *request = next(server).request;
    lb_free(client);
    munmap(call.into.data, LONG);
    assert(result.error->kind == LB_KIND_CLOSED_IN_FLIGHT);
    lb_free(server);
    server = client = NULL;
    assert(is(request->body, "kept"));
    FAILS(lb_respond_lent(request, request->body, 1), LB_KIND_CLOSED);
    lb_results_free(&result, 1);
}

static void a_watch_ends_at_a_change_of_members_or_when_it_is_cancelled(void) {
    lb_service *service;
    lb_result first, second, third;
    OK(lb_service_open("127.0.0.1:7400", &service));
    OK(lb_service_watch(service, client, (lb_bytes){0}, &first, 1));
    completes(client, 1);
    assert(is(first.response, "127.0.0.1:7400"));
    OK(lb_service_watch(service, client, first.response, &second, 2));
    lb_results_free(&first, 1);
    OK(lb_service_set_members(service, (const char *[]){"127.0.0.1:7400", "127.0.0.1:7402"}, 2));
    completes(client, 2);
    assert(is(second.response, "127.0.0.1:7400,127.0.0.1:7402"));
    OK(lb_service_watch(service, client, second.response, &third, 3));
    lb_results_free(&second, 1);
    lb_service_free(service);
    OK(lb_cancel(client, 3));
    completes(client, 3);
    assert(third.error->kind == LB_KIND_CANCELLED);
    lb_results_free(&third, 1);
}

static void a_service_places_keys_and_follows_its_members(void) {
    lb_endpoint *members[] = {server, open_endpoint()};
    const char *names[] = {lb_address(members[0]), lb_address(members[1])};
    pthread_t threads[2];
    for (int i = 0; i < 2; i++) pthread_create(&threads[i], NULL, serve, members[i]);
    lb_service *service;
    OK(lb_service_open(names[0], &service));
    OK(lb_service_set_members(service, names, 2));
    enum { KEYS = 64, CALLS = 2 * KEYS + 1 };
    int keys[KEYS], at_first = 0;
    lb_call calls[CALLS] = {[CALLS - 1] = {.service = service, .method = "work", .peer = names[1]}};
    lb_result results[CALLS];
    for (int i = 0; i < KEYS; i++) {
        keys[i] = i;
        calls[i] = calls[KEYS + i] =
            (lb_call){.service = service, .method = "work", .key = {&keys[i], sizeof i}, .flags = LB_BY_KEY};
    }
    OK(lb_step(client, calls, results, CALLS, 0));
    for (int i = 0; i < KEYS; i++) {
        bool is_first = is(results[i].response, names[0]);
        assert(is(results[KEYS + i].response, names[!is_first]));
        at_first += is_first;
    }
    assert(at_first > 0 && at_first < KEYS && is(results[CALLS - 1].response, names[1]));
    lb_results_free(results, CALLS);
    calls[0].flags = LB_OR_NEXT;
    INVALID(lb_step(client, calls, results, 1, 0));
    lb_service_free(service);
    for (int i = 0; i < 2; i++) {
        lb_close(members[i]);
        pthread_join(threads[i], NULL);
    }
    lb_free(members[1]);
}

static void a_bad_call_stops_its_step_before_any_has_left(void) {
    static char room[20000];
    lb_call bad[10] = {call, call, call, call, call, call, call, call, call, call};
    bad[0].peer = NULL;
    bad[1].method = NULL;
    bad[2].method = "\xff";
    bad[3].request.length = 1;
    bad[4].request = (lb_bytes){"", SIZE_MAX};
    bad[5].flags = 64;
    bad[6].into = (lb_buffer){room + 1, 1};
    bad[7].request = (lb_bytes){room, sizeof room};
    bad[8].into = (lb_buffer){room, 0};
    bad[8].backup = call.peer;
    bad[9].into.capacity = 1;
    call.into = (lb_buffer){room, sizeof room};
    lb_result results[2];
    for (int i = 0; i < 10; i++) INVALID(lb_submit(client, (lb_call[]){call, bad[i]}, results, 2, 0, 1));
    lb_completion completion;
    size_t count;
    OK(lb_poll(server, &completion, 1, 100, &count));
    assert(count == 0);
    OK(lb_poll(client, &completion, 1, 0, &count));
    assert(count == 0);
}

static void every_function_refuses_what_it_cannot_use(void) {
    lb_endpoint *endpoint = client;
    lb_setting settings[] = {{"colour", "red"}, {"mtu", "-1"},   {"key", "short"}, {NULL, ""},
                             {"serve", NULL},   {"dscp", "1,2"}, {"allow", "x"}};
    for (size_t i = 0; i < sizeof settings / sizeof *settings; i++) INVALID(lb_open("127.0.0.1:0", &settings[i], 1, &endpoint));
    assert(!endpoint && !lb_address(NULL) && lb_descriptor(NULL) == -1 && !lb_is_cancelled(NULL));
    FAILS(lb_open(lb_address(server), NULL, 0, &endpoint), LB_KIND_SETUP);
    INVALID(lb_open(NULL, NULL, 0, &endpoint));
    INVALID(lb_open("127.0.0.1:0", NULL, 1, &endpoint));
    INVALID(lb_open("127.0.0.1:0", NULL, 0, NULL));
    lb_result result;
    INVALID(lb_step(NULL, &call, &result, 1, 0));
    INVALID(lb_step(client, NULL, &result, 1, 0));
    INVALID(lb_step(client, &call, NULL, 1, 0));
    INVALID(lb_step(client, &call, &result, SIZE_MAX, 0));
    INVALID(lb_step_or_submit(client, &call, &result, 1, 0, 1, NULL));
    lb_completion completion;
    size_t count;
    INVALID(lb_poll(client, &completion, 0, -1, &count));
    INVALID(lb_poll(client, NULL, 1, -1, &count));
    INVALID(lb_poll(client, &completion, 1, -1, NULL));
    INVALID(lb_cancel(NULL, 1));
    INVALID(lb_drain(NULL, 1));
    INVALID(lb_respond(NULL, call.request));
    INVALID(lb_respond_lent(NULL, call.request, 1));
    INVALID(lb_together(NULL, NULL));
    INVALID(lb_fail(NULL, 0, ""));
    INVALID(lb_watch(NULL, 1));
    lb_service *service;
    INVALID(lb_service_open(NULL, &service));
    FAILS(lb_service_open("no port", &service), LB_KIND_SETUP);
    INVALID(lb_service_set_members(NULL, NULL, 0));
    INVALID(lb_service_watch(NULL, client, call.request, NULL, 1));
    INVALID(lb_service_report_draining(NULL, client, call.peer));
    lb_service_free(NULL);
    lb_results_free(NULL, 1);
    lb_close(NULL);

    OK(lb_submit(client, &call, &result, 1, UINT64_MAX, 1));
    INVALID(lb_respond(next(server).request, (lb_bytes){NULL, 1}));
    completes(client, 1);
    assert(result.error->kind == LB_KIND_HANDLER_FAILED);
    lb_results_free(&result, 1);
}

static void a_child_of_fork_is_refused_and_harms_nothing(void) {
    lb_result result;
    // AddressSanitizer may leave its allocator locked in the child, if a thread that has just started is in there.
    usleep(200000);
    pid_t child = fork();
    if (!child) {
        INVALID(lb_step(client, &call, &result, 1, 0));
        lb_free(server);
        _exit(0);
    }
    int status;
    waitpid(child, &status, 0);
    call.method = "lanebreak.ping";
    OK(lb_step(client, &call, &result, 1, 0));
    assert(status == 0 && !result.error);
    lb_results_free(&result, 1);
}

static void a_child_of_fork_cannot_answer_its_parents_request(void) {
    lb_result result;
    OK(lb_submit(client, &call, &result, 1, 0, 1));
    lb_request *request = next(server).request;
    // As above.
    usleep(200000);
    pid_t child = fork();
    if (!child) {
        INVALID(lb_respond(request, (lb_bytes){"child", 5}));
        _exit(0);
    }
    OK(lb_respond(request, (lb_bytes){"parent", 6}));
    completes(client, 1);
    int status;
    waitpid(child, &status, 0);
    assert(status == 0 && is(result.response, "parent"));
    lb_results_free(&result, 1);
}

static void ping(const char *address) {
    lb_result result;
    OK(lb_step(client, &(lb_call){.peer = address, .method = "lanebreak.ping"}, &result, 1, 0));
    assert(!result.error);
    lb_results_free(&result, 1);
}

// If a thread of the library took the signal, that would end the process.
static void a_signal_that_is_blocked_after_opening_waits_for_the_program(void) {
    lb_service *service;
    OK(lb_service_open(call.peer, &service));
    char name[32];
    snprintf(name, sizeof name, "localhost%s", strchr(call.peer, ':'));
    ping(name);
    sigset_t stop, before;
    sigemptyset(&stop);
    sigaddset(&stop, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &stop, &before);
    assert(!sigismember(&before, SIGTERM));
    kill(getpid(), SIGTERM);
    usleep(100000);
    assert(sigwaitinfo(&stop, NULL) == SIGTERM);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    lb_service_free(service);
}

static void ignore(int signal) { (void)signal; }

static void a_signal_ends_a_poll(void) {
    signal(SIGALRM, ignore);
    ualarm(50000, 50000);
    lb_completion completion;
    size_t count;
    OK(lb_poll(server, &completion, 1, -1, &count));
    ualarm(0, 0);
    assert(count == 0);
}

static atomic_bool has_polled;

// Pings keep the poller spinning. Once it has spun for a while it gets one signal.
static void *signal_a_spinner(void *poller) {
    clockid_t clock;
    struct timespec began, now;
    pthread_getcpuclockid(*(pthread_t *)poller, &clock);
    clock_gettime(clock, &began);
    do {
        ping(lb_address(server));
        clock_gettime(clock, &now);
    } while ((now.tv_sec - began.tv_sec) * 1000000000 + now.tv_nsec - began.tv_nsec < 50000000);
    pthread_kill(*(pthread_t *)poller, SIGALRM);
    for (time_t signalled = time(NULL); !has_polled; ping(lb_address(server)))
        assert(time(NULL) - signalled < PATIENCE_MS / 1000);
    return NULL;
}

static void one_signal_ends_a_poll_that_spins_or_reads(void) {
    lb_free(server);
    OK(lb_open("127.0.0.1:0", (lb_setting[]){{"serve", "work"}, {"polling", "busy"}}, 2, &server));
    signal(SIGALRM, ignore);
    pthread_t poller = pthread_self(), signaller;
    pthread_create(&signaller, NULL, signal_a_spinner, &poller);
    lb_completion completion;
    size_t count;
    OK(lb_poll(server, &completion, 1, -1, &count));
    has_polled = true;
    pthread_join(signaller, NULL);
    sigset_t mask;
    pthread_sigmask(SIG_BLOCK, NULL, &mask);
    assert(count == 0 && !sigismember(&mask, SIGALRM));
}

static void a_stream_carries_items_both_ways_and_then_its_handlers_error(void);
static void a_grpc_call_carries_headers_and_messages_and_its_cancellation(void);

static void *open_call_and_serve(void *unused) {
    lb_free(client);
    client = open_endpoint();
    a_handler_sees_its_whole_request_and_its_error_reaches_the_caller();
    a_step_mixes_buffers_and_failures_and_keeps_its_order();
    call = (lb_call){.method = "work"};
    a_stream_carries_items_both_ways_and_then_its_handlers_error();
    a_grpc_call_carries_headers_and_messages_and_its_cancellation();
    return unused;
}

static void a_stack_of_64_kb_is_enough(void) {
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 64 << 10);
    pthread_t thread;
    pthread_create(&thread, &small, open_call_and_serve, NULL);
    pthread_join(thread, NULL);
}

static lb_stream *opened, *accepted;
static lb_opening opening;

static void serve_streams(void) {
    lb_free(server);
    OK(lb_open("127.0.0.1:0", &(lb_setting){"serve_stream", "work"}, 1, &server));
    call.peer = lb_address(server);
}

// The server's token for a cancellation is 9.
static void open_and_accept(lb_stream_options options) {
    OK(lb_stream_open(client, &call, &options, &opened));
    completes(server, LB_STREAM_TOKEN);
    accepted = lb_stream_accept(server, 9, &opening);
    assert(accepted);
}

static lb_progress sends(lb_stream *stream, lb_bytes item, uint64_t token) {
    lb_progress progress;
    OK(lb_stream_send(stream, item, token, &progress));
    return progress;
}

// NULL stands for the end.
static void receives(lb_stream *stream, const char *text) {
    lb_bytes item;
    lb_progress progress;
    OK(lb_stream_receive(stream, &item, LB_BLOCK, &progress));
    assert(text ? progress == LB_PROGRESS_ITEM && is(item, text) : progress == LB_PROGRESS_ENDED);
}

static lb_error *next_error(lb_stream *stream) {
    return lb_stream_receive(stream, &(lb_bytes){0}, LB_BLOCK, &(lb_progress){LB_PROGRESS_ITEM});
}

static void free_streams(void) {
    lb_stream_free(opened);
    lb_stream_free(accepted);
}

static void a_stream_carries_items_both_ways_and_then_its_handlers_error(void) {
    serve_streams();
    call.metadata = (lb_bytes){"trace", 5};
    open_and_accept((lb_stream_options){.sends_later = true, .timeout_us = 60000000});
    assert(!strcmp(opening.method, "work") && !strcmp(opening.role, "tester") && is(opening.metadata, "trace"));
    assert(opening.time_left_us > 30000000 && !strcmp(lb_stream_peer(accepted), lb_address(client)));
    assert(!lb_stream_accept(server, 9, &(lb_opening){0}));

    lb_bytes item;
    lb_progress progress;
    OK(lb_stream_receive(accepted, &item, 5, &progress));
    assert(progress == LB_PROGRESS_WAITING && sends(opened, (lb_bytes){"ping", 4}, LB_BLOCK) == LB_PROGRESS_ITEM);
    completes(server, 5);
    receives(accepted, "ping");
    OK(lb_stream_finish(opened));
    receives(accepted, NULL);
    assert(sends(opened, item, LB_BLOCK) == LB_PROGRESS_ENDED);

    sends(accepted, (lb_bytes){"pong", 4}, LB_BLOCK);
    sends(accepted, (lb_bytes){0}, LB_BLOCK);
    OK(lb_stream_fail(accepted, 7, "on purpose"));
    receives(opened, "pong");
    receives(opened, "");
    lb_error *error = next_error(opened);
    assert(error->outcome == LB_OUTCOME_EXECUTED && error->status_code == 7);
    FAILS(error, LB_KIND_HANDLER_FAILED);
    FAILS(next_error(opened), LB_KIND_HANDLER_FAILED);
    assert(!strcmp(lb_stream_peer(opened), lb_address(server)));
    free_streams();
}

static void a_writer_waits_for_its_reader_and_is_told_when_there_is_room(void) {
    serve_streams();
    open_and_accept((lb_stream_options){0});
    lb_bytes item = {map('x'), LONG};
    int sent = 0;
    while (sends(accepted, item, 5) == LB_PROGRESS_ITEM) assert(++sent < 3);
    munmap((void *)item.data, LONG);
    lb_progress progress;
    OK(lb_stream_receive(opened, &item, LB_BLOCK, &progress));
    completes(server, 5);
    // The item outlasts a cancellation.
    OK(lb_stream_cancel(opened));
    assert(item.length == LONG && ((const char *)item.data)[LONG - 1] == 'x');
    completes(server, 9);
    assert(sends(accepted, (lb_bytes){0}, LB_BLOCK) == LB_PROGRESS_ENDED);
    free_streams();
}

static void *expect_cancellation(void *stream) {
    FAILS(next_error(stream), LB_KIND_CANCELLED);
    return NULL;
}

static void a_stream_that_either_end_lets_go_never_looks_whole(void) {
    serve_streams();
    open_and_accept((lb_stream_options){.sends_later = true});
    pthread_t reader;
    pthread_create(&reader, NULL, expect_cancellation, opened);
    usleep(100000);
    OK(lb_stream_cancel(opened));
    pthread_join(reader, NULL);
    FAILS(next_error(accepted), LB_KIND_INTERRUPTED);
    completes(server, 9);
    free_streams();

    open_and_accept((lb_stream_options){0});
    lb_stream_free(accepted);
    FAILS(next_error(opened), LB_KIND_HANDLER_FAILED);
    lb_stream_free(opened);
}

static void a_drain_with_a_timeout_cuts_the_streams_that_are_left(void) {
    serve_streams();
    open_and_accept((lb_stream_options){0});
    OK(lb_drain_within(server, 100000, 1));
    lb_error *error = next_error(opened);
    assert(error->outcome == LB_OUTCOME_UNKNOWN);
    lb_error_free(error);
    assert(next(server).token + next(server).token == 9 + 1);
    free_streams();
}

static void a_stream_outlasts_its_endpoint_and_one_that_was_not_accepted_was_not_executed(void) {
    serve_streams();
    open_and_accept((lb_stream_options){.sends_later = true});
    lb_stream *waiting;
    OK(lb_stream_open(client, &call, &(lb_stream_options){.timeout_us = LB_MAX_TIMEOUT_US}, &waiting));
    completes(server, LB_STREAM_TOKEN);
    lb_free(server);
    server = NULL;
    FAILS(next_error(waiting), LB_KIND_DRAINING);
    FAILS(next_error(accepted), LB_KIND_INTERRUPTED);
    OK(lb_stream_finish(accepted));
    lb_error *error = next_error(opened);
    assert(error->outcome == LB_OUTCOME_UNKNOWN);
    lb_error_free(error);
    lb_stream_free(waiting);
    free_streams();
}

static void nothing_completes(lb_endpoint *endpoint) {
    size_t count;
    OK(lb_poll(endpoint, &(lb_completion){0}, 1, 50, &count));
    assert(count == 0);
}

static void waits_to_receive(lb_stream *stream, uint64_t token) {
    lb_progress progress;
    OK(lb_stream_receive(stream, &(lb_bytes){0}, token, &progress));
    assert(progress == LB_PROGRESS_WAITING);
}

static void a_token_comes_only_after_a_wait_and_never_after_its_stream_is_freed(void) {
    serve_streams();
    open_and_accept((lb_stream_options){.sends_later = true});
    assert(sends(opened, (lb_bytes){"ping", 4}, 5) == LB_PROGRESS_ITEM);
    receives(accepted, "ping");
    waits_to_receive(accepted, 6);
    OK(lb_stream_finish(opened));
    nothing_completes(client);
    // This try withdraws 6, which may be in the queue already.
    receives(accepted, NULL);
    nothing_completes(server);

    waits_to_receive(opened, 7);
    OK(lb_stream_cancel(opened));
    lb_stream_free(opened);
    nothing_completes(client);
    // The stream is cut short, so 9 is due.
    while (sends(accepted, (lb_bytes){0}, LB_BLOCK) == LB_PROGRESS_ITEM) usleep(1000);
    usleep(50000);
    lb_stream_free(accepted);
    nothing_completes(server);
}

static void a_stream_refuses_what_it_cannot_use(void) {
    lb_progress progress;
    lb_bytes item = {"x", 1};
    INVALID(lb_stream_open(client, NULL, NULL, &opened));
    INVALID(lb_stream_open(client, &(lb_call){.peer = call.peer, .method = "a", .backup = call.peer}, NULL, &opened));
    call.request = item;
    INVALID(lb_stream_open(client, &call, &(lb_stream_options){.sends_later = true}, &opened));
    OK(lb_stream_open(client, &call, &(lb_stream_options){UINT64_MAX, UINT64_MAX, false}, &opened));
    FAILS(next_error(opened), LB_KIND_UNKNOWN_METHOD);
    INVALID(lb_stream_send(opened, (lb_bytes){"x", (256 << 20) + 1}, LB_BLOCK, &progress));
    INVALID(lb_stream_send(NULL, item, LB_BLOCK, &progress));
    INVALID(lb_stream_receive(opened, NULL, LB_BLOCK, &progress));
    INVALID(lb_stream_fail(opened, 0, "only servers may"));
    assert(!lb_stream_peer(opened) && !lb_stream_accept(client, 1, &opening));
    lb_stream_free(opened);
    lb_stream_free(NULL);
}

static void serve_grpc(void) {
    lb_free(server);
    OK(lb_open("127.0.0.1:0", &(lb_setting){"grpc", "true"}, 1, &server));
    call = (lb_call){.peer = lb_address(server), .method = "/kv.Store/Get", .request = {"\0\0\0\0\1k", 6}};
}

static void a_grpc_call_carries_headers_and_messages_and_its_cancellation(void) {
    serve_grpc();
    lb_result result;
    call.metadata = (lb_bytes){"a:b\n", 4};
    OK(lb_grpc_submit(client, &call, &result, 0, 1));
    completes(server, LB_GRPC_TOKEN);
    lb_grpc_request *request = lb_grpc_take(server, 2);
    assert(!strcmp(request->method, call.method) && !strcmp(request->role, "tester") && !lb_grpc_take(server, 3));
    assert(is(request->headers, "a:b\nlanebreak-role:tester\n") && request->message.length == 6 && request->time_left_us == 0);
    INVALID(lb_grpc_send_headers(request, (lb_bytes){"no colon", 8}));
    INVALID(lb_grpc_refuse(request, 0, ""));
    OK(lb_grpc_respond(request, call.metadata, (lb_bytes){"value", 5}, (lb_bytes){"grpc-status:0\n", 14}));
    lb_grpc_free(request);
    completes(client, 1);
    assert(is(result.response, "a:b\n\ngrpc-status:0\n\nvalue"));
    lb_results_free(&result, 1);

    OK(lb_grpc_submit(client, &call, &result, UINT64_MAX, 4));
    completes(server, LB_GRPC_TOKEN);
    request = lb_grpc_take(server, 5);
    OK(lb_cancel(client, 4));
    completes(client, 4);
    completes(server, 5);
    assert(result.error->kind == LB_KIND_CANCELLED);
    lb_grpc_free(request);
    lb_results_free(&result, 1);

    call.method = "/kv.Store/Get#";
    INVALID(lb_grpc_submit(client, &call, &result, 0, 1));
    INVALID(lb_grpc_submit(client, NULL, &result, 0, 1));
    INVALID(lb_grpc_respond(NULL, call.metadata, call.request, call.metadata));
    lb_grpc_free(lb_grpc_take(NULL, 1));
}

static void freeing_an_endpoint_ends_its_grpc_calls_and_spares_their_requests(void) {
    serve_grpc();
    lb_result result;
    OK(lb_grpc_submit(client, &call, &result, 0, 1));
    completes(server, LB_GRPC_TOKEN);
    lb_grpc_request *request = lb_grpc_take(server, 2);
    lb_close(client);
    FAILS(lb_grpc_submit(client, &call, &(lb_result){0}, 0, 1), LB_KIND_CLOSED);
    lb_free(client);
    lb_free(server);
    server = client = NULL;
    lb_results_free(&result, 1);
    assert(!strcmp(request->method, "/kv.Store/Get"));
    OK(lb_grpc_refuse(request, 14, "too late"));
    lb_grpc_free(request);
}

// Echoes, and fails if a close leaves anything that never completes.
static void *serve_until_closed(void *endpoint) {
    lb_completion completion;
    size_t count;
    lb_error *error;
    while (!(error = lb_poll(endpoint, &completion, 1, PATIENCE_MS, &count))) {
        assert(count == 1);
        if (completion.request) lb_error_free(lb_respond_lent(completion.request, completion.request->body, 0));
    }
    FAILS(error, LB_KIND_CLOSED);
    return NULL;
}

// Each endpoint serves its own calls, so it closes as a caller and as a server. CLOSES asks for more rounds.
// Which end closes first. With BOTH the caller is its own server.
enum first { BOTH, CALLER, SERVER };

static long rounds(void) {
    const char *wanted = getenv("CLOSES");
    return wanted ? strtol(wanted, NULL, 10) : 200;
}

static void close_amid_calls(enum first first) {
    enum { CALLS = 4, PART = LONG / CALLS };
    char *request = map('r'), *room = map(0);
    for (long round = rounds(); round > 0; round--) {
        lb_endpoint *endpoint = open_endpoint(), *serving = first == BOTH ? endpoint : open_endpoint();
        pthread_t thread;
        pthread_create(&thread, NULL, serve_until_closed, serving);
        lb_result results[CALLS];
        for (size_t i = 0; i < CALLS; i++) {
            lb_call each = {.peer = lb_address(serving), .method = "work", .into = {room + i * PART, PART}};
            each.request = (lb_bytes){request, (size_t[]){100, 300000, PART, PART}[i]};
            OK(lb_submit(endpoint, &each, &results[i], 1, 0, 1));
        }
        usleep(round % 50 * 200);
        if (first == CALLER) lb_free(endpoint);
        lb_close(serving);
        pthread_join(thread, NULL);
        lb_free(serving);
        if (first == SERVER) lb_free(endpoint);
        for (size_t i = 0; i < CALLS; i++) {
            assert(results[i].error || !memcmp(results[i].response.data, request, results[i].response.length));
        }
        lb_results_free(results, CALLS);
    }
    munmap(request, LONG);
    munmap(room, LONG);
}

static void a_close_amid_short_and_long_calls_returns_every_buffer(void) {
    for (enum first first = BOTH; first <= SERVER; first++) close_amid_calls(first);
}

static void *send_until_ended(void *stream) {
    static char item[1 << 20];
    while (sends(stream, (lb_bytes){item, sizeof item}, LB_BLOCK) == LB_PROGRESS_ITEM) continue;
    return NULL;
}

static void *receive_until_failed(void *stream) {
    lb_error *error;
    lb_progress progress;
    while (!(error = lb_stream_receive(stream, &(lb_bytes){0}, LB_BLOCK, &progress))) assert(progress == LB_PROGRESS_ITEM);
    lb_error_free(error);
    return NULL;
}

// How far a stream has come when its endpoint closes.
enum state { UNANSWERED, UNACCEPTED, ACCEPTED, DRAINING, STATES };

// The endpoint is its own server. Each end has a thread that only sends or only receives.
static void close_amid_a_stream(enum state state, void *(*wait)(void *), useconds_t after) {
    lb_endpoint *endpoint;
    OK(lb_open("127.0.0.1:0", &(lb_setting){"serve_stream", "work"}, 1, &endpoint));
    lb_call each = {.peer = state == UNANSWERED ? "127.0.0.1:9" : lb_address(endpoint), .method = "work"};
    lb_stream *ends[2] = {NULL, NULL};
    OK(lb_stream_open(endpoint, &each, &(lb_stream_options){.sends_later = true}, &ends[0]));
    if (state >= ACCEPTED) {
        completes(endpoint, LB_STREAM_TOKEN);
        ends[1] = lb_stream_accept(endpoint, 9, &opening);
    }
    if (state == DRAINING) OK(lb_drain(endpoint, 1));
    pthread_t threads[2];
    for (int i = 0; i < 2 && ends[i]; i++) pthread_create(&threads[i], NULL, wait, ends[i]);
    usleep(after);
    lb_close(endpoint);
    // A hang ends the program.
    signal(SIGALRM, SIG_DFL);
    alarm(PATIENCE_MS / 1000);
    for (int i = 0; i < 2 && ends[i]; i++) {
        pthread_join(threads[i], NULL);
        lb_stream_free(ends[i]);
    }
    lb_free(endpoint);
    alarm(0);
}

static void a_close_amid_a_stream_in_any_state_ends_every_wait_at_both_ends(void) {
    for (long round = rounds() / 8; round >= 0; round--) {
        for (enum state state = UNANSWERED; state < STATES; state++) {
            close_amid_a_stream(state, send_until_ended, round % 25 * 300);
            close_amid_a_stream(state, receive_until_failed, round % 25 * 300);
        }
    }
}

static void submit_ping(void *result) {
    OK(lb_submit(client, &(lb_call){.peer = lb_address(client), .method = "lanebreak.ping"}, result, 1, 0, 1));
}

// The second time, at the exit, the thread's own variables have been destroyed.
static void calls_are_made_together(void) {
    lb_result result;
    client = open_endpoint();
    OK(lb_together(submit_ping, &result));
    completes(client, 1);
    assert(!result.error);
    lb_results_free(&result, 1);
    ping(lb_address(client));
    lb_free(client);
}

static size_t threads_that_are_awake(void) {
    glob_t threads;
    size_t awake = 0;
    assert(!glob("/proc/self/task/*/stat", 0, NULL, &threads));
    for (size_t i = 0; i < threads.gl_pathc; i++) {
        char line[64] = "";
        FILE *file = fopen(threads.gl_pathv[i], "r");
        awake += !file || !fgets(line, sizeof line, file) || !strstr(line, ") S ");
        assert(!file || !fclose(file));
    }
    globfree(&threads);
    return awake;
}

// LeakSanitizer forgets a thread that is ending before that has freed its own memory.
static void let_threads_end(void) {
    for (int i = 0; i < 10000 && threads_that_are_awake() > 1; i++) usleep(1000);
}

int main(void) {
    atexit(let_threads_end);
    void (*tests[])(void) = {
        a_handler_sees_its_whole_request_and_its_error_reaches_the_caller,
        a_step_mixes_buffers_and_failures_and_keeps_its_order,
        a_call_that_is_cancelled_at_any_moment_returns_its_buffers,
        a_watch_tells_a_handler_that_its_caller_has_given_up,
        a_job_that_is_started_too_late_was_not_executed,
        a_request_that_is_expired_was_not_executed,
        a_drain_refuses_new_calls_and_waits_for_the_others,
        freeing_an_endpoint_writes_its_results_and_spares_its_requests,
        a_service_places_keys_and_follows_its_members,
        a_watch_ends_at_a_change_of_members_or_when_it_is_cancelled,
        a_bad_call_stops_its_step_before_any_has_left,
        every_function_refuses_what_it_cannot_use,
        a_child_of_fork_is_refused_and_harms_nothing,
        a_child_of_fork_cannot_answer_its_parents_request,
        a_signal_that_is_blocked_after_opening_waits_for_the_program,
        a_signal_ends_a_poll,
        one_signal_ends_a_poll_that_spins_or_reads,
        a_stack_of_64_kb_is_enough,
        a_stream_carries_items_both_ways_and_then_its_handlers_error,
        a_writer_waits_for_its_reader_and_is_told_when_there_is_room,
        a_stream_that_either_end_lets_go_never_looks_whole,
        a_drain_with_a_timeout_cuts_the_streams_that_are_left,
        a_stream_outlasts_its_endpoint_and_one_that_was_not_accepted_was_not_executed,
        a_token_comes_only_after_a_wait_and_never_after_its_stream_is_freed,
        a_stream_refuses_what_it_cannot_use,
        a_grpc_call_carries_headers_and_messages_and_its_cancellation,
        freeing_an_endpoint_ends_its_grpc_calls_and_spares_their_requests,
        a_close_amid_short_and_long_calls_returns_every_buffer,
        a_close_amid_a_stream_in_any_state_ends_every_wait_at_both_ends,
    };
    for (size_t i = 0; i < sizeof tests / sizeof *tests; i++) {
        server = open_endpoint();
        client = open_endpoint();
        call = (lb_call){.peer = lb_address(server), .method = "work"};
        tests[i]();
        lb_free(server);
        lb_free(client);
    }
    calls_are_made_together();
    atexit(calls_are_made_together);
}
