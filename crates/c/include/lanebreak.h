// Lanebreak's C library. docs/c.md is its guide.
//
// A function that can fail returns an error, or NULL for success. Any thread may call any function, unless it says otherwise.
// Text is UTF-8 and ends with a NUL. Arguments are read before the function returns, except for memory that is *lent*.
// A null pointer or an unusable value is an error. Any other pointer must be valid.

#ifndef LANEBREAK_H
#define LANEBREAK_H

// Generated from crates/c/src by `UPDATE_HEADER=1 cargo test -p lanebreak-c`. Do not edit.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// The longest timeout. The rest of a call's two seconds is for its end to reach its caller.
#define LB_MAX_TIMEOUT_US 1900000

// Calls the member of `service` that owns `key`.
#define LB_BY_KEY 1

// With LB_BY_KEY: moves to the key's next member, instead of waiting for an owner that drains or restarts.
#define LB_OR_NEXT 2

// Hedges the call with another member of `service`. Only for methods that may run twice.
#define LB_WITH_BACKUP 4

// With the setting "grpc", lb_poll gives this token once for each request that lb_grpc_take has.
#define LB_GRPC_TOKEN 18446744073709551615ull

// In place of a token: block until there is progress.
#define LB_BLOCK 0

// With the setting "serve_stream", lb_poll gives this token once for each stream that lb_stream_accept has.
#define LB_STREAM_TOKEN 18446744073709551614ull

// Why something failed. The numbers never change.
typedef enum {
  // An argument or a setting is unusable.
  LB_KIND_INVALID_ARGUMENT = 1,
  // The endpoint or service cannot start, or the system refused it a resource.
  LB_KIND_SETUP = 2,
  // A bug in the library.
  LB_KIND_INTERNAL = 3,
  // The handler did not run, for a reason that has no kind of its own.
  LB_KIND_NOT_EXECUTED = 100,
  // The peer's name has no usable address.
  LB_KIND_UNRESOLVED = 101,
  // The peer does not answer.
  LB_KIND_UNREACHABLE = 102,
  // The peer does not hold our key.
  LB_KIND_KEY_MISMATCH = 103,
  // The peer does not know itself by the address that was called.
  LB_KIND_UNKNOWN_ADDRESS = 104,
  // The peer speaks another version of the wire.
  LB_KIND_VERSION_MISMATCH = 105,
  // The request is over the limit.
  LB_KIND_REQUEST_TOO_LARGE = 106,
  // The peer's policy does not allow the method to our role.
  LB_KIND_FORBIDDEN = 107,
  // The peer does not serve the method.
  LB_KIND_UNKNOWN_METHOD = 108,
  // The call could not have finished in time under the present load.
  LB_KIND_OVERLOADED = 109,
  // The peer is shutting down.
  LB_KIND_DRAINING = 110,
  // The call's time ran out before it could start.
  LB_KIND_EXPIRED = 111,
  // This endpoint is closed.
  LB_KIND_CLOSED = 112,
  // One end does not accept the other's certificate, or the peer has none.
  LB_KIND_UNTRUSTED = 113,
  // The handler ran, and the call failed for a reason that has no kind of its own.
  LB_KIND_EXECUTED = 200,
  // The handler returned an error, or gave no answer.
  LB_KIND_HANDLER_FAILED = 201,
  // The handler was stopped by a cancellation or its deadline.
  LB_KIND_INTERRUPTED = 202,
  // The response could not arrive in time.
  LB_KIND_RESPONSE_REFUSED = 203,
  // The response is over the limit, or longer than the buffer that was given for it.
  LB_KIND_RESPONSE_TOO_LARGE = 204,
  // The handler may have run, and the reason has no kind of its own.
  LB_KIND_OUTCOME_UNKNOWN = 300,
  // No answer came in time.
  LB_KIND_TIMED_OUT = 301,
  // The peer restarted, or forgot the session.
  LB_KIND_SESSION_LOST = 302,
  // This endpoint was closed while the call was under way.
  LB_KIND_CLOSED_IN_FLIGHT = 303,
  // The caller cancelled the call.
  LB_KIND_CANCELLED = 304,
} lb_kind;

