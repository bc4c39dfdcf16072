// Forks that need a process to themselves. lab/languages runs this without AddressSanitizer, which may hang in a child.
#include <assert.h>
#include <lanebreak.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

static lb_endpoint *endpoint;
static bool reopens;

static void open_at(const char *address) { assert(!lb_open(address, NULL, 0, &endpoint)); }

static void before_fork(void) {
    if (reopens) lb_free(endpoint);
}

static void after_fork(void) {
    if (reopens) open_at("127.0.0.1:0");
}

static void ping(void) {
    lb_call call = {.peer = lb_address(endpoint), .method = "lanebreak.ping"};
    lb_result result;
    assert(!lb_step(endpoint, &call, &result, 1, 0) && !result.error);
    lb_results_free(&result, 1);
}

static void child_succeeds(void) {
    int status;
    assert(wait(&status) > 0 && status == 0);
}

static void a_programs_own_handlers_may_free_and_open_endpoints(void) {
    reopens = true;
    pid_t child = fork();
    reopens = false;
    ping();
    if (!child) _exit(0);
    child_succeeds();
}

static void a_child_keeps_no_port_though_no_descriptor_is_free(void) {
    enum { LIMIT = 256 };
    int line[2], fillers[LIMIT], count = 0;
    char word = 0;
    assert(!socketpair(AF_UNIX, SOCK_STREAM, 0, line) && !setrlimit(RLIMIT_NOFILE, &(struct rlimit){LIMIT, LIMIT}));
    while ((fillers[count] = dup(line[0])) >= 0) count++;
    if (!fork()) _exit(write(line[1], &word, 1) != 1 || read(line[1], &word, 1) != 1);
    while (count) close(fillers[--count]);
    assert(read(line[0], &word, 1) == 1);

    char *address = strdup(lb_address(endpoint));
    lb_free(endpoint);
    lb_error *error = lb_open(address, NULL, 0, &endpoint);
    free(address);
    assert(write(line[0], &word, 1) == 1 && !error);
    child_succeeds();
}

// With an argument, the handlers are older than the library's, as in a program that loads it by dlopen.
static void before_libraries_start(int count) {
    if (count > 1) pthread_atfork(before_fork, after_fork, after_fork);
}

__attribute__((used, section(".preinit_array"))) static void (*const first)(int) = before_libraries_start;

int main(int count, char **arguments) {
    alarm(30);
    if (count == 1) pthread_atfork(before_fork, after_fork, after_fork);
    open_at("127.0.0.1:0");
    a_child_keeps_no_port_though_no_descriptor_is_free();
    a_programs_own_handlers_may_free_and_open_endpoints();
    a_child_keeps_no_port_though_no_descriptor_is_free();
    lb_free(endpoint);
    if (count == 1) return execl(arguments[0], arguments[0], "early", (char *)NULL);
}
