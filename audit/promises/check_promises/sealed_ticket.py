"""A ticket's proof for a lease on old video, written from docs/spec/rewind.md and docs/spec/tickets.md."""

import struct

WORD = 0xFFFFFFFF
BLAKE3_IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
BLAKE3_ORDER = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
CHUNK_START, CHUNK_END, ROOT, KEY_CONTEXT, KEY_MATERIAL = 1, 2, 8, 32, 64
# The four columns of a 4 by 4 state, and then its four diagonals.
QUARTERS = [[4 * row + (column + slant * row) % 4 for row in range(4)] for slant in (0, 1) for column in range(4)]
# The holder's secret is 1, so its key is the base point and the agreed secret is the stream's own key.
# That hides nothing from a listener, which a rig does not need.
HOLDER = bytes([0x58] + [0x66] * 31)


def mix(state, right_turns, message=(0,) * 16):
    """One round of BLAKE3, or with no message two of ChaCha."""
    for n, (a, b, c, d) in enumerate(QUARTERS):
        steps = (a, b, d, message[2 * n]), (c, d, b, 0), (a, b, d, message[2 * n + 1]), (c, d, b, 0)
        for (x, y, z, word), turn in zip(steps, right_turns, strict=True):
            state[x] = (state[x] + state[y] + word) & WORD
            mixed = state[z] ^ state[x]
            state[z] = (mixed >> turn | mixed << 32 - turn) & WORD


def hash_chunk(key, data, flags):
    assert 0 < len(data) <= 1024
    for at in range(0, len(data), 64):
        block, ends = data[at : at + 64], CHUNK_START * (at == 0) | (CHUNK_END | ROOT) * (at + 64 >= len(data))
        state, message = [*key, *BLAKE3_IV[:4], 0, 0, len(block), flags | ends], block.ljust(64, b"\0")
        words = struct.unpack("<16I", message)
        for _ in range(7):
            mix(state, (16, 12, 8, 7), words)
            words = [words[it] for it in BLAKE3_ORDER]
        key = [state[n] ^ state[n + 8] for n in range(8)]
    return key


def derive_key(context, material):
    return struct.pack("<8I", *hash_chunk(hash_chunk(BLAKE3_IV, context, KEY_CONTEXT), material, KEY_MATERIAL))


def chacha_block(key, nonce, counter):
    first = struct.unpack("<16I", b"expand 32-byte k" + key + struct.pack("<I", counter) + nonce)
    state = list(first)
    for _ in range(10):
        mix(state, (16, 20, 24, 25))
    return struct.pack("<16I", *((x + y) & WORD for x, y in zip(first, state, strict=True)))


def number(data):
    return int.from_bytes(data, "little")


def chacha_poly1305(key, nonce, text):
    stream = b"".join(chacha_block(key, nonce, counter) for counter in range(len(text) // 64 + 2))
    sealed = bytes(x ^ y for x, y in zip(text, stream[64:], strict=False))
    signed = sealed + bytes(-len(sealed) % 16) + struct.pack("<QQ", 0, len(sealed))
    factor, tag = number(stream[:16]) & 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF, 0
    for at in range(0, len(signed), 16):
        tag = (tag + number(signed[at : at + 16] + b"\1")) * factor % (2**130 - 5)
    return sealed + ((tag + number(stream[16:32])) % 2**128).to_bytes(16, "little")


def proof(ticket, stream_key, query):
    prime, y = 2**255 - 19, number(stream_key) % 2**255
    agreed = ((1 + y) * pow(1 - y, -1, prime) % prime).to_bytes(32, "little")
    nonce = bytes(4) + derive_key(b"swarmcast request with a ticket", query.encode())[:8]
    key = derive_key(b"swarmcast sealed ticket", agreed + HOLDER)
    return (HOLDER + chacha_poly1305(key, nonce, ticket.encode())).hex()
