"""Nothing that a signature leaves out widens a request. docs/s3-signatures.md has the rules."""

import base64
import email.utils
import fnmatch
import hashlib
import hmac
import re
import time
import urllib.parse

import pytest

from harness import REPOSITORY
from known_issues import check_promise, mark_known_issue
from s3_harness import (MIB, create_key, format_header, make_public_policy, send_form,
                        send_unsigned_request)

BODY = b"preview|paid content"
SIGNATURES = ["v4 url", "v4 header", "v2 url", "v2 header"]
REPLICA_ETAG = {"x-picket-replication": "0", "x-picket-etag": base64.b64encode(b"chosen").decode()}
# The arguments of lookups that are no constant, with the names that they stand for.
COMPUTED_NAMES = {
    "kind.header": "x-amz-checksum-crc32", "route.subresource": "tagging",
    '"response-" + std::string(name': "response-expires",
    "claim.is_v4 ? \"x-amz-signature\" : \"signature\"": "x-amz-signature"}
# The files that look up a variable `name`, or iterate over all fields, and their counts of those.
INDIRECT_READ_COUNTS = {
    "auth/authorization.cc": 1, "auth/signature.cc": 6, "auth/unsigned_headers.cc": 1,
    "operations/bucket_operations.cc": 1, "operations/feature_check.cc": 2,
    "operations/object_attributes.cc": 4, "operations/operations.cc": 1,
    "operations/router.cc": 1, "operations/write_operations.cc": 1, "protocol/request.cc": 2}


def read_decisions(section):
    """Returns the second column of the section's table, by each name in the first."""
    text = (REPOSITORY / "docs/s3-signatures.md").read_text().split(f"## {section}\n")[1]
    rows = [line.split("|") for line in text.split("\n## ")[0].splitlines() if line[:3] == "| `"]
    return {name: row[2].strip() for row in rows for name in re.findall("`(.+?)`", row[1])}


def sign_v2(gateway, text):
    digest = hmac.digest(gateway.secret_key.encode(), text.encode(), "sha1")
    return base64.b64encode(digest).decode()


def send_with_signature(gateway, signature, method, target, signed=None, unsigned=None, body=b"",
                        sent_target=None):
    """Signs `target` and, in version 4, the headers `signed`."""
    headers, parameters = {"host": gateway.host, **(signed or {})}, {}
    path, _, query = target.partition("?")
    if signature == "v4 header":
        headers = gateway.create_signer().sign_headers(method, target, headers)
    elif signature == "v4 url":
        signer, names = gateway.create_signer(), ";".join(sorted(headers))
        parameters = {"X-Amz-Algorithm": "AWS4-HMAC-SHA256",
                      "X-Amz-Credential": f"{gateway.access_key}/{signer.scope}",
                      "X-Amz-Date": signer.time, "X-Amz-Expires": 600, "X-Amz-SignedHeaders": names}
        request = "\n".join([
            method, path, "&".join(filter(None, [urllib.parse.urlencode(parameters), query])),
            *(f"{name}:{headers[name]}" for name in sorted(headers)), "", names,
            "UNSIGNED-PAYLOAD"])
        parameters["X-Amz-Signature"] = signer.sign_lines(
            "AWS4-HMAC-SHA256", hashlib.sha256(request.encode()).hexdigest())
    else:
        date = int(time.time()) + 600 if signature == "v2 url" else email.utils.formatdate(
            usegmt=True)
        value = sign_v2(gateway, f"{method}\n\n\n{date}\n{urllib.parse.unquote(target)}")
        if signature == "v2 url":
            parameters = {"AWSAccessKeyId": gateway.access_key, "Expires": date, "Signature": value}
        else:
            headers |= {"date": date, "authorization": f"AWS {gateway.access_key}:{value}"}
    target = sent_target or target
    if parameters:
        target += ("&" if query else "?") + urllib.parse.urlencode(parameters)
    headers = {"content-length": len(body), **headers, **(unsigned or {})}
    return gateway.send_bytes(format_header(method, target, headers) + body, method)


