"""A gateway that runs from the output of `picket deploy`, before the rest of its cluster."""

import json
import ssl
import subprocess

from harness import EXIT_USAGE, PICKET, TIMEOUT_S, find_free_ports, run_picket
from s3_harness import Gateway, read_response, send_unsigned_request


def test_gateway_serves_https_and_is_not_ready_without_monitors(tmp_path):
    port = find_free_ports(201)
    inventory = f"base_port = {port}\ngateway_port = {port + 200}\n"
    for rack, roles in enumerate([["monitor", "node", "gateway"], ["node"], ["node"]]):
        address = f"127.0.2.{rack + 1}"
        inventory += (f"[[hosts]]\nnames = 'host{rack}'\nrack = {rack}\nroles = {roles}\n"
                      f"address = '{address}'\nlisten_host = '{address}'\n")
    (tmp_path / "inventory.toml").write_text(inventory)
    result = run_picket("deploy", tmp_path / "inventory.toml", "--output", tmp_path / "output",
                        "--json")
    server = next(entry for entry in json.loads(result.stdout)["servers"]
                  if entry["role"] == "gateway")
    host = tmp_path / "output/hosts/host0"
    command = ["gateway", "--config", host / "gateway.toml", "--set=gateway_tls=on",
               "--set=client_request_timeout_ms=500", "--set=gateway_idle_timeout_ms=200"]
    refusal = run_picket(*command, "--set=tls_certificate_file=", expected_code=EXIT_USAGE)
    assert "gateway_tls_certificate_file" in refusal.stderr

    with subprocess.Popen([PICKET, *command], stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("listening on" in line for line in process.stderr)
            readiness = send_unsigned_request("GET", f"http://{server['status_address']}/readyz")
            assert readiness.status == 503
            gateway = Gateway(f"https://{server['address']}", "key", "secret")
            context = ssl.create_default_context(cafile=host / "ca.pem")
            context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
            with context.wrap_socket(gateway.connect(), server_hostname="host0",
                                     suppress_ragged_eofs=False) as connection:
                connection.sendall(gateway.sign_header("GET", "/"))
                assert read_response(connection).code == "ServiceUnavailable"
                assert connection.recv(1) == b""  # The idle connection ends with close_notify.
            process.terminate()
            assert process.wait(TIMEOUT_S) == 0
        finally:
            process.kill()
