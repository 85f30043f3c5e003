"""Finds the report of a sanitizer or a failed check in a program's output, and formats it."""

import functools
import re
import subprocess

DEFECT_PATTERN = re.compile(r"Sanitizer|runtime error:|invariant violated|terminate called", re.I)
UNNAMED_FRAME_PATTERN = re.compile(r"\((/[^()+]+)\+(0x\w+)\)(?: \(BuildId: \w+\))?")
FRAME_PATTERN = re.compile(r"\s+#\d+ ")
OMITTED_LINE_PATTERN = re.compile(r"^$|^=+$|:\d+ (void )?std::|^ ?r\w+ = 0x|Register values")
MAX_REPORT_LINES = 150
MAX_DIGEST_LINES = 18
MAX_DIGEST_FRAMES = 8  # For each stack.
MAX_DIGEST_COLUMNS = 120


@functools.cache
def symbolize_address(path, offset):
    result = subprocess.run(["addr2line", "--demangle", "--functions", "--basenames", "--exe", path,
                             offset], capture_output=True, text=True)
    function, _, location = result.stdout.strip().partition("\n")
    if "?" in location or not location:
        location = f"{path.rpartition('/')[2]}+{offset}"
    return f"{location} {function}"


def make_digest(report):
    """Omits the outer frames of each stack, the C++ library's frames and the registers."""
    digest = []
    frame_count = 0
    for line in report[:-1]:
        if OMITTED_LINE_PATTERN.search(line):
            continue
        frame_count = frame_count + 1 if FRAME_PATTERN.match(line) else 0
        if frame_count <= MAX_DIGEST_FRAMES:
            digest.append(line)
    return [line[:MAX_DIGEST_COLUMNS] for line in digest[:MAX_DIGEST_LINES] + report[-1:]]


def check_for_defects(text, source):
    """Fails with the first report in `text`. A digest is last, for logs that keep only the end."""
    if not (match := DEFECT_PATTERN.search(text)):
        return
    start = text.rfind("\n", 0, match.start()) + 1
    lines = text[start:].splitlines()[:MAX_REPORT_LINES]
    end = next((index + 1 for index, line in enumerate(lines) if "SUMMARY:" in line), len(lines))
    report = [UNNAMED_FRAME_PATTERN.sub(lambda frame: symbolize_address(*frame.groups()), line)
              for line in lines[:end]]
    preceding_lines = text[:start].splitlines()[-5:]
    raise AssertionError("\n".join([f"{source}:", *preceding_lines, *report, f"In short, {source}:",
                                    *preceding_lines[-1:], *make_digest(report)]))
