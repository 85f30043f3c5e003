// Answers the fragment requests that reach a node, and tells primaries about lost fragments.
#pragma once

#include <deque>
#include <set>
#include <span>

#include "node/erasure/fragment_holder.h"

namespace picket {

class FragmentServer {
 public:
  std::function<Result<Buffer>(GroupId)> get_undecodable_list;
  std::function<Result<Buffer>(GroupId)> encode_lost_bodies;

  explicit FragmentServer(const HolderContext& context);

  // An administrator's client may read fragments and list undecodable and lost bodies. Other
  // clients may not.
  void on_request(const Endpoint& sender, const proto::FragmentRequest& request,
                  std::span<const Buffer> bodies);
  void on_release(const proto::FragmentRelease& release) { holder_.on_release(release); }
  void on_map();
  void on_tick();
  // The node sends nothing more.
  void stop() { has_stopped_ = true; }
  void fill_report(proto::NodeReport& report) const { holder_.fill_report(report); }
  void collect_metrics(MetricSink& sink) const;

 private:
  struct Call {
    Endpoint sender;
    uint64_t request_id = 0;
    uint64_t charged_bytes = 0;  // Its part of `pending_bytes_`.
  };

  struct HeldRequest {
    Call call;
    proto::FragmentRequest request;
    Buffer body;
    TimePoint arrival_time;
  };

  // A read that waits for the body directory.
  struct QueuedRead {
    Call call;
    std::weak_ptr<ReadTicket> ticket;
    bool accepts_queued_replies = false;
    TimePoint reply_time;  // Of its arrival, or of the last FRAGMENT_QUEUED.
  };

  void retry_requests();
  // Returns false if the read has ended.
  bool check_queued_read(QueuedRead& read);
  void execute_request(const Call& call, const proto::FragmentRequest& request, const Buffer& body);
  void read_fragment(const Call& call, FragmentTableId table,
                     const proto::FragmentRequest::Read& read);
  void send_status(const Call& call, const Status& status);
  void send_reply(const Call& call, proto::FragmentReply reply, const Buffer& body, Lane lane);

  const HolderContext context_;
  FragmentHolder holder_;
  std::deque<HeldRequest> held_;     // E3: they wait for their sender's map.
  std::set<uint64_t> lost_hashes_;   // Since the last tick.
  uint64_t pending_bytes_ = 0;       // Of the unanswered requests, apart from reads.
  uint64_t pending_read_bytes_ = 0;  // A queued read has no buffer yet, and costs little.
  std::vector<QueuedRead> queued_reads_;
  uint64_t stored_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  bool has_stopped_ = false;
};

}  // namespace picket
