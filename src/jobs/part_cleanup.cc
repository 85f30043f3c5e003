#include "jobs/part_cleanup.h"

#include <set>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "client/objects/bucket_directory.h"
#include "client/objects/listing.h"
#include "client/records/dispatcher.h"

namespace picket {
namespace {

constexpr size_t kParallelDeleteCount = 8;

// What one step deletes: first the chunks, then the records, which may be all that names them.
struct Garbage {
  std::vector<proto::ChunkReservation> chunks;
  std::vector<std::string> record_keys;
};

// Deletes garbage, and then calls `done`. It stops at the first key of a failed group.
struct Deletion : std::enable_shared_from_this<Deletion> {
  Deletion(Dispatcher& owner, const Upload& upload, Garbage deleted, std::set<GroupId>& groups,
           StatusCallback callback)
      : dispatcher(owner),
        upload_prefix(make_upload_prefix(upload.bucket, upload.id)),
        garbage(std::move(deleted)),
        failed_groups(groups),
        done(std::move(callback)) {}

  std::optional<std::string> take_key() {
    for (; !garbage.chunks.empty(); garbage.chunks.pop_back()) {
      proto::ChunkReservation& chunks = garbage.chunks.back();
      if (chunks.chunk_count() == 0) continue;
      chunks.set_chunk_count(chunks.chunk_count() - 1);
      return make_chunk_key(upload_prefix, chunks.writer_id(), chunks.chunk_count());
    }
    are_chunks_deleted = are_chunks_deleted || in_flight_count == 0;
    if (!are_chunks_deleted || garbage.record_keys.empty()) return std::nullopt;
    std::string key = std::move(garbage.record_keys.back());
    garbage.record_keys.pop_back();
    return key;
  }

  void advance() {
    while (failure.ok() && in_flight_count < kParallelDeleteCount) {
      std::optional<std::string> key = take_key();
      if (!key) break;
      const GroupId group = dispatcher.get_map().find_group(get_placement_hash(*key));
      if (failed_groups.contains(group)) {
        failure = {StatusCode::kNotEmpty, "an earlier delete in the same group has failed"};
        break;
      }
      ++in_flight_count;
      write_record(dispatcher, {.key = *std::move(key), .is_delete = true},
                   dispatcher.make_deadline(),
                   [self = shared_from_this(), group](const Result<Version>& version) {
                     --self->in_flight_count;
                     if (!version.ok()) {
                       self->failed_groups.insert(group);
                       self->failure = {StatusCode::kNotEmpty, version.status().message()};
                     }
                     self->advance();
                   });
    }
    if (in_flight_count == 0) dispatcher.defer_result(std::move(done), failure);
  }

