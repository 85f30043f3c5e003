#include "node/erasure/body_assembler.h"

#include <fmt/format.h>

#include <set>

#include "base/log.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "erasure/codec.h"
#include "map/fragment_sets.h"

namespace picket {
namespace {

constexpr uint64_t kMaxInFlightBytes = uint64_t{64} << 20;
// Its client has asked another member long before this.
constexpr Duration kMaxQueueTime = std::chrono::seconds(5);
// For kQueueMemory after a fragment has taken longer than kTargetLatency, only as many reads run as
// end within that latency, and kMinInFlightCount more.
constexpr Duration kTargetLatency = std::chrono::milliseconds(200);
constexpr Duration kQueueMemory = std::chrono::seconds(5);
constexpr size_t kMinInFlightCount = 2;
// The rate is measured over this many latencies, because reads that start together end together.
constexpr int kRateLatencyCount = 5;
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(2);
constexpr Duration kBackgroundHedgeDelay = std::chrono::seconds(2);
// The hedge of a range reads the whole body.
constexpr int kRangeHedgeFactor = 2;

Status make_failure(std::string_view cause) {
  return {StatusCode::kUnavailable, fmt::format("the coded body is unavailable: {}", cause)};
}

auto make_body_key(const proto::ObjectRecord& record) {
  return std::tuple(get_placement_hash(record.key()), get_version(record), record.checksum());
}

Buffer join_pieces(const std::vector<Buffer>& pieces) {
  std::string bytes;
  size_t size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  bytes.reserve(size);
  for (const Buffer& piece : pieces) bytes.append(piece.view());
  return Buffer::from_string(std::move(bytes));
}

}  // namespace

struct BodyAssembler::Assembly {
  struct Source {
    uint32_t index = 0;
    NodeId node{};
  };

  [[nodiscard]] bool is_requested(uint32_t index) const {
    return std::ranges::any_of(requests, [index](const auto& item) {
      return item.first == index && !item.second->is_answered && !item.second->is_late;
    });
  }

  proto::ObjectRecord record;
  ErasureCode code;
  bool is_background = false;
  std::vector<Source> sources;  // Not asked yet.
  std::vector<std::pair<uint32_t, RequestPointer>> requests;
  std::vector<Buffer> fragments;  // By index.
  uint32_t fragment_count = 0;
  Status last_failure = make_failure("the map names too few holders");
  bool has_silent_source = false;  // It has failed, and may have its fragment.
  TimerId timer{};
  bool has_ended = false;  // It takes no further fragments.
  std::vector<Done> callbacks;
  std::vector<ReadTicketPointer> tickets;  // None is null.
};

struct BodyAssembler::RangeRead {
  // The part of the range that lies in one data fragment.
  struct Piece {
    FragmentTableId table;
    FragmentRead read;
    std::vector<NodeId> sources;  // Not asked yet.
    RequestPointer request;
    Buffer bytes;
  };

  proto::ObjectRecord record;
  uint32_t offset = 0;
  uint32_t length = 0;
  Done done;  // Empty once it has run.
  std::vector<Piece> pieces;
  TimerId timer{};
  bool holds_bytes = false;
  bool has_fallen_back = false;

