#include "client/objects/chunk_verification.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "client/records/dispatcher.h"

namespace picket {
namespace {

constexpr size_t kMaxPendingLookupCount = 16;

class ChunkVerifier : public std::enable_shared_from_this<ChunkVerifier> {
 public:
  ChunkVerifier(Dispatcher& dispatcher, const Upload& upload, std::vector<proto::Extent> extents,
                Epoch start_epoch, StatusCallback done)
      : dispatcher_(dispatcher),
        prefix_(make_upload_prefix(upload.bucket, upload.id)),
        extents_(std::move(extents)),
        start_epoch_(start_epoch),
        may_have_ended_(may_be_lost(upload.make_record_key()) &&
                        !PICKET_WEAKENED("commit_trusts_revived_upload")),
        done_(std::move(done)) {}

  void start_lookups() {
    while (failure_.ok() && pending_count_ < kMaxPendingLookupCount &&
           extent_index_ < extents_.size()) {
      const proto::Extent& extent = extents_[extent_index_];
      if (chunk_index_ == get_chunk_count(extent)) {
        ++extent_index_;
        chunk_index_ = 0;
        continue;
      }
      std::string key = make_chunk_key(prefix_, extent.writer_id(), chunk_index_++);
      if (may_have_ended_ || may_be_lost(key)) start_lookup(std::move(key));
    }
    if (pending_count_ == 0) done_(failure_);
  }

 private:
  [[nodiscard]] bool may_be_lost(const std::string& key) const {
    const ClusterMap& map = dispatcher_.get_map();
    return std::ranges::any_of(map.get_group(map.find_group(get_placement_hash(key))).losses,
                               [this](const GroupLoss& loss) { return loss.epoch > start_epoch_; });
  }

  void start_lookup(std::string key) {
    ++pending_count_;
    read_record(dispatcher_, {.key = std::move(key)}, dispatcher_.make_deadline(),
                [self = shared_from_this(), index = extent_index_](const Result<Record>& record) {
                  self->finish_lookup(index, record.status());
                });
  }

  void finish_lookup(size_t extent_index, const Status& status) {
    --pending_count_;
    if (status.code() == StatusCode::kNotFound) {
      failure_ = {
          StatusCode::kInvalidArgument,
          fmt::format("a loss in the cluster has destroyed bytes of the upload, in the part "
                      "at position {} of {}: upload that part again",
                      extent_index + 1, extents_.size())};
    } else if (failure_.ok()) {
      failure_ = status;
    }
    start_lookups();
  }

  Dispatcher& dispatcher_;
  const std::string prefix_;
  const std::vector<proto::Extent> extents_;
  const Epoch start_epoch_;    // No chunk was written before it.
  const bool may_have_ended_;  // A loss may have undone its end, after its chunks were reclaimed.
  const StatusCallback done_;
  size_t extent_index_ = 0;
  uint64_t chunk_index_ = 0;
  size_t pending_count_ = 0;
  Status failure_;
};

}  // namespace

bool has_any_loss(const ClusterMap& map) {
  return std::ranges::any_of(map.groups,
                             [](const GroupRecord& group) { return !group.losses.empty(); }) &&
         !PICKET_WEAKENED("commit_ignores_lost_chunks");
}

void verify_chunks(Dispatcher& dispatcher, const Upload& upload,
                   const proto::Attributes& attributes, const Buffer& body, StatusCallback done) {
  read_upload_record(dispatcher, upload,
                     [&dispatcher, upload, attributes, body,
                      done = std::move(done)](const Result<Record>& record) {
                       if (!record.ok()) return done(record.status());
                       Result<std::vector<proto::Extent>> extents =
                           decode_extents(attributes, body);
                       if (!extents.ok()) return done(extents.status());
                       std::make_shared<ChunkVerifier>(dispatcher, upload, *std::move(extents),
                                                       record->version.epoch, done)
                           ->start_lookups();
                     });
}

}  // namespace picket
