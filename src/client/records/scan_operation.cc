// Merges the key-ordered scans of the primaries into one.
//
// Each primary is a source that covers its groups. Keys are spread by hash, so a source is first
// asked for little more than its share, and for more when it runs out. A record is visited only
// while every source that is not exhausted has one buffered, so none is skipped. A source that is
// refused is split by the current map; its groups are never dropped.
//
// A primary that is late, as with a hung disk, is also asked where its logs end. Backups then scan
// its groups once they have applied those entries. The primary and such a backup are a quorum that
// was in the interval after the scan began, so the page lacks no acknowledged write.
//
// A page is expensive, so resends must not lengthen a node's queue. A request is late only once it
// has taken a multiple of the latency of the node's last page. A late primary is asked for the same
// page again only after it has answered the request for positions.
//
// S20i: a group that has split is replaced by its descendants, which continue at the same cursor.
//
// A scan for usage gets one page without records from each source. The sources partition the groups
// at all times, and a source's latest page replaces its earlier one, so each group counts once.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <numeric>
#include <ranges>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "base/version_state.h"
#include "client/records/epoch_witnesses.h"
#include "client/records/key_operation.h"
#include "client/records/page_boundary.h"
#include "client/records/record.h"
#include "map/members.h"

namespace picket {
namespace {

constexpr Duration kRefusalBackoff = std::chrono::milliseconds(10);
constexpr int64_t kMinBurstRequestCount = 4;
constexpr int64_t kMaxBurstCount = 500;  // Each one costs a pass over the sources.
// Sending the first requests takes at most this share of the timeout.
constexpr int64_t kTimeoutShareDivisor = 4;
constexpr int kLatePageFactor = 3;

// A request costs both sides time for each group. So with thousands of groups, it is late only
// after a longer time, and it is repeated less often.
Duration get_extra_resend_delay(size_t group_count) {
  constexpr int64_t kFreeGroupCount = 256;
  constexpr Duration kDelayPerGroup = std::chrono::microseconds(100);
  return kDelayPerGroup * std::max<int64_t>(static_cast<int64_t>(group_count) - kFreeGroupCount, 0);
}

class ScanOperation final : public Operation {
 public:
  ScanOperation(Dispatcher& dispatcher, ScanSpec spec, TimePoint deadline, Callback<ScanEnd> done)
      : Operation(dispatcher, deadline), spec_(std::move(spec)), done_(std::move(done)) {}

 private:
  struct UnconfirmedPage {
    std::string previous_cursor;
    ptrdiff_t record_count = 0;
    Epoch map_epoch{};  // Of its request; 0 if that was not the source's latest.
  };
  struct Source {
    NodeId node{};
    std::vector<GroupId> groups;
    std::string cursor;  // Every key up to this one has been received or skipped.
    uint32_t limit = 0;
    std::vector<proto::ObjectRecord> records;  // In descending order.
    proto::BucketUsage usage;
    bool is_exhausted = false;
    bool may_end_inside_key = false;  // The scan then ends with `records`.
    bool is_fetching = false;
    Epoch stamp{};
    TimePoint retry_time{};    // Or the time of a first request that is not yet due.
    uint32_t retry_count = 0;  // Requests sent since the last page.
    // Of the request for a page that `node` presumably still has.
    std::optional<TimePoint> page_request_time;
    bool is_at_backup = false;
    bool is_primary_late = false;
    uint64_t positions_tag = 0;  // Of the request for positions that was sent with `stamp`.
    uint64_t page_tag = 0;       // Likewise, for the page.
    std::optional<UnconfirmedPage> unconfirmed_page;
    bool needs_quorum = false;  // Its primary must confirm its pages.
    std::string last_error;     // Of the latest refusal since the last page.
  };

  void start() override {
    on_map();
    update_timer();
  }

  void create_sources() {
    std::vector<GroupId> groups;
    if (spec_.groups) {
      groups = replace_split_groups(*spec_.groups);
    } else {
      for (const GroupId group : dispatcher_.get_map().get_group_ids()) groups.push_back(group);
    }
    if (groups.empty()) return;
    total_group_count_ = groups.size();
    sources_.push_back({.groups = std::move(groups),
                        .cursor = spec_.start_after,
                        .needs_quorum = spec_.groups.has_value()});
    fetch_records(0);
  }

