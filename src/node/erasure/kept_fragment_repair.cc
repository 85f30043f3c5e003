#include "node/erasure/kept_fragment_repair.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "erasure/codec.h"
#include "map/fragment_sets.h"

namespace picket {
namespace {

// An earlier release would store the fragment without its mark.
constexpr uint32_t kKeptRepairFeatureVersion = 6;

using SourceList = KeptFragmentRepair::SourceList;
using Task = KeptFragmentRepair::Task;
using Plan = KeptFragmentRepair::Plan;

struct KeptFragment {
  FragmentId id;
  const Version* mark = nullptr;
  const SourceList* source = nullptr;

  [[nodiscard]] auto get_body_key() const {
    return std::tuple(id.placement_hash, id.version, id.size);
  }
};

// Sorted by body. The holders of a body come before its former holders.
std::vector<KeptFragment> merge_lists(const std::vector<SourceList>& sources) {
  std::vector<KeptFragment> fragments;
  for (const SourceList& source : sources) {
    for (const auto& [mark, ids] : source.list) {
      for (const FragmentId& id : ids) fragments.push_back({id, &mark, &source});
    }
  }
  std::ranges::stable_sort(fragments, {}, [](const KeptFragment& fragment) {
    return std::pair(fragment.get_body_key(), !fragment.source->is_holder);
  });
  return fragments;
}

// `fragments` are those of one body.
Task make_task(std::span<const KeptFragment> fragments, std::set<uint32_t> missing_indexes) {
  Task task;
  std::set<uint32_t> source_indexes;
  for (const KeptFragment& fragment : fragments) {
    const FragmentAddress& address = fragment.source->address;
    task.mark = std::max(task.mark, *fragment.mark);
    if (fragment.source->is_holder) missing_indexes.erase(address.table.index);
    if (source_indexes.insert(address.table.index).second) {
      task.sources.emplace_back(address, fragment.id);
    }
  }
  task.missing_indexes.assign(missing_indexes.begin(), missing_indexes.end());
  return task;
}

Plan make_plan(const std::vector<SourceList>& sources, const std::set<uint32_t>& listed_indexes,
               const ListedRows& rows, ErasureCode code) {
  const std::vector<KeptFragment> fragments = merge_lists(sources);
  Plan plan{.missing_counts = std::vector<uint64_t>(code.count_fragments()),
            .has_kept_fragments = !fragments.empty()};
  for (auto first = fragments.begin(); first != fragments.end();) {
    const auto end = std::find_if(first, fragments.end(), [&](const KeptFragment& fragment) {
      return fragment.get_body_key() != first->get_body_key();
    });
    const std::span body_fragments(std::exchange(first, end), end);
    // A released range keeps its marks, even if the group continues from the kept copy later.
    if (find_listed_row(rows, body_fragments.front().id)) continue;
    Task task = make_task(body_fragments, listed_indexes);
    if (task.missing_indexes.empty() || task.sources.size() < code.data_count) continue;
    for (const uint32_t index : task.missing_indexes) ++plan.missing_counts[index];
    if (plan.tasks.size() < kMaxRoundBodyCount) plan.tasks.push_back(std::move(task));
  }
  return plan;
}

// Returns all fragments of the body of `task`. They must match each id that a source has listed.
Result<std::vector<Buffer>> restore_fragments(ErasureCode code, const Task& task,
                                              const std::vector<Buffer>& inputs) {
  Result<std::vector<Buffer>> fragments =
      Codec(code).restore_fragments(inputs, task.sources.front().second.size);
  if (!fragments.ok()) return fragments;
  for (const auto& [address, id] : task.sources) {
    if (get_checksum((*fragments)[address.table.index]) != id.checksum) {
      return Status(StatusCode::kCorruption,
                    fmt::format("fragment {} on node {} does not match the others",
                                address.table.index, to_number(address.node)));
    }
  }
  return fragments;
}

}  // namespace

bool may_repair_kept_fragments(const ClusterMap& map, GroupId group) {
  return map.feature_version >= kKeptRepairFeatureVersion && !map.get_group(group).losses.empty() &&
         !find_set(map, group)->holders.empty() && !PICKET_WEAKENED("no_kept_fragment_repair");
}

KeptFragmentRepair::KeptFragmentRepair(CodingContext& context, GroupCoding& state,
                                       std::shared_ptr<const ListedRows> rows,
                                       std::function<void()> on_listed)
    : context_(context), state_(state), rows_(std::move(rows)), on_listed_(std::move(on_listed)) {
  state_.needs_kept_list = false;
  for (const HolderState& holder : state_.holders) {
    holder.has_current_answer(map_) ? request_list(holder.address, true) : void(++silent_count_);
  }
  for (const FormerHolder& former : find_set(map_, state_.group)->former_holders) {
    if (former.table.code != map_.erasure_code) continue;
    is_member_up(map_, former.member) ? request_list({former.member.node, former.table}, false)
                                      : void(++silent_count_);
  }
  finish_request();
}

void KeptFragmentRepair::request_list(FragmentAddress address, bool is_holder) {
  ++pending_request_count_;
  const auto on_list = [this, address, is_holder](Result<KeptList> list) {
    if (list.ok()) {
      if (is_holder) listed_indexes_.insert(address.table.index);
      lists_.push_back({address, is_holder, *std::move(list)});
    } else {
      ++silent_count_;
      has_failed_request_ = true;
    }
    finish_request();
  };
  context_.client.list_kept(address, state_.group, lifetime_.guard_callback(on_list));
}

void KeptFragmentRepair::finish_request() {
  if (--pending_request_count_ != 0) return;
  run_codec_job(
      context_.node.runtime,
      [lists = std::move(lists_), indexes = listed_indexes_, rows = std::move(rows_),
       code = map_.erasure_code] { return make_plan(lists, indexes, *rows, code); },
      lifetime_.guard_callback(std::bind_front(&KeptFragmentRepair::adopt_plan, this)));
}

void KeptFragmentRepair::adopt_plan(Plan plan) {
  for (const uint32_t index : listed_indexes_) {
    state_.holders[index].missing_kept_count = plan.missing_counts[index];
    state_.holders[index].needs_kept_list = false;
  }
  state_.may_have_kept_fragments =
      plan.has_kept_fragments || silent_count_ >= map_.erasure_code.data_count;
  state_.needs_kept_list |= has_failed_request_;
  tasks_ = std::move(plan.tasks);
  on_listed_();
}

void KeptFragmentRepair::store_fragments(std::function<void()> done) {
  const auto get_cost_bytes = [this](size_t task_index) {
    return uint64_t{tasks_[task_index].sources.front().second.size} * map_.erasure_code.data_count;
  };
  pipeline_.emplace(context_.node,
                    JobPipeline::Jobs{tasks_.size(), get_cost_bytes,
                                      std::bind_front(&KeptFragmentRepair::start_job, this)},
                    std::move(done));
}

// A source that finds its fragment damaged omits it from its next list.
void KeptFragmentRepair::start_job(size_t task_index, std::function<void()> done) {
  const Task& task = tasks_[task_index];
  const ErasureCode code = map_.erasure_code;
  auto sources = task.sources;
  std::erase_if(sources,
                [this](const auto& source) { return failed_sources_.contains(source.first.node); });
  const auto has_failed = [this](uint32_t index) { return failed_indexes_.contains(index); };
  if (sources.size() < code.data_count || std::ranges::all_of(task.missing_indexes, has_failed)) {
    return done();
  }
  // A source that always fails must not be read in every round.
  std::ranges::rotate(
      sources, sources.begin() +
                   static_cast<ptrdiff_t>(context_.node.runtime.get_random() % sources.size()));
  const auto job = std::make_shared<Job>(
      Job{task, std::move(done), std::vector<Buffer>(code.count_fragments()), code.data_count});
  for (const auto& [address, id] : sources | std::views::take(code.data_count)) {
    const auto on_read = [this, job, address](Result<Buffer> bytes) {
      if (bytes.status().code() == StatusCode::kUnavailable) failed_sources_.insert(address.node);
      if (bytes.ok()) job->fragments[address.table.index] = *std::move(bytes);
      if (--job->step_count == 0) compute_fragments(job);
    };
    context_.client.read_fragment(address, {.fragment = id, .is_background = true},
                                  lifetime_.guard_callback(on_read));
  }
}

void KeptFragmentRepair::compute_fragments(const JobPointer& job) {
  const auto on_computed = [this, job](const Result<std::vector<Buffer>>& fragments) {
    if (fragments.status().code() == StatusCode::kCorruption) {
      log(LogLevel::kError, "group {}: cannot repair a kept fragment: {}", to_number(state_.group),
          fragments.status().message());
    }
    if (!fragments.ok()) return job->done();
    context_.counters.decoded_bytes += fragments->front().size() * map_.erasure_code.data_count;
    job->step_count = job->task.missing_indexes.size();
    for (const uint32_t index : job->task.missing_indexes) {
      store_fragment(job, index, (*fragments)[index]);
    }
  };
  run_codec_job(
      context_.node.runtime,
      [code = map_.erasure_code, task = job->task, inputs = std::move(job->fragments)] {
        return restore_fragments(code, task, inputs);
      },
      lifetime_.guard_callback(on_computed));
}

// Only the holder's next list counts the fragment.
void KeptFragmentRepair::store_fragment(const JobPointer& job, uint32_t index,
                                        const Buffer& bytes) {
  FragmentId fragment = job->task.sources.front().second;
  fragment.checksum = get_checksum(bytes);
  const auto on_stored = [this, job, index, size = fragment.size](const Status& status) {
    if (status.ok()) {
      PICKET_COVER("kept_fragment_repaired");
      ++stored_count_;
      context_.counters.repaired_bytes += size;
      context_.node.budget.record_repair();
    } else {
      failed_indexes_.insert(index);
      if (status.code() == StatusCode::kNoSpace) state_.totals.set_lacks_space(true);
    }
    if (--job->step_count == 0) job->done();
  };
  context_.client.store_fragment(state_.holders[index].address, fragment, bytes,
                                 lifetime_.guard_callback(on_stored), job->task.mark);
}

}  // namespace picket
