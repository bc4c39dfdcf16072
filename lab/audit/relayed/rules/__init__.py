"""A module for each promise, and a function for each rule.

A rule yields (subject, complaint) for all that it judges, and a complaint of None means that it was kept. A time limit
is never widened. A miss that the kernel's count of waiting for a processor covers is a `Late`, which is reported apart.
"""

from . import drains, ends, errors, moves, once, overload, whole

RULES = [
    whole.whole_requests,
    whole.whole_responses,
    once.at_most_once,
    once.runs_where_sent,
    once.not_executed_is_true,
    once.executed_is_true,
    ends.calls_end,
    ends.timeouts_are_kept,
    ends.silence_is_noticed,
    ends.handlers_are_stopped,
    ends.lent_buffers_are_dropped,
    errors.no_needless_errors,
    errors.no_needless_misses,
    errors.restarts_are_ridden_out,
    moves.messages_move,
    moves.messages_start,
    moves.messages_move_to_the_end,
    overload.most_of_what_fits_finishes,
    overload.overload_is_refused,
    overload.some_rates_are_stated,
    overload.excess_is_refused_at_once,
    overload.refusals_beat_the_timer,
    whole.objects_are_whole,
    whole.buffers_are_let_go,
    whole.memory_stays_put,
    whole.payloads_are_sealed,
    drains.drains_take_nothing_new,
    drains.closes_are_announced,
    drains.successors_take_over,
    drains.processes_survive_and_drain,
    drains.drains_end,
]