// Whether the handler of a failed call ran.
typedef enum {
  // It did not and never will, so it is safe to call again.
  LB_OUTCOME_NOT_EXECUTED = 1,
  // It ran, once.
  LB_OUTCOME_EXECUTED,
  // It may have run, or may still run, once.
  LB_OUTCOME_UNKNOWN,
} lb_outcome;

// How far lb_stream_receive or lb_stream_send has come.
typedef enum {
  // An item has been received, or sent.
  LB_PROGRESS_ITEM = 1,
  // Nothing has happened. lb_poll gives the token when it is worth trying again, unless a later try or lb_stream_free comes first.
  LB_PROGRESS_WAITING,
  // No more items come, or can be sent.
  LB_PROGRESS_ENDED,
} lb_progress;

// One UDP address that both calls and serves.
typedef struct lb_endpoint lb_endpoint;

// A request that has not been executed yet.
typedef struct lb_job lb_job;

// The library's own memory behind a result.
typedef struct lb_memory lb_memory;

// A set of servers that are called as one.
typedef struct lb_service lb_service;

// One end of a stream. It lasts until lb_stream_free. One thread may receive while another sends.
typedef struct lb_stream lb_stream;

// What went wrong. None of its text is NULL.
typedef struct {
  lb_kind kind;
  lb_outcome outcome;
  // What happened, to which peer, and what to do.
  const char *message;
  // For LB_KIND_HANDLER_FAILED: the handler's own code, or 0.
  uint16_t status_code;
  // For LB_KIND_HANDLER_FAILED: the handler's own text.
  const char *status_message;
  // For LB_KIND_OVERLOADED: when there may be room.
  uint64_t retry_after_us;
  // For a response that its buffer could not hold: its length.
  size_t response_bytes;
} lb_error;

// Bytes to read. `data` may be NULL if there are none.
typedef struct {
  const void *data;
  size_t length;
} lb_bytes;

// Memory to fill.
typedef struct {
  void *data;
  size_t capacity;
} lb_buffer;

// One call. It needs a method, and a peer or a service. Leave the rest zero unless you need it.
typedef struct {
  // "HOST:PORT". With a service, it names the one member to call.
  const char *peer;
  const char *method;
  // Lent if it has more than 8,192 bytes.
  lb_bytes request;
  // Reaches the handler beside the request.
  lb_bytes metadata;
  // Unless its data is NULL, it is lent, and the response is written to its start. It may overlap only its own request.
  lb_buffer into;
  // A second peer, which is called too if the first is late. Only for methods that may run twice, and not with `into`.
  const char *backup;
  // With no peer and without LB_BY_KEY, the call goes to any lightly loaded member.
  const lb_service *service;
  lb_bytes key;
  // LB_BY_KEY, LB_OR_NEXT and LB_WITH_BACKUP.
  uint32_t flags;
} lb_call;

// How a call ended. What it points to lasts until lb_results_free.
typedef struct {
  // NULL if there is a response.
  lb_error *error;
  // It lies in the call's `into`, if that was given.
  lb_bytes response;
  // For a lone call to a service, with no `into` and no backup: the address of the member that had it last. Otherwise NULL.
  const char *peer;
  lb_memory *memory;
} lb_result;

// One of the settings that docs/c.md lists, such as {"serve", "echo"} or {"key_file", "/etc/cluster.key"}.
typedef struct {
  const char *name;
  const char *value;
} lb_setting;

// A whole request. It lasts until it is answered, which any thread may do, but only one may use it at a time.
// Each way to answer frees it even if it fails, and the caller then learns that the handler gave no answer.
typedef struct {
  const char *method;
  lb_bytes body;
  lb_bytes metadata;
  // The address of the caller's endpoint.
  const char *peer;
  // The name that this endpoint's keys give to the caller's key, or "".
  const char *role;
  // For how long after lb_poll the caller still waits.
  uint64_t time_left_us;
  // The SPIFFE ID in the caller's certificate, or else its first DNS name, or "" for a caller with a shared key.
  const char *identity;
} lb_request;