@pytest.fixture
def path(gateway, bucket):
    assert gateway.send_request("PUT", f"/{bucket}/key", BODY).status == 200
    return f"/{bucket}/key"


def test_every_field_that_the_gateway_reads_has_a_decision():
    directory = REPOSITORY / "src/gateway"
    # The other files read form fields, which a policy covers, or talk to other servers.
    sources = {str(file.relative_to(directory)): " ".join(file.read_text().split())
               for file in directory.rglob("*.[ch]*")
               if not re.match("feed/|replication/|.*/(form_|request_signer)",
                               str(file.relative_to(directory)))}
    constants = dict(re.findall(r'\b(k\w+) = "([^"]*)"', " ".join(sources.values())))
    names, indirect_read_counts = {"headers": set(), "query": set()}, {}
    for file, text in sources.items():
        count = len(re.findall(r"for \([^;:]*: [\w.]*(?:headers|query|fields)\)", text))
        for kind, argument in re.findall(
                r"\b(headers|query|fields) ?\.(?:contains|get_value|find_value|find_number)"
                r"\( ?([^)]*)", text):
            if argument == "name":
                count += 1
                continue
            name = argument[1:-1] if re.fullmatch('"[^"]*"', argument) else (
                constants | COMPUTED_NAMES)[argument]
            names["query" if kind == "query" else "headers"].add(name)
        if count:
            indirect_read_counts[file] = count
    for route in re.findall(r'\{"\w+", "[A-Z]+", k\w+, "([\w-]*)", [^"}]*(?:"([^"]*)")?',
                            sources["operations/router.cc"]):
        names["query"].update(" ".join(route).split())
    assert {"range", "x-picket-etag"} < names["headers"] and {"cors", "x-id"} & names["query"]
    for kind, section in [("headers", "Headers"), ("query", "Parameters")]:
        patterns = read_decisions(section)
        assert [name for name in names[kind]
                if not any(fnmatch.fnmatchcase(name, pattern) for pattern in patterns)] == []
    assert indirect_read_counts == INDIRECT_READ_COUNTS, "decide on the new fields, then the count"


@pytest.mark.parametrize("signature", SIGNATURES)
def test_unsigned_header_is_treated_as_documented(gateway, path, signature):
    values = {"range": "bytes=0-6", "content-length": "0", "x-picket-sha256": "1",
              "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER"}
    assert send_with_signature(gateway, signature, "GET", path).body == BODY
    for pattern, decision in read_decisions("Headers").items():
        name = pattern.replace("*", "other")
        overridden = re.findall("`(.+)`", decision)
        if not decision.startswith("Refused") or (overridden and signature.startswith("v2")):
            continue
        signed = {other: values.get(other, "x") for other in overridden}
        unsigned = {name: values.get(name, '"other"')}
        assert send_with_signature(gateway, signature, "GET", path, signed).status < 300, name
        assert send_with_signature(gateway, signature, "GET", path, signed, unsigned).status == 403
        if signature.startswith("v4") and name != "x-amz-content-sha256":
            assert send_with_signature(gateway, signature, "GET", path,
                                       signed | unsigned).status != 403, name


@pytest.mark.parametrize("signature", SIGNATURES)
def test_unsigned_headers_neither_choose_an_etag_nor_reveal_a_digest(gateway, path, signature):
    assert send_with_signature(gateway, signature, "PUT", path, unsigned=REPLICA_ETAG,
                               body=b"other").code == "AccessDenied"
    response = send_with_signature(gateway, signature, "HEAD", path, unsigned={
        "x-picket-replication": "0", "x-picket-sha256": "1", "range": "bytes=0-0"})
    assert (response.status, response.headers["x-picket-sha256"]) == (403, None)
    assert gateway.send_request("GET", path).body == BODY


