-- Names Lanebreak's packets, and shows the fields that are not encrypted. docs/protocol.md is the specification.
--
-- Copy it to ~/.local/lib/wireshark/plugins/, or give tshark `-X lua_script:lanebreak.lua`.
-- It takes ports 7400 and 7401, and guesses at others from a packet's first byte and length.

local lanebreak = Proto("lanebreak", "Lanebreak")

local TRAILER = 16

-- Every field: its name after "lanebreak.", its length in bytes, and how to show it.
local fields, sizes = {}, {}
local function field(name, bytes, kind, label, ...)
    sizes[name] = bytes
    fields[name] = ProtoField[kind]("lanebreak." .. name, label, ...)
end
field("version", 1, "uint8", "Wire version")
field("nonce", 16, "bytes", "Nonce")
field("key", 4, "uint32", "Key ID (0 for none)", base.HEX)
field("sent_at", 8, "uint64", "Caller's clock")
field("previous", 8, "uint64", "Previous session", base.HEX)
field("session", 8, "uint64", "Session", base.HEX)
field("incarnation", 8, "bytes", "Server's incarnation")
field("channel", 8, "uint64", "Channel", base.HEX)
field("address_age_ms", 4, "uint32", "Server's time at this address (ms)")
field("watermark", 8, "uint64", "Previous channel's watermark, and in bit 63 whether this session's are kept", base.HEX)
field("packet_bytes", 2, "uint16", "Largest packet at first")
field("short_bytes", 2, "uint16", "Longest message without a grant")
field("prefix_bytes", 2, "uint16", "Prefix of a longer one")
field("cutoff", 2, "uint16", "Priority cutoff")
field("max_packet_bytes", 2, "uint16", "Largest packet after a test")
field("express_port", 2, "uint16", "Caller's express port")
field("bulk_port", 2, "uint16", "Caller's bulk port")
field("terms", 2, "uint16", "Packet size in use", base.DEC, nil, 0x3fff)
field("unmarked", 2, "uint16", "Unmarked", base.DEC, nil, 0x8000)
field("has_chunks", 2, "uint16", "Server is getting chunks", base.DEC, nil, 0x4000)
field("token", 4, "uint32", "Address token", base.HEX)
field("seen_ip", 16, "ipv6", "Caller's address, as seen")
field("seen_port", 2, "uint16", "Caller's port, as seen")
field("test", 2, "uint16", "Test")
field("test_bytes", 2, "uint16", "Size under test")
field("is_reply", 1, "uint8", "Is a reply")
field("echo", 8, "bytes", "Nonce of the echo")
field("way", 1, "uint8", "Way", base.HEX)
field("caller", 8, "uint64", "Caller's ID", base.HEX)
field("previous_check", 8, "uint64", "Previous session's check", base.HEX)
field("previous_channel", 8, "uint64", "Previous channel", base.HEX)
field("server_ip", 16, "ipv6", "Server's address")
field("server_port", 2, "uint16", "Server's port")
field("clock", 8, "uint64", "Server's clock (us)")
field("features", 4, "uint32", "Features", base.HEX)
field("missed", 2, "uint16", "Packets missed")
field("filler", 111, "bytes", "Padding")
field("number", 8, "uint64", "Packet number")
field("priority", 1, "uint8", "Priority", base.DEC, nil, 0x07)
field("path", 1, "uint8", "Path")
field("tag", 8, "uint64", "Message tag", base.HEX)
field("grant", 4, "uint32", "Grant")
field("chunk", 4, "uint32", "Chunk")
field("held_us", 2, "uint16", "Grant held, or to be held (us)")
field("salt", 8, "bytes", "Salt")
field("body", 0, "bytes", "Sealed body")
field("trailer", TRAILER, "bytes", "Trailer")

