// The large bodies in flight between a client and one node, and the rate at which they arrive.
// See journal/node-backlog.md.
//
// A node's link is FIFO, so a body that arrives shows that the earlier ones no longer queue there.
#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>

#include "base/types.h"

namespace picket {

class NodeBacklog {
 public:
  // It leaves its backlog when it is destroyed.
  class Entry : public boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    friend class NodeBacklog;
    uint64_t bytes_ = 0;
    uint64_t delivered_bytes_at_start_ = 0;
    TimePoint start_time_{};
  };

  // `entry` may be in another backlog, which it then leaves.
  void add_entry(Entry& entry, uint64_t bytes, TimePoint start_time);
  // The body of `entry`, which was added here last, has arrived.
  void finish_entry(Entry& entry, TimePoint now);
  // Whether a further body would wait for longer than `delay`.
  [[nodiscard]] bool exceeds_delay(Duration delay) const;

 private:
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> entries_;
  uint64_t delivered_bytes_ = 0;
  double bytes_per_s_ = 0;  // 0 until a body has arrived.
};

}  // namespace picket
