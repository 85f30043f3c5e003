#include "cli/chunk_check.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <thread>

#include "base/storage_key.h"
#include "cli/arguments.h"
#include "cli/cluster_records.h"
#include "cli/coded_body_reader.h"
#include "client/objects/upload.h"
#include "client/records/version_id.h"

namespace picket {
namespace {

constexpr size_t kParallelGroupCount = 32;
constexpr double kReportTimeoutS = 120;
constexpr Duration kSearchTimeout = std::chrono::seconds(15);
constexpr Duration kSearchPollInterval = std::chrono::milliseconds(250);

// The versions of the bodies that no replica has and no fragments yield, by their placement hash.
using UnreadableBodies = std::multimap<uint64_t, Version>;

proto::ClusterStatus fetch_reported_status(Session& session) {
  proto::AdminRequest request;
  request.mutable_get_status();
  const auto has_reports = [](const proto::AdminResult& answer) {
    return answer.status().erasure().unreported_group_count() == 0;
  };
  return session
      .wait_until(request, kReportTimeoutS, "every group has checked its fragments", has_reports)
      .status();
}

bool has_complete_replica(Session& session, GroupId group) {
  proto::AdminRequest request;
  request.mutable_get_group()->set_group(to_number(group));
  try {
    const proto::GroupDetails details = session.run_command(request).group();
    return details.active() &&
           std::ranges::any_of(details.report().replicas(), &proto::ReplicaReport::complete);
  } catch (const StatusError& error) {
    if (error.get_code() != StatusCode::kNotFound) throw;
    throw_error(StatusCode::kUnavailable, "{} during the check: repeat the command", error.what());
  }
}

// The primary repeats its search every second, and a delete invalidates the last result.
Result<std::vector<FragmentId>> list_lost_bodies(Session& session, GroupId group,
                                                 std::optional<CodedBodyReader>& reader) {
  const auto deadline = std::chrono::steady_clock::now() + kSearchTimeout;
  while (!has_complete_replica(session, group)) {
    if (!reader) reader.emplace(session.get_client_options());
    Result<std::vector<FragmentId>> bodies = reader->list_lost_bodies(group);
    if (bodies.ok() || std::chrono::steady_clock::now() >= deadline) return bodies;
    reader.reset();  // Its map may name a former primary.
    std::this_thread::sleep_for(kSearchPollInterval);
  }
  return std::vector<FragmentId>();
}

UnreadableBodies list_unreadable_bodies(Session& session, const ClusterMap& map,
                                        const proto::ClusterStatus& status) {
  UnreadableBodies bodies;
  const auto add_bodies = [&](GroupId group, const char* kind,
                              const Result<std::vector<FragmentId>>& list) {
    if (!list.ok()) {
      throw_error(list.status().code(), "cannot check the {} bodies of group {}: {}", kind,
                  to_number(group), list.status().message());
    }
    for (const FragmentId& body : *list) bodies.emplace(body.placement_hash, body.version);
  };
  std::optional<CodedBodyReader> reader;
  if (status.erasure().endangered_group_count() + status.erasure().undecodable_count() != 0) {
    reader.emplace(session.get_client_options());
    for (const GroupId group : map.get_group_ids()) {
      add_bodies(group, "coded", reader->list_undecodable(group));
    }
  }
  if (status.groups().degraded() != 0 || status.groups().active() != status.groups().total()) {
    for (const GroupId group : map.get_group_ids()) {
      add_bodies(group, "replicated", list_lost_bodies(session, group, reader));
    }
  }
  // The map names neither a stray replica nor a stray range until its node has reported it.
  if (!bodies.empty() && !status.absent_nodes().empty()) {
    throw_error(StatusCode::kUnavailable,
                "cannot tell whether {} bodies are lost, because nodes {} may have them and "
                "do not answer: start those nodes, or declare them lost",
                bodies.size(), fmt::join(status.absent_nodes(), ", "));
  }
  return bodies;
}

// Checks the manifests of one group after another, on one thread.
class ManifestChecker {
 public:
  ManifestChecker(ThreadedClient& client, const ClusterMap& map, const UnreadableBodies& unreadable)
      : client_(client), map_(map), unreadable_(unreadable) {}

  void check_group(GroupId group) {
    throw_if_failed(
        scan_cluster_records(client_, prefix_, {{group}}, [&](const proto::ObjectRecord& record) {
          throw_if_failed(decode_attributes(record.attributes(), attributes_));
          if (!map_.buckets.contains(get_bucket_id(record.key()))) return true;
          if (is_unreadable(get_placement_hash(record.key()), get_version(record))) {
            add_unreadable_object(record, 1);
          } else if (attributes_.has_upload()) {
            check_object(group, record);
          }
          return true;
        }));
  }

  ChunkCheckResult take_result() { return std::move(result_); }

 private:
  [[nodiscard]] bool has_loss(GroupId group) const { return !map_.get_group(group).losses.empty(); }

  [[nodiscard]] bool is_unreadable(uint64_t placement_hash, Version version) const {
    const auto [first, last] = unreadable_.equal_range(placement_hash);
    return std::any_of(first, last, [&](const auto& body) { return body.second == version; });
  }

  // The id "null" could name a newer object by the time of its removal.
  void add_unreadable_object(const proto::ObjectRecord& record, uint64_t missing_count) {
    const std::string& bucket = map_.buckets.at(get_bucket_id(record.key())).name;
    result_.unreadable_objects.push_back({bucket + '/' + std::string(get_user_key(record.key())),
                                          get_version(record), missing_count,
                                          format_version_id(get_version(record))});
  }

