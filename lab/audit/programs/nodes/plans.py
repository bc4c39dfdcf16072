"""An exchange is a call, a stream or a gRPC call. Its client draws a plan and sends it along, and its handler follows that."""

import json

from record import Entry, Item, content, digest, now

from nodes import length

FAILURE_CODE = 9
REST_SECONDS = 2.5


def items(plan, direction):
    return [content(f"{plan.id} {direction} {number}", size) for number, size in enumerate(plan[direction])]


def draw(rng, ups, downs):
    """A plan of up to that many items each way, which lasts up to about 5 s."""
    is_long = rng.random() < 0.4
    most_bytes = rng.choice([100, 20_000] if is_long else [100, 20_000, 1_500_000])

    def sizes(most):
        return [
            length(rng, 1, most_bytes)
            for _ in range(1 if most == 1 else rng.randint(1, most if is_long else 5))
        ]

    plan = Item(
        up=sizes(ups),
        down=sizes(downs),
        gap=0.1 * is_long,
        ending=rng.choice(["well"] * 6 + ["status", "oddly"]),
    )
    plan.delay = rng.uniform(2, 4) if is_long and ups == downs == 1 else 0
    plan.timeout = rng.choice([None] * 4 + [rng.uniform(0.02, 1.5)])
    plan.gives_up_after = rng.uniform(0, 1) if rng.random() < 0.15 else None
    if rng.random() < 0.04 and max(ups, downs) > 1:
        # One end stops reading, while the other has more to send than any window holds.
        plan.rests = "up" if ups > 1 else "down"
        plan.update({plan.rests: [500_000] * 20}, gap=0, gives_up_after=None)
    return plan


class Ask(Entry):
    """The client's side."""

    def __init__(self, plan, how, needs, **fields):
        plan.id = f"{now()} {id(self)}"
        self.requests, self.got, self.longest_wait = items(plan, "up"), [], 0
        self.plan = json.dumps(plan)
        sends, self.waiting_since = [digest(it) for it in self.requests], now()
        is_quick = (
            not (plan.gap or plan.delay or fields.get("forbidden")) and sum(plan.up + plan.down) < 50_000
        )
        fields.update(timeout=plan.timeout, ending=plan.ending, rests=plan.rests == "down", is_quick=is_quick)
        super().__init__("ask", call=plan.id, how=how, needs=needs, sends=sends, **fields)

    def receive(self, item):
        self.longest_wait = max(self.longest_wait, now() - self.waiting_since)
        self.got.append(digest(item))
        self.waiting_since = now()

    def end(self, **fields):
        super().end(got=self.got, longest_wait=max(self.longest_wait, now() - self.waiting_since), **fields)


class Run(Entry):
    """The handler's side, as a context."""

    def __init__(self, plan):
        begin, self.plan = now(), Item(json.loads(plan))
        self.responses, self.got = items(self.plan, "down"), []
        super().__init__("run", begin=begin, call=self.plan.id, sends=[digest(it) for it in self.responses])

    def receive(self, item):
        self.got.append(digest(item))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.end(got=self.got)
