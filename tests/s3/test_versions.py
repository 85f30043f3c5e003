"""Versions and tags of objects, through S3."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import EXIT_UNAVAILABLE, wait_until
from s3_harness import (AWKWARD_KEYS, MIB, create_key, expect_error, make_bytes, make_public_policy,
                        read_access_log, send_form, send_unsigned_request, start_small_cluster)

ABSENT_VERSION_ID = "0" * 15 + "1" + "0" * 7 + "f" * 9
SUSPENSION = b"<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"
TAGGING = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"


def set_versioning(s3, bucket, status="Enabled"):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def put_version(s3, bucket, body, key="key", **options):
    return s3.put_object(Bucket=bucket, Key=key, Body=body, **options).get("VersionId", "null")


def read_body(s3, bucket, key="key", **options):
    return s3.get_object(Bucket=bucket, Key=key, **options)["Body"].read()


def read_tags(s3, bucket, key="key", **options):
    response = s3.get_object_tagging(Bucket=bucket, Key=key, **options)
    return {tag["Key"]: tag["Value"] for tag in response["TagSet"]}


def put_tags(s3, bucket, tags, key="key", **options):
    return s3.put_object_tagging(Bucket=bucket, Key=key, **options, Tagging={
        "TagSet": [{"Key": name, "Value": value} for name, value in tags.items()]})


def list_versions(s3, bucket, **options):
    """Returns (key, version id, is latest) in the listing's order, from pages of one entry."""
    pages = s3.get_paginator("list_object_versions").paginate(Bucket=bucket, MaxKeys=1, **options)
    return [(entry["Key"], entry["VersionId"], entry["IsLatest"]) for page in pages
            for entry in page.get("Versions", []) + page.get("DeleteMarkers", [])]


def upload_parts(s3, bucket, parts, key="key", **options):
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **options)["UploadId"]
    upload["MultipartUpload"] = {"Parts": [
        {"PartNumber": number,
         "ETag": s3.upload_part(**upload, PartNumber=number, Body=part)["ETag"]}
        for number, part in enumerate(parts, 1)]}
    return upload


@pytest.fixture
def versioned(s3, bucket):
    set_versioning(s3, bucket)
    return bucket


@pytest.mark.parametrize("seed", range(2))
def test_random_calls_match_a_reference_stack(s3, other_s3, bucket, seed):
    generator = random.Random(seed)
    stack, status = [], None  # Of (version id, body or None), newest first.
    for step in range(120):
        client, reader = generator.sample([s3, other_s3], 2)
        action = generator.choices(["put", "delete", "remove", "switch"], [6, 3, 5, 1])[0]
        if action == "switch":
            status = "Suspended" if status == "Enabled" else "Enabled"
            set_versioning(client, bucket, status)
            assert reader.get_bucket_versioning(Bucket=bucket)["Status"] == status
        elif action == "remove" and stack:
            version_id, body = stack.pop(generator.randrange(min(len(stack), 3)))
            response = client.delete_object(Bucket=bucket, Key="key", VersionId=version_id)
            assert response.get("DeleteMarker", False) == (body is None)
        elif action != "remove":
            body = f"body {step}".encode() if action == "put" else None
            response = (client.put_object(Bucket=bucket, Key="key", Body=body) if body
                        else client.delete_object(Bucket=bucket, Key="key"))
            version_id = response.get("VersionId", "null")
            assert (version_id != "null") == (status == "Enabled")
            assert response.get("DeleteMarker", False) == bool(status and not body)
            stack = [entry for entry in stack if entry[0] != version_id]
            if body or status:
                stack.insert(0, (version_id, body))
        if stack and stack[0][1]:
            assert read_body(reader, bucket) == stack[0][1]
        else:
            with expect_error("NoSuchKey"):
                read_body(reader, bucket)
        if step % 10 == 9:
            assert list_versions(reader, bucket) == [
                ("key", version_id, index == 0) for index, (version_id, _) in enumerate(stack)]
            for version_id, body in stack:
                assert body is None or read_body(reader, bucket, VersionId=version_id) == body


