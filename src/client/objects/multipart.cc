#include "client/objects/multipart.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/objects/upload.h"
#include "client/objects/validation.h"
#include "proto/object.pb.h"

namespace picket {
namespace {

struct PartRecord {
  uint32_t number = 0;
  Version version;
  proto::Attributes attributes;
};

struct PartScan {
  std::vector<PartRecord> parts;
  bool truncated = false;
  size_t retained_bytes = 0;
  Status failure;
};

// Reads the upload record, then calls `proceed(upload, record, callback)`.
template <class Outcome, class Proceed>
void run_with_upload(ClientContext& context, UploadRef reference, const Status& validation,
                     std::function<void(Outcome)> done, Proceed proceed) {
  const Result<std::string> id = parse_upload_id(reference.upload_id);
  Status failure = find_failure({validate_key(reference.key), validation});
  auto start = [&dispatcher = context.dispatcher, key = std::move(reference.key), id,
                proceed = std::move(proceed)](BucketId bucket, TimePoint, auto callback) {
    if (!id.ok()) return dispatcher.defer_result(callback, id.status());
    const Upload upload{bucket, key, *id};
    // `callback` owns this function, and so `proceed`.
    read_upload_record(dispatcher, upload, [upload, &proceed, callback](Result<Record> record) {
      record.ok() ? proceed(upload, *record, callback) : callback(record.status());
    });
  };
  context.buckets.run_in_bucket(std::move(reference.bucket), std::move(failure), std::move(done),
                                std::move(start));
}

// The part records of an ended upload are reclaimed, so an `outcome` that depends on the absence of
// a part is valid only if the upload is still open after the scan.
template <class Value>
void report_if_open(Dispatcher& dispatcher, const Upload& upload, Result<Value> outcome,
                    Callback<Value> done) {
  read_upload_record(
      dispatcher, upload,
      [outcome = std::move(outcome), done = std::move(done)](const Result<Record>& record) {
        record.ok() ? done(outcome) : done(record.status());
      });
}

Result<UploadInfo> make_upload_info(const Upload& upload, std::string_view attribute_bytes) {
  const Result<proto::Attributes> attributes = decode_attributes(attribute_bytes);
  if (!attributes.ok()) return attributes.status();
  return UploadInfo{upload.key, format_upload_id(upload.id), get_modified_time(*attributes),
                    get_metadata(*attributes)};
}

// Of the writers that have committed one part number, the last one counts. Their records are in one
// group, so their versions are ordered.
void scan_parts(Dispatcher& dispatcher, const Upload& upload, uint32_t start_after_number,
                uint32_t limit, const MemoryReserver& reserve_memory, Callback<PartScan> done) {
  const auto scan = std::make_shared<PartScan>();
  auto visit = [scan, upload, limit](const proto::ObjectRecord& record) {
    Result<proto::Attributes> attributes = decode_attributes(record.attributes());
    if (!attributes.ok() || attributes->has_extent() == attributes->has_reservation()) {
      scan->failure = {StatusCode::kCorruption, "a part record of the upload is malformed"};
      return ScanStep{.stop = true};
    }
    if (attributes->has_reservation()) return ScanStep{};
    PartRecord part{upload.get_part_number(record.key()), get_version(record),
                    *std::move(attributes)};
    std::vector<PartRecord>& parts = scan->parts;
    if (parts.empty() || parts.back().number != part.number) {
      if (parts.size() == limit) return ScanStep{.stop = true};
      parts.push_back(std::move(part));
      // The records, and the page that is made of them.
      const size_t retained_bytes = 2 * (sizeof(PartRecord) + estimate_record_bytes(record));
      scan->retained_bytes += retained_bytes;
      return ScanStep{.retained_bytes = retained_bytes};
    }
    if (parts.back().version < part.version) parts.back() = std::move(part);
    return ScanStep{};
  };
  scan_records(dispatcher,
               {.prefix = upload.make_part_prefix(),
                .start_after = upload.make_part_key(start_after_number, UINT64_MAX),
                .groups = upload.find_part_groups(dispatcher.get_map()),
                .expected_count = limit + 1,
                .visit = std::move(visit),
                .reserve_memory = reserve_memory},
               dispatcher.make_deadline(),
               [scan, reserve_memory, done = std::move(done)](const Result<ScanEnd>& end) {
                 if (!end.ok()) return done(end.status());
                 if (!scan->failure.ok()) return done(scan->failure);
                 if (reserve_memory && !reserve_memory(scan->retained_bytes)) {
                   return done(Status(StatusCode::kOverloaded,
                                      "the part lists in progress exceed their memory budget"));
                 }
                 scan->truncated = *end == ScanEnd::kStopped;
                 done(std::move(*scan));
               });
}

PartPage make_part_page(UploadInfo upload, const PartScan& scan) {
  PartPage page{.upload = std::move(upload), .truncated = scan.truncated};
  for (const auto& [number, version, attributes] : scan.parts) {
    page.parts.push_back({number, version, attributes.extent().size(),
                          get_modified_time(attributes), attributes.etag(),
                          get_metadata(attributes)});
  }
  return page;
}

Status validate_part_list(const std::vector<PartRef>& parts) {
  if (parts.empty()) return {StatusCode::kInvalidArgument, "an upload needs at least one part"};
  const auto unordered = std::ranges::adjacent_find(parts, std::greater_equal(), &PartRef::number);
  if (unordered != parts.end()) {
    return {StatusCode::kInvalidArgument, fmt::format("part numbers must ascend, but {} follows {}",
                                                      unordered[1].number, unordered->number)};
  }
  return find_failure(
      {validate_part_number(parts.front().number), validate_part_number(parts.back().number)});
}

// Sets the size and the part count in `attributes`, and returns the manifest's body.
Result<Buffer> build_manifest(const std::vector<PartRef>& parts, const PartScan& scan,
                              proto::Attributes& attributes) {
  proto::ExtentList list;
  for (const PartRef& part : parts) {
    const auto found = std::ranges::lower_bound(scan.parts, part.number, {}, &PartRecord::number);
    if (found == scan.parts.end() || found->number != part.number ||
        found->version != part.version) {
      return Status(StatusCode::kInvalidArgument,
                    fmt::format("part {} was not uploaded, or has been replaced", part.number));
    }
    *list.add_extents() = found->attributes.extent();
    attributes.set_total_size(attributes.total_size() + found->attributes.extent().size());
  }
  if (attributes.total_size() > kMaxObjectBytes) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the parts have {} bytes; the limit is {}", attributes.total_size(),
                              kMaxObjectBytes));
  }
  attributes.set_part_count(static_cast<uint32_t>(parts.size()));
  return Buffer::from_string(list.SerializeAsString());
}

