#include "node/client_outbox.h"

#include <utility>

namespace picket {
namespace {

constexpr Duration kMinThrottleSampleTime = std::chrono::milliseconds(400);
constexpr uint64_t kMinThrottleSampleCount = 32;

}  // namespace

uint32_t ClientOutbox::measure_throttled_percent() {
  const TimePoint now = runtime_.get_time();
  if (now - throttle_sample_.start_time >= kMinThrottleSampleTime) {
    const ThrottleSample sample = std::exchange(throttle_sample_, {.start_time = now});
    throttled_percent_ = sample.call_count < kMinThrottleSampleCount
                             ? 0
                             : 100 * sample.throttled_count / sample.call_count;
  }
  return throttled_percent_;
}

proto::ClientReply& ClientOutbox::begin_reply(proto::ReplyStatus status, Epoch interval_epoch) {
  proto::ClientReply& reply = *envelope_.mutable_client_reply();
  reply.Clear();
  reply.set_status(status);
  reply.set_interval_epoch(to_number(interval_epoch));
  return reply;
}

void ClientOutbox::send_reply(const ClientCall& call, const Buffer* body) {
  proto::ClientReply& reply = *envelope_.mutable_client_reply();
  reply.set_tag(call.tag);
  reply.set_map_epoch(to_number(map_.epoch));
  reply.set_boot_id(to_number(boot_id_));
  const TimePoint now = runtime_.get_time();
  if (reply.status() == proto::REPLY_OK || reply.status() == proto::REPLY_NOT_FOUND ||
      reply.status() == proto::REPLY_CONDITION_FAILED) {
    // The status page plots the histogram's count as the rate of served requests.
    latencies_.at(call.operation).record_duration(now - call.arrival_stamp);
  }
  reply.set_clock_ns(now.time_since_epoch().count());
  reply.set_stamp_ns(echoes_.make_stamp(now).time_since_epoch().count());
  reply.set_has_body(body != nullptr);
  reply.set_has_body_directory(has_body_directory_);
  ++reply_counts_.at(reply.status());
  if (!call.is_unthrottled) ++throttled_reply_count_;
  if (call.operation == proto::ClientRequest::kRead ||
      call.operation == proto::ClientRequest::kWrite) {
    ++throttle_sample_.call_count;
    throttle_sample_.throttled_count += call.is_unthrottled ? 0 : 1;
  }
  reply.set_reply_count(throttled_reply_count_);
  hot_keys_.attach_hints(envelope_, now);
  const std::span bodies(body, body == nullptr ? 0U : 1U);
  runtime_.send(call.client, select_lane(bodies), envelope_, bodies);
}

void ClientOutbox::send_status(const ClientCall& call, proto::ReplyStatus status,
                               std::string_view error) {
  begin_reply(status).set_error(error.data(), error.size());
  send_reply(call);
}

void ClientOutbox::send_feed_full(const ClientCall& call) {
  begin_reply(proto::REPLY_NO_SPACE).set_is_feed_full(true);
  send_reply(call);
}

void ClientOutbox::send_stale_epoch(const ClientCall& call, GroupId group) {
  const GroupRecord& record = map_.get_group(group);
  proto::ClientReply& reply = begin_reply(proto::REPLY_STALE_EPOCH, record.interval_epoch);
  encode_group_record(group, record, *reply.mutable_record());
  send_reply(call);
}

}  // namespace picket
