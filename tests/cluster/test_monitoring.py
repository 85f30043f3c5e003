"""The metrics, health endpoints, alert rules and dashboard, checked with a real Prometheus."""

import json
import re
import shutil
import subprocess
import urllib.error
import urllib.parse
import urllib.request

import pytest

from harness import REPOSITORY, TIMEOUT_S, find_free_ports, wait_until

PROMETHEUS_FILES = REPOSITORY / "packaging/prometheus"
DASHBOARD = REPOSITORY / "packaging/grafana/picket.json"
DIRECT_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_page(address, path):
    """Returns the status code and the body, or (None, "") if nothing listens."""
    try:
        with DIRECT_OPENER.open(f"http://{address}{path}", timeout=TIMEOUT_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except urllib.error.URLError:
        return None, ""


def get_status_addresses(cluster):
    return [process["status_address"] for process in cluster.read_record()["processes"]]


@pytest.fixture
def cluster(start_cluster):
    """Only a node with a body_dir exports every metric."""
    return start_cluster(body_dirs=True)


@pytest.fixture
def query_prometheus(cluster, tmp_path):
    """Scrapes `cluster` with the packaged alert rules, and calls Prometheus's API."""
    config = tmp_path / "prometheus.yml"
    config.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(PROMETHEUS_FILES / "alerts.yml")],
        "scrape_configs": [{"job_name": "picket",
                            "static_configs": [{"targets": get_status_addresses(cluster)}]}]}))
    address = f"127.0.0.1:{find_free_ports(1)}"
    with subprocess.Popen(["prometheus", f"--config.file={config}", "--log.level=warn",
                           f"--storage.tsdb.path={tmp_path / 'prometheus'}",
                           f"--web.listen-address={address}"]) as process:
        try:
            wait_until(lambda: fetch_page(address, "/-/ready")[0] == 200, "Prometheus is ready")
            yield lambda path: json.loads(fetch_page(address, f"/api/v1/{path}")[1])["data"]
        finally:
            process.kill()


def test_example_configuration_is_valid():
    subprocess.run(["promtool", "check", "config", PROMETHEUS_FILES / "prometheus.yml"], check=True)


def test_every_server_is_ready_and_passes_the_metrics_linter(shared_cluster):
    for address in get_status_addresses(shared_cluster):
        assert fetch_page(address, "/healthz") == (200, "ok\n")
        wait_until(lambda: fetch_page(address, "/readyz")[0] == 200, f"{address} is ready")
        subprocess.run(["promtool", "check", "metrics"], input=fetch_page(address, "/metrics")[1],
                       text=True, check=True)


def test_alert_rules_use_only_exported_metrics(start_cluster):
    cluster = start_cluster(settings={"tls": "on"}, body_dirs=True)
    exported = "".join(fetch_page(address, "/metrics")[1]
                       for address in get_status_addresses(cluster))
    selectors = re.findall(r"picket_\w*[a-z]\b(?:\{.*?\})?",
                           (PROMETHEUS_FILES / "alerts.yml").read_text())
    assert len(selectors) > 10
    assert [selector for selector in selectors if f"\n{selector}" not in exported] == []


def test_error_of_a_body_dir_raises_an_alert(tmp_path):
    scenario = tmp_path / "scenario.yml"
    scenario.write_text(json.dumps({
        "rule_files": [str(PROMETHEUS_FILES / "alerts.yml")],
        "tests": [{
            "interval": "1m",
            "input_series": [{"series": "picket_body_disk_errors_total", "values": "0 0 1"}],
            "promql_expr_test": [{
                "expr": 'count(ALERTS{alertname="PicketDiskErrors"})', "eval_time": "2m",
                "exp_samples": [{"labels": "{}", "value": 1}]}]}]}))
    subprocess.run(["promtool", "test", "rules", scenario], check=True)


def test_data_dir_raises_an_alert_only_if_it_is_almost_full(tmp_path):
    scenario = tmp_path / "scenario.yml"
    scenario.write_text(json.dumps({
        "rule_files": [str(PROMETHEUS_FILES / "alerts.yml")],
        "tests": [{
            "interval": "1m",
            "input_series": [
                {"series": "picket_store_data_dir_capacity_bytes", "values": "100 100"},
                {"series": "picket_store_data_dir_available_bytes", "values": "16 14"}],
            "promql_expr_test": [
                {"expr": 'count(ALERTS{alertname="PicketDataDirAlmostFull"})',
                 "eval_time": eval_time, "exp_samples": samples}
                for eval_time, samples in (("0m", []), ("1m", [{"labels": "{}", "value": 1}]))]}]}))
    subprocess.run(["promtool", "test", "rules", scenario], check=True)


def test_every_alert_is_in_the_manual():
    names = re.findall(r"- alert: (\w+)", (PROMETHEUS_FILES / "alerts.yml").read_text())
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    assert len(names) > 10
    assert [name for name in names if f"`{name}`" not in manual] == []


def test_every_query_of_the_dashboard_returns_a_number(cluster, query_prometheus):
    queries = [target["expr"].replace("$__rate_interval", "5m")
               for panel in json.loads(DASHBOARD.read_text())["panels"]
               for target in panel.get("targets", [])]
    assert len(queries) > 30
    gateway = cluster.read_record()["s3"]["endpoints"][0].removeprefix("http://")
    cluster.start_load(rate=50, objects=20, initial_write_count=1)
    cluster.start_load(rate=5, objects=5, size=100_000, read_fraction=0.5, initial_write_count=0)

    def has_number(query):
        fetch_page(gateway, "/")  # The metrics of an S3 operation exist from its first request on.
        series = query_prometheus(f"query?query={urllib.parse.quote(query)}")["result"]
        return any(sample["value"][1] != "NaN" for sample in series)

    for query in queries:
        wait_until(lambda: has_number(query), f"{query} returns a number")


def test_alerts_follow_failures(cluster, query_prometheus, tmp_path):
    def get_alert_names():
        return {alert["labels"]["alertname"] for alert in query_prometheus("alerts")["alerts"]}

    def list_true_alerts():
        usage = shutil.disk_usage(tmp_path)
        return {"PicketDataDirAlmostFull"} if usage.free < 0.15 * usage.total else set()

    wait_until(lambda: query_prometheus("query?query=picket_cluster_groups")["result"]
               and not get_alert_names() - list_true_alerts(),
               "the healthy cluster is scraped, with no alert")
    cluster.inject_fault("kill", "rack:0")
    expected = {"PicketNodesDown", "PicketNodesFailed", "PicketGroupsDegraded",
                "PicketServerNotReady"}
    wait_until(lambda: expected <= get_alert_names(), f"{expected} are pending")
    survivor = cluster.get_process("monitor", 2)["status_address"]
    wait_until(lambda: ">0 down<" in fetch_page(survivor, "/")[1], "the page shows node 0 down")

    cluster.inject_fault("kill", "monitor:0")
    cluster.inject_fault("kill", "monitor:1")
    wait_until(lambda: "PicketNoMonitorLeader" in get_alert_names(), "the quorum's loss is pending")
    wait_until(lambda: fetch_page(survivor, "/readyz")[0] == 503, "the last monitor is not ready")
