"""`picket destination`, and what a gateway may call. Every server is the test's own."""

import json
import re
import subprocess

from harness import EXIT_CONDITION_FAILED, EXIT_NOT_FOUND, EXIT_USAGE, run_picket, wait_until
from s3_harness import create_certificate, start_small_cluster
from webhook_harness import (ACCEPTANCE, SECRET, SETTINGS, add_destination, format_response,
                             format_rule, put_objects, put_rules, subscribe_bucket, wait_for_error)


def list_destinations(cluster):
    return cluster.run_json("destination", "list")["destinations"]


def test_commands_validate_and_protect_destinations(start_cluster, receiver, tmp_path):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    (tmp_path / "text").write_text("no certificate")
    for arguments, text in (
            (("a:b", receiver.url), "letters, digits"),
            (("name", "ftp://127.0.0.1/"), "http[s]://"),
            (("name", "http://user:passw0rd@127.0.0.1/"), "user name"),
            (("name", receiver.url, "--bucket", "A"), "bucket name"),
            (("name", receiver.url, "--region", "a/b"), "region"),
            (("name", "https://127.0.0.1/", "--ca-file", tmp_path / "text"), "PEM certificates")):
        error = add_destination(cluster, *arguments, expected_code=EXIT_USAGE).stderr
        assert text in error and "passw0rd" not in error
    assert list_destinations(cluster) == []

    subscribe_bucket(cluster, gateway, "photos", receiver.url)
    for result in (cluster.run("destination", "remove", "photos", expected_code=None),
                   add_destination(cluster, "photos", receiver.url, bucket="other",
                                   expected_code=None)):
        assert result.returncode == EXIT_CONDITION_FAILED and "bucket photos uses" in result.stderr
    (destination,) = list_destinations(cluster)
    assert (destination["url"], destination["buckets"]) == (receiver.url, ["photos"])
    assert put_rules(gateway, "photos").status == 200
    cluster.run("destination", "remove", "photos")
    cluster.run("destination", "remove", "photos", expected_code=EXIT_NOT_FOUND)
    assert put_rules(gateway, "photos", format_rule("photos")).code == "InvalidArgument"


def test_a_new_webhook_prints_only_its_secret(start_cluster, receiver):
    cluster, _ = start_small_cluster(start_cluster, **SETTINGS)
    result = cluster.run("destination", "add", "hook", receiver.url, "--bucket", "*")
    assert re.fullmatch(rb"WEBHOOK_SECRET=whsec_\S+\n", result.stdout)
    assert "added destination" in result.stderr


def test_rotation_and_a_new_url_lose_no_event_and_show_no_secret(start_cluster, start_receiver):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    first, second = start_receiver(), start_receiver()
    new_secret = "whsec_bmV3IHNlY3JldCBvZiB0aGUgdGVzdA=="
    first.make_response = second.make_response = lambda event: (
        ACCEPTANCE if event.is_signed_with(new_secret) else format_response(401))
    subscribe_bucket(cluster, gateway, "photos", first.url)
    put_objects(gateway, "photos", "before")
    outputs = [json.dumps(wait_for_error(cluster, "photos", "status 401")).encode()]
    outputs.append(add_destination(cluster, "photos", first.url, secret=new_secret).stdout)
    first.wait_for_keys("before")

    first.stop()
    put_objects(gateway, "photos", "after")
    outputs.append(cluster.run("destination", "add", "photos", second.url, "--bucket", "*").stdout)
    second.wait_for_keys("after")

    outputs += [cluster.run(command).stdout for command in ("status", "events")]
    outputs += [path.read_bytes() for path in cluster.directory.glob("logs/*")]
    assert not any(b"t0ken" in output for output in outputs)
    outputs += [cluster.run("destination", "list", *option).stdout for option in ([], ["--json"])]
    # Every map is on the nodes' disks.
    for node_id in range(3):
        result = subprocess.run(["grep", "-rlF", "-e", SECRET, "-e", new_secret,
                                 cluster.get_process("node", node_id)["data_dir"]])
        assert result.returncode != 0
    assert not any(secret.encode() in output
                   for output in outputs for secret in (SECRET, new_secret))


def test_gateway_calls_nothing_by_default(start_cluster, receiver):
    cluster, gateway = start_small_cluster(start_cluster)
    subscribe_bucket(cluster, gateway, "photos", receiver.url)
    put_objects(gateway, "photos", "a")
    wait_for_error(cluster, "photos", "outside gateway_outbound_networks")
    assert receiver.connections == []
    cluster.stop()
    cluster.start(settings=SETTINGS)
    receiver.wait_for_keys("a")


def test_gateway_stays_inside_its_networks(start_cluster, start_receiver, monkeypatch):
    permitted, forbidden, proxy = (start_receiver(host) for host in
                                   ("127.0.0.2", "127.0.0.1", "127.0.0.2"))
    with monkeypatch.context() as patch:
        for name in ("http_proxy", "HTTP_PROXY", "all_proxy", "ALL_PROXY"):
            patch.setenv(name, "http://{}:{}".format(*proxy.address))
        cluster, gateway = start_small_cluster(
            start_cluster, gateway_outbound_networks="127.0.0.2/32,0.0.0.0/8,::ffff:0:0:0/96")
    # Each of these is a spelling of the forbidden receiver's address.
    for index, host in enumerate(("127.0.0.1", "localhost", "[::ffff:127.0.0.1]", "2130706433",
                                  "0.0.0.0")):
        subscribe_bucket(cluster, gateway, f"bucket-{index}",
                         forbidden.url.replace("127.0.0.1", host))
        put_objects(gateway, f"bucket-{index}", "a")
    for index in range(5):
        wait_for_error(cluster, f"bucket-{index}", "outside gateway_outbound_networks")

    permitted.make_response = lambda event: format_response(307, f"Location: {proxy.url}")
    subscribe_bucket(cluster, gateway, "photos", permitted.url)
    put_objects(gateway, "photos", "a")
    wait_for_error(cluster, "photos", "redirects are not followed")
    permitted.accept_events()
    permitted.wait_for_keys("a")
    assert forbidden.connections == proxy.connections == []