def test_form_and_anonymous_read_get_no_extension(s3, gateway, bucket, path):
    s3.put_bucket_policy(Bucket=bucket, Policy=make_public_policy(f"{bucket}/*"))
    form = s3.generate_presigned_post(bucket, "key")
    assert send_form(form, BODY, headers=REPLICA_ETAG).code == "AccessDenied"
    response = send_form(form, BODY, headers={"x-picket-etag": REPLICA_ETAG["x-picket-etag"]})
    assert response.headers["etag"] == f'"{hashlib.md5(BODY).hexdigest()}"'
    headers = {"x-picket-sha256": "1", "x-picket-metadata-mode": "native", "range": "bytes=0-0"}
    response = send_unsigned_request("HEAD", gateway.endpoint + path, headers=headers)
    assert response.status == 206 and not any("picket" in name for name in response.headers)
    assert send_unsigned_request("HEAD", gateway.endpoint + path,
                                 headers={**headers, "x-picket-replication": "0"}).status == 403


def test_only_a_key_that_controls_the_bucket_chooses_an_etag(s3_cluster, bucket, path):
    for options in (["--put"], ["--write"], ["--read", "--put", "--delete"]):
        key = create_key(s3_cluster, *(f"{option}={bucket}" for option in options))
        assert key.send_request("PUT", path, b"other", REPLICA_ETAG).code == "AccessDenied"
        assert key.send_request("POST", f"/{bucket}/picket-replication-check?uploads",
                                headers={"x-picket-replication": "0"}).code == "AccessDenied"
    key = create_key(s3_cluster, "--read", bucket, "--write", bucket)
    assert key.send_request("PUT", path, b"other", REPLICA_ETAG).headers["etag"] == '"chosen"'


@pytest.mark.parametrize("signature", ["v4 url", "v2 url"])
@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_url_for_a_write_compares_no_unsigned_etag(gateway, path, signature, method):
    condition = {"if-match": '"guess"'}
    assert send_with_signature(gateway, signature, method, path, unsigned=condition).status == 403
    assert send_with_signature(gateway, "v4 url", method, path, signed=condition).status == 412
    assert send_with_signature(gateway, signature, "PUT", path,
                               unsigned={"if-none-match": "*"}).status == 412


@pytest.mark.parametrize("signature", SIGNATURES)
def test_request_for_one_part_reads_no_other(s3, gateway, bucket, signature):
    upload = {"Bucket": bucket, "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [
        {"PartNumber": number,
         "ETag": s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"]}
        for number, body in enumerate([bytes(5 * MIB), b"last"], 1)]})
    for byte_range in ("x", "bytes=0-"):
        response = send_with_signature(gateway, signature, "GET", f"/{bucket}/key?partNumber=2",
                                       unsigned={"range": byte_range, "if-range": '"other"'})
        assert response.status == 400 or response.body[:100] == b"last"


@pytest.mark.parametrize("signature", ["v2 url", "v2 header"])
def test_version_2_signature_for_one_version_reads_no_other(s3_cluster, gateway, bucket, signature):
    s3_cluster.run("bucket", "versioning", bucket, "enable")
    path = f"/{bucket}/key"
    version_id = gateway.send_request("PUT", path, b"shared").headers["x-amz-version-id"]
    assert gateway.send_request("PUT", path, b"private").status == 200
    target = f"{path}?response-content-disposition=R%26D.jpg&versionId={version_id}"
    assert send_with_signature(gateway, signature, "GET", target).body == b"shared"
    for merged_target in (target.replace("&versionId=", "%26versionId%3D"),
                          target.replace("=R%26D.jpg&", "%3DR%26D.jpg%26")):
        assert send_with_signature(gateway, signature, "GET", target,
                                   sent_target=merged_target).code == "InvalidRequest"


@mark_known_issue("version 2 signs the same text for both URLs")
def test_version_2_signature_for_a_file_name_reads_no_version(s3_cluster, gateway, bucket):
    s3_cluster.run("bucket", "versioning", bucket, "enable")
    path = f"/{bucket}/key"
    version_id = gateway.send_request("PUT", path, b"private").headers["x-amz-version-id"]
    assert gateway.send_request("PUT", path, b"shared").status == 200
    target = f"{path}?response-content-disposition=name%26versionId%3D{version_id}"
    response = send_with_signature(gateway, "v2 url", "GET", target,
                                   sent_target=urllib.parse.unquote(target))
    check_promise(response.body != b"private", "the URL has read a version that it does not name")