  void finish(Result<Buffer> bytes) {
    if (done) std::exchange(done, {})(std::move(bytes));
  }
};

std::vector<NodeId> BodyAssembler::list_sources(const proto::ObjectRecord& record,
                                                uint32_t index) const {
  std::vector<NodeId> nodes;
  if (map_.sets.empty()) return nodes;
  const SetRecord& set = *find_set(map_, map_.find_group(get_placement_hash(record.key())));
  for (const Member member : list_fragment_sources(map_, set, {get_erasure_code(record), index})) {
    if (std::ranges::count(nodes, member.node) == 0) nodes.push_back(member.node);
  }
  return nodes;
}

int BodyAssembler::rank_source(NodeId node) const {
  if (to_number(node) >= map_.nodes.size() || !map_.get_node(node).up) return 3;
  if (late_counts_.contains(node)) return 2;
  return map_.get_node(node).slow ? 1 : 0;
}

BodyAssembler::AssemblyPointer BodyAssembler::create_assembly(
    const proto::ObjectRecord& record) const {
  auto assembly = std::make_shared<Assembly>(Assembly{record, get_erasure_code(record)});
  if (!assembly->code.is_valid()) return assembly;
  assembly->fragments.resize(assembly->code.count_fragments());
  for (uint32_t index = 0; index < assembly->code.count_fragments(); ++index) {
    for (const NodeId node : list_sources(record, index))
      assembly->sources.push_back({index, node});
  }
  return assembly;
}

void BodyAssembler::assemble_body(const proto::ObjectRecord& record, Done done) {
  const AssemblyPointer assembly = create_assembly(record);
  assembly->is_background = true;
  assembly->callbacks.push_back(std::move(done));
  runtime_.defer([this, assembly] { request_fragments(assembly); });
}

BodyAssembler::AssemblyPointer BodyAssembler::join_assembly(const proto::ObjectRecord& record,
                                                            const ReadTicketPointer& ticket,
                                                            Done done) {
  const BodyKey key = make_body_key(record);
  const auto [item, is_new] = shared_assemblies_.try_emplace(key);
  if (is_new) {
    ++read_count_;
    item->second = create_assembly(record);
    item->second->callbacks.emplace_back(
        [this, key](const Result<Buffer>& /*body*/) { shared_assemblies_.erase(key); });
  } else {
    PICKET_COVER("coded_read_is_shared");
  }
  if (ticket) {
    ticket->is_started = true;
    item->second->tickets.push_back(ticket);
  }
  item->second->callbacks.push_back(std::move(done));
  return is_new ? item->second : nullptr;
}

// A read with a ticket shares no assembly while it waits, so that it can be dropped by itself.
void BodyAssembler::read_whole_body(const proto::ObjectRecord& record,
                                    const ReadTicketPointer& ticket, Done done) {
  const uint64_t size = record.size();
  const auto start_assembly = [this, size](const AssemblyPointer& assembly) {
    assembly->callbacks.emplace_back(
        [this, size](const Result<Buffer>& /*body*/) { release_bytes(size); });
    request_fragments(assembly);
  };
  if (ticket && !shared_assemblies_.contains(make_body_key(record))) {
    return acquire_bytes(size, ticket, [=, this, done = std::move(done)](bool is_admitted) {
      if (!is_admitted) return done(make_failure("the node is overloaded"));
      const AssemblyPointer assembly = join_assembly(record, ticket, done);
      assembly ? start_assembly(assembly) : release_bytes(size);
    });
  }
  const AssemblyPointer assembly = join_assembly(record, ticket, std::move(done));
  if (!assembly) return;
  acquire_bytes(size, nullptr, [this, assembly, start_assembly](bool is_admitted) {
    if (!is_admitted) return finish_assembly(*assembly, make_failure("the node is overloaded"));
    start_assembly(assembly);
  });
}

// Keeps k indexes received, or requested from a source that is not late.
void BodyAssembler::request_fragments(const AssemblyPointer& assembly) {
  Assembly& state = *assembly;
  const auto is_covered = [&](uint32_t index) {
    return !state.fragments[index].empty() || state.is_requested(index);
  };
  auto covered_count = std::ranges::count_if(
      std::views::iota(0U, static_cast<uint32_t>(state.fragments.size())), is_covered);
  // A decode costs less than a disk's queue.
  const bool has_queues = !state.tickets.empty() && runtime_.get_time() < queue_end_time_;
  for (; covered_count < state.code.data_count; ++covered_count) {
    const auto best = std::ranges::min_element(state.sources, {}, [&](Assembly::Source source) {
      return std::tuple(is_covered(source.index), rank_source(source.node),
                        has_queues ? request_counts_[source.node] : 0);
    });
    if (best == state.sources.end() || is_covered(best->index)) break;
    const auto [index, node] = *best;
    state.sources.erase(best);
    const FragmentRead read{.fragment = get_fragment_id(state.record, index),
                            .is_background = state.is_background};
    state.requests.emplace_back(
        index, send_request({node, {state.code, index}}, read,
                            std::bind_front(&BodyAssembler::on_fragment, this, assembly, index)));
    start_hedge_timer(assembly);
  }
  std::set<uint32_t> possible_indexes;
  for (const auto& [index, request] : state.requests) {
    if (!request->is_answered || !state.fragments[index].empty()) possible_indexes.insert(index);
  }
  for (const Assembly::Source source : state.sources) possible_indexes.insert(source.index);
  if (possible_indexes.size() < std::max(state.code.data_count, 1U)) {
    PICKET_COVER("coded_body_is_unavailable");
    const bool is_definite = state.is_background && !state.has_silent_source;
    finish_assembly(state, Status(is_definite ? StatusCode::kNotFound : StatusCode::kUnavailable,
                                  state.last_failure.message()));
  }
}

void BodyAssembler::start_hedge_timer(const AssemblyPointer& assembly) {
  runtime_.cancel_timer(assembly->timer);
  assembly->timer =
      runtime_.start_timer(assembly->is_background ? kBackgroundHedgeDelay : get_hedge_delay(),
                           [this, assembly] { on_hedge_time(assembly); });
}

void BodyAssembler::on_hedge_time(const AssemblyPointer& assembly) {
  bool has_late_request = false;
  for (const auto& [index, request] : assembly->requests) {
    if (request->is_answered) continue;
    if (request->queued_time > runtime_.get_time() - kBackgroundHedgeDelay) {
      start_hedge_timer(assembly);
    } else {
      mark_late(*request);
      has_late_request = true;
    }
  }
  if (!has_late_request) return;
  PICKET_COVER("coded_read_hedges");
  ++hedge_count_;
  if (assembly->sources.empty()) {
    // Another member may reach the holders, so the announcements end.
    for (const ReadTicketPointer& ticket : assembly->tickets) ticket->progress_time = nullptr;
  }
  request_fragments(assembly);
}

void BodyAssembler::on_fragment(const AssemblyPointer& assembly, uint32_t index,
                                Result<Buffer> fragment) {
  Assembly& state = *assembly;
  if (state.has_ended) return;
  if (!fragment.ok()) {
    state.has_silent_source |= fragment.status().code() != StatusCode::kNotFound;
    state.last_failure =
        make_failure(fmt::format("fragment {}: {}", index, fragment.status().message()));
    return request_fragments(assembly);
  }
  if (!std::exchange(state.fragments[index], std::move(*fragment)).empty()) return;
  if (++state.fragment_count < state.code.data_count) return;
  state.has_ended = true;
  runtime_.cancel_timer(state.timer);
  if (std::ranges::any_of(state.fragments | std::views::take(state.code.data_count),
                          &Buffer::empty)) {
    PICKET_COVER("coded_read_decodes");
    ++decode_count_;
  }
  run_codec_job(
      runtime_,
      [code = state.code, fragments = std::move(state.fragments), size = state.record.size(),
       checksum = state.record.checksum()] {
        return Codec(code).decode_body(fragments, size, checksum);
      },
      [this, assembly](const Result<Buffer>& body) {
        if (body.ok()) return finish_assembly(*assembly, body);
        log(LogLevel::kError, "a coded body cannot be decoded: {}", body.status().message());
        finish_assembly(*assembly, make_failure(body.status().message()));
      });
}

void BodyAssembler::finish_assembly(Assembly& assembly, const Result<Buffer>& body) {
  if (!body.ok()) ++failure_count_;
  assembly.has_ended = true;
  assembly.fragments.clear();
  runtime_.cancel_timer(assembly.timer);
  for (const Done& done : std::exchange(assembly.callbacks, {})) done(body);
}

void BodyAssembler::read_range(const proto::ObjectRecord& record, BodyRange range, Done done,
                               const ReadTicketPointer& ticket) {
  if (ticket) ticket->progress_time = &progress_time_;
  const uint64_t length = range.get_length_within(record.size());
  if (length == 0 || length == record.size() ||
      shared_assemblies_.contains(make_body_key(record)) || !get_erasure_code(record).is_valid()) {
    return read_whole_body(record, ticket, std::move(done));
  }
  const auto read = std::make_shared<RangeRead>(RangeRead{
      record, static_cast<uint32_t>(range.offset), static_cast<uint32_t>(length), std::move(done)});
  acquire_bytes(length, ticket, [this, read](bool is_admitted) {
    if (!is_admitted) return read->finish(make_failure("the node is overloaded"));
    read->holds_bytes = true;
    request_pieces(read);
  });
}

void BodyAssembler::request_pieces(const std::shared_ptr<RangeRead>& read) {
  const ErasureCode code = get_erasure_code(read->record);
  const uint32_t fragment_size = get_fragment_size(code, read->record.size());
  const uint32_t end = read->offset + read->length;
  for (uint32_t offset = read->offset; offset < end; offset += read->pieces.back().read.length) {
    const uint32_t index = offset / fragment_size;
    std::vector<NodeId> sources = list_sources(read->record, index);
    std::erase_if(sources, [this](NodeId node) { return rank_source(node) != 0; });
    if (sources.empty()) return fall_back(read);
    const FragmentRead piece{get_fragment_id(read->record, index), offset % fragment_size,
                             std::min(end, (index + 1) * fragment_size) - offset};
    read->pieces.push_back({{code, index}, piece, std::move(sources)});
  }
  ++read_count_;
  for (size_t index = 0; index < read->pieces.size(); ++index) request_piece(read, index);
  read->timer = runtime_.start_timer(kRangeHedgeFactor * get_hedge_delay(), [this, read] {
    ++hedge_count_;
    for (const RangeRead::Piece& piece : read->pieces) mark_late(*piece.request);
    fall_back(read);
  });
}

void BodyAssembler::request_piece(const std::shared_ptr<RangeRead>& read, size_t index) {
  RangeRead::Piece& piece = read->pieces[index];
  if (piece.sources.empty()) return fall_back(read);
  piece.request = send_request({piece.sources.front(), piece.table}, piece.read,
                               std::bind_front(&BodyAssembler::on_piece, this, read, index));
  piece.sources.erase(piece.sources.begin());
}

void BodyAssembler::on_piece(const std::shared_ptr<RangeRead>& read, size_t index,
                             Result<Buffer> bytes) {
  if (!read->done) return;
  if (!bytes.ok()) return request_piece(read, index);
  read->pieces[index].bytes = std::move(*bytes);
  std::vector<Buffer> pieces;
  for (const RangeRead::Piece& piece : read->pieces) {
    if (piece.bytes.empty()) return;
    pieces.push_back(piece.bytes);
  }
  runtime_.cancel_timer(read->timer);
  const auto finish_read = [this, read](Buffer range) {
    if (std::exchange(read->holds_bytes, false)) release_bytes(read->length);
    read->finish(std::move(range));
  };
  if (pieces.size() == 1) return finish_read(pieces.front());
  run_codec_job(runtime_, std::bind_front(join_pieces, std::move(pieces)), finish_read);
}

void BodyAssembler::fall_back(const std::shared_ptr<RangeRead>& read) {
  if (std::exchange(read->has_fallen_back, true)) return;
  PICKET_COVER("coded_range_reads_whole_body");
  runtime_.cancel_timer(read->timer);
  read_whole_body(read->record, nullptr,
                  [read](Result<Buffer> body) { read->finish(std::move(body)); });
  // The whole body may wait for these bytes.
  if (std::exchange(read->holds_bytes, false)) release_bytes(read->length);
}

BodyAssembler::RequestPointer BodyAssembler::send_request(FragmentAddress holder, FragmentRead read,
                                                          Done done) {
  auto request = std::make_shared<Request>(Request{holder.node});
  ++request_counts_[holder.node];
  read.on_queued = [this, request] { request->queued_time = runtime_.get_time(); };
  client_.read_fragment(holder, read,
                        [this, request, done = std::move(done), is_timed = !read.is_background,
                         send_time = runtime_.get_time()](Result<Buffer> bytes) {
                          request->is_answered = true;
                          --request_counts_[request->node];
                          if (request->is_late && --late_counts_[request->node] == 0) {
                            late_counts_.erase(request->node);
                          }
                          if (bytes.ok() && is_timed) add_latency(runtime_.get_time() - send_time);
                          done(std::move(bytes));
                        });
  return request;
}

void BodyAssembler::mark_late(Request& request) {
  if (!request.is_answered && !std::exchange(request.is_late, true)) ++late_counts_[request.node];
}

// As TCP computes its retransmission timeout.
Duration BodyAssembler::get_hedge_delay() const {
  return kMinHedgeDelay + mean_latency_ + 4 * latency_deviation_;
}

Duration BodyAssembler::estimate_delay() const {
  return (kRangeHedgeFactor + 1) * get_hedge_delay();
}

void BodyAssembler::add_latency(Duration latency) {
  progress_time_ = runtime_.get_time();
  if (latency > kTargetLatency) queue_end_time_ = progress_time_ + kQueueMemory;
  // The answers of a node that resumes say nothing about the next request.
  const Duration error = std::min(latency, 2 * get_hedge_delay()) - mean_latency_;
  mean_latency_ += error / 32;
  latency_deviation_ += (std::chrono::abs(error) - latency_deviation_) / 32;
}

void BodyAssembler::acquire_bytes(uint64_t size_bytes, ReadTicketPointer ticket,
                                  std::function<void(bool)> start) {
  waiters_.push_back({size_bytes, runtime_.get_time(), std::move(ticket), std::move(start)});
  admit_waiters();
}

void BodyAssembler::release_bytes(uint64_t size_bytes) {
  in_flight_bytes_ -= size_bytes;
  --in_flight_count_;
  end_times_.push_back(runtime_.get_time());
  admit_waiters();
}

bool BodyAssembler::has_room(const Waiter& waiter) const {
  if (in_flight_bytes_ + waiter.size_bytes > kMaxInFlightBytes) {
    PICKET_COVER("coded_read_waits_for_memory");
    return false;
  }
  return !waiter.ticket || runtime_.get_time() >= queue_end_time_ ||
         in_flight_count_ < kMinInFlightCount + end_times_.size() / kRateLatencyCount ||
         PICKET_WEAKENED("assembler_fills_disk_queues");
}

void BodyAssembler::admit_waiters() {
  const TimePoint now = runtime_.get_time();
  while (!end_times_.empty() && now - end_times_.front() > kRateLatencyCount * kTargetLatency) {
    end_times_.pop_front();
  }
  const auto has_expired = [now](const Waiter& waiter) {
    return waiter.ticket ? waiter.ticket->is_dropped : now - waiter.arrival_time >= kMaxQueueTime;
  };
  while (!waiters_.empty()) {
    const auto next =
        has_expired(waiters_.front()) ? waiters_.begin() : find_next_request(waiters_);
    const bool is_admitted = !has_expired(*next);
    if (is_admitted) {
      if (!has_room(*next)) return;
      in_flight_bytes_ += next->size_bytes;
      ++in_flight_count_;
      if (next->ticket) next->ticket->is_started = true;
    }
    runtime_.defer(std::bind_front(std::move(next->start), is_admitted));
    waiters_.erase(next);
  }
}

void BodyAssembler::collect_metrics(MetricSink& sink) const {
  const auto add_counter = [&](std::string_view name, std::string_view help, uint64_t value) {
    sink.add_counter(name, help, static_cast<double>(value), {});
  };
  add_counter("node_coded_reads_total", "Bodies and ranges read from fragments for clients.",
              read_count_);
  add_counter("node_coded_decodes_total", "Bodies that needed a parity fragment.", decode_count_);
  add_counter("node_coded_hedges_total", "Reads of coded bodies that had a late fragment.",
              hedge_count_);
  add_counter("node_coded_read_failures_total", "Coded bodies that could not be assembled.",
              failure_count_);
}

}  // namespace picket
