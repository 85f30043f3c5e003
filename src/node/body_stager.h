// Sends large bodies to other nodes on the bulk lane, apart from the messages that carry them.
// Those name a body by its id, and BodyInbox joins the two again.
//
// A group's entries commit in order, so a small write would wait for the body of a large one before
// it. A primary therefore stages a large body first, and assigns its version only once a backup has
// received it. Staging decides no outcome: a lost body is a lost message, and an append is
// acknowledged only with its body on disk (S4).
//
// For the same reason, nodes with a body directory write such a body ahead of its entry, and the
// version waits until two of the nodes have done so, or need not.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <vector>

#include "base/runtime.h"
#include "group/group_settings.h"
#include "map/cluster_map.h"
#include "store/store.h"

namespace picket {

class BodyStager {
 public:
  using SendBody =
      std::function<void(NodeId receiver, uint64_t body_id, const Buffer& body, bool is_new)>;
  using StagedCallback = std::function<void(const Buffer& staged_body)>;

  BodyStager(Runtime& runtime, const GroupSettings& settings, const ClusterMap& map, Store& store,
             SendBody send_body)
      : runtime_(runtime),
        settings_(settings),
        map_(map),
        store_(store),
        send_body_(std::move(send_body)) {}

  // Whether a body of this size travels apart from its message.
  [[nodiscard]] bool is_bulk_size(uint64_t size_bytes) const;
  // False while the lanes to all `receivers` are so full that more bodies could be dropped.
  [[nodiscard]] bool has_capacity(const std::vector<NodeId>& receivers) const;
  // Sends `body`, unless it is on its way to the same `receivers` with the same `transfer_key`.
  // Calls `on_staged` once one of them has it, or none makes progress. The messages must then carry
  // `staged_body`. A receiver uses a body once, so only attempts of one write may share a key.
  void stage_body(const Buffer& body, uint64_t transfer_key, const std::vector<NodeId>& receivers,
                  StagedCallback on_staged);
  // Returns the id by which a message to `receiver` names `body`. Sends the body, unless it is
  // staged and not yet named, or still on its way.
  uint64_t take_body_id(NodeId receiver, const Buffer& body);
  // The lane keeps its order, so this covers the lower ids too.
  // `unstored_body_id` is as in PeerMessage.
  void on_body_received(NodeId receiver, uint64_t body_id, uint64_t unstored_body_id);

 private:
  struct Receiver {
    NodeId node{};
    BootId boot_id{};
    uint64_t sent_bytes = 0;  // Of its bulk lane, at the previous check.
    TimePoint progress_time;  // When that lane last held or sent a byte before this body arrived.
    bool is_named = false;
    bool is_received = false;
    bool is_stored = false;  // Its entry would not wait for a hard disk.
  };
  struct Transfer {
    uint64_t body_id = 0;
    uint64_t transfer_key = 0;
    Buffer body;
    std::vector<Receiver>
        receivers;  // Without those that have the body and a message that names it.
    std::vector<StagedCallback> callbacks;
    TimePoint progress_time;
    bool is_stored = false;  // By this node.
  };

  Transfer& start_transfer(const Buffer& body, const std::vector<NodeId>& receivers, bool is_new);
  void finish_stored_transfers();
  void schedule_check();
  void check_progress();
  // Runs the callbacks of the transfers that `is_finished` selects.
  void finish_transfers(const std::function<bool(const Transfer&)>& is_finished);

  Runtime& runtime_;
  const GroupSettings& settings_;
  const ClusterMap& map_;
  Store& store_;
  SendBody send_body_;
  uint64_t last_body_id_ = 0;
  std::list<Transfer> transfers_;
  bool is_check_scheduled_ = false;
};

}  // namespace picket