  Dispatcher& dispatcher;
  std::string upload_prefix;
  Garbage garbage;
  std::set<GroupId>& failed_groups;
  StatusCallback done;
  size_t in_flight_count = 0;
  bool are_chunks_deleted = false;
  Status failure;
};

using RecordVisitor = std::function<void(const proto::ObjectRecord&, Garbage&)>;
using GarbageHandler = std::function<void(Garbage, StatusCallback)>;

// Scans the upload's writer records, or without an index all of its kPart records, a page at a
// time, and passes the garbage that `visitor` finds to `handler`.
void visit_records(Dispatcher& dispatcher, const Upload& upload, std::string start_after,
                   const RecordVisitor& visitor, const GarbageHandler& handler,
                   StatusCallback done) {
  struct Page {
    size_t record_count = 0;
    std::string last_key;
    Garbage garbage;
  };
  const auto page = std::make_shared<Page>();
  auto visit = [page, visitor](const proto::ObjectRecord& record) {
    page->last_key = record.key();
    visitor(record, page->garbage);
    return ScanStep{.stop = ++page->record_count == kMaxListLimit};
  };
  auto on_scanned = [&dispatcher, upload, page, visitor, handler,
                     done = std::move(done)](const Result<ScanEnd>& end) {
    if (!end.ok()) return done(end.status());
    handler(std::move(page->garbage),
            [&dispatcher, upload, page, visitor, handler, done, end = *end](const Status& status) {
              if (!status.ok() || end == ScanEnd::kExhausted) return done(status);
              visit_records(dispatcher, upload, page->last_key, visitor, handler, done);
            });
  };
  scan_records(dispatcher,
               {.prefix = upload.is_indexed() ? upload.make_part_prefix()
                                              : make_upload_prefix(upload.bucket, upload.id),
                .start_after = std::move(start_after),
                .groups = upload.find_part_groups(dispatcher.get_map()),
                .visit = std::move(visit)},
               dispatcher.make_deadline(), std::move(on_scanned));
}

// The key prefixes of the chunks that a manifest names, one for each writer.
using UsedPrefixes = std::set<std::string>;

bool is_absent(const Status& status) {
  return status.code() == StatusCode::kNotFound || status.code() == StatusCode::kNoBucket;
}

void read_manifest(Dispatcher& dispatcher, const Upload& upload, const std::string& key,
                   bool include_body, const Callback<UsedPrefixes>& done);

// V7: a manifest keeps its position in this scan when it becomes noncurrent or current again.
void search_versions(Dispatcher& dispatcher, const Upload& upload, std::string start_after,
                     const Callback<UsedPrefixes>& done) {
  struct Search {
    size_t record_count = 0;
    std::string last_key;
    proto::Attributes attributes;
    Status failure;
  };
  const auto search = std::make_shared<Search>();
  ScanSpec spec{.start_after = std::move(start_after),
                .visit = [search, id = upload.id](const proto::ObjectRecord& record) {
                  search->last_key = record.key();
                  search->failure = decode_attributes(record.attributes(), search->attributes);
                  return ScanStep{.stop = !search->failure.ok() ||
                                          search->attributes.upload().upload_id() == id ||
                                          ++search->record_count == kMaxListLimit};
                }};
  select_versions(dispatcher.get_map(), upload.bucket, upload.key, spec);
  scan_records(dispatcher, std::move(spec), dispatcher.make_deadline(),
               [&dispatcher, upload, search, done](const Result<ScanEnd>& end) {
                 if (end.ok() ? *end == ScanEnd::kExhausted : is_absent(end.status()))
                   return done(UsedPrefixes());
                 if (!end.ok()) return done(end.status());
                 if (!search->failure.ok()) return done(search->failure);
                 if (search->attributes.upload().upload_id() != upload.id)
                   return search_versions(dispatcher, upload, search->last_key, done);
                 read_manifest(dispatcher, upload, search->last_key, true, done);
               });
}

// `key` is the object's, or the history key of the upload's manifest. The body is read only if it
// is the extent list of this upload: another may have 4 MiB.
void read_manifest(Dispatcher& dispatcher, const Upload& upload, const std::string& key,
                   bool include_body, const Callback<UsedPrefixes>& done) {
  auto on_object = [&dispatcher, upload, key, include_body, done](const Result<Record>& object) {
    if (!object.ok() && !is_absent(object.status())) return done(object.status());
    const Result<proto::Attributes> attributes =
        decode_attributes(object.ok() ? object->attributes : "");
    if (!attributes.ok()) return done(attributes.status());
    if (PICKET_WEAKENED("reclaim_ignores_manifest")) return done(UsedPrefixes());
    if (attributes->upload().upload_id() != upload.id) {
      // This client's map may not show yet that the bucket has versioning.
      if (is_history_key(key) || PICKET_WEAKENED("reclaim_ignores_history"))
        return done(UsedPrefixes());
      return search_versions(dispatcher, upload, {}, done);
    }
    if (object->body.size() != object->size && !include_body) {
      return read_manifest(dispatcher, upload, key, true, done);
    }
    const Result<std::vector<proto::Extent>> extents = decode_extents(*attributes, object->body);
    if (!extents.ok()) return done(extents.status());
    UsedPrefixes prefixes;
    const std::string upload_prefix = make_upload_prefix(upload.bucket, upload.id);
    for (const proto::Extent& extent : *extents) {
      prefixes.insert(make_chunk_prefix(upload_prefix, extent.writer_id()));
    }
    done(std::move(prefixes));
  };
  read_record(dispatcher, {.key = key, .include_body = include_body}, dispatcher.make_deadline(),
              std::move(on_object));
}

void find_used_prefixes(Dispatcher& dispatcher, const Upload& upload,
                        const Callback<UsedPrefixes>& done) {
  if (upload.key.empty()) return done(UsedPrefixes());
  read_manifest(dispatcher, upload, upload.make_object_key(), false, done);
}

// Adds the chunks that `attributes` name to `garbage`, and returns true, unless they are in use.
bool add_unused_chunks(const Upload& upload, const proto::Attributes& attributes,
                       const UsedPrefixes& used, Garbage& garbage) {
  proto::ChunkReservation chunks = attributes.reservation();
  if (attributes.has_extent()) {
    chunks.set_writer_id(attributes.extent().writer_id());
    chunks.set_chunk_count(get_chunk_count(attributes.extent()));
  }
  const std::string upload_prefix = make_upload_prefix(upload.bucket, upload.id);
  if (used.contains(make_chunk_prefix(upload_prefix, chunks.writer_id()))) return false;
  garbage.chunks.push_back(std::move(chunks));
  return true;
}

RecordVisitor make_garbage_finder(const Upload& upload, UsedPrefixes used_prefixes) {
  const auto used = std::make_shared<const UsedPrefixes>(std::move(used_prefixes));
  if (upload.is_indexed()) {
    return [upload, used](const proto::ObjectRecord& record, Garbage& garbage) {
      const Result<proto::Attributes> attributes = decode_attributes(record.attributes());
      if (attributes.ok() && add_unused_chunks(upload, *attributes, *used, garbage)) {
        garbage.record_keys.push_back(record.key());
      }
    };
  }
  const size_t prefix_bytes =
      make_chunk_prefix(make_upload_prefix(upload.bucket, upload.id), 0).size();
  return [used, prefix_bytes](const proto::ObjectRecord& record, Garbage& garbage) {
    if (!used->contains(record.key().substr(0, prefix_bytes))) {
      garbage.record_keys.push_back(record.key());
    }
  };
}

}  // namespace

void delete_unused_parts(Dispatcher& dispatcher, const Upload& upload,
                         const proto::Attributes& attributes, bool requires_manifest,
                         std::set<GroupId>& failed_groups, StatusCallback done) {
  auto on_used = [&dispatcher, upload, attributes, requires_manifest, &failed_groups,
                  done = std::move(done)](Result<UsedPrefixes> used) {
    if (!used.ok()) return done(used.status());
    if (requires_manifest && used->empty()) {
      return done({StatusCode::kConditionFailed, "the upload's manifest was replaced"});
    }
    Garbage garbage;
    add_unused_chunks(upload, attributes, *used, garbage);
    // A streamed object without an index has no record but the chunks of its extent.
    const bool has_other_records = upload.is_indexed() || !attributes.has_extent();
    const GarbageHandler handler = [&dispatcher, upload, &failed_groups](Garbage found,
                                                                         StatusCallback callback) {
      std::make_shared<Deletion>(dispatcher, upload, std::move(found), failed_groups,
                                 std::move(callback))
          ->advance();
    };
    handler(std::move(garbage),
            [&dispatcher, upload, has_other_records, handler, done,
             finder = make_garbage_finder(upload, *std::move(used))](const Status& status) {
              if (!status.ok() || !has_other_records) return done(status);
              visit_records(dispatcher, upload, {}, finder, handler, done);
            });
  };
  find_used_prefixes(dispatcher, upload, on_used);
}

void check_manifest(Dispatcher& dispatcher, const Upload& upload, Callback<bool> done) {
  find_used_prefixes(dispatcher, upload,
                     [done = std::move(done)](const Result<UsedPrefixes>& used) {
                       used.ok() ? done(!used->empty()) : done(used.status());
                     });
}

void compute_upload_fingerprint(Dispatcher& dispatcher, const Upload& upload,
                                Callback<uint64_t> done) {
  const auto sum = std::make_shared<uint64_t>(0);
  auto add_record = [sum](const proto::ObjectRecord& record, Garbage&) {
    *sum += compute_checksum(record.key()) + record.sequence();
  };
  visit_records(
      dispatcher, upload, {}, add_record,
      [](const Garbage&, const StatusCallback& callback) { callback({}); },
      [sum, done = std::move(done)](const Status& status) {
        status.ok() ? done(*sum) : done(status);
      });
}

}  // namespace picket