  [[nodiscard]] std::vector<GroupId> replace_split_groups(std::span<const GroupId> groups) const {
    const GroupLayout layout = dispatcher_.get_map().get_layout();
    std::vector<GroupId> live_groups;
    live_groups.reserve(groups.size());
    for (const GroupId group : groups) {
      if (!layout.has_split(group)) {
        live_groups.push_back(group);
        continue;
      }
      PICKET_COVER("client_scan_follows_split");
      std::vector<GroupId> descendants = layout.list_live_descendants(group);
      if (PICKET_WEAKENED("scan_only_first_descendant")) descendants.resize(1);
      live_groups.insert(live_groups.end(), descendants.begin(), descendants.end());
    }
    return live_groups;
  }

  // A source's share of the records is binomial. Four standard deviations make a second round rare.
  [[nodiscard]] uint32_t get_first_limit(size_t group_count) const {
    const double share = static_cast<double>(spec_.expected_count * group_count) /
                         static_cast<double>(total_group_count_);
    const auto limit = static_cast<uint32_t>(share + 4 * std::sqrt(share) + 3);
    return std::min({limit, spec_.expected_count, kMaxListLimit});
  }

  // Gives each node its groups of a source, adding sources if there are several nodes. Calls
  // `request(index)` for each.
  template <class Request>
  void split_source(size_t index, std::map<NodeId, std::vector<GroupId>> groups_by_node,
                    const Request& request) {
    if (!std::exchange(sources_[index].is_fetching, true)) ++fetching_count_;
    const Source original{.cursor = sources_[index].cursor,
                          .limit = sources_[index].limit,
                          .is_fetching = true,
                          .stamp = sources_[index].stamp,
                          .retry_time = sources_[index].retry_time,
                          .retry_count = sources_[index].retry_count,
                          .is_primary_late = sources_[index].is_primary_late,
                          .needs_quorum = sources_[index].needs_quorum};
    // A late reply would cover other groups than the source does from now on.
    if (groups_by_node.size() > 1) forget_attempts(index);
    for (auto& [node, groups] : groups_by_node) {
      if (node != groups_by_node.begin()->first) {
        index = sources_.size();
        sources_.push_back(original);
        ++fetching_count_;
      }
      Source& source = sources_[index];
      source.node = node;
      source.groups = std::move(groups);
      if (source.limit == 0) source.limit = get_first_limit(source.groups.size());
      request(index);
    }
  }

  // Asks the current primaries of a source for the records after its cursor.
  void fetch_records(size_t source_index) {
    const ClusterMap& map = dispatcher_.get_map();
    std::map<NodeId, std::vector<GroupId>> groups_by_primary;
    for (const GroupId group : replace_split_groups(sources_[source_index].groups)) {
      groups_by_primary[map.get_group(group).primary].push_back(group);
    }
    const auto primary_count = std::ssize(groups_by_primary);
    int64_t request_count = 0;
    split_source(source_index, std::move(groups_by_primary), [&](size_t index) {
      Source& source = sources_[index];
      source.stamp = map.epoch;
      source.page_tag = 0;
      const Duration delay = get_request_delay(request_count++, primary_count);
      if (delay == Duration::zero() || source.retry_count > 0) {
        ask_primary(index);
      } else {
        source.retry_time = dispatcher_.get_time() + delay;
      }
    });
  }

  // Returns a backup of `group`, and the other one for the next `attempt_count`.
  [[nodiscard]] std::optional<NodeId> choose_backup(GroupId group, uint32_t attempt_count) const {
    const ClusterMap& map = dispatcher_.get_map();
    boost::container::static_vector<NodeId, kReplicaCount> backups;
    for (const Member member : map.get_group(group).members) {
      if (member.node != map.get_group(group).primary && is_member_up(map, member)) {
        backups.push_back(member.node);
      }
    }
    if (backups.empty()) return std::nullopt;
    return backups[attempt_count % backups.size()];
  }

