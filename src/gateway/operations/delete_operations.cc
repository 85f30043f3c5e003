// DeleteObject and DeleteObjects.
#include <algorithm>

#include "gateway/auth/authorization.h"
#include "gateway/operations/feature_check.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/operations.h"
#include "gateway/transfer/storage.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxDeleteCount = 1000;
constexpr size_t kDeleteConcurrency = 64;

struct Deletion {
  std::string key;
  std::optional<std::string> version_id;
  WriteCondition condition;
  std::optional<S3Error> error;
  std::string added_marker_id;
  bool has_removed_marker = false;

  // The marker that was added or removed. Empty if there is none.
  [[nodiscard]] std::string get_marker_id() const {
    return has_removed_marker ? version_id.value_or("") : added_marker_id;
  }
};

Task<> remove_current(Exchange& exchange, Deletion& deletion) {
  const std::string& bucket = exchange.request.bucket;
  require_rights(exchange, kDeleteRight, bucket, deletion.key);
  // As in S3, a delete may test for existence without the right to get.
  if (deletion.condition.if_match != "*") {
    authorize_condition(exchange, deletion.key, deletion.condition);
  }
  WriteOptions options = exchange.make_write_options();
  co_await resolve_condition(exchange, deletion.key, deletion.condition, options);
  Completion<Result<WriteInfo>> removal;
  exchange.client.remove_current(bucket, deletion.key, options, removal.get_callback());
  const Result<WriteInfo> write = co_await removal;
  const Status status = write.status();
  co_await check_write(exchange, deletion.key, deletion.condition, status, kNoSuchKey);
  if (write->is_delete_marker) deletion.added_marker_id = write->version_id;
}

// Fails with kNotFound or kConditionFailed unless `target` has one of `etags`.
Task<Result<Version>> read_change_version(Exchange& exchange, const ObjectTarget& target,
                                          const std::string& etags) {
  Completion<Result<ObjectInfo>> lookup;
  exchange.client.stat_version(target.bucket, target.key, target.version_id, lookup.get_callback());
  const Result<ObjectInfo> info = co_await lookup;
  if (info.status().code() == StatusCode::kNotFound) co_return info.status();
  check_status(info.status());
  if (!info->is_delete_marker && matches_etag(etags, *info)) co_return info->change_version;
  co_return Status(StatusCode::kConditionFailed,
                   fmt::format("If-Match does not hold for version {}", target.version_id));
}

// Returns the change version of `target` if it has one of `etags`, and nothing if it is absent.
Task<std::optional<Version>> match_version(Exchange& exchange, const ObjectTarget& target,
                                           const std::string& etags) {
  if (etags != "*") require_rights(exchange, kHistoryRight, target.bucket, target.key);
  Result<Version> version = co_await read_change_version(exchange, target, etags);
  if (!version.ok()) {
    co_await settle_earlier_writes(exchange, target.key);
    version = co_await read_change_version(exchange, target, etags);
  }
  if (version.status().code() == StatusCode::kNotFound) co_return std::nullopt;
  co_return take_value(std::move(version));
}

// As in S3, deleting an absent version succeeds.
Task<> remove_version(Exchange& exchange, const ObjectTarget& target, Deletion& deletion) {
  VersionWriteOptions options{.is_cancelled = exchange.make_write_options().is_cancelled};
  if (deletion.condition.if_match) {
    options.condition.change_version =
        co_await match_version(exchange, target, *deletion.condition.if_match);
    if (!options.condition.change_version) co_return;
  }
  Completion<Result<WriteInfo>> removal;
  exchange.client.remove_version(target.bucket, target.key, target.version_id, options,
                                 removal.get_callback());
  const Result<WriteInfo> write = co_await removal;
  if (write.status().code() == StatusCode::kNotFound) co_return;
  if (write.status().code() == StatusCode::kConditionFailed) {
    throw_s3_error(kConditionConflict, "another write came first; send the request again");
  }
  check_status(write.status());
  deletion.has_removed_marker = write->is_delete_marker;
}

Task<> remove_key(Exchange& exchange, Deletion& deletion) {
  check_key_length(deletion.key);
  const ObjectTarget target =
      ObjectTarget::create(exchange.request.bucket, deletion.key, deletion.version_id);
  if (!target.version_id.empty()) {
    if (supports_versions(exchange) &&
        has_rights(exchange, kPurgeRight, target.bucket, target.key)) {
      co_await remove_version(exchange, target, deletion);
      co_return;
    }
    if (has_visible_version(exchange, target.bucket, target.version_id)) {
      refuse_version(exchange, target, kPurgeRight);
    }
  }
  // If the bucket has versioning that this gateway's map lacks, "null" only gets a marker.
  for (int attempt = 0;; check_attempt_count(++attempt)) {
    try {
      co_await remove_current(exchange, deletion);
      co_return;
    } catch (const S3Error& error) {
      if (error.get_kind().code != kNoSuchKey.code) throw;
    }
    std::optional<ObjectInfo> newest;
    if (get_versioning(exchange, target.bucket) != Versioning::kOff) {
      newest = co_await find_newest_version(exchange, target);
    }
    if (newest && !newest->is_delete_marker) continue;
    throw_s3_error(newest ? kPreconditionFailed : kNoSuchKey,
                   "If-Match does not hold, because the object does not exist");
  }
}

