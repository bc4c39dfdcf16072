// The host in C: see README.md.
#include <lanebreak.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { MAX_BYTES = 17 << 20, MAX_TIMES = 100000, MAX_STREAMS = 1000 };

typedef struct {
    lb_stream *stream;
    lb_opening opening;
    sem_t cut_short;
} served;

static unsigned char pattern[MAX_BYTES], request[MAX_BYTES], room[MAX_BYTES];
static long took[MAX_TIMES];
static served streams[MAX_STREAMS];

static void check(const lb_error *error) {
    if (error) {
        fprintf(stderr, "%s\n", error->message);
        exit(1);
    }
}

static void answer(lb_request *incoming) {
    if (strcmp(incoming->method, "hang") == 0) {
        puts("started");
        check(lb_watch(incoming, (uintptr_t)incoming));
    } else if (strcmp(incoming->method, "fail") == 0) {
        check(lb_fail(incoming, 7, "on purpose"));
    } else {
        uint32_t wanted;
        memcpy(&wanted, incoming->body.data, sizeof wanted);
        lb_bytes response = strcmp(incoming->method, "echo") == 0 ? incoming->body : (lb_bytes){pattern, wanted};
        check(response.length > 8192 ? lb_respond_lent(incoming, response, 0) : lb_respond(incoming, response));
    }
}

static void *send_items(void *argument) {
    served *it = argument;
    lb_bytes text;
    lb_progress progress;
    uint32_t wanted[2];
    check(lb_stream_receive(it->stream, &text, LB_BLOCK, &progress));
    memcpy(wanted, text.data, sizeof wanted);
    for (uint32_t i = 0; i < wanted[1]; i++) {
        check(lb_stream_send(it->stream, (lb_bytes){pattern + i, wanted[0]}, LB_BLOCK, &progress));
    }
    if (strcmp(it->opening.method, "items-hang") == 0) {
        puts("started");
        sem_wait(&it->cut_short);
        puts("ended");
    }
    bool fails = strcmp(it->opening.method, "items-fail") == 0;
    check(fails ? lb_stream_fail(it->stream, 7, "on purpose") : lb_stream_finish(it->stream));
    lb_stream_free(it->stream);
    return NULL;
}

// A stream's token is its place in `streams`, which is never used again.
static void accept_stream(const lb_endpoint *endpoint) {
    static size_t count;
    if (++count == MAX_STREAMS) abort();
    served *it = &streams[count];
    sem_init(&it->cut_short, 0, 0);
    it->stream = lb_stream_accept(endpoint, count, &it->opening);
    pthread_t thread;
    if (it->stream && pthread_create(&thread, NULL, send_items, it) == 0) pthread_detach(thread);
}

static void *serve(void *endpoint) {
    lb_completion completions[64];
    size_t count;
    lb_error *closed;
    while (!(closed = lb_poll(endpoint, completions, 64, -1, &count))) {
        for (size_t i = 0; i < count; i++) {
            if (completions[i].request) {
                answer(completions[i].request);
            } else if (completions[i].token == LB_STREAM_TOKEN) {
                accept_stream(endpoint);
            } else if (completions[i].token && completions[i].token < MAX_STREAMS) {
                sem_post(&streams[completions[i].token].cut_short);
            } else if (completions[i].token) {
                check(lb_fail((lb_request *)completions[i].token, 0, "cancelled"));
            }
        }
    }
    lb_error_free(closed);
    return NULL;
}

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

static int ascending(const void *a, const void *b) {
    return (*(const long *)a > *(const long *)b) - (*(const long *)a < *(const long *)b);
}

static void describe(const lb_error *error) {
    printf("%d %d %d %s\n", error->outcome, error->kind, error->status_code, error->status_message);
}

static void read_items(const lb_endpoint *endpoint, lb_call call, uint32_t bytes, uint32_t count, size_t silence_ms) {
    uint32_t wanted[] = {bytes, count};
    call.request = (lb_bytes){wanted, sizeof wanted};
    lb_stream *stream;
    check(lb_stream_open(endpoint, &call, &(lb_stream_options){.silence_us = 1000 * silence_ms}, &stream));
    lb_bytes item;
    lb_progress progress;
    lb_error *error;
    for (uint32_t i = 0; !(error = lb_stream_receive(stream, &item, LB_BLOCK, &progress));) {
        if (progress == LB_PROGRESS_ENDED) break;
        if (item.length != bytes || i >= count || memcmp(item.data, pattern + i, bytes) != 0) puts("wrong");
        if (++i == count) puts("all came");
    }
    error ? describe(error) : (void)puts("ok");
    lb_error_free(error);
    lb_stream_free(stream);
}

