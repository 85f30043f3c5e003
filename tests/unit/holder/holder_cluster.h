// Holders with real stores on simulated hosts, and one sender. The test writes every node's map.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "erasure/codec.h"
#include "node/erasure/body_assembler.h"
#include "node/erasure/fragment_server.h"
#include "store/index/memory_index.h"
#include "store/store_settings.h"
#include "support/world.h"

namespace picket::test {

using namespace std::chrono_literals;

inline constexpr ErasureCode kCode{6, 3};
inline constexpr FragmentTableId kTable{kCode, 0};  // That of node 0.
inline constexpr GroupId kGroup{0};                 // The only initial one.
inline constexpr NodeId kSpareNode{9};
inline constexpr NodeId kSenderNode{10};  // Every group's primary.

struct Fragment {
  FragmentId id;
  Buffer bytes;
};

struct CodedBody {
  proto::ObjectRecord record;
  Buffer bytes;
};

Buffer make_bytes(uint64_t seed, size_t size);
// Its placement hash lies in the lower half unless `hash` says otherwise.
Fragment make_fragment(uint64_t sequence, uint32_t size = 3000, std::optional<uint64_t> hash = {});
inline Version make_version(uint64_t epoch, uint64_t sequence) { return {Epoch{epoch}, sequence}; }

class HolderCluster : public MessageHandler {
 public:
  struct Holder {
    sim::Host* host = nullptr;
    MemoryIndexState index;
    ClusterMap map;
    Store* store = nullptr;
    FragmentServer* server = nullptr;
  };

  explicit HolderCluster(uint64_t seed = 1);
  ~HolderCluster() override;

  // Cuts the power first. `is_disk_behind` is what a boot would have found.
  void restart_node(NodeId node, bool is_disk_behind = false);
  // Gives `map` a new epoch, and passes it to the sender, and with `reaches_holders` to all.
  void publish_map(bool reaches_holders = true);
  void move_table(uint32_t index, NodeId target);
  void split_group();
  void mark_down(NodeId node);

  // These call the holder of kTable, or `node`, and return when it has answered.
  Status store_fragment(const Fragment& fragment, NodeId node = {}, FragmentTableId table = kTable);
  Result<HolderAnswer> merge_list(Version base, const std::vector<Fragment>& fragments,
                                  bool is_agreed = true, GroupId group = kGroup);
  Result<HolderAnswer> query_state(GroupId group = kGroup);
  bool has_fragment(const Fragment& fragment);
  // Stores the fragments, and lists them.
  void store_and_list(Version base, const std::vector<Fragment>& fragments);
  [[nodiscard]] proto::FragmentRelease make_release() const;
  void deliver_release(const proto::FragmentRelease& release);
  proto::FragmentReport get_report();

  // Stores all fragments of a new body on their holders.
  CodedBody store_body(uint32_t size);
  // Returns only the bytes of `range`.
  Result<Buffer> read_range(const CodedBody& body, BodyRange range = {});

  template <class T, class Start>
  T wait_for(Start start) {
    std::optional<T> result;
    sender->defer([&] { start([&](T value) { result.emplace(std::move(value)); }); });
    if (!world.run_until([&] { return result.has_value(); }, 60s)) {
      throw std::runtime_error("the call has not returned within 60 s");
    }
    return std::move(*result);
  }

  sim::World world;
  StoreSettings settings;
  bool has_body_directories = false;  // From the next restart on.
  ClusterMap map;
  std::deque<Holder> holders;
  sim::Process* sender = nullptr;
  FragmentClient* client = nullptr;
  BodyAssembler* assembler = nullptr;
  std::vector<GroupId> notices;

 private:
  void on_message(const Endpoint& peer, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override;
  void on_connection_lost(const Endpoint& peer, bool refused) override;
  void set_addresses(Runtime& runtime) const;

  uint64_t body_count_ = 0;
};

// `scenario` returns whether the outcome was safe. It must be with the rule, and not without it.
void expect_rule_is_needed(const std::string& rule,
                           const std::function<bool(HolderCluster&)>& scenario);

}  // namespace picket::test
