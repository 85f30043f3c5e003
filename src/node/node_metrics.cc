// The metrics of a booted node.
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "map/members.h"
#include "node/booted_node.h"

namespace picket {

void BootedNode::collect_metrics(MetricSink& sink) const {
  const auto add_counter = [&](std::string_view name, std::string_view help, uint64_t value,
                               std::string_view labels = {}) {
    sink.add_counter(name, help, static_cast<double>(value), labels);
  };
  const auto add_gauge = [&](std::string_view name, std::string_view help, auto value) {
    sink.add_gauge(name, help, static_cast<double>(value), {});
  };
  using Request = proto::ClientRequest;
  for (const auto& [operation, name] :
       {std::pair(Request::kRead, "read"), std::pair(Request::kWrite, "write"),
        std::pair(Request::kList, "list")}) {
    const std::string labels = fmt::format("operation=\"{}\"", name);
    add_counter("node_requests_total", "Client requests received.",
                request_router_.get_request_count(operation), labels);
    sink.add_histogram("node_request_seconds", "Time from a served request's arrival to its reply.",
                       clients_.get_latencies(operation), labels);
  }
  for (int number = 0; number < proto::ReplyStatus_ARRAYSIZE; ++number) {
    const auto status = static_cast<proto::ReplyStatus>(number);
    const std::string name = proto::ReplyStatus_Name(status).substr(sizeof("REPLY"));
    add_counter("node_replies_total", "Replies sent to clients.", clients_.get_reply_count(status),
                fmt::format("status=\"{}\"", boost::algorithm::to_lower_copy(name)));
  }
  const GroupCounters& counters = groups_.get_counters();
  add_counter("node_activations_total", "Intervals activated as primary.",
              counters.activation_count);
  add_counter("node_snapshots_installed_total", "Group snapshots installed.",
              counters.installed_snapshot_count);
  add_counter("node_splits_total", "Replicas split into their two children.",
              groups_.get_splitter().get_split_count());
  add_counter("node_index_check_failures_total",
              "Scans of an index, and received snapshots, that did not match their checksum.",
              counters.failed_check_count);
  add_counter("node_stale_messages_total", "Peers' messages rejected for a stale epoch.",
              counters.stale_message_count);
  add_counter("node_duplicate_writes_total", "Retried writes answered from the request-id table.",
              counters.duplicate_write_count);
  add_counter("node_quorum_reads_total", "Reads that waited for a quorum's echo.",
              counters.quorum_read_count);
  add_counter("node_forwarded_requests_total",
              "Clients' requests and probes passed on to another node.",
              forwarder_.get_forwarded_count());
  add_counter("node_relayed_reads_total", "Reads of hot objects that this node took as a relay.",
              relay_.get_read_count());
  add_gauge("node_hot_objects", "Objects that have relays, as far as this node knows.",
            hot_keys_.count_hot_keys(context_.runtime.get_time()));
  add_counter("node_probes_total", "Probes sent to peers whose reads were hedged.",
              watcher_.get_probe_count());
  add_counter("node_recovered_bytes_total", "Bytes of bodies fetched from other nodes.",
              recovery_.get_recovered_bytes());
  const CodingCounters& coding = coding_.get_counters();
  add_counter("node_coding_rounds_total", "Rounds of erasure coding begun as a primary.",
              coding.round_count);
  add_counter("node_coding_encoded_bytes_total", "Bytes of bodies encoded into fragments.",
              coding.encoded_bytes);
  add_counter("node_coding_decoded_bytes_total", "Bytes of bodies decoded to repair fragments.",
              coding.decoded_bytes);
  add_counter("node_coding_repaired_bytes_total", "Bytes of fragments repaired or moved.",
              coding.repaired_bytes);
  add_counter("node_background_pauses_total",
              "Pauses in which recovery and scrub measured their effect on latency.",
              budget_.get_pause_count());
  add_counter("node_scrub_mismatches_total",
              "Damaged bodies and differing indexes found by scrubs.",
              scrubber_.get_total_mismatch_count());
  fragment_server_.collect_metrics(sink);
  assembler_.collect_metrics(sink);
  request_router_.collect_metrics(sink);

  feed_.collect_metrics(sink);

  const std::vector<ReplicaStatus> statuses = get_replica_statuses();
  add_gauge("node_map_epoch", "The epoch of the node's map.", to_number(context_.map.epoch));
  add_gauge("node_replicas", "Group replicas held.", statuses.size());
  add_gauge("node_unsplit_replicas", "Replicas that are stopped until they are split.",
            groups_.get_splitter().list_stopped_groups().size());
  add_gauge("node_active_primaries", "Groups served as primary.",
            std::ranges::count(statuses, true, &ReplicaStatus::is_active_primary));
  // A stray or a kept copy that its group has left never catches up.
  const auto is_unverified = [this](const ReplicaStatus& status) {
    return !status.verified &&
           contains_member(list_replicas(context_.map.get_group(status.group)), context_.self);
  };
  add_gauge("node_unverified_replicas",
            "Replicas of members and learners that have not caught up since the boot.",
            std::ranges::count_if(statuses, is_unverified));
  add_gauge("node_missing_bodies", "Bodies still to fetch.", recovery_.get_missing_count());
  add_gauge("node_held_requests", "Requests that wait for a map or for peering.",
            request_router_.get_held_count());
  add_gauge("node_pending_reads", "Reads and listings that are admitted and not yet answered.",
            request_router_.get_pending_read_count());
  add_gauge("node_write_queue_bytes", "Bytes that wait for the disk.", groups_.get_queued_bytes());
  add_gauge("node_background_rate_bytes", "Bytes per second that recovery and scrub may use.",
            budget_.get_rate());
}

}  // namespace picket
