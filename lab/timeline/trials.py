"""trials.py write DIR SECONDS [push|busy] | show RUN... : the effect of each switch of crates/udp/src/trial.rs."""
import json, os, random, sys, pickle
from pathlib import Path
from records import Run
NAMES = """no-poll senders-never-read 3-senders 1-sender no-idle-worker no-send-yield no-poll-yield pin-caller pin-server
always-share no-retire slice-caller slice-server batch-250 lazy-timer no-company senders-preempt poll-600 no-read-first
senders-read-on no-helper one-partition never-share no-send-threads gather-1200 gather-while-busy gather-on finish-bundle cork-if-open no-spin""".split()
M = 2**64 - 1
def bits(ns):
    x = ns // 40_000_000 * 0x9e3779b97f4a7c15 & M
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 & M
    x = (x ^ x >> 27) * 0x94d049bb133111eb & M
    return x ^ x >> 31
def figures(v):
    v = sorted(v); n = len(v); t = v[n * 97 // 100 : n * 995 // 1000]
    return [x // 1000 for x in (v[n // 2], sum(t) // len(t), v[n * 99 // 100])]
NAMES = "no-poll-if-corked keep-task cork-if-hot cork-if-open always-share no-poll".split()
if sys.argv[1] == "write":
    d, end = Path(sys.argv[2]), int(sys.argv[3]) * 10**6
    d.mkdir(parents=True)
    shard = "16000000,100" if "push" in sys.argv else "100,16000000"
    rows = [(t, f",0,{s % 12 + 1},{shard}") for t in range(300000, end - 700000, 1300000 if "busy" in sys.argv else 820000) for s in range(50)]
    t, n, order = 0, 0, random.sample(range(1, 13), 12)
    while (t := t + 1e6 * random.expovariate(1250)) < end:
        n += 1
        for s in random.choices(order, [1 / r for r in range(1, 13)], k=36):
            rows.append((int(t), f"{n},0,{s},{random.randint(100, 2048)},{random.randint(100, 2048)}"))
    rows.sort(key=lambda r: r[0])
    (d / "trace.csv").write_text("start_us,step,src,dst,request_bytes,response_bytes,service_us\n" + "".join(f"{t},{r},0\n" for t, r in rows))
    (d / "phases.csv").write_text(f"start_us,end_us,phase\n0,300000,quiet\n300000,{end},flood\n")
    (d / "faults.csv").write_text("at_us,action,target,duration_us,value\n" + f"0,busy,all,{end + 60000000},100\n" * ("busy" in sys.argv))
    (d / "topology.json").write_text(json.dumps(dict(racks=1, hosts_per_rack=13, link_gbps=10, uplink_gbps=100, port_buffer_bytes=1000000)))
elif sys.argv[1] == "mesh":
    import array, collections, statistics as st
    took, cpu = collections.defaultdict(list), collections.Counter()
    for f in Path("/dev/shm/slots").iterdir():
        a = array.array("Q", f.read_bytes()); f.unlink(); last = None
        for kind, at, v in zip(a[::3], a[1::3], a[2::3]):
            if not kind: took[at // 40_000_000].append(v)
            else:
                if last: cpu[at // 40_000_000 - 1] += v - last
                last = v
    slots = sorted(took)[2:-2]
    def of(s):
        v = took[s]; v.sort()
        return len(v), cpu[s] / len(v), v[len(v) // 2], v[len(v) * 98 // 100]
    import math
    Y = {s: [math.log(max(x, 1)) for x in of(s)] for s in slots}
    mask = int(os.environ["TRIAL_RANDOM"]); on = [b for b in range(32) if mask >> b & 1]
    B = {s: bits(s * 40_000_000) for s in slots}; E = {b: [0] * 4 for b in on}
    def mid(v): v = sorted(v); k = len(v) // 10; return st.fmean(v[k : len(v) - k])
    for _ in range(5):
        for b in on:
            for k in range(4):
                d = mid(Y[s][k] for s in slots if B[s] >> b & 1) - mid(Y[s][k] for s in slots if not B[s] >> b & 1)
                E[b][k] += d
                for s in slots: Y[s][k] -= d * (B[s] >> b & 1)
    print("% rate cpu p50 p98; all off", *(round(math.exp(mid(Y[s][k] for s in slots))) for k in range(4)), "error", *(f"{200 * st.pstdev(Y[s][k] for s in slots) / len(slots) ** .5:.1f}" for k in range(4)))
    for b in on: print(NAMES[b], *(f"{100 * e:+.1f}" for e in E[b]))
else:
    r, pool = Run(Path(sys.argv[2])), Path(sys.argv[3])
    z, mask = r.report["details"]["zero_ns"], int(os.environ.get("TRIAL_RANDOM", 0))
    own = [(bits(s.issued + z), s.took) for s in r.flood if 3e6 < (s.issued + z) % 40_000_000 < 39e6]
    print("run", figures(t for _, t in own), "Gbit/s", round(r.report["figures"]["goodput_gbps"], 2))
    steps = own + (pickle.loads(pool.read_bytes()) if pool.exists() else [])
    pool.write_bytes(pickle.dumps(steps))
    print(len(steps), "steps; P50, mean of P97..99.5, P99:", figures(t for _, t in steps))
    good = keep = 0
    for bit, name in enumerate(NAMES):
        if mask >> bit & 1:
            off, on = (figures(t for b, t in steps if b >> bit & 1 == v) for v in (0, 1))
            print(bit, name, *(f"{b - a:+}" for a, b in zip(off, on)))
            if on[1] < 0.965 * off[1]: good |= 1 << bit
            elif on[1] < 1.035 * off[1]: keep |= 1 << bit
    Path(f"{pool}.next").write_text(f"export TRIAL_ON={good} TRIAL_RANDOM={keep}\n")
