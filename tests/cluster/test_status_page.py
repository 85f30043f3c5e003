"""The status page during faults, in Chromium with a phone's screen."""

import json
import os
import re
import signal
import subprocess

import pytest

from harness import TIMEOUT_S, wait_until
from test_monitoring import fetch_page

pytestmark = pytest.mark.fault

HAS_READS = r"Rate: reads\s[1-9]\d*/s"


class Browser:
    """A headless Chromium with one page, controlled over its DevTools pipe."""

    def __init__(self, url, profile_directory):
        options = ["headless", "disable-gpu", "no-first-run", "no-proxy-server",
                   "disable-background-networking", "disable-component-update",
                   "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "remote-debugging-pipe",
                   f"user-data-dir={profile_directory}", *(["no-sandbox"] * (os.geteuid() == 0))]
        self.process = subprocess.Popen(
            ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null', "chromium",
             *(f"--{option}" for option in options)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True,
            env=os.environ | {f"DBUS_{bus}_BUS_ADDRESS": "disabled:"
                              for bus in ("SESSION", "SYSTEM")})
        self.session = {}
        target = self.call_method("Target.createTarget", url=url)
        self.session = self.call_method("Target.attachToTarget", flatten=True, **target)

    def call_method(self, method, **parameters):
        request = {"id": 1, "method": method, "params": parameters, **self.session}
        self.process.stdin.write(json.dumps(request).encode() + b"\0")
        self.process.stdin.flush()
        while True:
            message = bytearray()
            while (byte := self.process.stdout.read(1)) != b"\0":
                assert byte, "Chromium has exited"
                message += byte
            if "id" in (reply := json.loads(message)):
                return reply["result"]

    def evaluate(self, expression):
        result = self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)
        return result["result"].get("value")

    def wait_for_text(self, pattern):
        return wait_until(
            lambda: re.search(pattern, self.evaluate("document.body?.innerText") or ""),
            f"the page shows {pattern}")

    def get_position(self, element, edge="top"):
        return self.evaluate(f"{element}.getBoundingClientRect().{edge}")

    def close(self):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.communicate(timeout=TIMEOUT_S)


@pytest.fixture
def open_page(tmp_path_factory):
    browsers = []

    def open_monitor_page(cluster, monitor_id=0):
        address = cluster.get_process("monitor", monitor_id)["status_address"]
        browsers.append(Browser(f"http://{address}/", tmp_path_factory.mktemp("profile")))
        browsers[-1].call_method("Emulation.setDeviceMetricsOverride", width=390, height=700,
                                 deviceScaleFactor=1, mobile=True)
        browsers[-1].wait_for_text("Picket")
        return browsers[-1]

    yield open_monitor_page
    for browser in browsers:
        browser.close()


def test_page_turns_gray_without_its_monitor_and_recovers(cluster, open_page):
    addresses = [cluster.get_process("monitor", index)["status_address"] for index in range(3)]
    cluster.start_load()
    browser = open_page(cluster)
    browser.wait_for_text(HAS_READS)
    assert browser.evaluate("document.documentElement.scrollWidth") == 390

    cluster.inject_fault("pause", "monitor:0")
    browser.wait_for_text("this monitor does not answer")
    assert browser.evaluate("getComputedStyle(document.querySelector('main')).filter") != "none"
    assert browser.evaluate("[...document.links].map(link => link.host)") == addresses[1:]

    for index in (1, 2):
        cluster.inject_fault("kill", f"monitor:{index}")
    cluster.inject_fault("resume", "monitor:0")
    browser.wait_for_text(r"(?s)Picket error.*knows no leader.*\n1\tunknown")
    assert browser.evaluate("document.body.className") == ""


@pytest.mark.parametrize("element", ["monitors", "document.querySelector('figure')"])
def test_refresh_keeps_the_position_and_the_selection(cluster, open_page, element):
    browser = open_page(cluster)
    browser.wait_for_text("Picket ok")
    browser.evaluate(f"nodes.scrollTo(200, 0); {element}.scrollIntoView({{block: 'center'}});"
                     "getSelection().selectAllChildren(nodes.querySelectorAll('tr')[2].cells[4])")
    top = browser.get_position(element)
    cluster.inject_fault("kill", "node:0")
    browser.wait_for_text(r"Reason\n0\ndown\n0\nnode-0\n\w+")
    assert browser.evaluate("nodes.scrollLeft") == 200
    assert abs(browser.get_position(element) - top) <= 1
    assert browser.evaluate("String(getSelection())") == cluster.get_process("node", 1)["address"]


def test_unhealthy_table_fits_the_screen_and_keeps_its_position(start_cluster, open_page):
    cluster = start_cluster(nodes=12, gateways=0)
    browser = open_page(cluster)
    for node in (5, 8, 11):
        cluster.inject_fault("kill", f"node:{node}")
        browser.wait_for_text(rf"\sdown\s2\snode-{node}\s\w")
    assert browser.evaluate("unhealthy.scrollWidth - unhealthy.clientWidth") == 0
    browser.call_method("Emulation.setDeviceMetricsOverride", width=390, height=200,
                        deviceScaleFactor=1, mobile=True)
    top = browser.evaluate("""
        row = [...unhealthy.querySelectorAll("tr")].find(row => row.cells[0].textContent === "8");
        row.scrollIntoView({block: "center"});
        row.getBoundingClientRect().top""")
    cluster.inject_fault("kill", "node:2")
    browser.wait_for_text(r"\sdown\s2\snode-2\s")
    # A row is over 50 pixels high, and each refresh may round the position.
    assert abs(browser.get_position("row") - top) <= 10
    cluster.inject_fault("restart", "node:5")
    wait_until(lambda: browser.evaluate("!unhealthy.textContent.includes('down2node-5')"),
               "node 5 is no longer shown as down")
    assert abs(browser.get_position("row") - top) <= 10


