#include "node/erasure/fragment_repair.h"

#include "base/coding_state.h"
#include "base/log.h"
#include "base/numbers.h"
#include "base/test_hooks.h"
#include "erasure/codec.h"
#include "map/fragment_sets.h"

namespace picket {

FragmentRepair::FragmentRepair(CodingContext& context, GroupCoding& state,
                               std::shared_ptr<const ListedRows> rows,
                               const MissingFragments& missing, std::function<void()> done)
    : context_(context),
      state_(state),
      rows_(std::move(rows)),
      tasks_(list_tasks(missing)),
      pipeline_(context.node,
                {tasks_.size(), std::bind_front(&FragmentRepair::get_cost_bytes, this),
                 std::bind_front(&FragmentRepair::start_job, this)},
                std::move(done)) {}

// The bodies with the fewest fragments go first.
std::vector<FragmentRepair::Task> FragmentRepair::list_tasks(const MissingFragments& missing) {
  std::vector<Task> tasks;
  for (const auto& [row_index, indexes] : missing) tasks.push_back({row_index, indexes});
  std::ranges::stable_sort(tasks, std::greater(),
                           [](const Task& task) { return task.fragment_indexes.size(); });
  return tasks;
}

std::vector<NodeId> FragmentRepair::list_former_holders(uint32_t fragment_index) const {
  const FragmentAddress& holder = state_.holders[fragment_index].address;
  std::vector<NodeId> nodes;
  for (const Member source :
       list_fragment_sources(map_, *find_set(map_, state_.group), holder.table)) {
    if (source.node != holder.node && map_.get_node(source.node).up &&
        !failed_sources_.contains(source.node)) {
      nodes.push_back(source.node);
    }
  }
  return nodes;
}

uint64_t FragmentRepair::get_cost_bytes(size_t task_index) const {
  const Task& task = tasks_[task_index];
  const uint64_t body_cost = get_body_cost((*rows_)[task.row_index].record);
  uint64_t cost = 0;
  for (const uint32_t index : task.fragment_indexes) {
    if (failed_indexes_.contains(index)) continue;
    if (list_former_holders(index).empty()) return body_cost;
    cost += body_cost / map_.erasure_code.data_count;
  }
  return cost;
}

void FragmentRepair::start_job(size_t task_index, std::function<void()> done) {
  const Task& task = tasks_[task_index];
  const auto job = std::make_shared<Job>(Job{.row_index = task.row_index,
                                             .record = (*rows_)[task.row_index].record,
                                             .done = std::move(done),
                                             .copy_count = 1,
                                             .step_count = 1});
  for (const uint32_t index : task.fragment_indexes) {
    if (failed_indexes_.contains(index)) continue;
    ++job->copy_count;
    copy_fragment(job, index, list_former_holders(index));
  }
  finish_copy(job);
}

void FragmentRepair::copy_fragment(const JobPointer& job, uint32_t index,
                                   std::vector<NodeId> sources) {
  if (sources.empty()) {
    job->uncopied_indexes.push_back(index);
    return finish_copy(job);
  }
  const NodeId source = sources.front();
  sources.erase(sources.begin());
  context_.client.read_fragment(
      {source, state_.holders[index].address.table},
      {.fragment = get_fragment_id(job->record, index), .is_background = true},
      lifetime_.guard_callback([=, this](Result<Buffer> bytes) {
        if (bytes.status().code() == StatusCode::kUnavailable) failed_sources_.insert(source);
        if (!bytes.ok()) return copy_fragment(job, index, sources);
        PICKET_COVER("fragment_moved");
        ++job->step_count;
        store_fragment(job, index, *std::move(bytes));
        finish_copy(job);
      }));
}

void FragmentRepair::finish_copy(const JobPointer& job) {
  if (--job->copy_count != 0) return;
  if (job->uncopied_indexes.empty()) return finish_step(job);
  read_local_body(job);
}

// The body of a coded row may be in the store's cache, which is the last source once more than m
// fragments are lost.
void FragmentRepair::read_local_body(const JobPointer& job) {
  read_stored_body(context_.node.store, state_.group, job->record.key(), get_version(job->record),
                   lifetime_.guard_callback([this, job](const std::optional<Buffer>& body) {
                     body ? compute_fragments(job, *body) : decode_body(job);
                   }));
}

void FragmentRepair::decode_body(const JobPointer& job) {
  context_.assembler.assemble_body(
      job->record, lifetime_.guard_callback([this, job](const Result<Buffer>& body) {
        if (!body.ok()) return fetch_body(job, body.status().code() == StatusCode::kNotFound);
        context_.counters.decoded_bytes += body->size();
        compute_fragments(job, *body);
      }));
}

// A version that has been deleted since the scan is not unavailable.
void FragmentRepair::fetch_body(const JobPointer& job, bool are_fragments_lost) {
  const auto on_lookup = [this, job](const Result<ReadResult>& result) {
    if (!result.ok() ||
        (result->record && get_version(*result->record) == get_version(job->record))) {
      PICKET_COVER("coded_body_unavailable");
      unavailable_rows_.insert(job->row_index);
    }
    finish_step(job);
  };
  const auto on_fetched = [this, job, on_lookup, are_fragments_lost](const Result<Buffer>& body) {
    if (body.ok()) {
      PICKET_COVER("fragments_from_remote_copy");
      return compute_fragments(job, *body);
    }
    if ((are_fragments_lost && body.status().code() == StatusCode::kNotFound) ||
        PICKET_WEAKENED("silent_source_lacks_body")) {
      lost_rows_.insert(job->row_index);
    }
    const std::string& key = job->record.key();
    context_.node.store.read(state_.group,
                             get_key_space(key) == KeySpace::kObject
                                 ? make_history_key(key, get_version(job->record))
                                 : key,
                             /*include_body=*/false, {}, lifetime_.guard_callback(on_lookup));
  };
  context_.recovery.fetch_copy(state_.group, job->record, lifetime_.guard_callback(on_fetched));
}

void FragmentRepair::compute_fragments(const JobPointer& job, const Buffer& body) {
  for (const uint32_t index : job->uncopied_indexes) {
    ++job->step_count;
    run_codec_job(
        context_.node.runtime,
        [code = map_.erasure_code, body, index, fragment = get_fragment_id(job->record, index)] {
          return Codec(code).compute_fragment(body, index, fragment.checksum);
        },
        lifetime_.guard_callback([this, job, index](Result<Buffer> bytes) {
          if (bytes.ok()) return store_fragment(job, index, *std::move(bytes));
          log(LogLevel::kError, "group {}: cannot repair fragment {}: {}", to_number(state_.group),
              index, bytes.status().message());
          finish_step(job);
        }));
  }
  finish_step(job);
}

void FragmentRepair::store_fragment(const JobPointer& job, uint32_t index, Buffer bytes) {
  const FragmentId fragment = get_fragment_id(job->record, index);
  const auto on_stored = [this, job, index, size = fragment.size](const Status& status) {
    if (status.ok()) {
      // Only the holder's own answer may bring the count to 0.
      HolderState& holder = state_.holders[index];
      if (holder.missing_count > 1) --holder.missing_count;
      holder.missing_bytes = subtract_saturating(holder.missing_bytes, uint64_t{size});
      // Groups with fewer complete holders then get their turn.
      if (++stored_count_ == kMaxRoundBodyCount) pipeline_.stop_jobs();
      context_.counters.repaired_bytes += size;
      context_.node.budget.record_repair();
    } else {
      failed_indexes_.insert(index);
      if (status.code() == StatusCode::kNoSpace) state_.totals.set_lacks_space(true);
    }
    finish_step(job);
  };
  context_.client.store_fragment(state_.holders[index].address, fragment, std::move(bytes),
                                 lifetime_.guard_callback(on_stored));
}

void FragmentRepair::finish_step(const JobPointer& job) {
  if (--job->step_count == 0) job->done();
}

}  // namespace picket