// Starts again whenever a part has committed since it listed the parts.
class UploadCompletion : public std::enable_shared_from_this<UploadCompletion> {
 public:
  UploadCompletion(Dispatcher& dispatcher, Upload upload, std::vector<PartRef> parts,
                   WriteOptions options, Callback<WriteInfo> done)
      : dispatcher_(dispatcher),
        upload_(std::move(upload)),
        parts_(std::move(parts)),
        options_(std::move(options)),
        done_(std::move(done)) {}

  // An existing sweep record stays, so that concurrent completions do not restart each other.
  void put_sweep_record() {
    write_record(
        dispatcher_,
        {.key = sweep_.make_record_key(),
         .attributes = make_upload_attributes(dispatcher_, upload_, {}, {}).SerializeAsString(),
         .if_absent = true},
        dispatcher_.make_deadline(), [self = shared_from_this()](const Result<Version>& version) {
          if (version.ok()) return self->list_parts(*version);
          if (version.status().code() == StatusCode::kConditionFailed) {
            return self->check_sweep_record(std::nullopt, version.status());
          }
          self->done_(make_definite(version.status()));
        });
  }

 private:
  // Reports `failure` if the sweep record still has `known_version`.
  void check_sweep_record(std::optional<Version> known_version, const Status& failure) {
    read_upload_record(
        dispatcher_, sweep_,
        [self = shared_from_this(), known_version, failure](const Result<Record>& record) {
          if (!record.ok() && record.status().code() != StatusCode::kNotFound) {
            return self->done_(record.status());
          }
          if (record.ok() && record->version == known_version) return self->done_(failure);
          if (self->dispatcher_.get_time() >= self->restart_deadline_) {
            return self->done_(Status(StatusCode::kUnavailable,
                                      "the upload was not completed, because its parts kept "
                                      "changing for client_request_timeout_ms"));
          }
          record.ok() ? self->list_parts(record->version) : self->put_sweep_record();
        });
  }

  void list_parts(Version sweep_version) {
    scan_parts(dispatcher_, upload_, 0, parts_.back().number, {},
               [self = shared_from_this(), sweep_version](const Result<PartScan>& scan) {
                 scan.ok() ? self->commit_parts(*scan, sweep_version) : self->done_(scan.status());
               });
  }

  void commit_parts(const PartScan& scan, Version sweep_version) {
    proto::Attributes attributes =
        make_upload_attributes(dispatcher_, upload_, options_.etag, options_.metadata);
    const Result<Buffer> body = build_manifest(parts_, scan, attributes);
    if (!body.ok()) return report_if_open<WriteInfo>(dispatcher_, upload_, body.status(), done_);
    commit_manifest(dispatcher_, upload_, sweep_version, attributes, *body, options_,
                    [self = shared_from_this(), sweep_version](const Result<WriteInfo>& version) {
                      if (get_status_code(version) != StatusCode::kConditionFailed) {
                        return self->done_(version);
                      }
                      self->check_sweep_record(sweep_version, version.status());
                    });
  }