  void ask_backups(size_t source_index, const proto::ClientReply& positions) {
    const Source& source = sources_[source_index];
    if (source.groups.size() != static_cast<size_t>(positions.last_sequences_size())) return;
    std::map<NodeId, std::vector<GroupId>> groups_by_backup;
    std::map<GroupId, uint64_t> sequences;
    for (const GroupId group : source.groups) {
      const std::optional<NodeId> backup = choose_backup(group, source.retry_count);
      if (!backup) return;
      groups_by_backup[*backup].push_back(group);
      sequences.emplace(group, positions.last_sequences(static_cast<int>(sequences.size())));
    }
    PICKET_COVER("client_scan_asks_backups");
    split_source(source_index, std::move(groups_by_backup), [&](size_t index) {
      proto::Envelope& envelope = make_request(sources_[index]);
      for (const GroupId group : sources_[index].groups) {
        envelope.mutable_client_request()->mutable_list()->add_min_sequences(sequences.at(group));
      }
      send(sources_[index].node, sources_[index].stamp, envelope, static_cast<uint32_t>(index));
      sources_[index].page_request_time = dispatcher_.get_time();
      sources_[index].is_at_backup = true;
    });
  }

  // One round trip costs a small host 250 microseconds of CPU. Asking 600 primaries at once would
  // delay the client's other requests by 150 ms.
  [[nodiscard]] Duration get_request_delay(int64_t index, int64_t request_count) const {
    const ClientSettings& settings = dispatcher_.get_settings();
    const Duration interval = std::min(
        Duration(std::chrono::seconds(1)) / static_cast<int64_t>(settings.list_requests_per_s),
        settings.request_timeout / kTimeoutShareDivisor / request_count);
    const int64_t burst_size = std::max(kMinBurstRequestCount, request_count / kMaxBurstCount);
    return interval * (index - index % burst_size);
  }

  void forget_attempts(size_t index) {
    const auto removed = std::ranges::remove(attempts_, index, &Attempt::context);
    attempts_.erase(removed.begin(), removed.end());
  }

  proto::Envelope& make_request(const Source& source) {
    proto::Envelope& envelope = dispatcher_.get_envelope(proto::ClientRequest::kList);
    proto::ListRequest& request = *envelope.mutable_client_request()->mutable_list();
    for (const GroupId group : source.groups) request.add_groups(to_number(group));
    request.set_prefix(spec_.prefix);
    request.set_start_after(source.cursor);
    request.set_delimiter(spec_.delimiter);
    request.set_limit(source.limit);
    request.set_may_be_unconfirmed(!source.needs_quorum);
    request.set_asks_usage(spec_.visit_usage != nullptr);
    return envelope;
  }

  void ask_primary(size_t index) {
    Source& source = sources_[index];
    source.page_tag =
        send(source.node, source.stamp, make_request(source), static_cast<uint32_t>(index));
    source.page_request_time = dispatcher_.get_time();
    source.is_at_backup = false;
    wait_for_primary(index);
  }

  void wait_for_primary(size_t index) {
    Source& source = sources_[index];
    source.positions_tag = 0;
    if (source.is_primary_late) {
      proto::Envelope& envelope = make_request(source);
      envelope.mutable_client_request()->mutable_list()->set_asks_positions(true);
      source.positions_tag =
          send(source.node, source.stamp, envelope, static_cast<uint32_t>(index));
    }
    source.retry_time =
        dispatcher_.get_time() + get_extra_resend_delay(source.groups.size()) +
        dispatcher_.get_backoff(dispatcher_.get_settings().resend_interval, source.retry_count++);
  }

  [[nodiscard]] bool is_valid_page(const Source& source, const proto::ClientReply& reply) const {
    std::string_view previous_key = source.cursor;
    for (const proto::ObjectRecord& record : reply.objects()) {
      if (record.key() <= previous_key || !record.key().starts_with(spec_.prefix) ||
          !is_valid_storage_key(record.key())) {
        return false;
      }
      previous_key = record.key();
    }
    return !reply.truncated() || !reply.objects().empty();
  }

  void on_reply(const Attempt& attempt, const proto::ClientReply& reply,
                const Buffer& /*body*/) override {
    Source& source = sources_[attempt.context];
    witnesses_.add_reply(attempt.node, reply);
    if (reply.last_sequences().empty() || !PICKET_WEAKENED("listing_ignores_epoch_of_positions")) {
      highest_reply_epoch_ = std::max(highest_reply_epoch_, Epoch{reply.map_epoch()});
    }
    if (reply.last_sequences_size() > 0) {
      if (attempt.tag != source.positions_tag) return;
      source.page_request_time.reset();
      return ask_backups(attempt.context, reply);
    }
    if (reply.status() != proto::REPLY_OK || !is_valid_page(source, reply)) {
      return on_refusal(source, reply);
    }
    on_page(attempt, reply);
  }

