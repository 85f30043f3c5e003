#include "cli/unsent_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "base/empty_key_version.h"
#include "cli/output.h"
#include "cli/removal_traces.h"
#include "client/objects/gateway_metadata.h"
#include "gateway/protocol/digest.h"
#include "gateway/replication/copy_attributes.h"

namespace picket {
namespace {

constexpr size_t kThreadCount = 16;
constexpr int kMaxAttemptCount = 5;
constexpr uint64_t kMaxSiteErrorCount = 2 * kThreadCount;
// Each repeated delivery of a delete adds a marker.
constexpr uint32_t kMaxVersionCount = 16;

[[noreturn]] void throw_undecided_error(std::string_view reason) {
  throw_error(StatusCode::kInvalidArgument, "{}", reason);
}

// The other keys may fail likewise, each after a timeout.
bool is_site_error(StatusCode code) {
  return code == StatusCode::kUnavailable || code == StatusCode::kOverloaded ||
         code == StatusCode::kOutcomeUnknown || code == StatusCode::kNoBucket;
}

// The key has changed since its state was read.
bool is_conflict(StatusCode code) {
  return code == StatusCode::kConditionFailed || code == StatusCode::kNotFound;
}

std::optional<ObjectInfo> find_object(SiteBucket& bucket, const std::string& key) {
  Result<ObjectInfo> info = bucket.client.stat(bucket.name, key);
  if (info.status().code() == StatusCode::kNotFound) return std::nullopt;
  return get_or_throw(std::move(info));
}

// Returns the key's newest objects and markers.
std::vector<ObjectInfo> list_newest_versions(SiteBucket& bucket, const std::string& key) {
  const VersionListOptions options{.prefix = key, .is_whole_key = true, .limit = kMaxVersionCount};
  return get_or_throw(bucket.client.list_versions(bucket.name, options)).versions;
}

BlockingClient::ByteSource open_body(SiteBucket& bucket, const ObjectInfo& info) {
  using ReaderResult = Result<std::shared_ptr<ObjectReader>>;
  const std::shared_ptr<ObjectReader> reader =
      get_or_throw(wait_for_result<ReaderResult>([&](auto done) {
        bucket.client.get_async_client().open_reader(bucket.name, info.key,
                                                     {.version_id = info.version_id}, done);
      }));
  if (reader->get_info().version != info.version) {
    throw_error(StatusCode::kConditionFailed, "the object has been replaced");
  }
  return
      [reader] { return wait_for_result<Result<Buffer>>([&](auto done) { reader->read(done); }); };
}

std::string digest_body(SiteBucket& bucket, const ObjectInfo& info) {
  const BlockingClient::ByteSource read_piece = open_body(bucket, info);
  gateway::Digest digest(gateway::Algorithm::kSha256);
  for (Buffer piece; !(piece = get_or_throw(read_piece())).empty();) digest.add_bytes(piece.view());
  return digest.finish_digest();
}

WriteOptions make_write_options(const ObjectInfo& info) {
  WriteOptions options{
      .etag = gateway::get_copy_etag(info), .metadata = info.metadata, .tags = info.tags};
  erase_gateway_metadata(options);
  return options;
}

}  // namespace

ReturnOptions fetch_return_options(ThreadedClient& destination, const std::string& bucket,
                                   Failover failover) {
  const ClusterMap map = destination.copy_map();
  const BucketId id = require_bucket_id(map, bucket);
  const auto* point = std::get_if<FailoverPoint>(&failover);
  if (point != nullptr && (point->cluster_id != map.cluster_id || point->bucket != id)) {
    throw_error(StatusCode::kInvalidArgument,
                "--failover-point is not that of bucket {:?} in the destination's cluster {:016x}",
                bucket, map.cluster_id);
  }
  const bool is_versioned =
      point != nullptr ? point->is_versioned : map.buckets.at(id).versioning != Versioning::kOff;
  const Epoch epoch = point != nullptr ? point->map_epoch : Epoch{};
  const bool has_records = (point != nullptr ? point->feature_version : map.feature_version) >=
                               kRemovalTraceFeatureVersion &&
                           std::ranges::none_of(map.groups, [&](const GroupRecord& group) {
                             return !group.losses.empty() && group.losses.back().epoch > epoch;
                           });
  ExpiryHistory expiry = fetch_expiry_history(destination, id);
  if (!has_records) expiry.complete_since = Epoch{UINT64_MAX};
  return {std::move(failover), epoch, id, is_versioned && has_records, std::move(expiry)};
}

struct UnsentChanges::KeyState {
  const CandidateKey& candidate;
  std::optional<ObjectInfo> original;  // The source's current object.
  std::vector<ObjectInfo> versions;    // The destination's, newest first.