static bool has_an_item(const lb_stream *stream) {
    lb_progress progress;
    lb_error_free(lb_stream_receive(stream, &(lb_bytes){0}, LB_BLOCK, &progress));
    return progress == LB_PROGRESS_ITEM;
}

static void upload(const char *peer, const char *way) {
    lb_endpoint *own;
    check(lb_open("127.0.0.1:0", NULL, 0, &own));
    bool times_out = strcmp(way, "timeout") == 0;
    lb_stream_options options = {.sends_later = true, .timeout_us = times_out ? 2500000 : 0};
    lb_stream *stream;
    lb_progress progress;
    check(lb_stream_open(own, &(lb_call){.peer = peer, .method = "sink"}, &options, &stream));
    check(lb_stream_send(stream, (lb_bytes){"first", 5}, LB_BLOCK, &progress));
    puts(has_an_item(stream) ? "began" : "failed");
    check(lb_stream_send(stream, (lb_bytes){"second", 6}, LB_BLOCK, &progress));
    if (strcmp(way, "cancel") == 0) check(lb_stream_cancel(stream));
    if (strcmp(way, "close") == 0) lb_close(own);
    while ((times_out || strcmp(way, "death") == 0) && has_an_item(stream)) continue;
    if (strcmp(way, "leave") != 0) {
        check(lb_stream_finish(stream));
        while (has_an_item(stream)) continue;
    }
    lb_stream_free(stream);
    lb_free(own);
    puts("ended");
}

// Returns whether the response was right. If not, it has said why.
static bool call_once(const lb_endpoint *endpoint, const lb_call *call, lb_bytes wanted, long *took_ns) {
    lb_result result;
    long began = now_ns();
    check(lb_step(endpoint, call, &result, 1, 0));
    *took_ns = now_ns() - began;
    const lb_error *error = result.error;
    bool is_right =
        !error && result.response.length == wanted.length && !memcmp(result.response.data, wanted.data, wanted.length);
    if (error) {
        describe(error);
    } else if (!is_right) {
        puts("wrong");
    }
    lb_results_free(&result, 1);
    return is_right;
}

static void obey(const lb_endpoint *endpoint, char *line) {
    const char *verb = strsep(&line, " "), *peer = strsep(&line, " "), *method = strsep(&line, " \n");
    if (strcmp(verb, "upload") == 0) {
        upload(peer, method);
        return;
    }
    uint32_t request_bytes = strtoul(line, &line, 10), response_bytes = strtoul(line, &line, 10);
    size_t times = strtoul(line, &line, 10);
    if (request_bytes > MAX_BYTES || response_bytes > MAX_BYTES || times > MAX_TIMES) abort();
    memcpy(request, &response_bytes, sizeof response_bytes);
    lb_call call = {.peer = peer, .method = method, .request = {request, request_bytes}};
    if (strcmp(verb, "stream") == 0) {
        read_items(endpoint, call, request_bytes, response_bytes, times);
        return;
    }
    if (strcmp(verb, "into") == 0) call.into = (lb_buffer){room, response_bytes};
    lb_bytes wanted = strcmp(method, "echo") == 0 ? call.request : (lb_bytes){pattern, response_bytes};
    for (size_t i = 0; i < times; i++) {
        if (!call_once(endpoint, &call, wanted, &took[i])) return;
    }
    qsort(took, times, sizeof *took, ascending);
    printf("ok %ld\n", took[times / 2]);
}

int main(int argc, char **argv) {
    setlinebuf(stdout);
    for (int i = 0; i < MAX_BYTES; i++) request[i] = pattern[i] = i % 251;
    lb_setting settings[32] = {{"serve", "echo"},
                               {"serve", "get"},
                               {"serve", "fail"},
                               {"serve", "hang"},
                               {"serve_stream", "items"},
                               {"serve_stream", "items-fail"},
                               {"serve_stream", "items-hang"}};
    size_t count = 7;
    for (char *rules = getenv("HOST_ALLOW"); rules && count < 32;) settings[count++] = (lb_setting){"allow", strsep(&rules, " ")};
    lb_endpoint *endpoint;
    check(lb_open(argv[argc - 1], settings, count, &endpoint));
    pthread_t server;
    pthread_create(&server, NULL, serve, endpoint);
    puts("ready");
    for (char line[200]; fgets(line, sizeof line, stdin);) obey(endpoint, line);
    lb_close(endpoint);
    pthread_join(server, NULL);
    lb_free(endpoint);
}