void log_deletion(const Exchange& exchange, const Deletion& deletion) {
  AccessRecord record = exchange.make_access_record();
  record.operation = "DeleteObject";
  record.key = deletion.key;
  if (deletion.version_id) record.version_id = *deletion.version_id;
  record.added_marker_id = deletion.added_marker_id;
  record.status = deletion.error ? deletion.error->get_kind().status : 204;
  record.error = deletion.error ? deletion.error->get_kind().code : "";
  record.received_bytes = 0;
  exchange.services.shared.access_log.add_record(record);
}

// Several of these share `next_index`.
Task<> remove_keys(Exchange& exchange, std::vector<Deletion>& deletions, size_t& next_index) {
  while (next_index < deletions.size()) {
    Deletion& deletion = deletions[next_index++];
    try {
      co_await remove_key(exchange, deletion);
    } catch (const S3Error& error) {
      deletion.error = error;
    }
    log_deletion(exchange, deletion);
  }
}

std::vector<Deletion> parse_deletions(const XmlElement& root) {
  root.check_children({"Quiet"}, {"Object"});
  std::vector<Deletion> deletions;
  for (const XmlElement& object : root.children) {
    if (object.name != "Object") continue;
    object.check_children({"Key", "VersionId", "ETag"});
    Deletion& deletion = deletions.emplace_back();
    deletion.key = object.get_text("Key");
    deletion.version_id = object.find_text("VersionId");
    deletion.condition.if_match = object.find_text("ETag");
  }
  if (deletions.empty() || deletions.size() > kMaxDeleteCount) {
    throw_s3_error(kMalformedXml, "the request names {} objects; 1 to {} are allowed",
                   deletions.size(), kMaxDeleteCount);
  }
  return deletions;
}

bool parse_quiet_flag(const XmlElement& root) {
  const std::string text =
      to_lower_case(trim_whitespace(root.find_text("Quiet").value_or("false")));
  if (!is_listed("true false 1 0", text)) {
    throw_s3_error(kMalformedXml, "Quiet must be true or false");
  }
  return text == "true" || text == "1";
}

std::string format_deletions(const std::vector<Deletion>& deletions, bool is_quiet) {
  XmlWriter document("DeleteResult");
  for (const Deletion& deletion : deletions) {
    if (is_quiet && !deletion.error) continue;
    document.open_element(deletion.error ? "Error" : "Deleted")
        .add_parsable_key("Key", deletion.key);
    if (deletion.version_id) document.add_parsable_key("VersionId", *deletion.version_id);
    if (const std::string marker_id = deletion.get_marker_id(); !marker_id.empty()) {
      document.add_flag("DeleteMarker", true).add_element("DeleteMarkerVersionId", marker_id);
    }
    if (deletion.error) {
      document.add_element("Code", deletion.error->get_kind().code)
          .add_element("Message", deletion.error->what());
    }
    document.close_element();
  }
  return document.finish_document();
}

}  // namespace

Task<> delete_object(Exchange& exchange) {
  Deletion deletion;
  deletion.key = exchange.request.key;
  deletion.version_id = exchange.request.query.find_value("versionId");
  deletion.condition = WriteCondition::from_headers(exchange.request.headers);
  co_await remove_key(exchange, deletion);
  exchange.status = 204;
  exchange.added_marker_id = deletion.added_marker_id;
  if (const std::string marker_id = deletion.get_marker_id(); !marker_id.empty()) {
    exchange.add_header("x-amz-delete-marker", "true");
    exchange.add_header("x-amz-version-id", marker_id);
  } else if (deletion.version_id) {
    report_read_version(exchange, *deletion.version_id);
  }
}

Task<> delete_objects(Exchange& exchange) {
  const ExpectedDigests expected = ExpectedDigests::from_request(exchange.request);
  const std::string text = co_await read_document(exchange, expected, kMaxXmlBytes);
  const XmlElement root = parse_xml(text, "Delete");
  const bool is_quiet = parse_quiet_flag(root);
  std::vector<Deletion> deletions = parse_deletions(root);
  size_t next_index = 0;
  std::vector<Task<>> tasks;
  tasks.reserve(kDeleteConcurrency);
  while (tasks.size() < kDeleteConcurrency && next_index < deletions.size()) {
    tasks.push_back(remove_keys(exchange, deletions, next_index));
  }
  co_await wait_for_all(tasks);
  const auto lacks_bucket = [](const Deletion& deletion) {
    return deletion.error && deletion.error->get_kind().code == kNoSuchBucket.code;
  };
  if (std::ranges::all_of(deletions, lacks_bucket)) throw S3Error(*deletions.front().error);
  exchange.set_xml_body(format_deletions(deletions, is_quiet));
}

}  // namespace picket::gateway