  // Both return null if the destination has none.
  [[nodiscard]] const ObjectInfo* find_newest_object() const {
    const auto object = std::ranges::find(versions, false, &ObjectInfo::is_delete_marker);
    return object == versions.end() ? nullptr : &*object;
  }
  [[nodiscard]] const ObjectInfo* find_current_object() const {
    return versions.empty() || versions.front().is_delete_marker ? nullptr : &versions.front();
  }
};

UnsentChanges::KeyState UnsentChanges::read_state(const CandidateKey& candidate) {
  return {candidate, find_object(source_, candidate.key),
          list_newest_versions(destination_, candidate.key)};
}

// Ignores the tags. An etag proves nothing, because the native API does not check it.
bool UnsentChanges::has_same_content(const ObjectInfo& original, const ObjectInfo& copy) {
  const WriteOptions expected = make_write_options(original);
  const WriteOptions actual = make_write_options(copy);
  return original.size == copy.size && expected.etag == actual.etag &&
         expected.metadata == actual.metadata &&
         digest_body(source_, original) == digest_body(destination_, copy);
}

// An upload of the same bytes restarts the age for lifecycle rules, so an older copy lacks it.
bool UnsentChanges::is_current_copy(const ObjectInfo& original, const ObjectInfo& copy) {
  return original.tags == copy.tags &&
         (copy.modified_time >= original.modified_time ||
          !options_.destination_expiry.has_rule(copy.key)) &&
         has_same_content(original, copy);
}

// The destination has added a marker since the failover. If that is the expiry of an older object,
// it must not delete the source's.
void UnsentChanges::require_client_delete(const KeyState& state) {
  if (!options_.destination_expiry.may_have_expired(state.candidate.key, options_.failover_epoch))
    return;
  const ObjectInfo* deleted = state.find_newest_object();
  if (deleted != nullptr && (get_write_order(options_.failover, deleted->key, deleted->version,
                                             deleted->modified_time) == WriteOrder::kAfter ||
                             is_current_copy(*state.original, *deleted))) {
    return;
  }
  throw_undecided_error("the second site has deleted it, or only expired an older object");
}

// The source has no object. Its rules keep running after the failover, so an expiry there must not
// delete an object that the destination's rules keep. A key's oldest event does not tell the two
// apart, because it stands for the later ones.
void UnsentChanges::require_source_delete(const KeyState& state) const {
  const Epoch epoch = state.candidate.first_event.value_or(Version{}).epoch;
  if (options_.source_expiry.may_have_expired(state.candidate.key, epoch,
                                              options_.destination_expiry.rules)) {
    throw_undecided_error(
        "the first site has deleted it, or expired it by a rule that the second lacks");
  }
}

// By a purge, by id or by ExpiredObjectDeleteMarker, at the destination and since the failover.
bool UnsentChanges::may_have_lost_newest_version(const std::string& key) {
  if (!options_.has_delete_records) return true;
  const KeyRemovals removals = get_or_throw(wait_for_result<Result<KeyRemovals>>([&](auto done) {
    destination_.threaded_client.post([&, done](ClientCore& core) {
      read_key_removals(core, options_.destination_bucket, key, done);
    });
  }));
  // A trace has no time for this, so it may follow any --failover-time.
  return removals.last_emptying != Version{} &&
         get_write_order(options_.failover, key, removals.last_emptying,
                         std::chrono::system_clock::now()) != WriteOrder::kBefore;
}

// The destination has no object, and no marker since the failover. Returns false if it may have had
// the source's object, and destroyed it.
bool UnsentChanges::is_object_unsent(const KeyState& state) {
  const std::optional<Version>& first_event = state.candidate.first_event;
  if (!first_event || options_.may_source_lack_writes) return false;
  const ObjectInfo& original = *state.original;
  if (may_have_lost_newest_version(original.key)) return false;
  if (original.version >= *first_event) return true;
  // After an undelete, the destination still has the object below its marker.
  const ObjectInfo* deleted = state.find_newest_object();
  return original.move_version >= *first_event && deleted != nullptr &&
         has_same_content(original, *deleted);
}

UnsentChanges::Action UnsentChanges::choose_action(const KeyState& state) {
  const std::string& key = state.candidate.key;
  const std::optional<ObjectInfo>& original = state.original;
  const ObjectInfo* copy = state.find_current_object();
  if (!original && copy == nullptr) return Action::kKeep;
  WriteOrder change_order = WriteOrder::kBefore;
  if (!state.versions.empty()) {
    const ObjectInfo& latest = state.versions.front();
    if (get_write_order(options_.failover, key, latest.version, latest.modified_time) ==
        WriteOrder::kAfter) {
      if (copy == nullptr) require_client_delete(state);
      return Action::kKeep;
    }
    change_order = get_write_order(options_.failover, key, latest.change_version,
                                   std::max(latest.modified_time, latest.change_time));
  }
  if (original && copy != nullptr) {
    const bool has_later_tags =
        change_order == WriteOrder::kAfter && copy->change_version != copy->move_version;
    if (has_later_tags ? has_same_content(*original, *copy) : is_current_copy(*original, *copy)) {
      return Action::kKeep;
    }
  }
  if ((change_order != WriteOrder::kBefore || options_.may_source_lack_writes) &&
      is_settled(state)) {
    return Action::kKeep;
  }
  if (change_order == WriteOrder::kUnknown) {
    throw_undecided_error(
        fmt::format("the second site wrote it within {} minutes of --failover-time",
                    kMaxFailoverTimeError.count()));
  }
  if (change_order == WriteOrder::kAfter) {
    throw_undecided_error("the second site has tagged or restored an object that the first lacks");
  }
  if (copy == nullptr && !options_.copies_missing_objects && !is_object_unsent(state)) {
    throw_undecided_error(
        "the second site never got it, or has deleted it and has no marker (see --copy-missing)");
  }
  if (copy != nullptr && options_.may_source_lack_writes) {
    throw_undecided_error("the first site may have lost the second site's object");
  }
  if (original) return Action::kCopy;
  require_source_delete(state);
  return Action::kDelete;
}

// Whether an operator has made an undecided key equal. Such a put has a later time, and `picket
// put` gives it no etag.
bool UnsentChanges::is_settled(const KeyState& state) {
  const ObjectInfo* copy = state.find_current_object();
  if (!state.original || copy == nullptr || state.original->tags != copy->tags) return false;
  ObjectInfo original = *state.original;
  if (original.etag.empty() || copy->etag.empty()) original.etag = gateway::get_copy_etag(*copy);
  return has_same_content(original, *copy);
}

void UnsentChanges::copy_object(const KeyState& state) {
  const std::string& key = state.candidate.key;
  WriteOptions options = make_write_options(*state.original);
  // `if_absent` would also hold after a concurrent delete, which the copy must not undo.
  options.if_change_version =
      state.versions.empty() ? kEmptyKeyVersion : state.versions.front().change_version;
  throw_if_failed(
      destination_.client
          .put_stream(destination_.name, key, open_body(source_, *state.original), options)
          .status());
  ++copy_count_;
}

void UnsentChanges::apply_to_key(const CandidateKey& candidate) {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      const KeyState state = read_state(candidate);
      const Action action = choose_action(state);
      if (action == Action::kCopy) copy_object(state);
      if (action != Action::kDelete) return;
      throw_if_failed(destination_.client.remove(
          destination_.name, candidate.key,
          {.if_change_version = state.find_current_object()->change_version}));
      ++delete_count_;
      return;
    } catch (const StatusError& error) {
      if (is_site_error(error.get_code()) && ++site_error_count_ > kMaxSiteErrorCount) throw;
      if (is_conflict(error.get_code()) && attempt_count < kMaxAttemptCount) continue;
      const std::lock_guard lock(mutex_);
      if (undecided_keys_.insert(candidate.key).second) {
        fmt::print(stderr, "{}: {}\n", escape_text(candidate.key), error.what());
      }
      return;
    }
  }
}