// Either something that was submitted has completed, or a request has arrived.
typedef struct {
  // As it was submitted. Its results are written, and all that it was lent is yours again.
  uint64_t token;
  // If this is not NULL, the token means nothing. The request counts as executed from now on, and must be answered once.
  lb_request *request;
  // With the setting "jobs", this comes in place of a request, and must be given to lb_start once.
  lb_job *job;
} lb_completion;

// A unary call of gRPC, in the terms of lb_grpc_submit. It lasts until lb_grpc_free. Any thread may use it, but only one at a time.
typedef struct {
  const char *method;
  lb_bytes headers;
  lb_bytes message;
  // The address of the caller's endpoint.
  const char *peer;
  // The name that this endpoint's keys give to the caller's key, or "".
  const char *role;
  // For how long after lb_grpc_take the caller still waits, or 0 if it has no deadline.
  uint64_t time_left_us;
  // The SPIFFE ID in the caller's certificate, or else its first DNS name, or "" for a caller with a shared key.
  const char *identity;
} lb_grpc_request;

// How a stream is opened. Zero gives each default.
typedef struct {
  // The stream ends after this long. By default it lasts for as long as both ends live.
  uint64_t timeout_us;
  // It outlasts a pause of either end, or an outage, of this length. The default and the least is 0.9 s. A death is noticed that
  // much later.
  uint64_t silence_us;
  // The requests come by lb_stream_send, until lb_stream_finish. By default the call's request is the only one.
  bool sends_later;
} lb_stream_options;

// What a client has said as it opened a stream. It lasts until lb_stream_free.
typedef struct {
  const char *method;
  lb_bytes metadata;
  // The name that this endpoint's keys give to the client's key, or "".
  const char *role;
  // The SPIFFE ID in the client's certificate, or else its first DNS name, or "" for a client with a shared key.
  const char *identity;
  // For how long after lb_stream_accept the stream may last, or 0 if it has no timeout.
  uint64_t time_left_us;
} lb_opening;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Makes `count` calls at once, which may be one, and blocks until all have ended. Each has its own result: one failure stops
// no other. They end within `timeout_us`, or within two seconds if that is 0 or longer.
// If this returns an error, no call was made and no result written.
lb_error *lb_step(const lb_endpoint *endpoint,
                  const lb_call *calls,
                  lb_result *results,
                  size_t count,
                  uint64_t timeout_us);

// Like lb_step, but it returns at once. Unless it fails, lb_poll gives `token` once. Until then `results` is lent, and so are
// the calls' buffers.
lb_error *lb_submit(const lb_endpoint *endpoint,
                    const lb_call *calls,
                    lb_result *results,
                    size_t count,
                    uint64_t timeout_us,
                    uint64_t token);

// Like lb_submit, but it first polls for up to 0.2 ms, as lb_step would before it slept. If that sets `has_completed`, no
// completion follows. It is for runtimes with coroutines, where a quick reply then needs no thread to be woken.
lb_error *lb_step_or_submit(const lb_endpoint *endpoint,
                            const lb_call *calls,
                            lb_result *results,
                            size_t count,
                            uint64_t timeout_us,
                            uint64_t token,
                            bool *has_completed);

// Frees what these results point to, errors included, and leaves them empty. A result of all zeros is ignored.
void lb_results_free(lb_result *results, size_t count);

// Starts an endpoint on `address`, "HOST:PORT", and the port after it. "0.0.0.0:0" suits one that only calls.
// Unless a setting says otherwise, its keys are in the file that LANEBREAK_KEY_FILE names.
lb_error *lb_open(const char *address, const lb_setting *settings, size_t count, lb_endpoint **endpoint);

// The address that the endpoint is bound to, which lasts until lb_free. NULL for NULL.
const char *lb_address(const lb_endpoint *endpoint);

// A descriptor that becomes readable when lb_poll may have something, for a level- or edge-triggered event loop.
// Do not read or close it. -1 for NULL.
int lb_descriptor(const lb_endpoint *endpoint);