def test_delete_markers_have_their_headers_and_errors(s3, gateway, versioned):
    put_version(s3, versioned, b"photo")
    marker = s3.delete_object(Bucket=versioned, Key="key")["VersionId"]
    for method, query, expected_status in [
            ("GET", "", 404), ("HEAD", "", 404), ("GET", "?tagging", 404),
            *((method, f"?{name}versionId={marker}", 405) for method, name in [
                ("GET", ""), ("HEAD", ""), ("GET", "tagging&"), ("DELETE", "tagging&")])]:
        response = gateway.send_request(method, f"/{versioned}/key{query}")
        assert response.status == expected_status, (method, query)
        assert response.headers["x-amz-delete-marker"] == "true"
        assert response.headers["x-amz-version-id"] == marker
        assert ("Last-Modified" in response.headers) == (expected_status == 405)
    assert "x-amz-delete-marker" not in gateway.send_request("GET", f"/{versioned}/ke").headers
    with expect_error("InvalidRequest"):
        s3.copy_object(Bucket=versioned, Key="copy",
                       CopySource=f"{versioned}/key?versionId={marker}")
    for version_id in (ABSENT_VERSION_ID, "null", "3", "0" * 32, "f" * 32):
        with expect_error("NoSuchVersion"):
            read_body(s3, versioned, VersionId=version_id)
    for key, expected_code in (("key", "PreconditionFailed"), ("absent", "NoSuchKey")):
        with expect_error(expected_code):
            s3.delete_object(Bucket=versioned, Key=key, IfMatch="*")
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=versioned)


def test_reserved_numbers_are_no_version_ids(s3, gateway, bucket):
    put_version(s3, bucket, b"null version")
    set_versioning(s3, bucket)
    put_version(s3, bucket, b"current")
    expected = list_versions(s3, bucket)
    for version_id in ("", "0" * 32, "f" * 32, ABSENT_VERSION_ID):
        gateway.send_request("DELETE", f"/{bucket}/key?versionId={version_id}")
    assert list_versions(s3, bucket) == expected


def test_batch_delete_reports_markers_and_empties_the_bucket(s3, versioned):
    for key in AWKWARD_KEYS:
        put_version(s3, versioned, b"photo", key)
    markers = s3.delete_objects(Bucket=versioned, Delete={
        "Objects": [{"Key": key} for key in AWKWARD_KEYS]})["Deleted"]
    assert all(entry["DeleteMarker"] and "VersionId" not in entry for entry in markers)
    versions = list_versions(s3, versioned)
    assert [key for key, _, _ in versions] == sorted(AWKWARD_KEYS * 2, key=str.encode)
    marker_ids = {(entry["Key"], entry["DeleteMarkerVersionId"]) for entry in markers}
    assert {(key, version_id) for key, version_id, is_latest in versions if is_latest} == marker_ids
    page = s3.list_object_versions(Bucket=versioned, Prefix="a", Delimiter="/")
    assert (page["CommonPrefixes"], len(page["Versions"])) == ([{"Prefix": "a/"}], 2)
    deleted = s3.delete_objects(Bucket=versioned, Delete={"Objects": [
        {"Key": key, "VersionId": version_id} for key, version_id, _ in versions]})["Deleted"]
    assert {(entry["Key"], entry["VersionId"]) for entry in deleted
            if entry.get("DeleteMarker")} == marker_ids
    s3.delete_bucket(Bucket=versioned)


