#include "client/objects/object_writer.h"

#include <fmt/format.h>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "client/objects/upload.h"
#include "client/objects/validation.h"

namespace picket {
namespace {

// A reservation covers this many chunks beyond those that were sent.
constexpr uint64_t kReservedChunkCount = 16;
// A chunk that is sent later than this after the last reservation gets a new one, because the
// reclaimer takes reservations as the sign that the upload is in use.
constexpr Duration kReservationInterval = std::chrono::seconds(1);

void put_small_object(ClientContext& context, std::string bucket, std::string key, Buffer body,
                      WriteOptions options, Callback<WriteInfo> done) {
  Status validation = find_failure({validate_key(key), validate_write_options(options)});
  Dispatcher& dispatcher = context.dispatcher;
  auto start = [&dispatcher, key = std::move(key), body = std::move(body),
                options = std::move(options)](BucketId id, TimePoint deadline, auto callback) {
    if (Status status = check_option_support(dispatcher.get_map(), options); !status.ok()) {
      return dispatcher.defer_result(std::move(callback), std::move(status));
    }
    const WallTime now = dispatcher.get_runtime().get_wall_time();
    write_record(
        dispatcher,
        {.key = make_storage_key(KeySpace::kObject, id, key),
         .body = body,
         .attributes = make_attributes(now, options.etag, options.metadata).SerializeAsString(),
         .if_absent = options.if_absent,
         .if_version = options.if_version,
         .is_cancelled = options.is_cancelled,
         .tags = encode_tags(options.tags),
         .version_condition = make_version_condition(options),
         .event_type = get_event_type(options.metadata)},
        deadline, std::move(callback));
  };
  context.buckets.run_in_bucket(std::move(bucket), std::move(validation), std::move(done),
                                std::move(start));
}

// Holds at most chunk_parallelism chunks in flight, one partial chunk and the caller's buffer.
// Requests in progress keep it alive after the caller has released it.
class ChunkWriter final : public CallbackHolder, public std::enable_shared_from_this<ChunkWriter> {
 public:
  // `part_number` is 0 for a whole object, whose upload has no id yet.
  ChunkWriter(ClientContext& context, std::string bucket, Upload upload, uint32_t part_number,
              Status validation)
      : context_(context),
        dispatcher_(context.dispatcher),
        bucket_(std::move(bucket)),
        upload_(std::move(upload)),
        part_number_(part_number),
        failure_(std::move(validation)) {
    extent_.set_writer_id(dispatcher_.get_runtime().get_random());
    extent_.set_chunk_bytes(static_cast<uint32_t>(dispatcher_.get_settings().chunk_bytes));
    context.callback_holders.push_back(*this);
  }

  void drop_callbacks() override {
    const auto callbacks =
        std::pair(std::exchange(write_done_, {}), std::exchange(commit_done_, {}));
  }

  void write(Buffer bytes, StatusCallback done) {
    if (Status status = check_idle(); !status.ok()) {
      return dispatcher_.defer_result(std::move(done), std::move(status));
    }
    write_done_ = std::move(done);
    set_input(std::move(bytes));
    advance();
  }

  // Unlike write() and commit(), this does not copy the last chunk.
  void put(Buffer body, WriteOptions options, Callback<WriteInfo> done) {
    set_input(std::move(body));
    commit(std::move(options), std::move(done));
  }

  void commit(WriteOptions options, Callback<WriteInfo> done) {
    if (Status status = check_idle(); !status.ok()) {
      return dispatcher_.defer_result(std::move(done), std::move(status));
    }
    is_committing_ = true;
    commit_done_ = std::move(done);
    options_ = std::move(options);
    set_failure(validate_write_options(options_));
    if (part_number_ != 0 && (options_.if_absent || options_.if_version ||
                              options_.if_change_version || !options_.tags.empty())) {
      set_failure(
          {StatusCode::kInvalidArgument, "the commit of a part takes no conditions or tags"});
    }
    // A part's commit reports an upload that ended while the part was written.
    if (part_number_ != 0) lease_end_ = TimePoint::min();
    advance();
  }

  void abandon() {
    if (is_committing_) return;
    set_failure({StatusCode::kUnavailable, "the writer was released before its commit"});
    advance();
  }

 private:
  // A refused call fails the writer, so that no commit omits its bytes.
  Status check_idle() {
    if (!write_done_ && !is_committing_) return {};
    Status status(StatusCode::kInvalidArgument,
                  "the writer was called after commit(), or before the previous call's callback");
    if (!is_committing_) set_failure(status);
    return status;
  }

