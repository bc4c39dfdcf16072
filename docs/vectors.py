"""Prints the test vectors of protocol.md, made by its rules alone: python3 docs/vectors.py > docs/vectors.txt

It needs the `pyaegis` package. The Rust tests check that the real packets are the same.
"""

import hmac
from struct import pack

from pyaegis import Aegis128L, Aegis128X4

KEY = bytes(range(32))
NONCE, INCARNATION, SESSION, SEQ = b"\x11" * 16, b"\x22" * 8, 0x0102030405060708, 7
# Channel 3 of a session that was dealt 0.
ROUTE = (0 + 3) % 16 << 4 | 3
CHANNEL = SESSION & ~(0xFF << 48) | ROUTE << 48
SERVER = bytes(10) + b"\xff\xff" + bytes([10, 0, 0, 1]) + pack(">H", 7400)
CALLER = bytes(10) + b"\xff\xff" + bytes([10, 0, 0, 0]) + pack(">H", 7400)
SALT = b"12345678"
TOKEN = bytes([10, 11, 12, 13])
UNMARKED, HAS_CHUNKS = 1 << 15, 1 << 14
SIGHTING = CALLER + TOKEN
PARAMETERS = pack(">7H", 1472, 8192, 1351, 2048, 8192, 65535, 9188)


def expand(key, info, length):
    return hmac.digest(key, info + b"\x01", "sha256")[:length]


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def fnv1a(name):
    value = 0xCBF29CE484222325
    for byte in name:
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value


def checksum(iv, header, body):
    return pack(">II", crc32c(header), crc32c(body)) + iv[:8]


def frame(kind, fields=b""):
    return pack(">BHQI", kind, 12 + len(fields), SEQ, 0b101) + fields


def piece(length, offset, data):
    return pack(">HH", length, offset) + data


def entry(flags_or_kind, head, method=None, long=b""):
    named = pack(">Q", fnv1a(method)) if method else b""
    return pack(">BH", flags_or_kind, len(head)) + named + long + head


LONG = pack(">IH", 9000, 1428)
REQUESTS = entry(1, b"hello", b"echo") + entry(2, b"") + entry(1 | 16, b"now", b"stop")
BLOCKS = {
    "requests": REQUESTS,
    "long_request": entry(1 | 2 | 4, b"head", b"echo", LONG),
    "page_request": entry(1 | 2 | 4 | 8, b"head", b"echo", LONG) + pack(">I", 8000),
    "long_response": entry(128, b"head", long=LONG),
    "answers": entry(0, b"yes") + entry(1, pack(">H", 404) + b"no"),
    "verdicts": b"".join(entry(2, pack(">BI", code, 50_000 if code == 2 else 0)) for code in range(1, 14)),
}

STAMP, CLOCK, GAP = pack(">I", 3), pack(">Q", 8), pack(">HH", 10, 20)
ECHO = STAMP + pack(">4I", 4, 5, 6, 7) + CLOCK
FRAMES = {
    "requests": frame(
        1, STAMP + pack(">II8sIB", 2, 1_000_000, CLOCK, 20, 2) + piece(len(REQUESTS), 0, REQUESTS)
    ),
    "probe": frame(2, STAMP),
    "cancel": frame(3, STAMP),
    "ack": frame(4, pack(">Q", 9)),
    "fetch": frame(5, STAMP + GAP),
    "answers": frame(16, ECHO + piece(9000, 2, b"no")),
    "status": frame(17, ECHO + GAP + pack(">II", 1, 4)),
    "closed": frame(19),
    "draining": frame(20),
    "relay": frame(21, b"packet"),
    "push_window": frame(22, pack(">I", 2048)),
    "grant": frame(23, STAMP + pack(">II", 10, 70_000)),
    "chunk": frame(24, pack(">II", 70_000, 10) + b"page"),
    "lease": frame(26, pack(">I", 70_000)),
    "last_chunk": frame(25, ECHO + pack(">II", 70_000, 10) + b"page"),
}


