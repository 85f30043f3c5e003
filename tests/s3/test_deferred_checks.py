"""A read runs while its key or policy is verified, and shows nothing if that was withdrawn."""

import contextlib

import pytest

from harness import wait_until
from s3_harness import (Gateway, create_key, format_header, make_public_policy, read_metrics,
                        read_response, start_small_cluster)


@pytest.mark.parametrize("is_signed", [True, False])
def test_read_shows_nothing_after_a_withdrawal_that_its_gateway_missed(start_cluster, is_signed):
    cluster = start_cluster(nodes=3, monitors=1, gateways=2)
    owner = Gateway.from_cluster(cluster, 1)
    reader = create_key(cluster, "--read", "bucket", "--write", "bucket")
    for path, body in (("", b""), ("/key", b"secret"),
                       ("?policy", make_public_policy("bucket/key").encode())):
        assert owner.send_request("PUT", f"/bucket{path}", body).status in (200, 204)
    reads = [("GET", "/bucket/key", {}, 200), ("HEAD", "/bucket/key", {}, 200),
             ("GET", "/bucket/key", {"range": "bytes=9-"}, 416),
             ("GET", "/bucket/key", {"if-none-match": "*"}, 304)]
    if is_signed:
        reads += [("GET", "/bucket/absent", {}, 404), ("GET", "/bucket", {}, 200),
                  ("DELETE", "/bucket/absent", {"origin": "https://example.com"}, 204)]
    requests = [reader.sign_header(method, path, headers) if is_signed else
                format_header(method, path, headers) for method, path, headers, _ in reads]
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(reader.connect()) for _ in reads]
        for connection, request, (method, _, _, status) in zip(connections, requests, reads):
            connection.sendall(request)
            assert read_response(connection, method).status == status
        cluster.inject_fault("partition", "gateway:0")
        if is_signed:
            cluster.run("access-key", "revoke", reader.access_key)
        else:
            assert owner.send_request("DELETE", "/bucket?policy").status == 204
        # Only the nodes' replies can tell the gateway of the change.
        cluster.inject_fault("pause", "monitor:0")
        cluster.inject_fault("heal", "gateway:0")
        for connection, request in zip(connections, requests):
            connection.sendall(request)
        cluster.inject_fault("resume", "monitor:0")
        for connection, (method, *_) in zip(connections, reads):
            response = read_response(connection, method)
            assert response.status in (403, 503)
            assert not {"ETag", "Content-Range"} & set(response.headers)
            assert b"ActualObjectSize" not in response.body


def test_write_with_an_origin_needs_one_check(start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, gateway_threads=1)

    def count_replies():
        return sum(read_metrics(cluster.get_process("node", index))
                   .get('picket_node_replies_total{status="ok"}', 0) for index in range(3))

    def count_replies_of_put():
        previous_count = count_replies()
        response = gateway.send_request("PUT", "/bucket/key", b"body",
                                        headers={"origin": "https://example.com"})
        assert response.status == 200
        return count_replies() - previous_count

    # A check probes at least two nodes. A probe that is late is repeated.
    wait_until(lambda: 3 <= count_replies_of_put() <= 4, "a put needs one round of probes")
