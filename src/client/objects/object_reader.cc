#include "client/objects/object_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <new>

#include "base/storage_key.h"
#include "client/body_work.h"
#include "client/objects/chunk_reader.h"
#include "client/objects/upload.h"
#include "client/objects/validation.h"
#include "client/objects/versions.h"

namespace picket {
namespace {

Result<ByteRange> resolve_range(const ReadOptions& options, const OpenedObject& object) {
  const uint64_t size = object.info.size;
  if (options.part_number) {
    const size_t part_count = std::max<size_t>(object.extents.size(), 1);
    if (*options.part_number > part_count) {
      return Status(
          StatusCode::kInvalidRange,
          fmt::format("part {} is beyond the object's {} parts", *options.part_number, part_count));
    }
    if (object.extents.empty()) return ByteRange{0, size};
    ByteRange range;
    for (uint32_t index = 0; index < *options.part_number; ++index) {
      range = {range.offset + range.length, object.extents[index].size()};
    }
    return range;
  }
  if (!options.range && !options.suffix_length) return ByteRange{0, size};
  const ByteRange range = options.range
                              ? *options.range
                              : ByteRange{size - std::min(size, *options.suffix_length), size};
  if (range.offset >= size) {
    return Status(StatusCode::kInvalidRange,
                  fmt::format("the range starts at byte {}, but the object has {} bytes",
                              range.offset, size));
  }
  return ByteRange{range.offset, std::min(range.length, size - range.offset)};
}

Result<ObjectInfo> describe_object(std::string key, const std::string& version_id,
                                   const Record& record, const proto::Attributes& attributes) {
  ObjectInfo info = make_object_info(std::move(key), record.version, record.size, attributes);
  Status status =
      add_version_state(record.version_state, version_id.empty() || record.is_current, info);
  if (!status.ok()) return status;
  return info;
}

// `is_cut` says that the record's body has been cut to `options.range`.
Result<OpenedObject> make_opened_object(std::string key, const ReadOptions& options, Record record,
                                        const proto::Attributes& attributes, bool is_cut) {
  if (record.version_state.is_delete_marker()) {
    return Status(StatusCode::kNotFound, "the version is a delete marker");
  }
  Result<ObjectInfo> info = describe_object(std::move(key), options.version_id, record, attributes);
  if (!info.ok()) return info.status();
  OpenedObject object{.info = *std::move(info)};
  if (attributes.has_upload()) {
    Result<std::vector<proto::Extent>> extents = decode_extents(attributes, record.body);
    if (!extents.ok()) return extents.status();
    object.extents = *std::move(extents);
    object.upload_prefix = make_upload_prefix(BucketId{attributes.upload().bucket_id()},
                                              attributes.upload().upload_id());
  }
  const Result<ByteRange> range = resolve_range(options, object);
  if (!range.ok()) return range.status();
  object.range = *range;
  if (!attributes.has_upload()) {
    object.body = is_cut || range->length == record.size
                      ? std::move(record.body)
                      : record.body.slice(range->offset, range->length);
  }
  return object;
}

// `key` and `options` must outlive `done`.
template <class Done>
void open_object(ClientContext& context, BucketId bucket, const std::string& key,
                 const ReadOptions& options, bool cut_body, TimePoint deadline, Done done) {
  Result<std::string> storage_key =
      make_version_key(context.dispatcher.get_map(), bucket, key, options.version_id);
  if (!storage_key.ok())
    return context.dispatcher.defer_result(std::move(done), storage_key.status());
  ReadSpec spec{.key = *std::move(storage_key),
                .include_body = true,
                .range = cut_body ? options.range : std::nullopt};
  const bool is_cut = spec.range.has_value();
  auto on_record = [&context, bucket, &key, &options, is_cut, deadline,
                    done = std::move(done)](Result<Record> record) {
    if (!record.ok()) return done(record.status());
    const Result<proto::Attributes> attributes = decode_attributes(record->attributes);
    if (!attributes.ok()) return done(attributes.status());
    // The range cut the body of a manifest, which is needed whole.
    if (is_cut && attributes->has_upload() && record->body.size() != record->size) {
      return open_object<Done>(context, bucket, key, options, false, deadline, done);
    }
    done(make_opened_object(key, options, *std::move(record), *attributes, is_cut));
  };
  context.cache.read(std::move(spec), deadline, std::move(on_record));
}

// Gathers all that a reader delivers in one buffer.
struct BodyCollector : std::enable_shared_from_this<BodyCollector> {
  explicit BodyCollector(Dispatcher& client) : dispatcher(client) {}

  Dispatcher& dispatcher;
  std::shared_ptr<ObjectReader> reader;
  Callback<Object> done;
  std::shared_ptr<char[]> bytes;
  size_t size = 0;

  void read_next() {
    reader->read([self = shared_from_this()](const Result<Buffer>& piece) {
      piece.ok() ? self->add_piece(*piece) : self->done(piece.status());
    });
  }

