"""Rewrites the table at the end of docs/configuration.md from `picket settings describe`."""

import json

from harness import REPOSITORY, run_picket

MANUAL_PATH = REPOSITORY / "docs/configuration.md"
TABLE_HEADER = ("| Key | Default | Allowed | Live | Meaning |\n"
                "| --- | --- | --- | --- | --- |\n")


def render_manual():
    text = MANUAL_PATH.read_text().partition(TABLE_HEADER)[0] + TABLE_HEADER
    for setting in json.loads(run_picket("settings", "describe", "--json").stdout)["settings"]:
        allowed_values = setting["allowed_values"]
        for prefix in ("an integer from ", "a number from ", "one of "):
            allowed_values = allowed_values.removeprefix(prefix)
        cells = [f"`{setting['key']}`", setting["default"], allowed_values,
                 "yes" if setting["tunable"] else "no", setting["description"]]
        text += "| " + " | ".join(cell.replace("|", "\\|") for cell in cells) + " |\n"
    return text


if __name__ == "__main__":
    MANUAL_PATH.write_text(render_manual())
