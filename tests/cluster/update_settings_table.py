"""Rewrites the tables at the end of docs/configuration.md from `picket settings describe`."""

import json

from harness import REPOSITORY, run_picket

MANUAL_PATH = REPOSITORY / "docs/configuration.md"
TABLE_HEADER = ("| Key | Default | Allowed | Live | Meaning |\n"
                "| --- | --- | --- | --- | --- |\n")
# Each section's heading, introduction and keys. The last section has every other key.
SECTIONS = [
    ("Settings that you may need", "Most clusters change none but these.",
     ["mark_out_delay_ms", "scrub_interval_ms", "store_erase_time_ms",
      "erasure_code", "erasure_min_age_ms",
      "store_capacity_bytes", "store_cache_bytes", "log_level", "max_feature_version",
      "client_request_timeout_ms", "client_cache_bytes", "gateway_domains", "gateway_tls",
      "gateway_tls_certificate_file", "gateway_tls_key_file", "gateway_access_log_file",
      "gateway_threads", "gateway_outbound_networks"]),
    ("Identity and addresses",
     "[`picket deploy`](deployment.md) writes these from the inventory.",
     ["id", "zone", "rack", "host", "weight", "data_dir", "body_dir",
      "listen_address", "advertise_address",
      "status_address", "monitors", "initial_node_count", "credential_file", "tls_ca_file",
      "tls_certificate_file", "tls_key_file"]),
    ("Advanced settings",
     "Change one only for a reason that you have measured. `picket settings describe` lists every "
     "key.", None),
]
# Only tests and measurements change these, so the manual omits them.
EXPERIMENT_KEYS = {"client_hedged_reads", "client_share_validations", "demote_slow_disks",
                   "disk_direct_reads", "recovery_snapshot_cost_bytes"}


def format_row(setting):
    allowed_values = setting["allowed_values"]
    for prefix in ("an integer from ", "a number from ", "one of "):
        allowed_values = allowed_values.removeprefix(prefix)
    cells = [f"`{setting['key']}`", setting["default"], allowed_values,
             "yes" if setting["tunable"] else "no", setting["description"]]
    return "| " + " | ".join(cell.replace("|", "\\|") for cell in cells) + " |\n"


def render_manual():
    text = MANUAL_PATH.read_text().partition(f"\n## {SECTIONS[0][0]}\n")[0]
    settings = json.loads(run_picket("settings", "describe", "--json").stdout)["settings"]
    rows = {setting["key"]: format_row(setting) for setting in settings
            if setting["key"] not in EXPERIMENT_KEYS}
    for heading, introduction, keys in SECTIONS:
        text += f"\n## {heading}\n\n{introduction}\n\n{TABLE_HEADER}"
        text += "".join(rows.pop(key) for key in keys or list(rows))
    return text


if __name__ == "__main__":
    MANUAL_PATH.write_text(render_manual())
