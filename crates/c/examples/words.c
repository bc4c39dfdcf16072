// A stream's server and its client in one program. Both block, and the server gives each stream a thread.
#include <lanebreak.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void check(const lb_error *error) {
    if (error) {
        fprintf(stderr, "%s\n", error->message);
        exit(1);
    }
}

static void *send_words(void *stream) {
    lb_bytes text;
    lb_progress progress;
    lb_error *cut_short = lb_stream_receive(stream, &text, LB_BLOCK, &progress);
    for (size_t at = 0; at < text.length && progress == LB_PROGRESS_ITEM;) {
        const char *word = (const char *)text.data + at, *space = memchr(word, ' ', text.length - at);
        size_t length = space ? (size_t)(space - word) : text.length - at;
        check(lb_stream_send(stream, (lb_bytes){word, length}, LB_BLOCK, &progress));
        at += length + 1;
    }
    if (!cut_short) check(lb_stream_finish(stream));
    lb_error_free(cut_short);
    lb_stream_free(stream);
    return NULL;
}

static void *serve(void *server) {
    lb_completion completion;
    size_t count;
    lb_error *closed;
    while (!(closed = lb_poll(server, &completion, 1, -1, &count))) {
        if (count == 0 || completion.token != LB_STREAM_TOKEN) continue;
        lb_opening opening;
        lb_stream *stream = lb_stream_accept(server, 0, &opening);
        pthread_t thread;
        if (stream && pthread_create(&thread, NULL, send_words, stream) == 0) {
            pthread_detach(thread);
        } else {
            lb_stream_free(stream);
        }
    }
    lb_error_free(closed);
    return NULL;
}

int main(void) {
    lb_setting settings[] = {{"without_keys", "true"}, {"serve_stream", "words"}};
    lb_endpoint *server, *client;
    check(lb_open("127.0.0.1:0", settings, 2, &server));
    check(lb_open("127.0.0.1:0", settings, 1, &client));
    pthread_t thread;
    pthread_create(&thread, NULL, serve, server);

    lb_call call = {.peer = lb_address(server), .method = "words", .request = {"one by one", 10}};
    lb_stream *stream;
    check(lb_stream_open(client, &call, NULL, &stream));
    for (;;) {
        lb_bytes word;
        lb_progress progress;
        check(lb_stream_receive(stream, &word, LB_BLOCK, &progress));
        if (progress == LB_PROGRESS_ENDED) break;
        printf("%.*s\n", (int)word.length, (const char *)word.data);
    }
    lb_stream_free(stream);

    lb_close(server);
    pthread_join(thread, NULL);
    lb_free(server);
    lb_free(client);
}