def test_monitor_that_restarts_while_cut_off_links_to_the_others(cluster, open_page):
    addresses = [cluster.get_process("monitor", index)["status_address"] for index in range(3)]
    cluster.inject_fault("partition", "monitor:0", peers="servers")
    cluster.inject_fault("restart", "monitor:0")
    wait_until(lambda: "View from" in fetch_page(addresses[0], "/")[1], "the page has a link")
    browser = open_page(cluster)
    browser.wait_for_text("knows no leader")
    assert browser.evaluate("[...document.links].map(link => link.host)") == addresses[1:]


def test_node_table_keeps_its_headings_and_node_numbers_in_view(start_cluster, open_page):
    browser = open_page(start_cluster(nodes=12, gateways=0))
    browser.call_method("Emulation.setDeviceMetricsOverride", width=390, height=300,
                        deviceScaleFactor=1, mobile=True)
    browser.evaluate("scrollTo(0, 1e6); nodes.scrollTo(1e6, 1e6)")
    assert browser.evaluate("Math.min(nodes.scrollLeft, nodes.scrollTop)") > 0

    def get_visible_text(selector):
        return browser.evaluate(f"""{{
            const box = nodes.querySelector("{selector}").getBoundingClientRect();
            document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2)?.textContent
        }}""")

    assert get_visible_text("th:last-child") == "Missing bodies"
    assert get_visible_text("tr:last-child td") == "11"


def test_node_table_keeps_its_columns_while_the_figures_change(start_cluster, open_page):
    browser = open_page(start_cluster(gateways=0))
    widths = [browser.evaluate(f"""{{
        const cells = nodes.querySelector("tr:last-child").cells;
        cells[7].textContent = cells[8].textContent = "{latency}";
        cells[9].textContent = cells[10].textContent = "{size}";
        nodes.scrollWidth
    }}""") for latency, size in [("0.12 / 1.34 ms", "1 B"), ("12.34 / 456.78 ms", "999.9 MiB")]]
    assert widths[0] == widths[1]


def test_failed_disk_differs_from_a_crash(cluster, open_page):
    cluster.start_load()
    browser = open_page(cluster)
    cluster.inject_fault("fail_disk", "node:0")
    cluster.inject_fault("kill", "node:3")
    browser.wait_for_text(r"\n0\ndown\n0\nnode-0\n.*the store cannot .*Input/output error")
    browser.wait_for_text(r"\n3\ndown\n0\nnode-3\n.*refuses connections")


def test_demoted_node_has_the_reason_of_its_event(cluster, open_page):
    cluster.start_load()
    browser = open_page(cluster)
    cluster.inject_fault("slow_link", "node:0", delay_ms=60)
    reason = browser.wait_for_text(r"Reason\n(?:.*\n)*?0\nslow\n0\nnode-0\n(\w.*)")[1]
    assert f"node 0 is slow: {reason}" in cluster.run("events").stdout.decode()


def test_refused_requests_are_not_plotted_as_served(start_cluster, open_page):
    cluster = start_cluster(nodes=3, gateways=0)
    cluster.start_load()
    browser = open_page(cluster)
    browser.wait_for_text(HAS_READS)
    for node in (0, 1):
        cluster.inject_fault("kill", f"node:{node}")
    browser.wait_for_text(r"Rate: reads\s0/s writes\s0/s")


def test_monitor_that_is_cut_off_shows_an_unknown_rate(cluster, open_page):
    cluster.start_load()
    browser = open_page(cluster)
    browser.wait_for_text(HAS_READS)
    cluster.inject_fault("partition", "monitor:0", peers="servers")
    browser.wait_for_text(r"Rate: reads\sunknown")
    cluster.inject_fault("heal", "monitor:0")
    browser.wait_for_text(HAS_READS)
    assert browser.evaluate("document.querySelector('path').getAttribute('d')").count("M") >= 2


def test_recovery_percentage_survives_a_change_of_leader(start_cluster, open_page):
    cluster = start_cluster(nodes=3, gateways=0, groups=8,
                            settings={"recovery_mode": "fixed", "recovery_rate_bytes": 1 << 20})
    cluster.run("bench", "--phase", "preload", "--objects", 800, "--size", 64 << 10)
    cluster.inject_fault("wipe_disk", "node:2")
    cluster.inject_fault("restart", "node:2")
    status = cluster.wait_for_status(
        lambda status: status["recovery"]["done_fraction"] > 0.2, "the recovery has progressed")
    assert status["recovery"]["total_body_count"] == pytest.approx(800, rel=0.25)
    leader = status["monitor_leader"]
    browser = open_page(cluster, (leader + 1) % 3)
    percentage = int(browser.wait_for_text(r"Done\n([2-9]\d)%")[1])
    cluster.inject_fault("restart", f"monitor:{leader}")
    browser.wait_for_text(rf"\n(?!{leader})\d\tleader")
    # The size of a group that is not yet being copied is an estimate.
    assert int(browser.wait_for_text(r"Done\n(\d+)%")[1]) >= percentage - 10