  std::optional<Record> find_record(std::string key, bool include_body) {
    Result<Record> record = read_cluster_record(client_, std::move(key), include_body);
    const StatusCode code = record.status().code();
    if (code == StatusCode::kNotFound || code == StatusCode::kNoBucket) return std::nullopt;
    return get_or_throw(std::move(record));
  }

  // After a loss in its own group, a manifest may be an old one, whose chunks were all reclaimed.
  uint64_t count_missing_chunks(GroupId manifest_group, const Buffer& manifest_body) {
    const proto::UploadLink& link = attributes_.upload();
    const std::string prefix = make_upload_prefix(BucketId{link.bucket_id()}, link.upload_id());
    uint64_t missing_count = 0;
    for (const proto::Extent& extent : get_or_throw(decode_extents(attributes_, manifest_body))) {
      for (uint64_t index = 0; index < get_chunk_count(extent); ++index) {
        std::string key = make_chunk_key(prefix, extent.writer_id(), index);
        const uint64_t hash = get_placement_hash(key);
        if (has_loss(manifest_group) || has_loss(map_.find_group(hash)) ||
            unreadable_.contains(hash)) {
          const std::optional<Record> chunk = find_record(std::move(key), false);
          if (!chunk || is_unreadable(hash, chunk->version)) ++missing_count;
        }
      }
    }
    return missing_count;
  }

  // An object that has changed since the scan was written after the loss, and the chunks of its
  // former version are expected to disappear.
  void check_object(GroupId group, const proto::ObjectRecord& record) {
    ++result_.chunked_object_count;
    const Version version{Epoch{record.epoch()}, record.sequence()};
    const auto read_unchanged_manifest = [&](bool include_body) {
      std::optional<Record> manifest = find_record(record.key(), include_body);
      return manifest && manifest->version == version ? manifest : std::nullopt;
    };
    const std::optional<Record> manifest =
        attributes_.has_extent() ? Record() : read_unchanged_manifest(true);
    if (!manifest) return;
    const uint64_t missing_count = count_missing_chunks(group, manifest->body);
    if (missing_count != 0 && read_unchanged_manifest(false))
      add_unreadable_object(record, missing_count);
  }

  ThreadedClient& client_;
  const ClusterMap& map_;
  const UnreadableBodies& unreadable_;
  std::string prefix_{to_number(choose_scan_key_space(map_))};
  proto::Attributes attributes_;  // Of the record that is being checked.
  ChunkCheckResult result_;
};

}  // namespace

std::optional<ChunkCheckResult> check_chunks(Session& session) {
  const ClusterMap map = session.fetch_map();
  const proto::ClusterStatus status = fetch_reported_status(session);
  const UnreadableBodies unreadable = list_unreadable_bodies(session, map, status);
  if (unreadable.empty() &&
      std::ranges::all_of(map.groups, [](const auto& group) { return group.losses.empty(); })) {
    return std::nullopt;
  }
  ThreadedClient& client = session.get_threaded_client();
  std::atomic<uint32_t> next_group = map.split_count;
  const auto check_groups = [&] {
    ManifestChecker checker(client, map, unreadable);
    for (uint32_t group = next_group++; map.is_live(GroupId{group}); group = next_group++) {
      try {
        checker.check_group(GroupId{group});
      } catch (const StatusError& error) {
        next_group = map.get_layout().get_end_id();
        throw_error(error.get_code(), "cannot check the chunked objects of group {}: {}", group,
                    error.what());
      }
    }
    return checker.take_result();
  };
  std::vector<std::future<ChunkCheckResult>> futures(
      std::min(kParallelGroupCount, map.groups.size()));
  for (auto& future : futures) future = std::async(std::launch::async, check_groups);
  ChunkCheckResult total;
  for (auto& future : futures) {
    ChunkCheckResult result = future.get();
    total.chunked_object_count += result.chunked_object_count;
    std::ranges::move(result.unreadable_objects, std::back_inserter(total.unreadable_objects));
  }
  std::ranges::sort(total.unreadable_objects, {}, &UnreadableObject::path);
  if (total.unreadable_objects.empty() && status.has_unchecked_loss()) {
    proto::AdminRequest request;
    request.set_record_chunk_check(to_number(map.epoch));
    session.run_command(request);
  }
  return total;
}

Json convert_unreadable_objects(const std::optional<ChunkCheckResult>& result) {
  Json objects = Json::array();
  if (!result) return objects;
  for (const UnreadableObject& object : result->unreadable_objects) {
    objects.push_back({{"path", object.path},
                       {"version", format_version(object.version)},
                       {"version_id", object.version_id},
                       {"missing_chunk_count", object.missing_chunk_count}});
  }
  return objects;
}

void print_chunk_check(const ChunkCheckResult& result) {
  fmt::print("Checked {} chunked objects after a loss: {} are unreadable.\n",
             result.chunked_object_count, result.unreadable_objects.size());
  if (result.unreadable_objects.empty()) return;
  std::vector<TableRow> rows{{"VERSION", "MISSING CHUNKS", "VERSION ID", "PATH"}};
  for (const UnreadableObject& object : result.unreadable_objects) {
    rows.push_back({format_version(object.version), fmt::to_string(object.missing_chunk_count),
                    object.version_id, escape_text(object.path)});
  }
  print_table(rows);
}

void require_readable_objects(const std::optional<ChunkCheckResult>& result) {
  if (!result || result->unreadable_objects.empty()) return;
  throw_error(
      StatusCode::kCorruption,
      "{} objects lack their body, a chunk or too many fragments: put each again, or "
      "delete that version; a replication's destination may have its only copy, so save that first",
      result->unreadable_objects.size());
}

}  // namespace picket
