// One thread that calls and serves from an event loop of its own, with no copy of a long message.
#include <lanebreak.h>
#include <poll.h>

#include <iostream>
#include <memory>
#include <stdexcept>
#include <vector>

static void check(lb_error *returned) {
    const std::unique_ptr<lb_error, decltype(&lb_error_free)> error(returned, lb_error_free);
    if (error) throw std::runtime_error(error->message);
}

int main() try {
    // What is lent is declared before the endpoint, so that it outlives the loans even if something throws.
    std::vector<char> shard(16 << 20, 'x'), room(shard.size());
    lb_result result{};

    const lb_setting settings[] = {{"without_keys", "true"}, {"serve", "shard"}};
    lb_endpoint *endpoint;
    check(lb_open("127.0.0.1:0", settings, 2, &endpoint));
    const std::unique_ptr<lb_endpoint, decltype(&lb_free)> owner(endpoint, lb_free);

    enum Token : uint64_t { fetched, sent };
    lb_call call{};
    call.peer = lb_address(endpoint);
    call.method = "shard";
    call.into = {room.data(), room.size()};
    check(lb_submit(endpoint, &call, &result, 1, 0, fetched));

    for (bool done = false; !done;) {
        pollfd readable{lb_descriptor(endpoint), POLLIN, 0};
        poll(&readable, 1, -1);
        lb_completion completions[16];
        size_t count;
        check(lb_poll(endpoint, completions, 16, 0, &count));
        for (size_t i = 0; i < count; i++) {
            if (completions[i].request) {
                check(lb_respond_lent(completions[i].request, {shard.data(), shard.size()}, sent));
            } else if (completions[i].token == fetched) {
                done = true;
            }
        }
    }
    if (result.error) std::cerr << result.error->message << '\n';
    if (room == shard) std::cout << "fetched " << result.response.length << " bytes\n";
    lb_results_free(&result, 1);
    return room != shard;
} catch (const std::exception &error) {
    std::cerr << error.what() << '\n';
    return 1;
}