  void add_piece(const Buffer& piece) {
    const uint64_t length = reader->get_range().length;
    if (piece.size() == length) return done(Object{reader->get_info(), piece});
    if (!bytes) bytes.reset(new (std::nothrow) char[length]);
    if (!bytes) {
      return done(Status(StatusCode::kInvalidArgument,
                         fmt::format("{} bytes do not fit in memory: use open_reader()", length)));
    }
    const Buffer source = piece.slice(0, length - size);
    const auto copy = [source, target = bytes, offset = size] {
      source.view().copy(target.get() + offset, source.size());
    };
    size += source.size();
    if (source.size() < kMinBackgroundBodyBytes) {
      copy();
      return on_piece_copied();
    }
    dispatcher.get_runtime().run_in_background(
        kBodyWorkQueue, copy, [self = shared_from_this(), client = dispatcher.get_lifetime()] {
          if (!client.expired()) self->on_piece_copied();
        });
  }

  void on_piece_copied() {
    if (size < reader->get_range().length) return read_next();
    done(Object{reader->get_info(), Buffer(bytes, {bytes.get(), size})});
  }
};

// Opens the object, and calls `deliver(object, callback)` with the callback for `done`.
template <class Outcome, class Deliver>
void run_with_object(ClientContext& context, std::string bucket, std::string key,
                     const ReadOptions& options, std::function<void(Outcome)> done,
                     Deliver deliver) {
  Status validation = find_failure({validate_key(key), validate_read_options(options)});
  // `callback` owns this function, and so `key` and `options`.
  auto start = [&context, key = std::move(key), options, deliver](BucketId id, TimePoint deadline,
                                                                  auto callback) {
    open_object(context, id, key, options, true, deadline,
                [deliver, callback = std::move(callback)](Result<OpenedObject> object) {
                  object.ok() ? deliver(*std::move(object), callback) : callback(object.status());
                });
  };
  context.buckets.run_in_bucket(std::move(bucket), std::move(validation), std::move(done),
                                std::move(start));
}

}  // namespace

void get_object(ClientContext& context, std::string bucket, std::string key,
                const ReadOptions& options, Callback<Object> done) {
  run_with_object(context, std::move(bucket), std::move(key), options, std::move(done),
                  [&context](OpenedObject object, const auto& callback) {
                    if (object.upload_prefix.empty()) {
                      return callback(Object{std::move(object.info), std::move(object.body)});
                    }
                    const auto collector = std::make_shared<BodyCollector>(context.dispatcher);
                    collector->reader = make_chunk_reader(context, std::move(object));
                    collector->reader->set_window_limit(kMaxObjectBytes);
                    collector->done = callback;
                    collector->read_next();
                  });
}

void open_object_reader(ClientContext& context, std::string bucket, std::string key,
                        const ReadOptions& options, Callback<std::shared_ptr<ObjectReader>> done) {
  run_with_object(context, std::move(bucket), std::move(key), options, std::move(done),
                  [&context](OpenedObject object, const auto& callback) {
                    callback(make_chunk_reader(context, std::move(object)));
                  });
}

void read_part_sizes(Dispatcher& dispatcher, BucketId bucket, const ObjectInfo& info,
                     Callback<std::vector<uint64_t>> done) {
  auto on_record = [version = info.version, done = std::move(done)](const Result<Record>& record) {
    if (record.ok() ? record->version != version
                    : record.status().code() == StatusCode::kNotFound) {
      return done(Status(StatusCode::kConditionFailed, "the object was replaced or deleted"));
    }
    if (!record.ok()) return done(record.status());
    const Result<proto::Attributes> attributes = decode_attributes(record->attributes);
    if (!attributes.ok()) return done(attributes.status());
    const Result<std::vector<proto::Extent>> extents = decode_extents(*attributes, record->body);
    if (!extents.ok()) return done(extents.status());
    std::vector<uint64_t> sizes(extents->size());
    std::ranges::transform(*extents, sizes.begin(), &proto::Extent::size);
    done(std::move(sizes));
  };
  std::string key = make_storage_key(KeySpace::kObject, bucket, info.key);
  if (check_version_support(dispatcher.get_map()).ok()) key = make_history_key(key, info.version);
  read_record(dispatcher, {.key = std::move(key), .include_body = true}, dispatcher.make_deadline(),
              std::move(on_record));
}

void stat_object(ClientContext& context, std::string bucket, std::string key,
                 std::string version_id, Callback<ObjectInfo> done) {
  Status validation = validate_key(key);
  // `callback` owns this function, and so `key` and `version_id`.
  auto start = [&context, key = std::move(key), version_id = std::move(version_id)](
                   BucketId id, TimePoint deadline, auto callback) {
    Result<std::string> storage_key =
        make_version_key(context.dispatcher.get_map(), id, key, version_id);
    if (!storage_key.ok())
      return context.dispatcher.defer_result(std::move(callback), storage_key.status());
    auto on_record = [&key, &version_id,
                      callback = std::move(callback)](const Result<Record>& record) {
      if (!record.ok()) return callback(record.status());
      const Result<proto::Attributes> attributes = decode_attributes(record->attributes);
      if (!attributes.ok()) return callback(attributes.status());
      callback(describe_object(key, version_id, *record, *attributes));
    };
    context.cache.read({.key = *std::move(storage_key)}, deadline, std::move(on_record));
  };
  context.buckets.run_in_bucket(std::move(bucket), std::move(validation), std::move(done),
                                std::move(start));
}

}  // namespace picket
