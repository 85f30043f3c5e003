// The reads of hot keys, in a client and in a relay (S22). See journal/hot-objects.md.
//
// The reads of one key share validations, which are sent at an interval. A validation's result
// answers exactly the reads that arrived before it was sent. A relay is such a reader itself, so by
// induction each result comes from a read of the members that lies within the read that it answers.
//
// A validation does not wait for the previous one, and goes to another relay. Its result also
// answers the earlier reads, so a stalled relay delays them by one interval. Without a later read,
// the client hedges within a budget. The members are asked only once half of a read's time has
// passed: if every late read turned to them, they would stay late.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>

#include "client/records/dispatcher.h"
#include "client/records/record.h"

namespace picket {

struct RelayRoute {
  RelayTier tier;     // The one to ask. Without relays, the members are asked.
  Duration interval;  // The least time between two validations.
  // On a relay: this node, and the clients' requests that the read stands for.
  std::optional<NodeId> self;
  uint32_t relayed_count = 0;
};

class RelayedReads {
 public:
  using Reader = std::function<void(ReadSpec, TimePoint deadline, Callback<Record>)>;
  struct Callbacks {
    std::function<std::shared_ptr<const Record>(const ReadSpec&)> find_cached;
    std::function<void(const ReadSpec&, const Result<Record>&)> store_result;
    Reader read_record;  // With the cache.
    Reader read_shared;  // With the cache, and shared with the key's other reads.
  };

  RelayedReads(Dispatcher& dispatcher, Callbacks callbacks)
      : dispatcher_(dispatcher), callbacks_(std::move(callbacks)) {}

  // As read_record(). `key_hash` is the checksum of `spec.key`.
  void read(ReadSpec spec, uint64_t key_hash, const RelayRoute& route, TimePoint deadline,
            Callback<Record> done);

 private:
  class Queue;

  // It is small because 10,000 clients may spend theirs at once.
  static constexpr double kMaxHedgeCredit = 1.5;

  Dispatcher& dispatcher_;
  const Callbacks callbacks_;
  double hedge_credit_ = kMaxHedgeCredit;
  // By the hash of the key, the requested bytes and the tier's depth. The dispatcher owns them.
  boost::unordered_flat_map<uint64_t, Queue*> queues_;
};

}  // namespace picket
