#include "node/erasure/fragment_client.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "node/erasure/fragment_messages.h"

namespace picket {
namespace {

constexpr Duration kQueryTimeout = std::chrono::seconds(5);
constexpr Duration kMergeTimeout = std::chrono::seconds(20);

auto make_answer_handler(FragmentClient::Done<HolderAnswer> done) {
  return [done = std::move(done)](const Status& status, const proto::FragmentReply& reply,
                                  const Buffer& body) {
    if (!status.ok()) return done(status);
    std::optional<std::vector<FragmentId>> missing = decode_fragment_list(body.view());
    if (!missing || !reply.has_state()) {
      return done(Status(StatusCode::kUnavailable, "the holder's reply is malformed"));
    }
    done(HolderAnswer{BootId{reply.boot_id()}, reply.state(), std::move(*missing)});
  };
}

Result<KeptList> decode_kept_list(const proto::FragmentReply& reply, std::string_view body) {
  const Status malformed(StatusCode::kUnavailable, "the holder's reply is malformed");
  const auto has_invalid_size = [](const FragmentId& fragment) {
    return fragment.size == 0 || fragment.size > kMaxBodyBytes;
  };
  KeptList list;
  for (const proto::FragmentMark& mark : reply.marks()) {
    const size_t size = mark.fragment_count() * kEncodedFragmentIdBytes;
    if (size > body.size()) return malformed;
    std::optional<std::vector<FragmentId>> fragments = decode_fragment_list(body.substr(0, size));
    if (!fragments || std::ranges::any_of(*fragments, has_invalid_size)) return malformed;
    list[get_version(mark)] = std::move(*fragments);
    body.remove_prefix(size);
  }
  if (!body.empty()) return malformed;
  return list;
}

}  // namespace

void FragmentClient::store_fragment(FragmentAddress holder, const FragmentId& fragment,
                                    Buffer bytes, std::function<void(Status)> done,
                                    std::optional<Version> mark) {
  proto::Envelope envelope;
  proto::FragmentRequest::Store& request = *envelope.mutable_fragment_request()->mutable_store();
  encode_fragment_id(fragment, *request.mutable_fragment());
  if (mark) set_version(*request.mutable_mark(), *mark);
  send_request(holder, envelope, bytes, Lane::kBackground, kFragmentTimeout,
               [done = std::move(done)](const Status& status, const proto::FragmentReply& /*reply*/,
                                        const Buffer& /*body*/) { done(status); });
}

void FragmentClient::read_fragment(FragmentAddress holder, const FragmentRead& read,
                                   Done<Buffer> done) {
  const uint32_t size = read.fragment.size;
  const uint32_t length = std::min(read.length, size - std::min(read.offset, size));
  proto::Envelope envelope;
  proto::FragmentRequest::Read& request = *envelope.mutable_fragment_request()->mutable_read();
  encode_fragment_id(read.fragment, *request.mutable_fragment());
  request.set_offset(read.offset);
  request.set_length(length);
  request.set_is_background(read.is_background);
  request.set_accepts_queued_replies(read.is_background);
  auto on_reply = [=, done = std::move(done)](
                      const Status& status, const proto::FragmentReply& reply, const Buffer& body) {
    if (!status.ok()) return done(status);
    const uint64_t checksum = length == size ? read.fragment.checksum : reply.range_checksum();
    if ((body.size() == length && get_checksum(body) == checksum) ||
        PICKET_WEAKENED("trust_received_fragment")) {
      return done(body);
    }
    done(Status(StatusCode::kUnavailable,
                fmt::format("node {} has sent a damaged fragment", to_number(holder.node))));
  };
  send_request(holder, envelope, {}, Lane::kData, kFragmentTimeout, std::move(on_reply),
               read.on_queued);
}

void FragmentClient::merge_list(FragmentAddress holder, const FragmentList& list,
                                Done<HolderAnswer> done) {
  proto::Envelope envelope;
  proto::FragmentRequest::Merge& request = *envelope.mutable_fragment_request()->mutable_merge();
  request.set_group(to_number(list.group));
  set_version(request, list.base);
  request.set_list_checksum(get_checksum(list.bytes));
  request.set_is_agreed(list.is_agreed);
  send_request(holder, envelope, list.bytes, Lane::kBackground, kMergeTimeout,
               make_answer_handler(std::move(done)));
}

void FragmentClient::query_state(FragmentAddress holder, GroupId group, Done<HolderAnswer> done) {
  proto::Envelope envelope;
  envelope.mutable_fragment_request()->mutable_query()->set_group(to_number(group));
  send_request(holder, envelope, {}, Lane::kData, kQueryTimeout,
               make_answer_handler(std::move(done)));
}

void FragmentClient::list_kept(FragmentAddress holder, GroupId group, Done<KeptList> done) {
  proto::Envelope envelope;
  envelope.mutable_fragment_request()->mutable_list_kept()->set_group(to_number(group));
  send_request(holder, envelope, {}, Lane::kData, kMergeTimeout,
               [done = std::move(done)](const Status& status, const proto::FragmentReply& reply,
                                        const Buffer& body) {
                 done(status.ok() ? decode_kept_list(reply, body.view()) : status);
               });
}

void FragmentClient::list_undecodable(GroupId group, Done<HolderAnswer> done) {
  proto::Envelope envelope;
  envelope.mutable_fragment_request()->mutable_list_undecodable()->set_group(to_number(group));
  send_request({map_.get_group(group).primary, {map_.erasure_code}}, envelope, {}, Lane::kData,
               kMergeTimeout, make_answer_handler(std::move(done)));
}

void FragmentClient::list_lost_bodies(GroupId group, Done<HolderAnswer> done) {
  proto::Envelope envelope;
  envelope.mutable_fragment_request()->mutable_list_lost_bodies()->set_group(to_number(group));
  // Every request needs a valid table, and the map may have no code.
  send_request({map_.get_group(group).primary, {ErasureCode{2, 2}}}, envelope, {}, Lane::kData,
               kMergeTimeout, make_answer_handler(std::move(done)));
}

void FragmentClient::send_request(FragmentAddress holder, proto::Envelope& envelope,
                                  const Buffer& body, Lane lane, Duration timeout, OnReply on_reply,
                                  std::function<void()> on_queued) {
  if (last_request_id_ == 0) last_request_id_ = runtime_.get_random() / 2;
  const uint64_t id = ++last_request_id_;
  proto::FragmentRequest& request = *envelope.mutable_fragment_request();
  request.set_request_id(id);
  request.set_map_epoch(to_number(map_.epoch));
  set_fragment_table(*request.mutable_table(), holder.table);
  // The map of rebuilt monitors may lack a node that an earlier one named.
  static const NodeRecord kUnknownNode;
  const NodeRecord& node =
      to_number(holder.node) < map_.nodes.size() ? map_.get_node(holder.node) : kUnknownNode;
  // A node that is marked down may still serve a read for which no other holder remains.
  const bool is_sent = node.up || (request.has_read() && node.incarnation != 0);
  const TimerId timer =
      is_sent ? start_timeout(id, timeout, "has not answered") : start_timeout(id, {}, "is down");
  calls_[id] = {holder.node, node.boot_id,        node.up,
                timer,       std::move(on_reply), std::move(on_queued)};
  if (!is_sent) return;
  runtime_.send(make_endpoint(holder.node), lane, envelope, {&body, body.empty() ? 0U : 1U});
}

// `cause` is a literal.
TimerId FragmentClient::start_timeout(uint64_t request_id, Duration timeout,
                                      std::string_view cause) {
  return runtime_.start_timer(timeout, [this, request_id, cause] { fail_call(request_id, cause); });
}

void FragmentClient::on_reply(NodeId sender, const proto::FragmentReply& reply,
                              std::span<const Buffer> bodies) {
  const auto found = calls_.find(reply.request_id());
  if (found == calls_.end() || found->second.node != sender) return;
  if (reply.status() == proto::FRAGMENT_QUEUED) {
    Call& call = found->second;
    runtime_.cancel_timer(call.timer);
    call.timer = start_timeout(found->first, kFragmentTimeout, "has not answered");
    if (call.on_queued) call.on_queued();
    return;
  }
  const Call call = std::move(calls_.extract(found).mapped());
  runtime_.cancel_timer(call.timer);
  call.on_reply(decode_status(reply), reply, bodies.empty() ? Buffer() : bodies.front());
}

void FragmentClient::on_connection_lost(NodeId node) {
  fail_calls([node](const Call& call) { return call.node == node; }, "has lost its connection");
}

void FragmentClient::on_map() {
  fail_calls(
      [this](const Call& call) {
        if (to_number(call.node) >= map_.nodes.size()) return true;
        const NodeRecord& node = map_.get_node(call.node);
        return node.boot_id != call.boot_id || (call.was_up && !node.up);
      },
      "is down, or has restarted");
}

void FragmentClient::fail_calls(const std::function<bool(const Call&)>& is_affected,
                                std::string_view cause) {
  std::vector<uint64_t> ids;
  for (const auto& [id, call] : calls_) {
    if (is_affected(call)) ids.push_back(id);
  }
  for (const uint64_t id : ids) fail_call(id, cause);
}

void FragmentClient::fail_call(uint64_t request_id, std::string_view cause) {
  const Call call = std::move(calls_.extract(request_id).mapped());
  runtime_.cancel_timer(call.timer);
  call.on_reply({StatusCode::kUnavailable, fmt::format("node {} {}", to_number(call.node), cause)},
                {}, {});
}

}  // namespace picket