  void on_page(const Attempt& attempt, const proto::ClientReply& reply) {
    Source& source = sources_[attempt.context];
    NodeState& state = dispatcher_.get_node_state(attempt.node);
    state.last_page_time = dispatcher_.get_time();
    state.last_page_latency = state.last_page_time - attempt.send_time;
    const uint32_t max_limit = std::min(spec_.expected_count, kMaxListLimit);
    const PageBoundary boundary = spec_.keeps_versions_together
                                      ? find_key_boundary(reply, source.limit, max_limit)
                                      : PageBoundary{reply.objects_size()};
    if (boundary.record_count == 0 && reply.truncated()) {
      PICKET_COVER("client_scan_repeats_key");
      forget_attempts(attempt.context);
      source.limit = max_limit;
      source.retry_count = 0;
      fetch_records(attempt.context);
      return update_timer();
    }
    const auto records = std::views::take(reply.objects(), boundary.record_count);
    for (const auto& record : records) held_bytes_ += estimate_record_bytes(record);
    if (spec_.reserve_memory && !spec_.reserve_memory(held_bytes_)) {
      return finish(done_, Status(StatusCode::kOverloaded,
                                  "the listings in progress exceed their memory budget"));
    }
    source.usage = reply.usage();
    if (source.retry_count > 1 || source.is_primary_late) forget_attempts(attempt.context);
    if (reply.is_unconfirmed() && !PICKET_WEAKENED("accept_unconfirmed_page")) {
      source.unconfirmed_page = {source.cursor, boundary.record_count,
                                 attempt.tag == source.page_tag ? source.stamp : Epoch{}};
    }
    source.records.insert(source.records.begin(), std::make_reverse_iterator(records.end()),
                          std::make_reverse_iterator(records.begin()));
    if (!records.empty()) source.cursor = source.records.front().key();
    source.may_end_inside_key = boundary.may_be_inside_key;
    source.is_exhausted = !reply.truncated();
    source.is_fetching = false;
    source.retry_count = 0;
    source.last_error.clear();
    if (--fetching_count_ != 0) return;
    refetch_unconfirmed_pages();
    fetching_count_ == 0 ? merge_records() : update_timer();
  }

  void refetch_unconfirmed_pages() {
    for (size_t index = 0, count = sources_.size(); index < count; ++index) {
      Source& source = sources_[index];
      const auto page = std::exchange(source.unconfirmed_page, std::nullopt);
      if (!page || std::ranges::all_of(source.groups, [&](GroupId group) {
            return witnesses_.confirms_page(dispatcher_.get_map(), group, page->map_epoch);
          })) {
        continue;
      }
      PICKET_COVER("client_scan_page_unconfirmed");
      source.cursor = page->previous_cursor;
      for (const auto& record : std::views::take(source.records, page->record_count)) {
        held_bytes_ -= estimate_record_bytes(record);
      }
      source.records.erase(source.records.begin(), source.records.begin() + page->record_count);
      source.is_exhausted = false;
      source.needs_quorum = true;
      fetch_records(index);
    }
  }

  void on_refusal(Source& source, const proto::ClientReply& reply) {
    PICKET_COVER("client_scan_refused");
    if (reply.status() == proto::REPLY_NO_BUCKET && spec_.prefix.size() >= kStorageKeyPrefixBytes) {
      Status failure =
          confirm_missing_bucket(dispatcher_.get_map(), get_bucket_id(spec_.prefix), reply);
      if (!failure.ok()) return finish(done_, std::move(failure));
    }
    if (reply.status() == proto::REPLY_INVALID) {
      return finish(done_, Status(StatusCode::kInvalidArgument,
                                  fmt::format("node {} rejected the listing: {:?}",
                                              to_number(source.node), reply.error())));
    }
    if (reply.status() == proto::REPLY_OVERLOADED && dispatcher_.get_limiter().is_overloaded()) {
      return finish(done_, Status(StatusCode::kOverloaded,
                                  fmt::format("node {} is overloaded", to_number(source.node))));
    }
    source.last_error = reply.error();
    retry_soon(source);
    update_timer();
  }

  void retry_soon(Source& source) {
    source.page_request_time.reset();
    const Duration delay = dispatcher_.get_backoff(
        kRefusalBackoff + get_extra_resend_delay(source.groups.size()) / 2, source.retry_count);
    source.retry_time = std::min(source.retry_time, dispatcher_.get_time() + delay);
  }