  void set_input(Buffer bytes) {
    input_ = std::move(bytes);
    extent_.set_size(extent_.size() + input_.size());
    if (extent_.size() > kMaxObjectBytes) {
      set_failure({StatusCode::kInvalidArgument,
                   fmt::format("the object exceeds the limit of {} bytes", kMaxObjectBytes)});
    }
  }

  void set_failure(const Status& status) {
    if (failure_.ok()) failure_ = status;
  }

  [[nodiscard]] bool is_chunked() const { return !upload_.id.empty(); }

  [[nodiscard]] size_t get_unsent_bytes() const {
    return first_chunk_.size() + partial_chunk_.size() + input_.size();
  }

  [[nodiscard]] bool has_chunk_to_send() const {
    const size_t bytes = get_unsent_bytes();
    if (!is_chunked()) return bytes > extent_.chunk_bytes();
    return bytes >= extent_.chunk_bytes() || (bytes > 0 && is_committing_);
  }

  [[nodiscard]] std::shared_ptr<const void> exempt_request() const {
    return chunk_count_ == 0 ? nullptr : dispatcher_.get_backlog().exempt_request();
  }

  // Takes the next step that the state allows.
  void advance() {
    if (is_busy_) return;
    if (!failure_.ok()) return report_failure();
    while (has_chunk_to_send()) {
      if (chunks_in_flight_ >= dispatcher_.get_settings().chunk_parallelism) return;
      if (chunks_in_flight_ > 0 && !dispatcher_.get_backlog().allows_parallel_request()) return;
      if (!acquire_transfer()) return;
      const std::optional<TimePoint> deadline = get_leased_deadline();
      if (!deadline) return renew_lease();
      if (needs_reservation()) return send_reservation(*deadline);
      send_chunk(*deadline);
    }
    append_input(input_.size());
    if (write_done_ && dispatcher_.get_time() > renewal_time_) {
      const std::optional<TimePoint> deadline = get_leased_deadline();
      return deadline ? send_reservation(*deadline) : renew_lease();
    }
    if (write_done_) dispatcher_.defer_result(std::exchange(write_done_, {}), Status());
    if (commit_done_ && chunks_in_flight_ == 0) send_commit();
  }

  // A chunk's timeout starts after its wait for the window, and only the first chunk is refused.
  bool acquire_transfer() {
    const uint64_t bytes = std::min<uint64_t>(get_unsent_bytes(), extent_.chunk_bytes());
    if (transfer_ || bytes < kMinBulkBodyBytes) return true;
    TransferWindow& window = dispatcher_.get_write_window();
    if (window.has_room()) {
      transfer_ = window.start_transfer(bytes);
      return true;
    }
    is_busy_ = true;
    window.wait_for_transfer(
        {.bytes = bytes,
         .deadline = chunk_count_ == 0 ? std::optional(dispatcher_.make_deadline()) : std::nullopt,
         .is_chunk = true},
        [self = shared_from_this()](const Result<std::shared_ptr<Transfer>>& transfer) {
          self->is_busy_ = false;
          if (transfer.ok()) self->transfer_ = *transfer;
          self->set_failure(transfer.status());
          self->advance();
        });
    return false;
  }

  // A whole chunk is kept without a copy.
  void append_input(size_t bytes) {
    constexpr size_t kLargeObjectBytes = size_t{256} << 10;
    if (partial_chunk_.empty() && bytes == extent_.chunk_bytes()) {
      first_chunk_ = input_.slice(0, bytes);
    } else {
      if (partial_chunk_.size() + bytes > kLargeObjectBytes) {
        partial_chunk_.reserve(extent_.chunk_bytes());
      }
      partial_chunk_.append(input_.view().substr(0, bytes));
    }
    input_ = input_.slice(bytes);
  }

  // Removes up to a chunk from the front of the unsent bytes.
  Buffer take_chunk() {
    if (!first_chunk_.empty()) return std::exchange(first_chunk_, {});
    if (partial_chunk_.empty()) {
      return std::exchange(input_, input_.slice(extent_.chunk_bytes()))
          .slice(0, extent_.chunk_bytes());
    }
    append_input(std::min(input_.size(), extent_.chunk_bytes() - partial_chunk_.size()));
    return Buffer::from_string(std::exchange(partial_chunk_, {}));
  }

  std::optional<TimePoint> get_leased_deadline() {
    const TimePoint deadline = dispatcher_.make_deadline();
    if (deadline > lease_end_) return std::nullopt;
    return deadline;
  }

