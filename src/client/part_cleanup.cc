#include "client/part_cleanup.h"

#include <set>

#include "base/checksum.h"
#include "client/bucket_directory.h"
#include "client/dispatcher.h"

namespace picket {
namespace {

constexpr size_t kParallelDeleteCount = 8;

// Deletes keys, and then calls `done` with the first failure, if any.
struct Deletion : std::enable_shared_from_this<Deletion> {
  Deletion(Dispatcher& owner, std::vector<std::string> deleted_keys, StatusCallback callback)
      : dispatcher(owner), keys(std::move(deleted_keys)), done(std::move(callback)) {}

  void advance() {
    while (failure.ok() && !keys.empty() && in_flight_count < kParallelDeleteCount) {
      ++in_flight_count;
      write_record(dispatcher, {.key = std::move(keys.back()), .is_delete = true},
                   dispatcher.make_deadline(),
                   [self = shared_from_this()](const Result<Version>& version) {
                     --self->in_flight_count;
                     if (!version.ok()) self->failure = version.status();
                     self->advance();
                   });
      keys.pop_back();
    }
    if (in_flight_count == 0) dispatcher.defer_result(std::move(done), failure);
  }

  Dispatcher& dispatcher;
  std::vector<std::string> keys;
  StatusCallback done;
  size_t in_flight_count = 0;
  Status failure;
};

void delete_keys(Dispatcher& dispatcher, std::vector<std::string> keys, StatusCallback done) {
  std::make_shared<Deletion>(dispatcher, std::move(keys), std::move(done))->advance();
}

using RecordFilter = std::function<bool(const proto::ObjectRecord&)>;

// Scans the records with `prefix` a page at a time, and deletes those that `should_delete` selects.
void filter_records(Dispatcher& dispatcher, const std::string& prefix, std::string start_after,
                    const RecordFilter& should_delete, StatusCallback done) {
  struct Page {
    size_t record_count = 0;
    std::string last_key;
    std::vector<std::string> deleted_keys;
  };
  const auto page = std::make_shared<Page>();
  auto visit = [page, should_delete](const proto::ObjectRecord& record) {
    page->last_key = record.key();
    if (should_delete(record)) page->deleted_keys.push_back(record.key());
    return ScanStep{.stop = ++page->record_count == kMaxListLimit};
  };
  auto on_scanned = [&dispatcher, prefix, page, should_delete,
                     done = std::move(done)](const Result<ScanEnd>& end) {
    if (!end.ok()) return done(end.status());
    delete_keys(dispatcher, std::move(page->deleted_keys),
                [&dispatcher, prefix, page, should_delete, done, end = *end](const Status& status) {
                  if (!status.ok() || end == ScanEnd::kExhausted) return done(status);
                  filter_records(dispatcher, prefix, page->last_key, should_delete, done);
                });
  };
  scan_records(dispatcher,
               {.prefix = prefix, .start_after = std::move(start_after), .visit = std::move(visit)},
               dispatcher.make_deadline(), std::move(on_scanned));
}

// Returns the key prefixes of the chunks of `upload` that `object` names.
Result<std::set<std::string>> find_used_prefixes(const Upload& upload,
                                                 const Result<Record>& object) {
  std::set<std::string> prefixes;
  const StatusCode code = get_status_code(object);
  if (code == StatusCode::kNotFound || code == StatusCode::kNoBucket) return prefixes;
  if (!object.ok()) return object.status();
  const Result<proto::Attributes> attributes = decode_attributes(object->attributes);
  if (!attributes.ok()) return attributes.status();
  if (attributes->upload().upload_id() != upload.id) return prefixes;
  const Result<std::vector<proto::Extent>> extents = decode_extents(*attributes, object->body);
  if (!extents.ok()) return extents.status();
  const std::string upload_prefix = make_upload_prefix(upload.bucket, upload.id);
  for (const proto::Extent& extent : *extents) {
    prefixes.insert(make_chunk_prefix(upload_prefix, extent.writer_id()));
  }
  return prefixes;
}

}  // namespace

void delete_upload_parts(Dispatcher& dispatcher, const proto::Attributes& attributes,
                         StatusCallback done) {
  const std::string prefix = make_upload_prefix(BucketId{attributes.upload().bucket_id()},
                                                attributes.upload().upload_id());
  // A streamed object has exactly the chunks of its extent, which saves asking every node.
  if (attributes.has_extent() && get_chunk_count(attributes.extent()) <= kMaxListLimit) {
    std::vector<std::string> keys(get_chunk_count(attributes.extent()));
    for (size_t index = 0; index < keys.size(); ++index) {
      keys[index] = make_chunk_key(prefix, attributes.extent().writer_id(), index);
    }
    return delete_keys(dispatcher, std::move(keys), std::move(done));
  }
  filter_records(
      dispatcher, prefix, {}, [](const proto::ObjectRecord&) { return true; }, std::move(done));
}

void delete_unused_parts(Dispatcher& dispatcher, const Upload& upload, StatusCallback done) {
  auto on_object = [&dispatcher, upload, done = std::move(done)](const Result<Record>& object) {
    Result<std::set<std::string>> found = find_used_prefixes(upload, object);
    if (!found.ok()) return done(found.status());
    const std::string prefix = make_upload_prefix(upload.bucket, upload.id);
    auto is_unused = [used = std::make_shared<const std::set<std::string>>(*std::move(found)),
                      prefix_bytes =
                          make_chunk_prefix(prefix, 0).size()](const proto::ObjectRecord& record) {
      return !used->contains(record.key().substr(0, prefix_bytes));
    };
    filter_records(dispatcher, prefix, {}, is_unused, done);
  };
  read_record(dispatcher, {.key = upload.make_object_key(), .include_body = true},
              dispatcher.make_deadline(), std::move(on_object));
}

void compute_upload_fingerprint(Dispatcher& dispatcher, const Upload& upload,
                                Callback<uint64_t> done) {
  const auto sum = std::make_shared<uint64_t>(0);
  auto add_record = [sum](const proto::ObjectRecord& record) {
    *sum += compute_checksum(record.key()) + record.sequence();
    return false;
  };
  filter_records(dispatcher, make_upload_prefix(upload.bucket, upload.id), {}, add_record,
                 [sum, done = std::move(done)](const Status& status) {
                   status.ok() ? done(*sum) : done(status);
                 });
}

}  // namespace picket