  Dispatcher& dispatcher_;
  const Upload upload_;
  const Upload sweep_ = upload_.make_completion_sweep();
  const std::vector<PartRef> parts_;
  const WriteOptions options_;
  const Callback<WriteInfo> done_;
  const TimePoint restart_deadline_ = dispatcher_.make_deadline();
};

}  // namespace

void create_multipart_upload(ClientContext& context, std::string bucket, std::string key,
                             Metadata metadata, std::function<bool()> is_cancelled,
                             Callback<UploadInfo> done) {
  Status validation = find_failure({validate_key(key), validate_metadata(metadata, {})});
  auto start = [&dispatcher = context.dispatcher, key = std::move(key),
                metadata = std::move(metadata), is_cancelled = std::move(is_cancelled)](
                   BucketId id, TimePoint deadline, auto callback) {
    const Upload upload{id, key, generate_upload_id(dispatcher, UploadKind::kMultipart)};
    const proto::Attributes attributes = make_upload_attributes(dispatcher, upload, {}, metadata);
    create_upload_record(
        dispatcher, upload, attributes, deadline, is_cancelled,
        [upload, bytes = attributes.SerializeAsString(), callback](const Status& status) {
          callback(status.ok() ? make_upload_info(upload, bytes) : status);
        });
  };
  context.buckets.run_in_bucket(std::move(bucket), std::move(validation), std::move(done),
                                std::move(start));
}

void stat_multipart_upload(ClientContext& context, UploadRef reference, Callback<UploadInfo> done) {
  run_with_upload(context, std::move(reference), {}, std::move(done),
                  [](const Upload& upload, const Record& record, const auto& callback) {
                    callback(make_upload_info(upload, record.attributes));
                  });
}

void list_upload_parts(ClientContext& context, UploadRef reference, uint32_t start_after_number,
                       uint32_t limit, MemoryReserver reserve_memory, Callback<PartPage> done) {
  Status validation;
  if (limit < 1 || limit > kMaxPartCount) {
    validation = {StatusCode::kInvalidArgument,
                  fmt::format("limit {} is outside 1 to {}", limit, kMaxPartCount)};
  }
  auto proceed = [&dispatcher = context.dispatcher, start_after_number, limit,
                  reserve_memory = std::move(reserve_memory)](
                     const Upload& upload, const Record& record, const auto& callback) {
    const Result<UploadInfo> info = make_upload_info(upload, record.attributes);
    if (!info.ok()) return callback(info.status());
    scan_parts(dispatcher, upload, start_after_number, limit, reserve_memory,
               [&dispatcher, upload, info = *info, callback](const Result<PartScan>& scan) {
                 if (!scan.ok()) return callback(scan.status());
                 report_if_open<PartPage>(dispatcher, upload, make_part_page(info, *scan),
                                          callback);
               });
  };
  run_with_upload(context, std::move(reference), validation, std::move(done), std::move(proceed));
}

void complete_multipart_upload(ClientContext& context, UploadRef reference,
                               std::vector<PartRef> parts, WriteOptions options,
                               Callback<WriteInfo> done) {
  const Status validation =
      find_failure({validate_part_list(parts), validate_write_options(options)});
  auto proceed = [&dispatcher = context.dispatcher, parts = std::move(parts),
                  options = std::move(options)](const Upload& upload, const Record&,
                                                const auto& callback) {
    std::make_shared<UploadCompletion>(dispatcher, upload, parts, options, callback)
        ->put_sweep_record();
  };
  run_with_upload(context, std::move(reference), validation, std::move(done), std::move(proceed));
}

void abort_multipart_upload(ClientContext& context, UploadRef reference,
                            std::function<bool()> is_cancelled, StatusCallback done) {
  auto proceed = [&dispatcher = context.dispatcher, is_cancelled = std::move(is_cancelled)](
                     const Upload& upload, const Record& record, const auto& callback) {
    write_record(dispatcher,
                 {.key = upload.make_record_key(),
                  .is_delete = true,
                  .if_version = record.version,
                  .is_cancelled = is_cancelled},
                 dispatcher.make_deadline(), [callback](const Result<WriteInfo>& version) {
                   const bool has_ended = get_status_code(version) == StatusCode::kConditionFailed;
                   callback(has_ended ? make_upload_not_found() : version.status());
                 });
  };
  run_with_upload(context, std::move(reference), {}, std::move(done), std::move(proceed));
}

}  // namespace picket