// Reads packets, writes up to `capacity` completions, and sets `count`. If there is none it waits for `timeout_ms`, or with
// -1 for ever. A signal ends that wait early, with a count of 0. Several threads may poll at once. It fails with
// LB_KIND_CLOSED after lb_close and the last completion.
lb_error *lb_poll(const lb_endpoint *endpoint,
                  lb_completion *completions,
                  size_t capacity,
                  int timeout_ms,
                  size_t *count);

// Runs `work(argument)`, and only then sends the calls and answers that it has made. Those for one peer share their packets,
// which costs both ends much less. `work` must neither wait for any of them, nor throw.
lb_error *lb_together(void (*work)(void*),
                      void *argument);

// Cancels whatever is under way with this token. It still completes, soon and without a word from any peer. Unless all of its
// calls had ended, each then has the error LB_KIND_CANCELLED.
lb_error *lb_cancel(const lb_endpoint *endpoint,
                    uint64_t token);

// Answers new requests and streams "not executed" from now on, and completes when those that had begun have ended.
lb_error *lb_drain(const lb_endpoint *endpoint, uint64_t token);

// Like lb_drain, but the streams and gRPC calls that are left after `timeout_us` are cut short. Their outcome is unknown.
lb_error *lb_drain_within(const lb_endpoint *endpoint,
                          uint64_t timeout_us,
                          uint64_t token);

// Ends every call of ours, stops serving and frees the ports. What was submitted still completes. To be kind to callers, drain first.
void lb_close(const lb_endpoint *endpoint);

// Closes the endpoint and frees it. No other thread may be using it. All results are then written, and all that was lent is
// yours again. NULL is ignored.
void lb_free(lb_endpoint *endpoint);

// Frees an error that a function returned. NULL is ignored.
void lb_error_free(lb_error *error);

// For gRPC libraries: like lb_submit, for one unary call to an endpoint that has the setting "grpc". It may take any time, and
// has no deadline if `timeout_us` is 0.
//
// The method is "/package.Service/Method". The metadata is the headers, each a line "name:value\n". The request, which is copied,
// is one message with gRPC's prefix. The response is headers, an empty line, trailers, an empty line, and any message. A
// failure of the transport is a status in those trailers. The result has an error only after lb_cancel or lb_close.
lb_error *lb_grpc_submit(const lb_endpoint *endpoint,
                         const lb_call *call,
                         lb_result *result,
                         uint64_t timeout_us,
                         uint64_t token);

// Gives the next request. NULL if there is none, or its caller has given up. lb_poll gives `token` if the caller gives up
// before the request is answered, and otherwise never.
lb_grpc_request *lb_grpc_take(const lb_endpoint *endpoint,
                              uint64_t token);

// Sends the response's headers ahead of the rest.
lb_error *lb_grpc_send_headers(lb_grpc_request *request, lb_bytes headers);

// Answers with `headers` unless some have been sent, a copy of `message`, which may be empty, and `trailers` that have the status.
lb_error *lb_grpc_respond(lb_grpc_request *request,
                          lb_bytes headers,
                          lb_bytes message,
                          lb_bytes trailers);

// Answers "not executed", with one of gRPC's codes for an error. It must come before any headers.
lb_error *lb_grpc_refuse(lb_grpc_request *request, int code, const char *message);

// Frees a request, which until then counts against the endpoint's memory. If it had no answer, its outcome is unknown.
// NULL is ignored.
void lb_grpc_free(lb_grpc_request *request);

// Frees a job, and gives its request, which counts as executed from now on. NULL if it is too late for that, and for NULL.
lb_request *lb_start(lb_job *job);

// Answers with a copy of `response`.
lb_error *lb_respond(lb_request *request, lb_bytes response);

// Answers with no copy. Unless this fails, `response` is lent until lb_poll gives `token`. It may lie in the request's body.
lb_error *lb_respond_lent(lb_request *request,
                          lb_bytes response,
                          uint64_t token);

// Answers with an error. The meaning of `code` is your own, and 0 is none. The first 1,024 bytes of `message` travel.
lb_error *lb_fail(lb_request *request, uint16_t code, const char *message);

// Answers "not executed", for a request whose time ran out before its handler could begin. If this gives false, the request is
// still yours and must run: it is a one-way message, whose sender has been told so. False for NULL.
bool lb_expire(lb_request *request);