def packets(key):
    """Each kind of protected packet, under `key` or under none."""
    of_session = expand(
        key or bytes(32), b"lanebreak session" + SERVER + NONCE + INCARNATION + pack(">Q", SESSION), 32
    )
    secret = expand(of_session, b"channel" + pack(">Q", ROUTE), 32)
    key_id = max(1, int.from_bytes(expand(key, b"lanebreak key id", 4), "big")) if key else 0
    hello = pack(">BB16sIQQ14s18sI", 1, 4, NONCE, key_id, 1000, 9, PARAMETERS, SERVER, 6)
    welcome = pack(">BB16sQQ8s8s14sII", 2, 4, NONCE, 1000, SESSION, INCARNATION, CLOCK, PARAMETERS, 9, 4)
    previous = expand(of_session, b"check", 8) + pack(">Q", CHANNEL)
    message = pack(">Q", 2 * SEQ + 1)
    tag = bytes([(CHANNEL + SEQ) % 256]) + expand(secret, b"tag" + message, 8)[1:]

    def of_stripe(stripe):
        return bytes([(tag[0] + stripe) % 256]) + tag[1:]

    def sign(packet):
        if not key:
            return packet + checksum(bytes(16), packet, b"")
        return packet + hmac.digest(expand(key, b"lanebreak handshake", 32), packet, "sha256")[:16]

    def signed(header):
        return header + expand(secret, b"signed" + header, 16)

    def seal(info, number, header, body, cipher=Aegis128L):
        material, header = expand(secret, info, 32), header + SALT
        if not key:
            return header + body + checksum(material[16:], header, body)
        nonce = (int.from_bytes(material[16:], "big") ^ int.from_bytes(SALT, "big") << 64 ^ number).to_bytes(
            16, "big"
        )
        return header + cipher(tag_size=16).encrypt(material[:16], nonce, body, header)

    def express(kind, label, number, body, path=0):
        token, terms = (TOKEN, 1472) if kind == 5 else (bytes(4), HAS_CHUNKS | 1472)
        header = pack(">BQQH4sH", kind, CHANNEL, path << 61 | number, 2, token, terms)
        return seal(label + pack(">Q", number >> 24), number, header, body)

    def bulk(kind, label, priority, grant, chunk, held_us=0, body=b"", path=0, cipher=Aegis128L):
        header = pack(">BB8sIIH", kind, path << 3 | priority, of_stripe(grant >> 29), grant, chunk, held_us)
        return seal(label + message, grant << 32 | chunk, header, body, cipher)

    return {
        "hello": sign(hello + pack(">HHHQ", 7400, 7401, UNMARKED, 10) + previous),
        "welcome": sign(welcome + SIGHTING + pack(">HQ", UNMARKED, 1 << 63 | 12)),
        "challenge": signed(pack(">BQQ", 8, CHANNEL, 5 << 61 | 3) + SIGHTING),
        "bulk_challenge": signed(pack(">BB8s", 0x14, 5, tag) + SIGHTING),
        "bulk_echo": signed(pack(">BB8s", 0x15, 5, tag) + SIGHTING),
        "challenge_of_stripe_6": signed(pack(">BB8s", 0x14, 6 << 3 | 5, of_stripe(6)) + SIGHTING),
        "test": signed(pack(">BQHHB", 9, CHANNEL, 9, 40, 64 | 5 << 3 | 6)) + bytes(10),
        "tested": signed(pack(">BQHHB", 10, CHANNEL, 9, 40, 64 | 5 << 3 | 6)) + bytes(10),
        "from_caller": express(5, b"caller", 3, FRAMES["requests"]),
        "from_server": express(6, b"server", 2**24 + 3, FRAMES["status"]),
        "from_caller_by_path_5": express(5, b"caller", 3, FRAMES["requests"], path=5),
        "grant": bulk(0x10, b"grants", 7, 2, 40, body=pack(">QHI", 1, 0, 0)),
        "grant_of_a_run": bulk(0x10, b"grants", 0, 2, 40, held_us=30, body=pack(">QHI", 1, 700, 25_000_000)),
        "grant_by_path_5": bulk(0x10, b"grants", 7, 2, 40, body=pack(">QHI", 1, 0, 0), path=5),
        "done": bulk(0x11, b"grants", 7, 0, 2**32 - 1),
        "data": bulk(0x12, b"data", 7, 2, 40, held_us=9, body=b"tail"),
        "wide_data": bulk(0x12, b"data", 7, 2, 40, held_us=9, body=b"tail", cipher=Aegis128X4),
        "data_of_stripe_6": bulk(0x12, b"data", 7, 6 << 29 | 2, 40, held_us=9, body=b"tail"),
        "part": bulk(0x12, b"data", 7, 2, 3 << 27 | 1 << 22 | 40, held_us=9, body=b"tail"),
        "marker": bulk(0x13, b"data", 7, 2, 2**32 - 1 - 7),
    }


HINTS = {
    "reject": b"\x03\x04" + NONCE,
    "misdirected": b"\x07\x04" + NONCE,
    "reset": pack(">BQ", 4, CHANNEL) + bytes(111),
}
for prefix, vectors in [
    ("", HINTS),
    ("frame.", FRAMES),
    ("block.", BLOCKS),
    ("keyed.", packets(KEY)),
    ("keyless.", packets(None)),
]:
    for name, vector in vectors.items():
        print(prefix + name, vector.hex())