  // Creates the upload record, or confirms that it still exists.
  void renew_lease() {
    is_busy_ = true;
    const TimePoint lease_end = dispatcher_.get_time() + kUploadLease - kMaxClockOffsetRise;
    StatusCallback on_done = [self = shared_from_this(), lease_end,
                              clock_jump_count = dispatcher_.get_clock_jump_count(),
                              exemption = exempt_request()](const Status& status) {
      self->is_busy_ = false;
      self->lease_end_ = lease_end;
      self->lease_clock_jump_count_ = clock_jump_count;
      self->set_failure(self->translate_failure(make_definite(status)));
      self->advance();
    };
    // The writer outlives the call, whose callback owns it.
    auto start = [this](BucketId id, TimePoint deadline, auto callback) {
      if (has_upload_record_ && id != upload_.bucket) return callback(make_upload_not_found());
      upload_.bucket = id;
      if (has_upload_record_ || part_number_ != 0) {
        return read_upload_record(dispatcher_, upload_, [callback](const Result<Record>& record) {
          callback(record.status());
        });
      }
      upload_.id = generate_upload_id(dispatcher_, UploadKind::kStream);
      proto::Attributes attributes = make_upload_attributes(dispatcher_, upload_, {}, {});
      if (upload_.is_indexed()) reserve_chunks(attributes);
      create_upload_record(dispatcher_, upload_, attributes, deadline, {}, callback);
    };
    context_.buckets.run_in_bucket(bucket_, {}, std::move(on_done), std::move(start));
  }

  std::optional<WriteLease> make_write_lease() {
    if (PICKET_WEAKENED("upload_lease_ignores_clock_jumps") ||
        PICKET_WEAKENED("failed_writer_without_sweep")) {
      return std::nullopt;
    }
    return WriteLease{lease_clock_jump_count_,
                      std::bind_front(&ChunkWriter::confirm_lease, shared_from_this())};
  }

  void confirm_lease(StatusCallback done) {
    auto on_record =
        [self = shared_from_this(), done = std::move(done),
         clock_jump_count = dispatcher_.get_clock_jump_count(),
         exemption = dispatcher_.get_backlog().exempt_request()](const Result<Record>& record) {
          if (record.ok()) self->lease_clock_jump_count_ = clock_jump_count;
          done(record.status());
        };
    read_upload_record(dispatcher_, upload_, std::move(on_record));
  }

  [[nodiscard]] bool needs_reservation() const {
    if (!upload_.is_indexed() || PICKET_WEAKENED("chunk_without_reservation")) return false;
    return chunk_count_ >= reserved_count_ || dispatcher_.get_time() > reservation_end_;
  }

  void reserve_chunks(proto::Attributes& attributes) {
    reserved_count_ = chunk_count_ + kReservedChunkCount;
    // Set by the next chunk, however long the reservation takes.
    reservation_end_ = TimePoint::max();
    attributes.mutable_reservation()->set_writer_id(extent_.writer_id());
    attributes.mutable_reservation()->set_chunk_count(reserved_count_);
  }

  void send_reservation(TimePoint deadline) {
    is_busy_ = true;
    has_upload_record_ = true;
    proto::Attributes attributes;
    reserve_chunks(attributes);
    write_record(dispatcher_,
                 {.key = upload_.make_part_key(part_number_, extent_.writer_id()),
                  .attributes = attributes.SerializeAsString(),
                  .lease = make_write_lease()},
                 deadline,
                 [self = shared_from_this(),
                  exemption = exempt_request()](const Result<WriteInfo>& version) {
                   self->is_busy_ = false;
                   self->postpone_renewal();
                   self->set_failure(self->translate_failure(make_definite(version.status())));
                   self->advance();
                 });
  }

  // The interval is fixed, because this client does not know the nodes' client_stream_expiry_ms.
  void postpone_renewal() {
    if (upload_.is_indexed()) renewal_time_ = dispatcher_.get_time() + kReservationInterval;
  }

  // The caller of a plain put knows of no upload.
  [[nodiscard]] Status translate_failure(const Status& status) const {
    if (status.code() != StatusCode::kNotFound || part_number_ != 0) return status;
    PICKET_COVER("client_stream_expired");
    return {StatusCode::kUnavailable,
            "the upload was discarded: it made no progress for client_stream_expiry_ms, or its "
            "bucket was deleted"};
  }