// Whether the caller has cancelled, or its time has run out. A long-running handler should look now and then. False for NULL.
bool lb_is_cancelled(const lb_request *request);

// Whether this is a one-way message. Its sender has been told that it runs, so its time does not run out. False for NULL.
bool lb_is_one_way(const lb_request *request);

// Has lb_poll give `token` if the caller gives up before the request is answered, and otherwise never. The request must still
// be answered. This replaces any earlier watch of it.
lb_error *lb_watch(lb_request *request,
                   uint64_t token);

// Makes a service of `members`: "dns:HOST:PORT", "srv:NAME", "file:PATH", or each "HOST:PORT" with commas between them.
// It blocks while names are looked up, for at most two seconds.
lb_error *lb_service_open(const char *members, lb_service **service);

// Replaces the members of a service that was made from a list. Only the keys of those that come or go move.
lb_error *lb_service_set_members(const lb_service *service, const char *const *members, size_t count);

// Completes with `token` once a service's members differ from `known`, which may be at once. The response in `result` then has
// them, with commas between them. To follow a service, begin with no bytes and then pass each response on: no change is missed,
// though several may come as one. The result has an error only after lb_cancel or lb_close.
lb_error *lb_service_watch(const lb_service *service,
                           const lb_endpoint *endpoint,
                           lb_bytes known,
                           lb_result *result,
                           uint64_t token);

// Tells a service that the member at `address`, a result's peer, is draining. It is for a protocol whose servers say so in a
// response. Calls avoid that member for a tenth of a second, and then until it answers a ping.
lb_error *lb_service_report_draining(const lb_service *service,
                                     const lb_endpoint *endpoint,
                                     const char *address);

// Frees a service. Calls that are under way go on. NULL is ignored.
void lb_service_free(lb_service *service);

// Takes the next item, which lasts until the next try or lb_stream_free. LB_PROGRESS_ENDED says that the other end has finished
// well. An error comes after all the items before it, and then comes again. It says whether the handler ran.
lb_error *lb_stream_receive(const lb_stream *stream,
                            lb_bytes *item,
                            uint64_t token,
                            lb_progress *progress);

// Sends a copy of `item`, once the reader is less than a few megabytes behind. After LB_PROGRESS_ENDED, a client's
// lb_stream_receive says how the stream ended.
lb_error *lb_stream_send(const lb_stream *stream, lb_bytes item, uint64_t token, lb_progress *progress);

// Says that this end sends no more. At a server it also ends the stream, as a success.
lb_error *lb_stream_finish(const lb_stream *stream);

// Ends a stream that is served, with an error as for lb_fail. Its client gets that after the items that were sent.
lb_error *lb_stream_fail(const lb_stream *stream, uint16_t code, const char *message);

// Cuts the stream short unless it has ended, and tells the other end. Whoever waits for it here is woken, and lb_stream_receive
// fails with LB_KIND_CANCELLED from now on.
lb_error *lb_stream_cancel(const lb_stream *stream);

// The address of the other end, which lasts until lb_stream_free. For a service, that is the member that took the stream. A client
// has NULL until lb_stream_receive has found its stream open. NULL for NULL.
const char *lb_stream_peer(const lb_stream *stream);

// Cancels the stream unless it has ended, and frees it. No other thread may be using it. An lb_poll that begins after this
// gives none of the stream's tokens. NULL is ignored.
void lb_stream_free(lb_stream *stream);

// Opens a stream, and returns at once. Whether a server has taken it shows in lb_stream_receive. The call is copied, and may have
// neither `into` nor a backup. `options` may be NULL.
lb_error *lb_stream_open(const lb_endpoint *endpoint,
                         const lb_call *call,
                         const lb_stream_options *options,
                         lb_stream **stream);

// Gives the next stream that is served, which counts as executed from now on, and fills `opening`. NULL if there is none, or its
// client has given up. lb_poll gives `token` if the stream is cut short before it is finished, failed or freed, and otherwise never.
lb_stream *lb_stream_accept(const lb_endpoint *endpoint,
                            uint64_t token,
                            lb_opening *opening);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* LANEBREAK_H */
