#include "node/erasure/body_encoder.h"

#include "base/checksum.h"
#include "base/log.h"
#include "erasure/codec.h"

namespace picket {

BodyEncoder::BodyEncoder(CodingContext& context, GroupCoding& state,
                         std::vector<proto::ObjectRecord> records,
                         std::function<void(const proto::ObjectRecord&)> on_encoded,
                         std::function<void()> done)
    : context_(context),
      state_(state),
      records_(std::move(records)),
      on_encoded_(std::move(on_encoded)),
      pipeline_(context.node,
                {records_.size(), [this](size_t index) { return get_body_cost(records_[index]); },
                 std::bind_front(&BodyEncoder::read_body, this)},
                std::move(done)) {}

void BodyEncoder::read_body(size_t index, const std::function<void()>& done) {
  const auto on_encoded = [this, index, done](const Result<std::vector<Buffer>>& fragments) {
    if (fragments.ok()) return send_fragments(index, *fragments, done);
    log(LogLevel::kError, "group {}: a body stays replicated: {}", to_number(state_.group),
        fragments.status().message());
    done();
  };
  const auto on_read = [this, index, done, on_encoded](std::optional<Buffer> body) {
    if (!body) return done();
    run_codec_job(
        context_.node.runtime,
        [code = code_, body = *std::move(body), checksum = records_[index].checksum()] {
          return Codec(code).encode_body(body, checksum);
        },
        lifetime_.guard_callback(on_encoded));
  };
  read_stored_body(context_.node.store, state_.group, records_[index].key(),
                   get_version(records_[index]), lifetime_.guard_callback(on_read));
}

void BodyEncoder::send_fragments(size_t index, const std::vector<Buffer>& fragments,
                                 const std::function<void()>& done) {
  proto::ObjectRecord& record = records_[index];
  proto::Coding& coding = *record.mutable_coding();
  coding.set_state(proto::CODING_PENDING);
  coding.set_data_count(code_.data_count);
  coding.set_parity_count(code_.parity_count);
  for (const Buffer& fragment : fragments) coding.add_fragment_checksums(get_checksum(fragment));

  struct Transfer {
    size_t pending_count = 0;
    bool has_failed = false;
  };
  const auto on_stored = [this, &record, done,
                          transfer =
                              std::make_shared<Transfer>(fragments.size())](const Status& status) {
    transfer->has_failed |= !status.ok();
    if (!status.ok()) stop_jobs();
    if (status.code() == StatusCode::kNoSpace) state_.totals.set_lacks_space(true);
    if (--transfer->pending_count != 0) return;
    if (!transfer->has_failed) {
      context_.counters.encoded_bytes += record.size();
      on_encoded_(record);
    }
    done();
  };
  for (const HolderState& holder : state_.holders) {
    const uint32_t fragment_index = holder.address.table.index;
    context_.client.store_fragment(holder.address, get_fragment_id(record, fragment_index),
                                   fragments.at(fragment_index),
                                   lifetime_.guard_callback(on_stored));
  }
}

}  // namespace picket
