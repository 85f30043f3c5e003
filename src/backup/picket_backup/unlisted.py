"""Finds the keys that a store serves but does not list.

MinIO omits a/b beside a, SeaweedFS omits some names, and others list a//b as a/b. Only the other
bucket's listing can reveal such a key.
"""

import itertools
from typing import Iterable

from .errors import CopyError
from .location import Location, ObjectInfo
from .runner import Runner


def check_listings(runner: Runner, source: Location, destination: Location) -> None:
    """Fails each key that one bucket lists, and that the other serves without listing it."""
    unmatched_keys: tuple[set[bytes], set[bytes]] = set(), set()
    # Listings in the same order keep these sets small.
    for keys in itertools.zip_longest(source.list_keys(), destination.list_keys()):
        for index, key in enumerate(keys):
            if key in unmatched_keys[1 - index]:
                unmatched_keys[1 - index].remove(key)
            elif key is not None:
                unmatched_keys[index].add(key)
    report_unlisted_keys(runner, source, unmatched_keys[1],
                         "so its copy may be outdated, and other keys may be missing")
    report_unlisted_keys(runner, destination, unmatched_keys[0],
                         "so no pass could delete the copy: delete it there, and rename the key")


def report_unlisted_keys(runner: Runner, location: Location, keys: Iterable[bytes],
                         consequence: str) -> None:
    """A key is unlisted only if one version of it existed before and after a whole listing."""
    objects: dict[bytes, ObjectInfo] = {}

    def find_key(key: bytes) -> None:
        if info := location.find_object(key):
            objects[key] = info

    def report_key(key: bytes) -> None:
        if location.find_object(key) == objects[key]:
            raise CopyError(f"{location} serves it but does not list it, {consequence}")

    runner.process_keys(sorted(keys), find_key)
    if objects:
        for key in location.list_keys():
            objects.pop(key, None)
        runner.process_keys(sorted(objects), report_key)
