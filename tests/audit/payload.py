"""A value names one put. Its body and metadata are functions of that name."""

import hashlib
import zlib


def make_value(writer, sequence, size):
    return f"{writer}.{sequence}.{size}"


def get_size(value):
    return int(value.rpartition(".")[2])


def make_body(value):
    return hashlib.shake_128(value.encode()).digest(get_size(value))


def make_metadata(value):
    return {"value": value, "reversed": value[::-1]}


def compute_digest(body):
    return zlib.crc32(body)
