"""MPEG-TS that an origin takes for H.264, and that needs no encoder."""

VIDEO = bytes([0x1B, 0xE1, 0, 0xF0, 0])
SOUND = bytes([0x0F, 0xE1, 1, 0xF0, 0])


def packet(pid, start, adaptation, payload, size=188):
    """With a smaller `size`, it leaves room at its end for a mark."""
    head = bytes([0x47, pid >> 8 | start << 6, pid & 255, 0x30 if adaptation else 0x10])
    return (head + (bytes([len(adaptation)]) + adaptation if adaptation else b"") + payload).ljust(size, b"\xff")


def picture_packets(is_key, count, filling, size=188, tracks=VIDEO):
    """`count` packets of one picture, after the tables if it is a keyframe. `filling(n)` gives n bytes of it."""

    def table(pid, kind, body):
        return packet(pid, 1, b"", bytes([0, kind, 0xB0, len(body) + 9, 0, 1, 0xC1, 0, 0]) + body + bytes(4), size)

    tables = [table(0, 0, bytes([0, 1, 0xF0, 0])), table(0x1000, 2, bytes([0xE1, 0, 0xF0, 0]) + tracks)]
    start = bytes([0, 0, 1, 0xE0, 0, 0, 0x80, 0, 0, 0, 0, 0, 1, 0x65 if is_key else 0x41])
    rest = [packet(0x100, 0, b"", filling(size - 4), size) for _ in range(count - 1)]
    return tables * is_key + [packet(0x100, 1, bytes([is_key << 6]), start, size)] + rest
