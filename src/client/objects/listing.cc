#include "client/objects/listing.h"

#include <set>

#include "base/storage_key.h"
#include "client/objects/object_reader.h"
#include "client/objects/upload.h"
#include "client/objects/validation.h"
#include "client/records/version_id.h"

namespace picket {
namespace {

// A page that has needed this many rounds is returned short, rather than late.
constexpr uint32_t kRoundLimit = 24;

// Groups the keys of a scan by the delimiter, and ends the scan when the page is full.
class Pager : public std::enable_shared_from_this<Pager> {
 public:
  Pager(KeySpace space, BucketId bucket, ListOptions options, bool is_whole_key)
      : space_(space), bucket_(bucket), options_(std::move(options)), is_whole_key_(is_whole_key) {}

  // `start_suffix` follows `options.start_after` in the first storage key to skip.
  void scan(Dispatcher& dispatcher, const std::string& start_suffix, TimePoint deadline,
            const MemoryReserver& reserve_memory, StatusCallback done) {
    ScanSpec spec{.prefix = make_key(options_.prefix),
                  .start_after = make_key(options_.start_after + start_suffix),
                  .delimiter = space_ != KeySpace::kUpload ? options_.delimiter : std::string(),
                  .groups = find_prefix_groups(dispatcher.get_map(), bucket_, options_.prefix),
                  .expected_count = options_.limit + 1,
                  .round_limit = kRoundLimit,
                  .can_end_early = [this] { return !last_key.empty(); },
                  .visit = [this](const proto::ObjectRecord& record) { return visit(record); },
                  .requires_bucket = space_ != KeySpace::kUpload,
                  .keeps_versions_together = space_ == KeySpace::kHistory,
                  .reserve_memory = reserve_memory};
    if (is_whole_key_) select_versions(dispatcher.get_map(), bucket_, options_.prefix, spec);
    has_skipped_versions_ = !start_suffix.empty();
    if (const auto common_prefix = find_common_prefix(options_.start_after)) {
      spec.start_after = make_last_key(make_key(*common_prefix));
    }
    scan_records(dispatcher, std::move(spec), deadline,
                 [self = shared_from_this(), done = std::move(done)](const Result<ScanEnd>& end) {
                   self->truncated = end.ok() && *end == ScanEnd::kStopped;
                   done(end.ok() ? self->failure_ : end.status());
                 });
  }

  std::vector<ObjectInfo> objects;
  std::vector<UploadInfo> uploads;
  std::vector<std::string> common_prefixes;
  bool truncated = false;
  std::string last_key;
  std::string last_id;  // Of an upload or a version.

 private:
  [[nodiscard]] std::string make_key(std::string_view name) const {
    return make_storage_key(space_, bucket_, name);
  }

  [[nodiscard]] std::optional<std::string_view> find_common_prefix(std::string_view key) const {
    if (options_.delimiter.empty() || !key.starts_with(options_.prefix)) return std::nullopt;
    const size_t index = key.find(options_.delimiter, options_.prefix.size());
    if (index == std::string_view::npos) return std::nullopt;
    return key.substr(0, index + options_.delimiter.size());
  }

  ScanStep visit(const proto::ObjectRecord& record) {
    std::string key;
    std::string upload_id;
    if (space_ == KeySpace::kUpload) {
      Upload upload = Upload::from_storage_key(record.key());
      if (!upload.is_multipart()) return {};
      key = std::move(upload.key);
      upload_id = format_upload_id(upload.id);
    } else {
      key = get_user_key(record.key());
    }
    if (objects.size() + uploads.size() + common_prefixes.size() == options_.limit) {
      return {.stop = true};
    }
    if (const auto common_prefix = find_common_prefix(key)) {
      last_key = common_prefixes.emplace_back(*common_prefix);
      last_id.clear();
      return {.skip_through = make_last_key(make_key(last_key)), .retained_bytes = last_key.size()};
    }
    failure_ = decode_attributes(record.attributes(), attributes_);
    if (!failure_.ok()) return {.stop = true};
    const bool is_first_version = std::exchange(last_key, key) != key;
    last_id = space_ == KeySpace::kHistory ? format_version_id(get_version(record)) : upload_id;
    if (space_ == KeySpace::kUpload) {
      uploads.push_back({std::move(key), std::move(upload_id), get_modified_time(attributes_),
                         get_metadata(attributes_)});
    } else {
      failure_ = add_object(std::move(key), record, is_first_version);
    }
    return {.stop = !failure_.ok(), .retained_bytes = estimate_record_bytes(record)};
  }

