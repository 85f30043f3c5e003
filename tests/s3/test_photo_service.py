"""A small photo service from end to end: boto3, Chromium, and nginx as a caching CDN."""

import contextlib
import json
import socket
import subprocess

from browser import PageServer, run_page
from harness import IMAGE, find_free_ports, wait_until
from s3_harness import (Gateway, create_key, expect_error, make_public_policy, read_access_log,
                        send_form, send_unsigned_request)

BUCKET = "photos"
NGINX_CONFIG = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
  access_log off;
  {temporary_paths}
  proxy_cache_path cache keys_zone=photos:1m;
  server {{
    listen 127.0.0.1:{port};
    location / {{
      proxy_pass {endpoint}/photos/;
      proxy_cache photos;
      proxy_set_header X-Amz-Cf-Id $request_id;
      proxy_set_header X-Forwarded-For $remote_addr;
      add_header X-Cache $upstream_cache_status always;
    }}
  }}
}}
"""


@contextlib.contextmanager
def run_cdn(directory, gateway):
    """Yields the URL under which nginx serves the bucket, without any key."""
    directory.mkdir()
    port = find_free_ports(1)
    temporary_paths = " ".join(f"{name}_temp_path {name};"
                               for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(NGINX_CONFIG.format(
        port=port, endpoint=gateway.endpoint, temporary_paths=temporary_paths))

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", port)) == 0

    command = ["/usr/sbin/nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"]
    with subprocess.Popen(command) as nginx:
        try:
            wait_until(is_listening, "nginx listens")
            yield f"http://127.0.0.1:{port}"
        finally:
            nginx.kill()


def configure_bucket(s3, origin):
    s3.create_bucket(Bucket=BUCKET)
    s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": [
        {"AllowedOrigins": [origin], "AllowedMethods": ["GET", "PUT", "POST"],
         "AllowedHeaders": ["*"], "ExposeHeaders": ["ETag"]}]})
    s3.put_bucket_policy(Bucket=BUCKET, Policy=make_public_policy(f"{BUCKET}/thumbnails/*"))
    with expect_error("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=BUCKET)
    rules = [{"ID": "temporary", "Status": "Enabled", "Filter": {"Prefix": "incoming/"},
              "Expiration": {"Days": 3},
              "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}},
             {"ID": "all", "Status": "Disabled", "Prefix": "", "Expiration": {"Days": 1}}]
    s3.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": rules})
    assert s3.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"] == rules


def list_keys(s3):
    return [entry["Key"] for entry in s3.list_objects_v2(Bucket=BUCKET).get("Contents", [])]


def test_photo_service(clients, start_cluster, tmp_path):
    log_path = tmp_path / "access.log"
    cluster = start_cluster(nodes=3, monitors=1, gateways=2, settings={
        "gateway_threads": 2, "gateway_access_log_file": str(log_path),
        "gateway_lifecycle_interval_ms": 100, "gateway_lifecycle_day_ms": 1000})
    administrator = Gateway.from_cluster(cluster, 1).create_boto_client()
    upload_key = create_key(cluster, "--put=photos/incoming/", "--put=photos/originals/",
                            "--expires=1h")
    resize_key = create_key(cluster, "--get=photos/originals/", "--put=photos/thumbnails/")
    account_key = create_key(cluster, *(f"--{right}=photos/{kind}/" for right in ("list", "delete")
                                        for kind in ("originals", "thumbnails")))
    uploader, resizer, accounts = (key.create_boto_client(signature_version="s3v4")
                                   for key in (upload_key, resize_key, account_key))

    with PageServer() as server, run_cdn(tmp_path / "nginx",
                                         Gateway.from_cluster(cluster, 1)) as cdn:
        configure_bucket(administrator, server.origin)
        for user in ("ann", "bob"):
            original = {"Bucket": BUCKET, "Key": f"originals/{user}/1.jpg"}
            uploader.put_object(**original, Body=IMAGE.read_bytes(), IfNoneMatch="*")
            resizer.copy_object(Bucket=BUCKET, Key=f"thumbnails/{user}/1.jpg", CopySource=original,
                                MetadataDirective="REPLACE", ContentType="image/jpeg",
                                CacheControl="public, max-age=3600")
        uploader.create_multipart_upload(Bucket=BUCKET, Key="incoming/ann/video.mp4")

        # The cache gets its first copy from a request without Origin, which a page cannot use.
        thumbnail_url = f"{cdn}/thumbnails/ann/1.jpg?v=2"
        for cache_status in ("MISS", "HIT"):
            response = send_unsigned_request("GET", thumbnail_url)
            assert response.body == IMAGE.read_bytes()
            assert response.headers["X-Cache"] == cache_status
        server.files["/plan"] = json.dumps({
            "put_url": uploader.generate_presigned_url(
                "put_object", {"Bucket": BUCKET, "Key": "originals/ann/2.jpg"}),
            "form": uploader.generate_presigned_post(BUCKET, "incoming/ann/${filename}"),
            "get_urls": [thumbnail_url]}).encode()
        result = run_page(server, tmp_path / "profile")
        assert "error" not in result, result
        assert (result["put_status"], result["form_status"]) == (200, 204)
        assert result["displayed"] == [result["original"]]

        for method, target in (("GET", "originals/ann/1.jpg"), ("GET", ""),
                               ("GET", "?prefix=thumbnails/"), ("PUT", "thumbnails/ann/1.jpg"),
                               ("DELETE", "thumbnails/ann/1.jpg")):
            assert send_unsigned_request(method, f"{cdn}/{target}").code == "AccessDenied"
        form = uploader.generate_presigned_post(BUCKET, "thumbnails/ann/1.jpg")
        assert send_form(form, b"other").code == "AccessDenied"
        for call in (uploader.get_object, uploader.delete_object, resizer.put_object,
                     accounts.get_object):
            with expect_error("AccessDenied"):
                call(Bucket=BUCKET, Key="originals/ann/1.jpg")

        wait_until(lambda: "incoming/ann/form.jpg" not in list_keys(administrator), "it expires")
        assert "Uploads" not in administrator.list_multipart_uploads(Bucket=BUCKET)

        for prefix in ("originals/ann/", "thumbnails/ann/"):
            objects = accounts.list_objects_v2(Bucket=BUCKET, Prefix=prefix)["Contents"]
            accounts.delete_objects(Bucket=BUCKET, Delete={
                "Objects": [{"Key": entry["Key"]} for entry in objects]})
        assert list_keys(administrator) == ["originals/bob/1.jpg", "thumbnails/bob/1.jpg"]
        assert send_unsigned_request("GET", f"{cdn}/thumbnails/ann/1.jpg?v=3").status == 403

    cluster.stop()
    records = read_access_log(log_path)

    def list_logged_keys(operation, access_key):
        return sorted(record["key"] for record in records if record["status"] < 300
                      and record["operation"] == operation
                      and record.get("access_key") == access_key)

    assert list_logged_keys("PostObject", upload_key.access_key) == ["incoming/ann/form.jpg"]
    assert list_logged_keys("GetObject", None) == ["thumbnails/ann/1.jpg"] * 2
    assert list_logged_keys("ExpireObject", None) == ["incoming/ann/form.jpg"]
    assert list_logged_keys("ExpireUpload", None) == ["incoming/ann/video.mp4"]
    assert list_logged_keys("DeleteObject", account_key.access_key) == [
        "originals/ann/1.jpg", "originals/ann/2.jpg", "thumbnails/ann/1.jpg"]