void UnsentChanges::apply_to_keys(const std::vector<CandidateKey>& keys) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> workers(std::min(kThreadCount, keys.size()));
  for (auto& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (size_t index = next_index++; index < keys.size(); index = next_index++) {
        apply_to_key(keys[index]);
      }
    });
  }
  for (auto& worker : workers) worker.get();
}

void UnsentChanges::apply_to_all_keys() {
  // F9: as in a sync, an empty source deletes nothing.
  if (get_or_throw(source_.client.get_bucket_usage(source_.name)).object_count == 0) {
    options_.may_source_lack_writes = true;
  }
  for (std::optional<std::string> cursor = ""; cursor;) {
    const ListOptions options{.start_after = *std::exchange(cursor, std::nullopt)};
    std::set<std::string> keys;
    for (SiteBucket* bucket : {&source_, &destination_}) {
      ListPage page = get_or_throw(bucket->client.list(bucket->name, options));
      for (ObjectInfo& object : page.objects) keys.insert(std::move(object.key));
      if (page.next_start_after && (!cursor || *page.next_start_after < *cursor)) {
        cursor = page.next_start_after;
      }
    }
    std::vector<CandidateKey> candidates;
    for (const std::string& key : keys) {
      if (!cursor || key <= *cursor) candidates.push_back({key});
    }
    apply_to_keys(candidates);
  }
}

}  // namespace picket
