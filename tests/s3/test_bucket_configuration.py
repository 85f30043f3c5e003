"""The calls with which tools such as OpenTofu configure a bucket."""

import pytest

from s3_harness import expect_error

RULE = {"Status": "Enabled", "Filter": {"Prefix": "incoming/"}, "Expiration": {"Days": 7}}


def make_tags(*pairs):
    return [{"Key": key, "Value": value} for key, value in pairs]


def test_largest_tag_set_is_stored_and_deleted(s3, other_s3, bucket):
    tags = make_tags(("a +-=._:/@", ""), *((f"k{index:02}" + "写" * 125, "\U00020000" * 128)
                                           for index in range(49)))
    s3.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": tags})
    assert other_s3.get_bucket_tagging(Bucket=bucket)["TagSet"] == tags
    s3.delete_bucket_tagging(Bucket=bucket)
    with expect_error("NoSuchTagSet"):
        other_s3.get_bucket_tagging(Bucket=bucket)


@pytest.mark.parametrize("pairs", [
    [(str(index), "") for index in range(51)], [("k" * 129, "")], [("k", "v" * 257)],
    [("k", "\U00020000" * 129)], [("k", "1"), ("k", "2")], [("aws:name", "")], [("k", "<b>")]])
def test_invalid_tags_are_refused(s3, bucket, pairs):
    with expect_error("InvalidTag"):
        s3.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": make_tags(*pairs)})
    with expect_error("NoSuchTagSet"):
        s3.get_bucket_tagging(Bucket=bucket)


def test_only_a_new_bucket_gets_the_tags_of_its_creation(s3, bucket):
    tags = make_tags(("team", "photos"))
    with expect_error("BucketAlreadyOwnedByYou"):
        s3.create_bucket(Bucket=bucket, CreateBucketConfiguration={"Tags": tags})
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket, CreateBucketConfiguration={"Tags": tags})
    assert s3.get_bucket_tagging(Bucket=bucket)["TagSet"] == tags
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    with expect_error("NoSuchTagSet"):
        s3.get_bucket_tagging(Bucket=bucket)
    with expect_error("ServerSideEncryptionConfigurationNotFoundError"):
        s3.get_bucket_encryption(Bucket=bucket)


@pytest.mark.parametrize("name", ["192.0.2.1", "a..b", "a.-b", "a-.b"])
def test_name_that_s3_refuses_works_only_for_an_existing_bucket(s3_cluster, gateway, name):
    assert gateway.send_request("PUT", f"/{name}").code == "InvalidBucketName"
    s3_cluster.run("bucket", "create", name)
    assert gateway.send_request("PUT", f"/{name}").status == 200
    assert gateway.send_request("DELETE", f"/{name}").status == 204


def test_lifecycle_calls_report_the_transition_size_and_rule_ids(s3, other_s3, bucket):
    def put_rules(*rules, **options):
        return s3.put_bucket_lifecycle_configuration(
            Bucket=bucket, LifecycleConfiguration={"Rules": rules}, **options)

    name = "TransitionDefaultMinimumObjectSize"
    for options in ({name: "varies_by_storage_class"}, {}):
        expected = options.get(name, "all_storage_classes_128K")
        assert put_rules(RULE, RULE, **options)[name] == expected
        stored = other_s3.get_bucket_lifecycle_configuration(Bucket=bucket)
        assert stored[name] == expected and len({rule["ID"] for rule in stored["Rules"]}) == 2
    with expect_error("InvalidRequest"):
        put_rules(RULE, **{name: "other"})
    with expect_error("InvalidArgument"):
        put_rules(*[{**RULE, "ID": "daily"}] * 2)