def test_https_verifies_the_issuer_and_the_name(start_cluster, start_receiver, tmp_path):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    certificate, key, other = tmp_path / "cert.pem", tmp_path / "key.pem", tmp_path / "other.pem"
    create_certificate(other, key)
    create_certificate(certificate, key)
    receiver = start_receiver(certificate=certificate, key=key)
    for bucket, url, options, text in (
            ("system", receiver.url, (), "self-signed"),
            ("issuer", receiver.url, ("--ca-file", other), "is not trusted"),
            ("name", receiver.url.replace("127.0.0.1", "localhost"), ("--ca-file", certificate),
             "hostname mismatch")):
        subscribe_bucket(cluster, gateway, bucket, url, *options)
        put_objects(gateway, bucket, bucket)
        wait_for_error(cluster, bucket, text)
    assert receiver.attempts == []

    bundle = tmp_path / "bundle.pem"
    bundle.write_bytes(key.read_bytes() + certificate.read_bytes())
    for bucket in ("system", "issuer", "name"):
        add_destination(cluster, bucket, receiver.url, "--ca-file", bundle)
    receiver.wait_for_keys("system", "issuer", "name")
    assert "PRIVATE KEY" not in json.dumps(list_destinations(cluster))


def test_ca_file_may_have_only_an_intermediate_certificate(start_cluster, start_receiver, tmp_path):
    def issue_certificate(name, *options):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes",
                        "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem",
                        *options], cwd=tmp_path, check=True, capture_output=True)

    issue_certificate("root")
    for name in ("issuer", "sibling"):
        issue_certificate(name, "-CA", "root.pem", "-CAkey", "root.key")
    issue_certificate("server", "-CA", "issuer.pem", "-CAkey", "issuer.key",
                      "-addext", "subjectAltName=IP:127.0.0.1")
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    receiver = start_receiver(certificate=tmp_path / "server.pem", key=tmp_path / "server.key")
    for name in ("issuer", "sibling"):
        subscribe_bucket(cluster, gateway, name, receiver.url,
                         "--ca-file", tmp_path / f"{name}.pem")
        put_objects(gateway, name, name)
    wait_for_error(cluster, "sibling", "is not trusted")
    receiver.wait_for_keys("issuer")


def test_unusual_responses(start_cluster, receiver):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    success = b"HTTP/1.1 200 OK\r\n"
    accepted = {
        "interim": b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n",
        "until-close": b"HTTP/1.0 200 OK\r\n\r\nthanks",
        "chunked": success + b"Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n",
        "endless": success + b"Content-Length: 999999999999999\r\n\r\n" + bytes(100_000)}
    refused = {
        "closed": b"", "not-http": b"200 OK\r\n\r\n",
        "long-header": success + b"X: " + b"x" * 70_000 + b"\r\n\r\n",
        "many-headers": success + b"".join(b"X%d: x\r\n" % index for index in range(400))
        + b"Content-Length: 0\r\n\r\n"}
    receiver.make_response = lambda event: (accepted | refused)[event.key]
    subscribe_bucket(cluster, gateway, "photos", receiver.url)
    put_objects(gateway, "photos", *accepted, *refused)
    wait_until(lambda: all([event.key for event in receiver.attempts].count(key) >= 3
                           for key in refused), "the refused events are repeated")
    receiver.accept_events()
    receiver.wait_for_keys(*refused)
    assert not accepted.keys() & {event.key for event in receiver.events}


def rebuild_monitors(cluster, *options):
    cluster.inject_fault("wipe_disk", "monitor:0")
    run_picket("monitor", "bootstrap", "--config", cluster.get_process("monitor", 0)["config"])
    cluster.inject_fault("restart", "monitor:0")
    wait_until(lambda: cluster.run("monitor", "rebuild", *options, expected_code=None).returncode
               == 0, "the rebuild is accepted")


def test_rebuild_suspends_destinations_that_may_be_outdated(start_cluster, start_receiver,
                                                            tmp_path):
    cluster, gateway = start_small_cluster(start_cluster, **SETTINGS)
    retired, current = start_receiver(), start_receiver()
    backup = tmp_path / "backup"
    subscribe_bucket(cluster, gateway, "photos", retired.url)
    cluster.run("monitor", "backup", backup)
    rebuild_monitors(cluster, "--backup", backup)
    cluster.put("photos/same-backup", b"")
    retired.wait_for_keys("same-backup")

    add_destination(cluster, "photos", current.url)
    for key, options, text in (("old-backup", ("--backup", backup), "suspended"),
                               ("no-backup", (), "no destination")):
        rebuild_monitors(cluster, *options)
        cluster.wait_for_status(
            lambda status: any(re.match(f"events cannot be delivered: .*{text}", problem)
                               for problem in status["problems"]), "the problem is shown")
        cluster.inject_fault("kill", "gateway:0")
        cluster.inject_fault("restart", "gateway:0")
        cluster.put(f"photos/{key}", b"")
        wait_for_error(cluster, "photos", text)
        add_destination(cluster, "photos", current.url)
        current.wait_for_keys(key)
    assert {event.key for event in retired.attempts} == {"same-backup"}