  // Visits records until a source runs out, then starts the next round.
  void merge_records() {
    const auto is_later = [](const Source* left, const Source* right) {
      return left->records.back().key() > right->records.back().key();
    };
    std::vector<Source*> heap;
    for (Source& source : sources_) {
      if (spec_.visit_usage) spec_.visit_usage(source.usage);
      if (!source.records.empty()) heap.push_back(&source);
      has_records_ |= !source.records.empty() || source.usage.object_count() > 0;
    }
    std::ranges::make_heap(heap, is_later);
    bool is_blocked = false;
    while (!heap.empty()) {
      Source& source = *heap.front();
      if (source.records.back().key() > skip_through_) {
        if (is_blocked) break;
        ScanStep step = spec_.visit(source.records.back());
        if (step.stop) return finish(done_, ScanEnd::kStopped);
        if (!step.skip_through.empty()) skip_through_ = std::move(step.skip_through);
        held_bytes_ += step.retained_bytes;
      }
      held_bytes_ -= estimate_record_bytes(source.records.back());
      std::ranges::pop_heap(heap, is_later);
      source.records.pop_back();
      if (source.records.empty()) {
        if (source.may_end_inside_key && source.cursor > skip_through_) {
          return finish(done_, ScanEnd::kStopped);
        }
        heap.pop_back();
        is_blocked = is_blocked || !source.is_exhausted;
      } else {
        std::ranges::push_heap(heap, is_later);
      }
    }
    if (!is_blocked && spec_.requires_bucket && !has_records_) return confirm_bucket();
    if (!is_blocked) return finish(done_, ScanEnd::kExhausted);
    if (spec_.reserve_memory) spec_.reserve_memory(held_bytes_);
    start_next_round();
  }

  // A quorum of each group has a bucket's mark before the bucket is removed. So the bucket still
  // existed if it is unmarked in a map that is as new as those of all replies. That includes the
  // primary's positions: the backup that supplies the page may be the member without the mark.
  void confirm_bucket() {
    const ClusterMap& map = dispatcher_.get_map();
    const auto bucket = map.buckets.find(get_bucket_id(spec_.prefix));
    if (bucket == map.buckets.end()) {
      return finish(done_, Status(StatusCode::kNoBucket, "the bucket was deleted"));
    }
    if (map.epoch >= highest_reply_epoch_ && !bucket->second.deleting) {
      return finish(done_, ScanEnd::kExhausted);
    }
    is_confirming_bucket_ = true;
    attempts_.clear();
    set_timer(dispatcher_.get_time() + dispatcher_.get_settings().resend_interval);
  }

  // The reply has the node's epoch, in case the monitors are unreachable.
  void poll_map_epoch() {
    dispatcher_.send_probe(sources_[dispatcher_.get_runtime().get_random() % sources_.size()].node);
    confirm_bucket();
  }

  void start_next_round() {
    PICKET_COVER("client_scan_refetch");
    if (++round_count_ >= spec_.round_limit && spec_.can_end_early && spec_.can_end_early()) {
      return finish(done_, ScanEnd::kStopped);
    }
    for (size_t index = 0, count = sources_.size(); index < count; ++index) {
      Source& source = sources_[index];
      // One source may run out by chance. If it happens again, the visitor is taking more than
      // expected, and the others would run out one by one.
      const size_t minimum_count =
          round_count_ == 1 ? 1 : std::min(source.limit + 1, kMaxListLimit / 2);
      if (source.records.size() >= minimum_count || source.is_exhausted ||
          (source.may_end_inside_key && !source.records.empty())) {
        continue;
      }
      source.limit = std::min(source.limit * 4, kMaxListLimit);
      source.cursor = std::max(source.cursor, skip_through_);
      fetch_records(index);
    }
    update_timer();
  }

  template <class Predicate>
  void refetch_if(const Predicate& predicate) {
    for (size_t index = 0, count = sources_.size(); index < count; ++index) {
      if (sources_[index].is_fetching && predicate(sources_[index])) {
        if (sources_[index].retry_count > 0) ++dispatcher_.get_counters().retry_count;
        fetch_records(index);
      }
    }
    update_timer();
  }

  void update_timer() {
    if (is_confirming_bucket_) return;
    TimePoint time = has_started_ && sources_.empty() ? TimePoint{} : deadline_;
    for (const Source& source : sources_) {
      if (source.is_fetching) time = std::min(time, source.retry_time);
    }
    set_timer(time);
  }

