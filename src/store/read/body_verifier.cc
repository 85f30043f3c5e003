#include "store/read/body_verifier.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>

#include "store/read/body_reader.h"

namespace picket {
namespace {

constexpr uint64_t kMaxRoundCount = 16;
constexpr size_t kMaxRowsPerStep = 4096;
// What a scan is charged for each row.
constexpr uint64_t kRowCostBytes = 128;

// A body without its key.
struct ListedBody {
  uint64_t segment = 0;
  uint64_t checksum = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  GroupId group{};
  bool is_unreadable = false;  // As its row says.

  [[nodiscard]] BodyLocation get_location() const { return {segment, offset}; }
  [[nodiscard]] uint64_t get_end_offset() const { return uint64_t{offset} + size; }
};

struct ScanStep {
  uint64_t row_count = 0;
  std::optional<std::string> next_start_after;
  std::vector<BodyReference> suspects;
};

// While a step's background job runs, only that job uses the object.
class SortingVerifier final : public BodyVerifier,
                              public std::enable_shared_from_this<SortingVerifier> {
 public:
  SortingVerifier(StoreContext& context, const SegmentPool& pool, IndexWriter& writer,
                  GroupTable& group_table, VerifyRequest request);

  void run_step(uint64_t byte_limit, Done done) override;
  [[nodiscard]] std::optional<BodyLocation> get_resume_location() const override;

 private:
  void start_round();
  void start_suspect_scan();
  void scan_group(const Done& done);
  void replace_split_group(GroupId group, const Done& done);
  Result<ScanStep> scan_table(GroupId group, TableId table);
  void add_to_round(const ListedBody& body);
  [[nodiscard]] bool is_new_segment(uint64_t id) const;
  void sort_round(const Done& done);
  void read_range(uint64_t byte_limit, const Done& done);
  void add_suspects(std::span<const ListedBody> bodies, uint64_t offset, std::string_view bytes);
  void reread_suspect(const Done& done);

  StoreContext& context_;
  const SegmentPool& pool_;
  IndexWriter& writer_;
  GroupTable& group_table_;
  std::set<GroupId> groups_;
  std::set<uint64_t> initial_segments_;
  size_t round_size_ = 0;

  BodyLocation round_start_;
  bool needs_round_ = true;
  // A max-heap until the scan has ended. It is then sorted, and read from `next_index_` on.
  std::vector<ListedBody> round_;
  bool is_sorted_ = true;
  size_t next_index_ = 0;

  // The scan in progress looks for `suspects_` if there are any, and otherwise fills `round_`.
  std::set<GroupId> unscanned_groups_;
  std::string scan_start_after_;
  std::vector<ListedBody> suspects_;  // Of one segment, sorted.
  bool has_scanned_for_suspects_ = false;
  std::vector<BodyReference> found_suspects_;
};

SortingVerifier::SortingVerifier(StoreContext& context, const SegmentPool& pool,
                                 IndexWriter& writer, GroupTable& group_table,
                                 VerifyRequest request)
    : context_(context),
      pool_(pool),
      writer_(writer),
      group_table_(group_table),
      groups_(request.groups.begin(), request.groups.end()),
      round_start_(request.start) {
  pool.visit_segments(0, [this](const Segment& segment) {
    initial_segments_.insert(segment.name.id);
    return true;
  });
  uint64_t row_count = 0;
  for (const GroupId group : groups_) {
    row_count += writer.get_totals(group_table.find_table(group)).object_count;
  }
  round_size_ = std::max(request.min_round_size, (row_count / kMaxRoundCount) + 1);
  round_.reserve(std::min(round_size_, row_count) + 1);
}

std::optional<BodyLocation> SortingVerifier::get_resume_location() const {
  if (!suspects_.empty()) return suspects_.front().get_location();
  if (is_sorted_ && next_index_ < round_.size()) return round_[next_index_].get_location();
  return !is_sorted_ || needs_round_ ? std::optional(round_start_) : std::nullopt;
}

void SortingVerifier::run_step(uint64_t byte_limit, Done done) {
  const bool has_unread_bodies = next_index_ < round_.size();
  if (!found_suspects_.empty()) return reread_suspect(done);
  if (unscanned_groups_.empty() && std::exchange(has_scanned_for_suspects_, false)) {
    suspects_.clear();
  }
  if (!suspects_.empty() && !has_scanned_for_suspects_ &&
      (!has_unread_bodies || round_[next_index_].segment != suspects_.front().segment)) {
    start_suspect_scan();
  } else if (suspects_.empty() && is_sorted_ && !has_unread_bodies && needs_round_) {
    start_round();
  }
  if (!unscanned_groups_.empty()) {
    return writer_.wait_until_written(
        [self = shared_from_this(), done] { self->scan_group(done); });
  }
  if (!is_sorted_) return sort_round(done);
  if (has_unread_bodies) return read_range(byte_limit, done);
  context_.runtime.defer([done] { done(VerifyStep()); });
}

void SortingVerifier::start_round() {
  round_.clear();
  next_index_ = 0;
  is_sorted_ = needs_round_ = false;
  unscanned_groups_ = groups_;
}

void SortingVerifier::start_suspect_scan() {
  has_scanned_for_suspects_ = true;
  for (const ListedBody& body : suspects_) unscanned_groups_.insert(body.group);
}

void SortingVerifier::scan_group(const Done& done) {
  const GroupId group = *unscanned_groups_.begin();
  const TableId table = group_table_.find_table(group);
  if (table == 0) return replace_split_group(group, done);
  context_.run_index_job(
      kMaintenanceQueue, [=, self = shared_from_this()] { return self->scan_table(group, table); },
      [=, this, self = shared_from_this()](Result<ScanStep> step) {
        // The rows of a table that was replaced are being removed, so the step may lack some.
        if (step.ok() && group_table_.find_table(group) != table) return done(VerifyStep());
        const bool has_more_rows = step.ok() && step->next_start_after;
        scan_start_after_ = has_more_rows ? *step->next_start_after : "";
        if (!has_more_rows) unscanned_groups_.erase(group);
        if (!step.ok()) {
          groups_.erase(group);
          return done(Status(step.status().code(), fmt::format("group {}: {}", to_number(group),
                                                               step.status().message())));
        }
        found_suspects_ = std::move(step->suspects);
        done(VerifyStep{.cost_bytes = step->row_count * kRowCostBytes});
      });
}

// A group that was removed has no descendants. Rows that the parent's scan has passed are repeated.
void SortingVerifier::replace_split_group(GroupId group, const Done& done) {
  groups_.erase(group);
  unscanned_groups_.erase(group);
  scan_start_after_.clear();
  for (const GroupId descendant : group_table_.list_descendants(group)) {
    groups_.insert(descendant);
    unscanned_groups_.insert(descendant);
  }
  done(VerifyStep());
}

Result<ScanStep> SortingVerifier::scan_table(GroupId group, TableId table) {
  ScanStep step;
  const auto visit_row = [&](std::string_view row_key, const disk_format::ObjectRow& row) {
    const BodyLocation location = get_location(row);
    if (!suspects_.empty()) {
      if (std::ranges::binary_search(suspects_, location, {}, &ListedBody::get_location)) {
        step.suspects.push_back(
            {group, make_object_record(row_key, row), location, row.is_unreadable()});
      }
    } else if (location.segment != 0 && location >= round_start_) {
      add_to_round(
          {row.segment(), row.checksum(), row.offset(), row.size(), group, row.is_unreadable()});
    }
    if (++step.row_count == kMaxRowsPerStep) step.next_start_after = get_row_suffix(row_key);
    return !step.next_start_after;
  };
  const Status status = scan_rows<disk_format::ObjectRow>(
      *context_.index, make_row_range(RowKind::kObject, table, scan_start_after_), visit_row);
  if (!status.ok()) return status;
  return step;
}

// Keeps the `round_size_` lowest locations.
void SortingVerifier::add_to_round(const ListedBody& body) {
  if ((needs_round_ && body.get_location() > round_.front().get_location()) ||
      is_new_segment(body.segment)) {
    return;
  }
  round_.push_back(body);
  std::ranges::push_heap(round_, {}, &ListedBody::get_location);
  if (round_.size() <= round_size_) return;
  std::ranges::pop_heap(round_, {}, &ListedBody::get_location);
  round_.pop_back();
  needs_round_ = true;
}

// A verifier that included those would never end while writes are faster than it is.
bool SortingVerifier::is_new_segment(uint64_t id) const {
  const auto next = initial_segments_.lower_bound(id);
  return next == initial_segments_.end() || is_extent_segment(*next) != is_extent_segment(id);
}

void SortingVerifier::sort_round(const Done& done) {
  context_.run_job(
      kMaintenanceQueue,
      [this, self = shared_from_this()] {
        std::ranges::sort(round_, {}, &ListedBody::get_location);
        if (needs_round_) round_start_ = {round_.back().segment, round_.back().offset + 1};
        is_sorted_ = true;
        return VerifyStep();
      },
      done);
}

void SortingVerifier::read_range(uint64_t byte_limit, const Done& done) {
  const size_t first_index = next_index_++;
  const ListedBody& first = round_[first_index];
  uint64_t end_offset = first.get_end_offset();
  for (; next_index_ < round_.size(); ++next_index_) {
    const ListedBody& body = round_[next_index_];
    if (body.segment != first.segment || body.get_end_offset() > first.offset + byte_limit) break;
    end_offset = std::max(end_offset, body.get_end_offset());
  }
  const auto bodies = std::span(round_).subspan(first_index, next_index_ - first_index);
  const Segment* segment = pool_.find_readable(first.get_location(), end_offset - first.offset);
  if (segment == nullptr || segment->file_name.empty()) {
    // A segment is recycled only without live bodies, and compaction has verified their copies.
    const bool is_recycled =
        pool_.find_segment(first.segment) == nullptr && initial_segments_.contains(first.segment);
    if (!is_recycled) add_suspects(bodies, first.offset, {});
    return context_.runtime.defer([done] { done(VerifyStep()); });
  }
  const uint64_t offset = first.offset;
  const uint64_t length = end_offset - offset;
  const auto on_read = [=, this, self = shared_from_this()](const Result<Buffer>& bytes) {
    const auto check_bodies = [=, this, self = self] {
      add_suspects(bodies, offset, bytes.ok() ? bytes->view() : std::string_view());
      return VerifyStep{.cost_bytes = length};
    };
    context_.process_body(length, check_bodies, done);
  };
  read_segment(context_, *segment, offset, length, Caching::kOff, on_read);
}

// `bytes` were read at `offset`. An intact body is a suspect too if its row has to learn that.
void SortingVerifier::add_suspects(std::span<const ListedBody> bodies, uint64_t offset,
                                   std::string_view bytes) {
  for (const ListedBody& body : bodies) {
    const size_t start = std::min<size_t>(body.offset - offset, bytes.size());
    if (body.is_unreadable ||
        !is_body_intact(bytes.substr(start, body.size), body.size, body.checksum)) {
      suspects_.push_back(body);
    }
  }
}

void SortingVerifier::reread_suspect(const Done& done) {
  const BodyReference body = std::move(found_suspects_.back());
  found_suspects_.pop_back();
  const auto on_read = [body, done, &group_table = group_table_](const Result<Buffer>& bytes) {
    const uint64_t size = body.object.size();
    if (bytes.ok()) {
      group_table.mark_body_readable(body);
      return done(VerifyStep{.cost_bytes = size});
    }
    group_table.drop_body(body, [done, size, group = body.group](bool has_changed_row) {
      done(VerifyStep{size, has_changed_row ? std::optional(group) : std::nullopt});
    });
  };
  // That call may run `on_read` at once, but then only with a failure.
  read_stored_body(context_, pool_, body, Caching::kOff, on_read);
}

}  // namespace

std::shared_ptr<BodyVerifier> create_body_verifier(StoreContext& context, const SegmentPool& pool,
                                                   IndexWriter& writer, GroupTable& group_table,
                                                   VerifyRequest request) {
  return std::make_shared<SortingVerifier>(context, pool, writer, group_table, std::move(request));
}

}  // namespace picket
