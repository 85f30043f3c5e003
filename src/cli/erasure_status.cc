#include "cli/erasure_status.h"

#include <fmt/format.h>

namespace picket {
namespace {

std::string describe_coding(const proto::ErasureStatus& erasure) {
  // Partial sums of 0 would look like the end of a conversion.
  if (erasure.unreported_group_count() != 0 && erasure.backlog_bytes() == 0 &&
      erasure.coded_bytes() == 0) {
    return fmt::format("{}+{}; {} groups have not reported their bodies", erasure.data_count(),
                       erasure.parity_count(), erasure.unreported_group_count());
  }
  std::string text = fmt::format("{}+{}; {} coded in {} bodies, {} saved", erasure.data_count(),
                                 erasure.parity_count(), format_bytes(erasure.coded_bytes()),
                                 erasure.coded_count(), format_bytes(erasure.saved_bytes()));
  if (erasure.mode() == proto::ERASURE_OFF) return text + "; off";
  return fmt::format("{}; {} to {}", text, format_bytes(erasure.backlog_bytes()),
                     erasure.mode() == proto::ERASURE_CODING ? "code" : "convert back");
}

std::string describe_repairs(const proto::ErasureStatus& erasure) {
  if (erasure.missing_fragment_count() + erasure.moving_fragment_count() == 0) {
    return erasure.unreported_group_count() == 0 ? "none missing" : "being checked";
  }
  return fmt::format("{} missing, {} moving; {} to repair; {}/s; {}",
                     erasure.missing_fragment_count(), erasure.moving_fragment_count(),
                     format_bytes(erasure.repair_bytes()),
                     format_bytes(erasure.repaired_bytes_per_s()),
                     erasure.has_remaining_s()
                         ? fmt::format("about {} left", format_duration(erasure.remaining_s()))
                         : "no estimate of the time left yet");
}

}  // namespace

void add_erasure_rows(const proto::ErasureStatus& erasure, std::vector<TableRow>& rows) {
  if (erasure.set_count() != 0) {
    rows.push_back({"Erasure:", describe_coding(erasure)});
    rows.push_back({"Fragments:", describe_repairs(erasure)});
  }
  if (erasure.eligible_reads_per_s() == 0) return;
  rows.push_back({"Forecast:",
                  fmt::format("coding the old bodies would add {:.1f} disk reads/s to their {:.1f} "
                              "uncached reads/s",
                              erasure.added_disk_reads_per_s(), erasure.eligible_reads_per_s())});
}

void print_holders(const proto::GroupDetails& group) {
  const proto::SetRecord& set = group.set();
  if (set.holder_nodes().empty() && set.former_holders().empty()) return;
  const proto::CodingReport& coding = group.report().coding();
  const bool is_current =
      coding.set_epoch() == set.epoch() && coding.holder_boot_ids_size() == set.holder_nodes_size();
  fmt::print("\nIts fragments belong to set {}.", set.set());
  if (group.report().has_coding()) {
    fmt::print(" It has {} coded and {} pending bodies.", coding.coded_count(),
               coding.pending_count());
  }
  fmt::print("\n\n");
  std::vector<TableRow> rows{{"FRAGMENT", "NODE", "ROLE", "LAST CHECK"}};
  for (int index = 0; index < set.holder_nodes_size(); ++index) {
    const char* state = "no report";
    if (is_current) state = coding.holder_boot_ids(index) != 0 ? "complete" : "incomplete";
    rows.push_back(
        {fmt::to_string(index), fmt::to_string(set.holder_nodes(index)), "holder", state});
  }
  for (const proto::FormerHolder& former : set.former_holders()) {
    rows.push_back({fmt::to_string(former.table().index()), fmt::to_string(former.node()),
                    "former holder", "-"});
  }
  print_table(rows);
}

}  // namespace picket