  void postpone_resend(size_t index, TimePoint now) {
    Source& source = sources_[index];
    if (!source.is_fetching || source.retry_time > now || !source.page_request_time) return;
    if (PICKET_WEAKENED("resend_while_queued")) return;
    const NodeState& state = dispatcher_.get_node_state(source.node);
    if (now < std::min(*source.page_request_time, state.last_page_time) +
                  kLatePageFactor * state.last_page_latency) {
      source.retry_time = now + dispatcher_.add_jitter(dispatcher_.get_settings().resend_interval);
    } else if (!source.is_at_backup) {
      ++dispatcher_.get_counters().retry_count;
      source.is_primary_late = true;
      wait_for_primary(index);
    }
  }

  void on_timer() override {
    if (has_started_ && sources_.empty()) return finish(done_, ScanEnd::kExhausted);
    const TimePoint now = dispatcher_.get_time();
    if (now >= deadline_) return finish(done_, describe_timeout());
    if (is_confirming_bucket_) return poll_map_epoch();
    for (size_t index = 0; index < sources_.size(); ++index) postpone_resend(index, now);
    for (const Attempt& attempt : attempts_) {
      Source& source = sources_[attempt.context];
      source.is_primary_late |= source.retry_time <= now;
    }
    refetch_if([&](const Source& source) { return source.retry_time <= now; });
  }

  [[nodiscard]] std::string describe_timeout_cause() const {
    if (is_confirming_bucket_) return "the bucket is empty, and may have been deleted";
    const auto source = std::ranges::find_if(sources_, &Source::is_fetching);
    if (source == sources_.end()) return "the cluster has no placement groups yet";
    return fmt::format("node {} has not listed its {} groups{}", to_number(source->node),
                       source->groups.size(),
                       source->last_error.empty() ? "" : fmt::format(": {:?}", source->last_error));
  }

  [[nodiscard]] Status describe_timeout() const {
    return {StatusCode::kUnavailable,
            fmt::format("the {} timed out after {} ms: {}",
                        spec_.visit_usage ? "usage query" : "listing",
                        to_milliseconds(dispatcher_.get_settings().request_timeout),
                        describe_timeout_cause())};
  }

  void on_map() override {
    if (is_confirming_bucket_) return confirm_bucket();
    const ClusterMap& map = dispatcher_.get_map();
    if (map.groups.empty()) return;
    // S20j: the sources may name groups that no longer exist.
    if (std::exchange(split_count_, map.split_count) > map.split_count) {
      return finish(done_, Status(StatusCode::kUnavailable,
                                  "the monitors were rebuilt with fewer groups during the scan"));
    }
    if (!std::exchange(has_started_, true)) create_sources();
    refetch_if([&](const Source& source) {
      return std::ranges::any_of(source.groups, [&](GroupId group) {
        return map.get_group(group).interval_epoch > source.stamp;
      });
    });
  }

  void on_connection_lost(NodeId node) override {
    for (Source& source : sources_) {
      if (source.is_fetching && source.node == node) retry_soon(source);
    }
    update_timer();
  }

  void on_route_change(NodeId node) override { on_connection_lost(node); }

  ScanSpec spec_;
  Callback<ScanEnd> done_;
  std::deque<Source> sources_;
  EpochWitnesses witnesses_;
  std::string skip_through_;
  size_t total_group_count_ = 0;
  size_t fetching_count_ = 0;
  size_t held_bytes_ = 0;  // In the sources' buffers, and retained by the visitor.
  uint32_t round_count_ = 0;
  uint32_t split_count_ = 0;  // Of the latest map.
  Epoch highest_reply_epoch_{};
  bool has_records_ = false;
  bool is_confirming_bucket_ = false;  // Every source is exhausted, and the scan waits for a map.
  bool has_started_ = false;
};

}  // namespace

size_t estimate_record_bytes(const proto::ObjectRecord& record) {
  constexpr size_t kRecordOverheadBytes = 200;
  return kRecordOverheadBytes + record.key().size() + get_metadata_bytes(record);
}

void scan_records(Dispatcher& dispatcher, ScanSpec spec, TimePoint deadline,
                  Callback<ScanEnd> done) {
  dispatcher.start_operation<ScanOperation>(std::move(done), std::move(spec), deadline);
}

}  // namespace picket
