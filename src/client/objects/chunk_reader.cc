// The window bounds the bytes that are requested or buffered, the piece being delivered included.
// Unless the caller sets it, it grows by each delivered piece, which doubles it in a round trip, up
// to what the consumer takes in kReadAheadTime.
//
// A chunk on a hard disk is one piece, unless the caller has set a smaller window.
#include "client/objects/chunk_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <deque>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "client/objects/upload.h"

namespace picket {
namespace {

constexpr uint64_t kMinPieceBytes = uint64_t{64} << 10;
constexpr uint64_t kInitialWindowBytes = 4 * kMinPieceBytes;
constexpr Duration kReadAheadTime = std::chrono::milliseconds(250);
// A consumer that has not called read() for this long loses its read-ahead.
constexpr Duration kIdleTimeout = std::chrono::seconds(2);

Result<Buffer> check_chunk(Result<Record> chunk, uint64_t expected_size) {
  const StatusCode code = get_status_code(chunk);
  if (code == StatusCode::kNotFound || code == StatusCode::kNoBucket) {
    PICKET_COVER("client_chunk_reclaimed_during_read");
    return Status(StatusCode::kUnavailable,
                  "a chunk of the object is gone: the object was replaced or deleted during the "
                  "read, or `picket accept-loss` discarded the chunk");
  }
  if (!chunk.ok()) return chunk.status();
  if (chunk->size != expected_size) {
    return Status(
        StatusCode::kCorruption,
        fmt::format("a chunk has {} bytes, but the manifest says {}", chunk->size, expected_size));
  }
  return std::move(chunk->body);
}

class ChunkReader final : public ObjectReader,
                          public CallbackHolder,
                          public std::enable_shared_from_this<ChunkReader> {
 public:
  ChunkReader(ClientContext& context, OpenedObject object)
      : dispatcher_(context.dispatcher),
        cache_(context.cache),
        object_(std::move(object)),
        cursor_{.extent_offset = object_.range.offset,
                .remaining_bytes = object_.upload_prefix.empty() ? 0 : object_.range.length} {
    context.callback_holders.push_back(*this);
  }

  void drop_callbacks() override { const Callback<Buffer> callback = std::exchange(done_, {}); }

  [[nodiscard]] const ObjectInfo& get_info() const override { return object_.info; }
  [[nodiscard]] ByteRange get_range() const override { return object_.range; }

  void read(Callback<Buffer> done) override {
    if (done_) {
      return dispatcher_.defer_result(
          std::move(done), Status(StatusCode::kInvalidArgument,
                                  "the reader was called before the previous call's callback"));
    }
    if (!object_.body.empty()) {
      return dispatcher_.defer_result(std::move(done), std::exchange(object_.body, {}));
    }
    done_ = std::move(done);
    if (!is_window_fixed_ && delivered_piece_bytes_ > 0) adjust_window();
    deliver_piece();
  }

  void set_window_limit(uint64_t bytes) override {
    is_window_fixed_ = true;
    window_bytes_ = std::max<uint64_t>(bytes, 1);
    drop_pieces(window_bytes_);
    if (done_) deliver_piece();
  }

  void unread_piece() {
    pieces_.clear();
    cursor_ = delivered_piece_start_;
  }

  uint64_t get_min_window_bytes() {
    if (pieces_.empty()) {
      if (cursor_.remaining_bytes == 0) return 0;
      const ChunkPart part = find_next_part();
      return is_on_hard_disk(part.key) ? part.length : 0;
    }
    const bool has_hard_disk_piece =
        std::ranges::any_of(pieces_, [](const auto& piece) { return piece->is_on_hard_disk; });
    return has_hard_disk_piece ? get_held_bytes() : 0;
  }

 private:
  // The position of a request in the object's extents.
  struct Cursor {
    size_t extent_index = 0;
    uint64_t extent_offset = 0;  // May lie beyond that extent.
    uint64_t remaining_bytes = 0;
  };

  struct Piece {
    Cursor start;
    uint64_t chunk_size = 0;
    bool is_on_hard_disk = false;
    std::optional<Result<Buffer>> result;  // Empty while in flight.
  };

  // The bytes of one chunk that are in the range, and not yet requested.
  struct ChunkPart {
    std::string key;
    uint64_t chunk_size = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  ChunkPart find_next_part() {
    while (cursor_.extent_offset >= object_.extents[cursor_.extent_index].size()) {
      cursor_.extent_offset -= object_.extents[cursor_.extent_index++].size();
    }
    const proto::Extent& extent = object_.extents[cursor_.extent_index];
    const uint64_t index = cursor_.extent_offset / extent.chunk_bytes();
    const uint64_t offset = cursor_.extent_offset % extent.chunk_bytes();
    const uint64_t chunk_size =
        std::min<uint64_t>(extent.chunk_bytes(), extent.size() - index * extent.chunk_bytes());
    return {make_chunk_key(object_.upload_prefix, extent.writer_id(), index), chunk_size, offset,
            std::min(chunk_size - offset, cursor_.remaining_bytes)};
  }

  // False until the chunk's primary has answered this client once.
  bool is_on_hard_disk(std::string_view key) {
    const ClusterMap& map = dispatcher_.get_map();
    if (map.groups.empty() || PICKET_WEAKENED("hard_disk_reads_small_pieces")) return false;
    const NodeId primary = map.get_group(map.find_group(get_placement_hash(key))).primary;
    return dispatcher_.get_node_state(primary).has_body_directory;
  }

  [[nodiscard]] uint64_t get_held_bytes() const {
    return pieces_.empty() ? 0 : pieces_.front()->start.remaining_bytes - cursor_.remaining_bytes;
  }

  void adjust_window() {
    const Duration consumer_time = std::max(dispatcher_.get_time() - delivery_time_, Duration(1));
    const uint64_t consumed_bytes =
        delivered_piece_bytes_ * kReadAheadTime.count() / consumer_time.count();
    const uint64_t max_bytes = dispatcher_.get_settings().chunk_parallelism * kMaxBodyBytes;
    window_bytes_ = std::clamp(std::min(window_bytes_ + delivered_piece_bytes_, consumed_bytes),
                               kMinPieceBytes, max_bytes);
  }

  // Drops the last pieces until at most `kept_bytes` are left. They are requested again later.
  void drop_pieces(uint64_t kept_bytes) {
    while (get_held_bytes() > kept_bytes) {
      cursor_ = pieces_.back()->start;
      pieces_.pop_back();
    }
  }

  void deliver_piece() {
    const bool has_failed =
        !pieces_.empty() && pieces_.front()->result && !pieces_.front()->result->ok();
    while (!has_failed && request_piece()) {
    }
    if (pieces_.empty() && cursor_.remaining_bytes > 0) return;
    if (pieces_.empty()) return dispatcher_.defer_result(std::exchange(done_, {}), Buffer());
    const std::optional<Result<Buffer>>& result = pieces_.front()->result;
    if (!result) return;
    dispatcher_.defer_result(std::exchange(done_, {}), *result);
    // A failure stays in front, so that no later call can skip its bytes.
    if (!result->ok()) return;
    delivered_piece_start_ = pieces_.front()->start;
    delivered_piece_bytes_ = (*result)->size();
    delivery_time_ = dispatcher_.get_time();
    pieces_.pop_front();
    if (!has_idle_timer_) watch_consumer();
  }

  void watch_consumer() {
    has_idle_timer_ = false;
    if (is_window_fixed_ || done_ || pieces_.empty()) return;
    const Duration delay = delivery_time_ + kIdleTimeout - dispatcher_.get_time();
    if (delay <= Duration::zero()) {
      PICKET_COVER("client_read_ahead_dropped");
      return drop_pieces(0);
    }
    has_idle_timer_ = true;
    dispatcher_.get_runtime().start_timer(delay, [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->watch_consumer();
    });
  }

  [[nodiscard]] uint64_t select_piece_length(const ChunkPart& part, bool is_hard_disk) const {
    if (is_hard_disk && (!is_window_fixed_ || part.length <= window_bytes_)) return part.length;
    // One piece travels while another is consumed. A piece ends at a multiple of its size, so that
    // no two load the same block of a chunk.
    const uint64_t piece_bytes =
        std::bit_floor(std::max(window_bytes_ / 2, std::min(window_bytes_, kMinPieceBytes)));
    return std::min(piece_bytes - part.offset % piece_bytes, part.length);
  }

  // Returns false if the range or the window has no room for another piece.
  bool request_piece() {
    if (cursor_.remaining_bytes == 0 || is_waiting_) return false;
    if (pieces_.size() >= dispatcher_.get_settings().chunk_parallelism) return false;
    if (!pieces_.empty() && !dispatcher_.get_backlog().allows_parallel_request()) return false;
    // If the first piece is refused, the disks would have read the others in vain.
    if (!pieces_.empty() && delivered_piece_bytes_ == 0 &&
        dispatcher_.get_time() < dispatcher_.get_large_reads().refusal_end) {
      return false;
    }
    ChunkPart part = find_next_part();
    const bool is_hard_disk = is_on_hard_disk(part.key);
    const uint64_t length = select_piece_length(part, is_hard_disk);
    if (!pieces_.empty() && get_held_bytes() + length > window_bytes_) return false;

    const bool is_first = cursor_.remaining_bytes == object_.range.length;
    ReadSpec spec{.key = std::move(part.key), .include_body = true, .continues_stream = !is_first};
    if (length < part.chunk_size) spec.range = {part.offset, length};
    const std::weak_ptr<Piece> piece =
        pieces_.emplace_back(std::make_shared<Piece>(cursor_, part.chunk_size, is_hard_disk));
    cursor_.extent_offset += length;
    cursor_.remaining_bytes -= length;
    TransferWindow& link = dispatcher_.get_read_window();
    if (length >= kMinBulkBodyBytes) {
      if (!link.has_room()) {
        wait_for_link(std::move(spec), piece, length, is_first);
        return true;
      }
      spec.transfer = link.start_transfer(length);
    }
    read_piece(std::move(spec), piece);
    return true;
  }

  // Only a stream that has not begun is refused. A piece's timeout starts after this wait.
  void wait_for_link(ReadSpec spec, const std::weak_ptr<Piece>& piece, uint64_t length,
                     bool is_first) {
    is_waiting_ = true;
    dispatcher_.get_read_window().wait_for_transfer(
        {.bytes = length,
         .deadline = is_first ? std::optional(dispatcher_.make_deadline()) : std::nullopt,
         .is_chunk = true},
        [self = shared_from_this(), spec = std::move(spec),
         piece](const Result<std::shared_ptr<Transfer>>& transfer) mutable {
          self->is_waiting_ = false;
          if (!transfer.ok()) return self->on_chunk(piece, transfer.status());
          spec.transfer = *transfer;
          if (!piece.expired()) self->read_piece(std::move(spec), piece);
          if (self->done_) self->deliver_piece();
        });
  }

  void read_piece(ReadSpec spec, const std::weak_ptr<Piece>& piece) {
    auto exemption =
        std::exchange(has_requested_, true) ? dispatcher_.get_backlog().exempt_request() : nullptr;
    cache_.read(std::move(spec), dispatcher_.make_deadline(),
                [self = shared_from_this(), piece, exemption = std::move(exemption)](
                    Result<Record> chunk) { self->on_chunk(piece, std::move(chunk)); });
  }

  void on_chunk(const std::weak_ptr<Piece>& weak_piece, Result<Record> chunk) {
    if (const auto piece = weak_piece.lock()) {
      piece->result = check_chunk(std::move(chunk), piece->chunk_size);
    }
    if (done_) deliver_piece();
  }

  Dispatcher& dispatcher_;
  ReadCache& cache_;
  OpenedObject object_;
  Cursor cursor_;  // Of the next request.
  std::deque<std::shared_ptr<Piece>> pieces_;
  uint64_t window_bytes_ = kInitialWindowBytes;
  bool is_window_fixed_ = false;
  Cursor delivered_piece_start_;
  uint64_t delivered_piece_bytes_ = 0;  // The size of the latest piece.
  TimePoint delivery_time_{};
  bool has_idle_timer_ = false;
  bool has_requested_ = false;
  bool is_waiting_ = false;  // For the read window of the client.
  Callback<Buffer> done_;
};

}  // namespace

std::shared_ptr<ObjectReader> make_chunk_reader(ClientContext& context, OpenedObject object) {
  return std::make_shared<ChunkReader>(context, std::move(object));
}

void unread_piece(ObjectReader& reader) { dynamic_cast<ChunkReader&>(reader).unread_piece(); }

uint64_t get_min_window_bytes(ObjectReader& reader) {
  return dynamic_cast<ChunkReader&>(reader).get_min_window_bytes();
}

}  // namespace picket