-- Each kind of packet: its name, its fields in order, the least length of its sealed body if it has a trailer, and the
-- fields that go in its summary.
local ANY = 0
local PARAMETERS = "packet_bytes short_bytes prefix_bytes cutoff cutoff cutoff max_packet_bytes"
local SIGHTING = "seen_ip seen_port token"
local TEST = "channel test test_bytes way"
local BULK = "priority tag grant chunk held_us salt"
local kinds = {
    [0x01] = { "Hello", "version nonce key sent_at previous " .. PARAMETERS .. " server_ip server_port features express_port bulk_port terms caller previous_check previous_channel", ANY, "version key" },
    [0x02] = { "Welcome", "version nonce sent_at session incarnation clock " .. PARAMETERS .. " address_age_ms features " .. SIGHTING .. " terms watermark", ANY, "session" },
    [0x03] = { "Reject", "version nonce", nil, "version" },
    [0x04] = { "Reset", "channel filler", nil, "channel" },
    [0x05] = { "From caller", "channel number missed token terms salt", ANY, "channel number" },
    [0x06] = { "From server", "channel number missed token terms salt", ANY, "channel number" },
    [0x07] = { "Misdirected", "version nonce", nil, "version" },
    [0x08] = { "Challenge", "channel number " .. SIGHTING, 0, "channel seen_port" },
    [0x09] = { "Test", TEST, 0, "channel test_bytes", has_padding = true },
    [0x0a] = { "Tested", TEST, 0, "channel test_bytes", has_padding = true },
    [0x10] = { "Grant", BULK, 14, "tag grant chunk priority" },
    [0x11] = { "Done", BULK, 0, "tag" },
    [0x12] = { "Data", BULK, ANY, "tag grant chunk priority" },
    [0x13] = { "Marker", BULK, 0, "tag grant priority" },
    [0x14] = { "Bulk challenge", "path tag " .. SIGHTING, 0, "tag seen_port" },
    [0x15] = { "Bulk echo", "path tag " .. SIGHTING, 0, "tag seen_port" },
    [0x20] = { "UDP echo", "is_reply echo", nil, "is_reply" },
}

local names = {}
for code, kind in pairs(kinds) do
    names[code] = kind[1]
    kind.header_bytes = 1
    for name in kind[2]:gmatch("%S+") do
        kind.header_bytes = kind.header_bytes + sizes[name]
    end
end
field("kind", 1, "uint8", "Kind", base.HEX, names)
lanebreak.fields = fields

-- The packet's kind, if its length suits that. A capture may hold only a packet's start.
local function kind_of(packet)
    local kind = packet:len() > 0 and kinds[packet(0, 1):uint()]
    if not kind or packet:len() < kind.header_bytes then
        return nil
    end
    local rest, body = packet:reported_len() - kind.header_bytes, kind[3]
    local fits = (body == nil and rest == 0) or (body and rest >= body + TRAILER)
    return fits and kind or nil
end

-- The three bits of a path lie within another field: which, and from what bit.
local PATH_AT = { sent_at = 0, number = 0, priority = 2, way = 2 }

-- A field of eight bytes, without the path in its top bits.
local function without_path(range)
    return range:bitfield(3, 61)
end

local function summarize(name, range)
    if name == "session" or name == "channel" or name == "tag" or name == "key" then
        return range:bytes():tohex(true)
    end
    if name == "number" then
        return tostring(without_path(range))
    end
    if name == "chunk" then
        local count = range:bitfield(0, 5)
        local part = count > 0 and ("[" .. range:bitfield(5, 5) .. "/" .. count .. "]") or ""
        return range:bitfield(10, 22) .. part
    end
    return name == "priority" and range:bitfield(5, 3) or tostring(range:uint64())
end

function lanebreak.dissector(packet, info, root)
    local kind = kind_of(packet)
    if not kind then
        return 0
    end
    local tree = root:add(lanebreak, packet(), "Lanebreak, " .. kind[1])
    tree:add(fields.kind, packet(0, 1))
    local at, ranges, path = 1, {}, 0
    for name in kind[2]:gmatch("%S+") do
        ranges[name] = packet(at, math.max(sizes[name], 1))
        if PATH_AT[name] then
            path = ranges[name]:bitfield(PATH_AT[name], 3)
            tree:add(fields.path, packet(at, 1), path)
        end
        if PATH_AT[name] == 0 then
            tree:add(fields[name], ranges[name], without_path(ranges[name]))
        else
            tree:add(fields[name], ranges[name])
        end
        if name == "terms" then
            tree:add(fields.unmarked, ranges[name])
            tree:add(fields.has_chunks, ranges[name])
        elseif name == "path" then
            path = ranges[name]:uint()
        end
        at = at + sizes[name]
    end
    -- A test's padding follows its trailer.
    local trailer_at = kind.has_padding and at or packet:reported_len() - TRAILER
    local body_bytes = math.min(packet:len(), trailer_at) - at
    if body_bytes > 0 then
        tree:add(fields.body, packet(at, body_bytes))
    end
    if kind[3] and packet:len() >= trailer_at + TRAILER then
        tree:add(fields.trailer, packet(trailer_at, TRAILER))
    end

    local summary = kind[1]
    for name in kind[4]:gmatch("%S+") do
        summary = summary .. " " .. name .. "=" .. summarize(name, ranges[name])
    end
    if path > 0 then
        summary = summary .. " path=" .. path
    end
    info.cols.protocol = "Lanebreak"
    info.cols.info = summary
    return packet:len()
end

DissectorTable.get("udp.port"):add("7400-7401", lanebreak)
lanebreak:register_heuristic("udp", function(packet, info, root)
    return kind_of(packet) ~= nil and lanebreak.dissector(packet, info, root) > 0
end)