  void send_chunk(TimePoint deadline) {
    has_upload_record_ = true;
    reservation_end_ = std::min(reservation_end_, dispatcher_.get_time() + kReservationInterval);
    postpone_renewal();
    ++chunks_in_flight_;
    write_record(dispatcher_,
                 {.key = make_chunk_key(make_upload_prefix(upload_.bucket, upload_.id),
                                        extent_.writer_id(), chunk_count_),
                  .body = take_chunk(),
                  .transfer = std::move(transfer_),
                  .lease = make_write_lease()},
                 deadline,
                 [self = shared_from_this(),
                  exemption = exempt_request()](const Result<WriteInfo>& version) {
                   --self->chunks_in_flight_;
                   self->set_failure(self->translate_failure(make_definite(version.status())));
                   self->advance();
                 });
    ++chunk_count_;
  }

  void send_commit() {
    if (!is_chunked()) {
      return put_small_object(context_, bucket_, upload_.key, take_chunk(), options_,
                              std::exchange(commit_done_, {}));
    }
    if (part_number_ != 0) return send_part_record();
    proto::Attributes attributes =
        make_upload_attributes(dispatcher_, upload_, options_.etag, options_.metadata);
    *attributes.mutable_extent() = extent_;
    is_busy_ = true;
    commit_manifest(dispatcher_, upload_, std::nullopt, attributes, {}, options_,
                    [self = shared_from_this(),
                     exemption = exempt_request()](const Result<WriteInfo>& version) {
                      if (version.ok()) return std::exchange(self->commit_done_, {})(version);
                      self->set_failure(self->translate_failure(version.status()));
                      self->report_failure();
                    });
  }

  void send_part_record() {
    const std::optional<TimePoint> deadline = get_leased_deadline();
    if (!deadline) return renew_lease();
    proto::Attributes attributes = make_attributes(dispatcher_.get_runtime().get_wall_time(),
                                                   options_.etag, options_.metadata);
    *attributes.mutable_extent() = extent_;
    WriteSpec spec{.key = upload_.make_part_key(part_number_, extent_.writer_id()),
                   .attributes = attributes.SerializeAsString(),
                   .is_cancelled = options_.is_cancelled};
    if (upload_.is_indexed()) {
      spec.required_key = upload_.make_record_key();
      spec.consumed_key = upload_.make_completion_sweep().make_record_key();
      spec.consumed_key_may_be_absent = true;
    }
    write_record(
        dispatcher_, std::move(spec), *deadline,
        [&dispatcher = dispatcher_, upload = upload_, done = std::exchange(commit_done_, {}),
         exemption = exempt_request()](const Result<WriteInfo>& version) {
          if (version.ok() && !upload.is_indexed()) {
            return fence_completions(dispatcher, upload, *version, done);
          }
          const bool has_ended = get_status_code(version) == StatusCode::kConditionFailed;
          done(has_ended ? make_upload_not_found() : version);
        });
  }

  // If these writes fail too, the upload expires. The chunks of a failed part go with their upload.
  void discard_chunks() {
    const auto ignore_result = [](const Result<WriteInfo>&) {};
    if (part_number_ == 0) {
      write_record(dispatcher_, {.key = upload_.make_record_key(), .is_delete = true},
                   dispatcher_.make_deadline(), ignore_result);
    }
    if (chunk_count_ == 0 || !upload_.is_indexed()) return;
    if (PICKET_WEAKENED("failed_writer_without_sweep")) return;
    // If this host's clock has stopped, the lease seemed longer than it was, and chunks may have
    // been written after the upload was reclaimed.
    proto::Attributes attributes = make_upload_attributes(dispatcher_, upload_, {}, {});
    attributes.mutable_reservation()->set_writer_id(extent_.writer_id());
    attributes.mutable_reservation()->set_chunk_count(chunk_count_);
    write_record(dispatcher_,
                 {.key = upload_.make_sweep_key(extent_.writer_id()),
                  .attributes = attributes.SerializeAsString()},
                 dispatcher_.make_deadline(), ignore_result);
  }

  void report_failure() {
    input_ = {};
    transfer_.reset();
    first_chunk_ = {};
    partial_chunk_ = std::string();
    if (is_chunked() && !std::exchange(has_aborted_, true)) discard_chunks();
    if (write_done_) dispatcher_.defer_result(std::exchange(write_done_, {}), failure_);
    if (commit_done_) dispatcher_.defer_result(std::exchange(commit_done_, {}), failure_);
  }

