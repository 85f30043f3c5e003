"""Reads the output of `picket replication pending --json`."""

import json
from pathlib import Path

from .errors import UsageError


def load_pending_keys(path: Path) -> frozenset[bytes]:
    try:
        document = json.loads(path.read_bytes())
        keys = document.get("keys") if isinstance(document, dict) else None
        if not isinstance(keys, list) or not all(isinstance(key, str) for key in keys):
            raise ValueError("expected the output of `picket replication pending --json`")
        if document.get("has_source_loss"):
            raise ValueError("the first site may have lost writes that only the store has: mirror "
                             "without --pending, which keeps its own as noncurrent versions")
        if document.get("is_complete") is not True:
            raise ValueError("the replication was incomplete, so other keys may be unsent too: add "
                             "those that `check --mirror` names, and set is_complete to true")
        return frozenset(key.encode() for key in keys)
    except (OSError, ValueError) as error:
        raise UsageError(f"--pending {path}: {error}") from error
