"""Which rules judge which promise of `docs/promise-list.md`."""

from rules import RULES

TABLE = {
    "P1": "whole_requests whole_responses",
    "P2": "calls_end",
    "P3": "at_most_once",
    "P5": "messages_move messages_start messages_move_to_the_end no_needless_errors",
    "P9": "memory_stays_put",
    "P10": "memory_stays_put lent_buffers_are_dropped",
    "P11": "timeouts_are_kept",
    "P14": "handlers_are_stopped",
    "P15": "not_executed_is_true",
    "P16": "executed_is_true",
    "P17": "runs_where_sent",
    "P21": "messages_move messages_start messages_move_to_the_end",
    "P22": "no_needless_errors",
    "P23": "most_of_what_fits_finishes overload_is_refused refusals_beat_the_timer",
    "P24": "some_rates_are_stated excess_is_refused_at_once",
    "P29": "drains_end processes_survive_and_drain",
    "P30": "drains_take_nothing_new",
    "P31": "closes_are_announced successors_take_over",
    "P56": "objects_are_whole",
    "P63": "restarts_are_ridden_out",
    "P65": "silence_is_noticed",
    "P69": "no_needless_misses",
    "P88": "buffers_are_let_go",
    "P104": "payloads_are_sealed",
}
JUDGED_BY = {promise: rules.split() for promise, rules in TABLE.items()}
assert {rule for rules in JUDGED_BY.values() for rule in rules} == {rule.__name__ for rule in RULES}
