"""Prints the test vectors of protocol.md, made by its rules alone: python3 docs/vectors.py > docs/vectors.txt

It needs the `pyaegis` package. The Rust tests check that the real packets are the same.
"""

import hmac
from struct import pack

from pyaegis import Aegis128L, Aegis128X4

KEY = bytes(range(32))
NONCE, INCARNATION, SESSION, SEQ = b"\x11" * 16, b"\x22" * 8, 0x0102030405060708, 7
SERVER = bytes(10) + b"\xff\xff" + bytes([10, 0, 0, 1]) + pack(">H", 7400)
CALLER = bytes(10) + b"\xff\xff" + bytes([10, 0, 0, 0]) + pack(">H", 7400)
SALT = b"12345678"
TOKEN = bytes([10, 11, 12, 13])
UNMARKED, HAS_CHUNKS = 1 << 15, 1 << 14
SUCCESSION = 1 << 62 | 12
SIGHTING = CALLER + TOKEN
PARAMETERS = pack(">7H", 1472, 8192, 1379, 2048, 8192, 65535, 9188)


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
    return pack(">BHQ", kind, 8 + len(fields), SEQ) + fields


def piece(flags, length, offset, data):
    return pack(">BIHH", flags, length, offset, 1436) + data


STAMP = pack(">I", 3)
READING = pack(">I", 8)
ECHO = STAMP + pack(">HI", 5, 6)
FRAMES = {
    "request": frame(
        1, STAMP + pack(">IQI", 2, fnv1a(b"echo"), 1_000_000) + READING + piece(2, 5, 0, b"hello")
    ),
    "probe": frame(2, pack(">HH", 0, 65535) + STAMP),
    "cancel": frame(3, STAMP),
    "ack": frame(4, pack(">Q", 9)),
    "response": frame(5, ECHO + piece(3, 9000, 2, b"no")),
    "missing": frame(6, pack(">HH", 10, 20) + ECHO),
    "working": frame(7, ECHO),
    "answered": frame(8, ECHO),
    "fetch": frame(10, pack(">HH", 10, 20) + STAMP),
    "clock": frame(11, READING),
    "closed": frame(12),
    "relay": frame(13, b"packet"),
    "draining": frame(14),
    "verdicts": b"".join(frame(9, pack(">BI", code, 50_000 if code == 2 else 0)) for code in range(1, 13)),
}


def packets(key):
    """Each kind of protected packet, under `key` or under none."""
    secret = expand(
        key or bytes(32), b"lanebreak session" + SERVER + NONCE + INCARNATION + pack(">Q", SESSION), 32
    )
    key_id = max(1, int.from_bytes(expand(key, b"lanebreak key id", 4), "big")) if key else 0
    hello = pack(">BB16sIQQ14s18sI", 1, 4, NONCE, key_id, 1000, 9, PARAMETERS, SERVER, 6)
    welcome = pack(
        ">BB16sQQ8sQ14s4sI", 2, 4, NONCE, 1000, SESSION, INCARNATION, SUCCESSION, PARAMETERS, READING, 4
    )
    message = pack(">Q", 2 * SEQ + 1)
    tag = bytes([(SESSION + 7) % 256]) + expand(secret, b"tag" + message, 8)[1:]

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
        nonce = (int.from_bytes(material[16:], "big") ^ int.from_bytes(SALT, "big") << 64 ^ number).to_bytes(16, "big")
        return header + cipher(tag_size=16).encrypt(material[:16], nonce, body, header)

    def express(kind, label, number, body, path=0):
        token, terms = (TOKEN, 1472) if kind == 5 else (bytes(4), HAS_CHUNKS | 1472)
        header = pack(">BQQH4sH", kind, SESSION, path << 61 | number, 2, token, terms)
        return seal(label + pack(">Q", number >> 24), number, header, body)

    def bulk(kind, label, priority, grant, chunk, held_us=0, body=b"", path=0, cipher=Aegis128L):
        header = pack(">BB8sIIH", kind, path << 3 | priority, of_stripe(grant >> 29), grant, chunk, held_us)
        return seal(label + message, grant << 32 | chunk, header, body, cipher)

    return {
        "hello": sign(hello + pack(">HHHQ", 7400, 7401, UNMARKED, 10) + expand(secret, b"check", 8) + bytes(8)),
        "welcome": sign(welcome + SIGHTING + pack(">H", UNMARKED)),
        "challenge": signed(pack(">BQQ", 8, SESSION, 5 << 61 | 3) + SIGHTING),
        "bulk_challenge": signed(pack(">BB8s", 0x14, 5, tag) + SIGHTING),
        "bulk_echo": signed(pack(">BB8s", 0x15, 5, tag) + SIGHTING),
        "challenge_of_stripe_6": signed(pack(">BB8s", 0x14, 6 << 3 | 5, of_stripe(6)) + SIGHTING),
        "test": signed(pack(">BQHHB", 9, SESSION, 9, 40, 64 | 5 << 3 | 6)) + bytes(10),
        "tested": signed(pack(">BQHHB", 10, SESSION, 9, 40, 64 | 5 << 3 | 6)) + bytes(10),
        "from_caller": express(5, b"caller", 3, FRAMES["request"]),
        "from_server": express(6, b"server", 2**24 + 3, FRAMES["working"]),
        "from_caller_by_path_5": express(5, b"caller", 3, FRAMES["request"], path=5),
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
    "succession_with_tenure": pack(">Q", 0b0110 << 60 | 9),
    "reject": b"\x03\x04" + NONCE,
    "misdirected": b"\x07\x04" + NONCE,
    "reset": pack(">BQ", 4, SESSION) + bytes(111),
}
for prefix, vectors in [
    ("", HINTS),
    ("frame.", FRAMES),
    ("keyed.", packets(KEY)),
    ("keyless.", packets(None)),
]:
    for name, vector in vectors.items():
        print(prefix + name, vector.hex())
