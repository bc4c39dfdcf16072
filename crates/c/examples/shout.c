// A server and its client in one program. The server polls on a thread, and the client blocks.
#include <ctype.h>
#include <lanebreak.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static void check(const lb_error *error) {
    if (error) {
        fprintf(stderr, "%s\n", error->message);
        exit(1);
    }
}

static void *serve(void *server) {
    lb_completion completion;
    size_t count;
    lb_error *closed;
    while (!(closed = lb_poll(server, &completion, 1, -1, &count))) {
        if (count == 0) continue;
        lb_bytes body = completion.request->body;
        unsigned char loud[100];
        if (body.length > sizeof loud) {
            check(lb_fail(completion.request, 413, "that is too much to shout"));
            continue;
        }
        for (size_t i = 0; i < body.length; i++) loud[i] = toupper(((const unsigned char *)body.data)[i]);
        check(lb_respond(completion.request, (lb_bytes){loud, body.length}));
    }
    lb_error_free(closed);
    return NULL;
}

int main(void) {
    lb_setting settings[] = {{"without_keys", "true"}, {"serve", "shout"}};
    lb_endpoint *server, *client;
    check(lb_open("127.0.0.1:0", settings, 2, &server));
    check(lb_open("127.0.0.1:0", settings, 1, &client));
    pthread_t thread;
    pthread_create(&thread, NULL, serve, server);

    lb_call calls[] = {
        {.peer = lb_address(server), .method = "shout", .request = {"hello", 5}},
        {.peer = lb_address(server), .method = "shout", .request = {"world", 5}},
    };
    lb_result results[2];
    check(lb_step(client, calls, results, 2, 0));
    for (int i = 0; i < 2; i++) {
        check(results[i].error);
        printf("%.*s\n", (int)results[i].response.length, (const char *)results[i].response.data);
    }
    lb_results_free(results, 2);

    lb_close(server);
    pthread_join(thread, NULL);
    lb_free(server);
    lb_free(client);
}
