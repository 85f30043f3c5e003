#include "node/request_validation.h"

#include "base/checksum.h"
#include "base/outbox_key.h"
#include "base/removal_trace.h"
#include "base/storage_key.h"
#include "base/version_state.h"

namespace picket {
namespace {

constexpr std::string_view kInvalidKey = "the storage key is malformed or too long";

bool is_derived_row_key(std::string_view key) {
  return key.starts_with(to_number(KeySpace::kHistory)) || is_outbox_prefix(key) ||
         key.starts_with(to_number(KeySpace::kNullPointer)) || is_trace_key(key);
}

std::string_view find_version_error(const proto::WriteRequest& write) {
  const proto::ObjectRecord& object = write.object();
  const KeySpace space = get_key_space(object.key());
  if (space == KeySpace::kNullPointer || is_trace_key(object.key()) ||
      is_derived_row_key(write.consumed_key()) || is_derived_row_key(write.required().key())) {
    return "the write names a row that only nodes maintain";
  }
  if (object.version_state().tags().size() > kMaxEncodedTagBytes) return "the tags exceed 16 KiB";
  if (space != KeySpace::kHistory && !write.has_version_condition()) {
    return object.has_version_state() && space != KeySpace::kObject ? "only an object has tags"
                                                                    : "";
  }
  if (space != KeySpace::kHistory && space != KeySpace::kObject) {
    return "version_condition needs a history key, or that of an object";
  }
  const bool is_put = space == KeySpace::kObject && !write.is_delete();
  if (write.condition() != proto::CONDITION_NONE ||
      (!is_put && (!write.consumed_key().empty() || write.has_required() || object.size() != 0))) {
    return "a write of one version takes no body, no other key and only version_condition";
  }
  return write.version_condition().min_newer_count() > kMaxListLimit
             ? "min_newer_count exceeds 1000"
             : "";
}

bool is_valid_enqueue(const proto::WriteRequest& write) {
  const std::string& object_key = write.object().attributes();
  return !write.is_delete() && write.object().size() == 0 && write.consumed_key().empty() &&
         !write.has_required() && write.condition() == proto::CONDITION_NONE &&
         (write.event_type() == proto::FEED_COPY_KEY ||
          write.event_type() == proto::FEED_COMPARE_KEY) &&
         is_valid_storage_key(object_key) && get_key_space(object_key) == KeySpace::kObject &&
         get_placement_hash(object_key) == get_placement_hash(write.object().key());
}

std::string_view find_write_error(const proto::WriteRequest& write,
                                  std::span<const Buffer> bodies) {
  const proto::ObjectRecord& object = write.object();
  if (!is_valid_storage_key(object.key())) return kInvalidKey;
  if (write.stamp_ns() == 0) {
    return "the write has no stamp: upgrade the program's library to release 0.4.0 or later";
  }
  if (object.has_coding()) return "the write has a coding, which only nodes maintain";
  if (!proto::Condition_IsValid(write.condition())) return "the condition is unknown";
  if (const std::string_view error = find_version_error(write); !error.empty()) return error;
  if (is_outbox_key(object.key()) && !is_valid_enqueue(write)) {
    return "a write to the outbox can only enqueue the key of an object";
  }
  if (write.is_delete() && write.has_required()) return "a delete cannot require a key";
  if (write.is_delete()) return write.consumed_key().empty() ? "" : "a delete cannot consume a key";
  if (get_key_space(object.key()) == KeySpace::kReclaim) return "a reclaim record cannot be put";
  if (object.attributes().size() > kMaxAttributeBytes) return "the metadata exceeds 16 KiB";
  if (write.omits_body() || write.is_confirmation()) return {};
  const Buffer no_body;
  const Buffer& body = bodies.empty() ? no_body : bodies.front();
  if (body.size() > kMaxBodyBytes) return "the body exceeds 4 MiB";
  if (body.size() != object.size() || get_checksum(body) != object.checksum()) {
    return "the body does not match its size and checksum";
  }
  const auto is_foreign = [&](const std::string& key) {
    return !key.empty() && (!is_valid_storage_key(key) || key == object.key() ||
                            get_placement_hash(key) != get_placement_hash(object.key()));
  };
  if (is_foreign(write.consumed_key()) || is_foreign(write.required().key())) {
    return "the consumed or required key is not another key of the same object";
  }
  return {};
}

std::string_view find_list_error(const proto::ListRequest& list) {
  if (list.limit() == 0 || list.limit() > kMaxListLimit) return "the limit must be 1 to 1000";
  if (list.prefix().size() > kMaxStorageKeyBytes ||
      list.start_after().size() > kMaxStorageKeyBytes || list.delimiter().size() > kMaxKeyBytes) {
    return kInvalidKey;
  }
  if (list.asks_usage() &&
      (list.prefix().size() != kStorageKeyPrefixBytes ||
       (get_key_space(list.prefix()) != KeySpace::kObject && !is_outbox_prefix(list.prefix())))) {
    return "asks_usage needs the prefix of all objects of one bucket, or of one outbox";
  }
  return {};
}

// A client without partitions may have chosen the wrong group, and so the wrong witnesses (S9).
bool is_partition_unsupported(const proto::ClientRequest& request) {
  if (request.supports_partitions() || request.has_list()) return false;
  const std::string& key =
      request.has_read() ? request.read().key() : request.write().object().key();
  return is_valid_storage_key(key) && get_key_space(key) != KeySpace::kReclaim &&
         get_key_space(key) != KeySpace::kPart && get_partition_depth(get_bucket_id(key)) != 0;
}

}  // namespace

std::string_view find_request_error(const proto::ClientRequest& request,
                                    std::span<const Buffer> bodies) {
  if (bodies.size() > (request.has_write() ? 1 : 0)) return "the request has too many bodies";
  if (is_partition_unsupported(request)) {
    return "the bucket is partitioned: upgrade the program's library to release 0.5.0 or later";
  }
  if (request.has_write()) return find_write_error(request.write(), bodies);
  if (request.has_list()) return find_list_error(request.list());
  if (!request.has_read()) return {};
  if (!proto::ReadKind_IsValid(request.read().kind())) return "the kind of read is unknown";
  return is_valid_storage_key(request.read().key()) ? std::string_view() : kInvalidKey;
}

}  // namespace picket