def test_replaced_multipart_version_serves_every_kind_of_read(s3, versioned):
    parts = [make_bytes(5 * MIB), b"last part"]
    upload = upload_parts(s3, versioned, parts, Tagging="kind=video", Metadata={"owner": "7"})
    version_id = s3.complete_multipart_upload(**upload)["VersionId"]
    assert s3.complete_multipart_upload(**upload)["VersionId"] == version_id
    put_version(s3, versioned, b"replacement")
    version = {"Bucket": versioned, "Key": "key", "VersionId": version_id}
    assert read_body(s3, versioned, VersionId=version_id, PartNumber=2) == parts[1]
    assert read_body(s3, versioned, VersionId=version_id, Range="bytes=10-19") == parts[0][10:20]
    attributes = s3.get_object_attributes(**version, ObjectAttributes=["ObjectParts"])
    assert attributes["VersionId"] == version_id
    assert [part["Size"] for part in attributes["ObjectParts"]["Parts"]] == list(map(len, parts))
    copy = {"Bucket": versioned, "Key": "part copy"}
    copy["UploadId"] = s3.create_multipart_upload(**copy)["UploadId"]
    part = s3.upload_part_copy(**copy, PartNumber=1, CopySource=version,
                               CopySourceRange="bytes=0-9")
    assert part["CopySourceVersionId"] == version_id
    s3.complete_multipart_upload(**copy, MultipartUpload={
        "Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]})
    assert read_body(s3, versioned, "part copy") == parts[0][:10]
    restored = s3.copy_object(Bucket=versioned, Key="key", CopySource=version)
    current = s3.get_object(Bucket=versioned, Key="key")
    assert restored["CopySourceVersionId"] == version_id != restored["VersionId"]
    assert (current["VersionId"], current["Metadata"]) == (restored["VersionId"], {"owner": "7"})
    assert current["Body"].read() == b"".join(parts)
    assert read_tags(s3, versioned) == {"kind": "video"}


def test_date_of_a_removed_version_validates_nothing(s3, gateway, versioned):
    put_version(s3, versioned, b"first")
    first_date = gateway.send_request("HEAD", f"/{versioned}/key").headers["Last-Modified"]
    version_id = put_version(s3, versioned, b"second")
    date = gateway.send_request("HEAD", f"/{versioned}/key").headers["Last-Modified"]
    s3.delete_object(Bucket=versioned, Key="key", VersionId=version_id)
    for value in (first_date, date):
        assert [gateway.send_request("GET", f"/{versioned}/key", headers={name: value}).status
                for name in ("if-modified-since", "if-unmodified-since")] == [200, 412]


def test_version_delete_compares_that_versions_etag(s3, versioned):
    old, new = (s3.put_object(Bucket=versioned, Key="key", Body=body) for body in (b"1", b"2"))
    version = {"Bucket": versioned, "Key": "key", "VersionId": old["VersionId"]}
    with expect_error("PreconditionFailed"):
        s3.delete_object(**version, IfMatch=new["ETag"])
    s3.delete_object(**version, IfMatch=old["ETag"])
    assert list_versions(s3, versioned) == [("key", new["VersionId"], True)]


def test_one_of_concurrent_puts_passes_if_none_match_with_its_own_etag(s3, gateway, versioned):
    etag = s3.put_object(Bucket=versioned, Key="other", Body=b"new")["ETag"]
    put_version(s3, versioned, b"old")
    for key in ("key", "absent"):
        with ThreadPoolExecutor(6) as executor:
            statuses = executor.map(lambda _: gateway.send_request(
                "PUT", f"/{versioned}/{key}", b"new", {"if-none-match": etag}).status, range(6))
            assert sorted(statuses) == [200] + [412] * 5


def test_only_purge_destroys_and_only_history_reads_versions(s3_cluster, s3, bucket):
    put_version(s3, bucket, b"null version")
    set_versioning(s3, bucket)
    old_id, current_id = (put_version(s3, bucket, body) for body in (b"old", b"current"))
    s3.put_bucket_policy(Bucket=bucket, Policy=make_public_policy(f"{bucket}/*"))
    expected = list_versions(s3, bucket)
    ordinary = ("--read", "*", "--write", "*", "--publish", "*")
    writer = create_key(s3_cluster, *ordinary, "--history", f"{bucket}/x", "--purge", f"{bucket}/x")
    reader = create_key(s3_cluster, *ordinary, "--history", bucket)
    for version_id in ("null", old_id, current_id):
        path = f"/{bucket}/key?versionId={version_id}"
        batch = (f"<Delete><Object><Key>key</Key><VersionId>{version_id}</VersionId></Object>"
                 "</Delete>")
        expected_status = 200 if version_id == current_id else 403
        assert send_unsigned_request("GET", writer.endpoint + path).status == 403
        assert reader.send_request("GET", path).status == 200
        for suffix in ("", "&tagging", "&acl"):
            assert writer.send_request("GET", path + suffix).status == expected_status
        assert writer.send_request("PUT", f"/{bucket}/copy", headers={
            "x-amz-copy-source": path}).status == expected_status
        for sender in (writer, reader):
            assert sender.send_request("DELETE", path).status == 403
            assert sender.send_request("POST", f"/{bucket}?delete", batch.encode()).code == \
                "AccessDenied"
            assert sender.send_request("PUT", f"{path}&tagging", TAGGING).status == expected_status
            assert sender.send_request("PUT", f"/{bucket}?versioning", SUSPENSION).status == 403
    assert writer.send_request("GET", f"/{bucket}?versions").status == 403
    assert writer.send_request("GET", f"/{bucket}?prefix=x&versions").status == 200
    assert list_versions(s3, bucket, Prefix="key") == expected
    assert "x-amz-tagging-count" not in send_unsigned_request(
        "GET", f"{writer.endpoint}/{bucket}/key").headers

    purger = create_key(s3_cluster, "--purge", bucket)
    assert purger.send_request("DELETE", f"/{bucket}/key").status == 403
    assert purger.send_request("GET", f"/{bucket}/key?versionId={old_id}").status == 403
    assert purger.send_request("DELETE", f"/{bucket}/key?versionId={current_id}").status == 204
    assert read_body(s3, bucket) == b"old"


def test_bucket_without_versioning_needs_neither_right(s3_cluster, s3, bucket):
    client = create_key(s3_cluster, "--read", bucket, "--write", bucket).create_boto_client()
    for key in ("a", "b"):
        assert "VersionId" not in client.put_object(Bucket=bucket, Key=key, Body=b"photo")
    assert list_versions(client, bucket) == [("a", "null", True), ("b", "null", True)]
    assert read_body(client, bucket, "a", VersionId="null") == b"photo"
    assert "DeleteMarker" not in client.delete_object(Bucket=bucket, Key="a", VersionId="null")
    assert list_versions(s3, bucket) == [("b", "null", True)]


@pytest.mark.parametrize("content, expected_code", [
    ("", "IllegalVersioningConfigurationException"), ("<Status>Disabled</Status>", "MalformedXML"),
    ("<Status>Enabled</Status><MfaDelete>Enabled</MfaDelete>", "NotImplemented")])
def test_invalid_versioning_changes_nothing(s3, gateway, bucket, content, expected_code):
    document = f"<VersioningConfiguration>{content}</VersioningConfiguration>".encode()
    assert gateway.send_request("PUT", f"/{bucket}?versioning", document).code == expected_code
    assert "Status" not in s3.get_bucket_versioning(Bucket=bucket)


def test_tags_belong_to_one_version_and_change_nothing_else(s3, other_s3, versioned):
    old_id = put_version(s3, versioned, b"old", Tagging="a+b=%C3%A9%3D&empty")
    new_id = put_version(s3, versioned, b"new")
    before = s3.head_object(Bucket=versioned, Key="key")
    largest = {f"{index}" + "写" * 127: "真" * 256 for index in range(10)}
    assert put_tags(s3, versioned, largest)["VersionId"] == new_id
    after = other_s3.head_object(Bucket=versioned, Key="key")
    assert "TagCount" not in before and after["TagCount"] == 10
    assert all(before[name] == after[name] for name in ("VersionId", "ETag", "LastModified"))
    assert read_tags(other_s3, versioned) == largest
    assert read_tags(s3, versioned, VersionId=old_id) == {"a b": "é=", "empty": ""}
    s3.delete_object_tagging(Bucket=versioned, Key="key", VersionId=old_id)
    assert read_tags(s3, versioned, VersionId=old_id) == {}
    for options, expected in [({}, largest), ({"TaggingDirective": "REPLACE"}, {}),
                              ({"TaggingDirective": "REPLACE", "Tagging": "c=d"}, {"c": "d"})]:
        s3.copy_object(Bucket=versioned, Key="copy", CopySource=f"{versioned}/key", **options)
        assert read_tags(s3, versioned, "copy") == expected
    with expect_error("NoSuchKey"):
        put_tags(s3, versioned, {"a": "b"}, "absent")


@pytest.mark.parametrize("size", [100, 300_000, 5 * MIB])
def test_copy_in_place_never_restores_replaced_tags(s3, gateway, bucket, size):
    put_version(s3, bucket, bytes(size))
    headers = {"x-amz-copy-source": f"{bucket}/key", "x-amz-metadata-directive": "REPLACE"}
    with ThreadPoolExecutor(1) as executor:
        for index in range(20):
            copy = executor.submit(gateway.send_request, "PUT", f"/{bucket}/key", b"", headers)
            document = TAGGING.replace(b">b<", b">%d<" % index)
            assert gateway.send_request("PUT", f"/{bucket}/key?tagging", document).status == 200
            assert copy.result().code in (None, "ConditionalRequestConflict")
            assert read_tags(s3, bucket) == {"a": str(index)}
    assert gateway.send_request("PUT", f"/{bucket}/key", b"", headers).code is None


@pytest.mark.parametrize("header", [
    "&".join(f"k{index}=v" for index in range(11)), "a=1&a=2", "=v", "aws:x=1", "k=%FF", "k=%0A",
    "k" * 129, "k=" + "v" * 257])
def test_invalid_tags_store_nothing(s3, bucket, header):
    for call in (s3.put_object, s3.create_multipart_upload):
        with expect_error("InvalidTag"):
            call(Bucket=bucket, Key="key", Tagging=header)
    assert list_versions(s3, bucket) == []


def test_form_upload_stores_tags_and_names_its_version(s3, versioned):
    fields = {"tagging": TAGGING.decode()}
    response = send_form(s3.generate_presigned_post(versioned, "key", fields, [fields]), b"photo")
    assert read_tags(s3, versioned, VersionId=response.headers["x-amz-version-id"]) == {"a": "b"}


def test_access_log_names_versions_and_markers(clients, start_cluster, tmp_path):
    path = tmp_path / "access.log"
    _, gateway = start_small_cluster(start_cluster, gateway_access_log_file=str(path))
    s3 = gateway.create_boto_client()
    set_versioning(s3, "bucket")
    version_id = put_version(s3, "bucket", b"photo")
    marker = s3.delete_object(Bucket="bucket", Key="key")["VersionId"]
    s3.delete_objects(Bucket="bucket", Delete={"Objects": [{"Key": "key", "VersionId": marker}]})
    read_body(s3, "bucket")
    expected = {("PutObject", version_id, None), ("DeleteObject", None, marker),
                ("DeleteObject", marker, None), ("GetObject", version_id, None)}
    wait_until(lambda: expected <= {
        (record["operation"], record.get("version_id"), record.get("added_marker_id"))
        for record in read_access_log(path)}, "the access log has every call")


def test_versions_and_tags_are_refused_until_the_upgrade_ends(clients, start_cluster):
    cluster, gateway = start_small_cluster(start_cluster, max_feature_version=4)
    s3 = gateway.create_boto_client()
    put_version(s3, "bucket", b"photo")
    for call in (lambda: set_versioning(s3, "bucket"), lambda: put_tags(s3, "bucket", {"a": "b"}),
                 lambda: put_version(s3, "bucket", b"new", Tagging="a=b"),
                 lambda: upload_parts(s3, "bucket", [], Tagging="a=b")):
        with expect_error("NotImplemented"):
            call()
    assert "feature version" in cluster.run("purge", "bucket/key",
                                            expected_code=EXIT_UNAVAILABLE).stderr
    assert list_versions(s3, "bucket") == [("key", "null", True)]
    assert read_body(s3, "bucket", VersionId="null") == b"photo"
    s3.delete_object(Bucket="bucket", Key="key", VersionId="null")
    assert list_versions(s3, "bucket") == []


def test_tools_work_on_a_versioned_bucket_without_the_new_rights(s3_cluster, s3, gateway, versioned,
                                                                 tmp_path):
    application = create_key(s3_cluster, "--read", versioned, "--write", versioned)
    video = make_bytes(9 * MIB)
    put_version(s3, versioned, video, Tagging="a=b")
    for arguments in (("aws", "s3", "cp", f"s3://{versioned}/key", f"s3://{versioned}/aws"),
                      ("mc", "mv", f"picket/{versioned}/aws", f"picket/{versioned}/mc"),
                      ("rclone", "moveto", f"picket:{versioned}/mc", f"picket:{versioned}/rclone"),
                      ("mc", "cp", f"picket/{versioned}/rclone", "video"),
                      ("aws", "s3", "rm", "--recursive", f"s3://{versioned}/")):
        application.run_program(*arguments, home=tmp_path)
    assert (tmp_path / "video").read_bytes() == video
    assert "Contents" not in s3.list_objects_v2(Bucket=versioned)
    gateway.run_program("mc", "undo", f"picket/{versioned}/rclone", home=tmp_path)
    assert read_body(s3, versioned, "rclone") == video
    assert read_tags(s3, versioned, "rclone") == {"a": "b"}
    gateway.run_program("mc", "rb", "--force", f"picket/{versioned}", home=tmp_path)
    assert gateway.send_request("HEAD", f"/{versioned}").status == 404
