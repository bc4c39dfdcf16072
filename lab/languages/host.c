// The host in C: see README.md.
#include <lanebreak.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { MAX_BYTES = 17 << 20, MAX_TIMES = 100000 };

static unsigned char pattern[MAX_BYTES], request[MAX_BYTES], room[MAX_BYTES];
static long took[MAX_TIMES];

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

static void *serve(void *endpoint) {
    lb_completion completions[64];
    size_t count;
    lb_error *closed;
    while (!(closed = lb_poll(endpoint, completions, 64, -1, &count))) {
        for (size_t i = 0; i < count; i++) {
            if (completions[i].request) {
                answer(completions[i].request);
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
        printf("%d %d %d %s\n", error->outcome, error->kind, error->status_code, error->status_message);
    } else if (!is_right) {
        puts("wrong");
    }
    lb_results_free(&result, 1);
    return is_right;
}

static void obey(const lb_endpoint *endpoint, char *line) {
    const char *verb = strsep(&line, " "), *peer = strsep(&line, " "), *method = strsep(&line, " ");
    uint32_t request_bytes = strtoul(line, &line, 10), response_bytes = strtoul(line, &line, 10);
    size_t times = strtoul(line, &line, 10);
    if (request_bytes > MAX_BYTES || response_bytes > MAX_BYTES || times > MAX_TIMES) abort();
    memcpy(request, &response_bytes, sizeof response_bytes);
    lb_call call = {.peer = peer, .method = method, .request = {request, request_bytes}};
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
    lb_setting settings[32] = {{"serve", "echo"}, {"serve", "get"}, {"serve", "fail"}, {"serve", "hang"}};
    size_t count = 4;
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