  ClientContext& context_;
  Dispatcher& dispatcher_;
  const std::string bucket_;
  Upload upload_;
  const uint32_t part_number_;
  Status failure_;
  proto::Extent extent_;
  Buffer input_;
  Buffer first_chunk_;  // Waits here until it is known whether the object has more bytes.
  std::string partial_chunk_;
  std::shared_ptr<Transfer> transfer_;         // For the next chunk.
  TimePoint renewal_time_ = TimePoint::max();  // A later write() renews the reservation.
  uint64_t chunk_count_ = 0;
  uint64_t chunks_in_flight_ = 0;
  uint64_t reserved_count_ = 0;
  TimePoint reservation_end_{};
  TimePoint lease_end_ = TimePoint::min();
  uint64_t lease_clock_jump_count_ = 0;
  WriteOptions options_;
  StatusCallback write_done_;
  Callback<WriteInfo> commit_done_;
  bool has_upload_record_ = false;  // A kPart record has been sent, so `upload_` is fixed.
  bool is_busy_ = false;            // Waits for something other than a chunk.
  bool is_committing_ = false;
  bool has_aborted_ = false;
};

class WriterHandle final : public ObjectWriter {
 public:
  WriterHandle(ClientContext& context, std::string bucket, Upload upload, uint32_t part_number,
               Status validation)
      : client_lifetime_(context.dispatcher.get_lifetime()),
        writer_(std::make_shared<ChunkWriter>(context, std::move(bucket), std::move(upload),
                                              part_number, std::move(validation))) {}
  ~WriterHandle() override {
    if (!client_lifetime_.expired()) writer_->abandon();
  }

  void write(Buffer bytes, StatusCallback done) override {
    writer_->write(std::move(bytes), std::move(done));
  }
  void commit(WriteOptions options, Callback<WriteInfo> done) override {
    writer_->commit(std::move(options), std::move(done));
  }

 private:
  std::weak_ptr<const void> client_lifetime_;
  std::shared_ptr<ChunkWriter> writer_;
};

}  // namespace

void put_object(ClientContext& context, std::string bucket, std::string key, Buffer body,
                WriteOptions options, Callback<WriteInfo> done) {
  if (body.size() <= context.dispatcher.get_settings().chunk_bytes ||
      !validate_write_options(options).ok()) {
    return put_small_object(context, std::move(bucket), std::move(key), std::move(body),
                            std::move(options), std::move(done));
  }
  Status validation = validate_key(key);
  std::make_shared<ChunkWriter>(context, std::move(bucket), Upload{.key = std::move(key)}, 0,
                                std::move(validation))
      ->put(std::move(body), std::move(options), std::move(done));
}

void remove_object(ClientContext& context, std::string bucket, std::string key,
                   const WriteOptions& options, Callback<WriteInfo> done) {
  Status validation = find_failure({validate_key(key), validate_write_options(options)});
  auto start = [&dispatcher = context.dispatcher, key = std::move(key), options](
                   BucketId id, TimePoint deadline, auto callback) {
    if (Status status = check_option_support(dispatcher.get_map(), options); !status.ok()) {
      return dispatcher.defer_result(std::move(callback), std::move(status));
    }
    write_record(dispatcher,
                 {.key = make_storage_key(KeySpace::kObject, id, key),
                  .is_delete = true,
                  .if_absent = options.if_absent,
                  .if_version = options.if_version,
                  .is_cancelled = options.is_cancelled,
                  .version_condition = make_version_condition(options)},
                 deadline, std::move(callback));
  };
  context.buckets.run_in_bucket(std::move(bucket), std::move(validation), std::move(done),
                                std::move(start));
}

std::shared_ptr<ObjectWriter> open_object_writer(ClientContext& context, std::string bucket,
                                                 std::string key) {
  Status validation = validate_key(key);
  return std::make_shared<WriterHandle>(context, std::move(bucket), Upload{.key = std::move(key)},
                                        0, std::move(validation));
}

std::shared_ptr<ObjectWriter> open_upload_part_writer(ClientContext& context, UploadRef upload,
                                                      uint32_t part_number) {
  const Result<std::string> id = parse_upload_id(upload.upload_id);
  Status validation =
      find_failure({validate_key(upload.key), validate_part_number(part_number), id.status()});
  Upload target{.key = std::move(upload.key), .id = validation.ok() ? *id : std::string()};
  return std::make_shared<WriterHandle>(context, std::move(upload.bucket), std::move(target),
                                        part_number, std::move(validation));
}

}  // namespace picket