  Status add_object(std::string key, const proto::ObjectRecord& record, bool is_first_version) {
    const bool is_current = space_ == KeySpace::kObject || record.is_current();
    const bool may_be_newest = !has_skipped_versions_ || key != options_.start_after;
    ObjectInfo& info = objects.emplace_back(
        make_object_info(std::move(key), get_version(record), record.size(), attributes_));
    Status status = add_version_state(record.version_state(), is_current, info);
    info.is_latest = is_first_version && (is_current || (info.is_delete_marker && may_be_newest));
    return status;
  }

  const KeySpace space_;
  const BucketId bucket_;
  const ListOptions options_;
  const bool is_whole_key_;
  bool has_skipped_versions_ = false;  // Of `options_.start_after`.
  Status failure_;
  proto::Attributes attributes_;  // Of the latest record.
};

ListPage make_object_page(Pager& pager) {
  ListPage page{std::move(pager.objects), std::move(pager.common_prefixes)};
  if (pager.truncated) page.next_start_after = pager.last_key;
  return page;
}

UploadPage make_upload_page(Pager& pager) {
  return {.uploads = std::move(pager.uploads),
          .common_prefixes = std::move(pager.common_prefixes),
          .truncated = pager.truncated,
          .next_key = pager.last_key,
          .next_upload_id = pager.last_id};
}

VersionPage make_version_page(Pager& pager) {
  return {.versions = std::move(pager.objects),
          .common_prefixes = std::move(pager.common_prefixes),
          .truncated = pager.truncated,
          .next_key = pager.last_key,
          .next_version_id = pager.last_id};
}

template <class Page>
void list_page(ClientContext& context, KeySpace space, std::string bucket, ListOptions options,
               std::string start_suffix, Page (*make_page)(Pager&), MemoryReserver reserve_memory,
               Callback<Page> done, bool is_whole_key = false) {
  Status validation =
      validate_listing(options.prefix, options.start_after, options.delimiter, options.limit);
  auto start = [&context, space, options = std::move(options),
                start_suffix = std::move(start_suffix), reserve_memory = std::move(reserve_memory),
                make_page, is_whole_key](BucketId id, TimePoint deadline, auto callback) {
    if (space == KeySpace::kHistory) {
      Status status = check_version_support(context.dispatcher.get_map());
      if (!status.ok()) return context.dispatcher.defer_result(callback, std::move(status));
    }
    const auto pager = std::make_shared<Pager>(space, id, options, is_whole_key);
    pager->scan(context.dispatcher, start_suffix, deadline, reserve_memory,
                [pager, make_page, callback](const Status& status) {
                  status.ok() ? callback(make_page(*pager)) : callback(status);
                });
  };
  context.buckets.run_in_bucket(std::move(bucket), std::move(validation), std::move(done),
                                std::move(start));
}

void list_version_page(ClientContext& context, std::string bucket, VersionListOptions options,
                       std::string start_suffix, MemoryReserver reserve_memory,
                       Callback<VersionPage> done) {
  if (options.is_whole_key) {
    if (Status status = validate_key(options.prefix); !status.ok())
      return context.dispatcher.defer_result(std::move(done), std::move(status));
  }
  list_page(context, KeySpace::kHistory, std::move(bucket),
            {std::move(options.prefix), std::move(options.start_after_key),
             std::move(options.delimiter), options.limit},
            std::move(start_suffix), make_version_page, std::move(reserve_memory), std::move(done),
            options.is_whole_key);
}

}  // namespace

std::optional<std::vector<GroupId>> find_prefix_groups(const ClusterMap& map, BucketId bucket,
                                                       std::string_view prefix) {
  const std::optional<ShardHashes> hashes = find_shard_hashes(bucket, prefix);
  if (!hashes) return std::nullopt;
  std::set<GroupId> groups;
  for (const uint64_t hash : *hashes) groups.insert(map.find_group(hash));
  return std::vector(groups.begin(), groups.end());
}

void select_versions(const ClusterMap& map, BucketId bucket, std::string_view key, ScanSpec& spec) {
  spec.prefix = make_storage_key(KeySpace::kHistory, bucket, key) + '\0';
  spec.delimiter.clear();
  spec.groups = {
      map.find_group(get_placement_hash(make_storage_key(KeySpace::kObject, bucket, key)))};
}

void list_objects(ClientContext& context, std::string bucket, ListOptions options,
                  MemoryReserver reserve_memory, Callback<ListPage> done) {
  list_page(context, KeySpace::kObject, std::move(bucket), std::move(options), {}, make_object_page,
            std::move(reserve_memory), std::move(done));
}

void list_multipart_uploads(ClientContext& context, std::string bucket, UploadListOptions options,
                            MemoryReserver reserve_memory, Callback<UploadPage> done) {
  // Every upload id starts with a 0 byte, so this skips all uploads of the start key.
  std::string start_suffix = "\x01";
  if (!options.start_after_upload_id.empty()) {
    const Result<std::string> id = parse_upload_id(options.start_after_upload_id);
    if (!id.ok()) {
      return context.dispatcher.defer_result(
          std::move(done),
          Status(StatusCode::kInvalidArgument, "start_after_upload_id is not an upload id"));
    }
    start_suffix = *id;
  }
  list_page(context, KeySpace::kUpload, std::move(bucket),
            {std::move(options.prefix), std::move(options.start_after_key),
             std::move(options.delimiter), options.limit},
            std::move(start_suffix), make_upload_page, std::move(reserve_memory), std::move(done));
}

void list_object_versions(ClientContext& context, std::string bucket, VersionListOptions options,
                          MemoryReserver reserve_memory, Callback<VersionPage> done) {
  if (options.start_after_version_id == kNullVersionId) {
    // If that version has been removed, its position is unknown, and the key's versions repeat.
    auto on_found = [&context, bucket, options, reserve_memory,
                     done](const Result<ObjectInfo>& info) {
      if (!info.ok() && info.status().code() != StatusCode::kNotFound) return done(info.status());
      list_version_page(context, bucket, options,
                        info.ok() ? make_history_suffix(info->version) : "", reserve_memory, done);
    };
    return stat_object(context, bucket, options.start_after_key, kNullVersionId,
                       std::move(on_found));
  }
  // This follows the NUL of each history key of the start key.
  std::string start_suffix = "\x01";
  if (!options.start_after_version_id.empty()) {
    const Result<Version> version = parse_version_id(options.start_after_version_id);
    if (!version.ok()) return context.dispatcher.defer_result(std::move(done), version.status());
    start_suffix = make_history_suffix(*version);
  }
  list_version_page(context, std::move(bucket), std::move(options), std::move(start_suffix),
                    std::move(reserve_memory), std::move(done));
}

void sum_bucket_usage(ClientContext& context, std::string bucket, Callback<BucketUsage> done) {
  auto start = [&context](BucketId id, TimePoint deadline, auto callback) {
    const auto total = std::make_shared<BucketUsage>();
    ScanSpec spec{.prefix = make_storage_key(KeySpace::kObject, id, {}),
                  .expected_count = 1,
                  .visit_usage =
                      [total](const proto::BucketUsage& usage) {
                        total->object_count += usage.object_count();
                        total->body_bytes += usage.body_bytes();
                        total->history_count += usage.history_count();
                      },
                  .requires_bucket = true};
    scan_records(context.dispatcher, std::move(spec), deadline,
                 [total, callback](const Result<ScanEnd>& end) {
                   end.ok() ? callback(*total) : callback(end.status());
                 });
  };
  context.buckets.run_in_bucket(std::move(bucket), Status(), std::move(done), std::move(start));
}

}  // namespace picket
