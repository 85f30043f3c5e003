// The commands that give up writes.
#include <fmt/format.h>

#include "cli/arguments.h"
#include "cli/chunk_check.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace picket {
namespace {

struct LossArguments {
  std::optional<uint32_t> group;
  bool all = false;
  bool is_dry_run = false;
  bool is_confirmed = false;
  bool are_replaced_disks_lost = false;
};

proto::GroupSelector make_selector(const LossArguments& arguments) {
  if (arguments.group.has_value() == arguments.all) {
    throw_error(StatusCode::kInvalidArgument, "pass either GROUP or --all");
  }
  proto::GroupSelector selector;
  selector.set_group(arguments.group.value_or(0));
  selector.set_all(arguments.all);
  return selector;
}

void accept_loss(Session& session, const LossArguments& arguments) {
  proto::AdminRequest request;
  *(arguments.is_dry_run ? request.mutable_preview_loss() : request.mutable_accept_loss()) =
      make_selector(arguments);
  if (!arguments.is_dry_run && !arguments.is_confirmed) {
    throw_error(StatusCode::kInvalidArgument,
                "this gives up the writes to {} that only absent members hold; pass --dry-run to "
                "see which copies would be chosen, or --confirm-data-loss if the absent disks are "
                "gone for good",
                arguments.group ? fmt::format("group {}", *arguments.group) : "every lost group");
  }
  session.run_and_report(request);
  if (arguments.is_dry_run) return;
  fmt::print(stderr,
             "Objects of any group may have lost a chunk: run `picket check-chunks` once every "
             "group is active.\n");
}

void run_chunk_check(Session& session) {
  const std::optional<ChunkCheckResult> result = check_chunks(session);
  if (session.is_json()) {
    print_json({{"unreadable_objects", convert_unreadable_objects(result)}});
  } else if (result) {
    print_chunk_check(*result);
  } else {
    fmt::print("No group has had a loss, or has an unreadable body.\n");
  }
  require_readable_objects(result);
}

void list_kept_copies(Session& session, const LossArguments& arguments) {
  proto::AdminRequest request;
  *request.mutable_preview_discard() = make_selector(arguments);
  const proto::AdminResult result = session.run_command(request);
  Json copies = Json::array();
  std::vector<TableRow> rows{{"NODE", "GROUP", "STORED AS", "LAST VERSION"}};
  for (const proto::KeptCopy& copy : result.kept_copies()) {
    const std::string version = format_version(get_version(copy));
    copies.push_back({{"node", copy.node()},
                      {"group", copy.group()},
                      {"stored_group", copy.stored_group()},
                      {"last_version", version}});
    rows.push_back({fmt::to_string(copy.node()), fmt::to_string(copy.group()),
                    fmt::to_string(copy.stored_group()), version});
  }
  if (session.is_json()) {
    return print_json({{"kept_copies", copies},
                       {"kept_fragment_range_count", result.kept_fragment_range_count()}});
  }
  if (!copies.empty()) print_table(rows);
  fmt::print("would discard {} kept copies and up to {} ranges of kept fragments\n", copies.size(),
             result.kept_fragment_range_count());
}

void discard_copies(Session& session, const LossArguments& arguments) {
  if (arguments.is_dry_run) return list_kept_copies(session, arguments);
  proto::AdminRequest request;
  *request.mutable_discard_copies() = make_selector(arguments);
  request.mutable_discard_copies()->set_are_replaced_disks_lost(arguments.are_replaced_disks_lost);
  if (!arguments.is_confirmed) {
    throw_error(StatusCode::kInvalidArgument,
                "this erases the last copies of writes that the groups went on without; pass "
                "--dry-run to list them, or --confirm-data-loss to do that");
  }
  session.run_and_report(request);
}

}  // namespace

void add_loss_commands(Command& program, Session& session) {
  const auto arguments = std::make_shared<LossArguments>();
  session.add_command(program, "accept-loss", "Reopen groups that lost two copies for good")
      .add("GROUP", arguments->group, "The group's id")
      .add("--all", arguments->all, "Every group that is lost")
      .add("--dry-run", arguments->is_dry_run,
           "Show the copies that the groups would continue from")
      .add("--confirm-data-loss", arguments->is_confirmed,
           "Accept that acknowledged writes may be lost and deleted objects may reappear")
      .set_action(session.bind_action(accept_loss, arguments));
  session
      .add_command(program, "check-chunks",
                   "List the objects that have lost their body, a chunk or too many fragments")
      .set_action([&session] { run_chunk_check(session); });
  add_copy_command(program, session);
  session.add_command(program, "discard-copies", "Erase the copies that were kept after a loss")
      .add("GROUP", arguments->group, "The group's id")
      .add("--all", arguments->all, "Every kept copy")
      .add("--dry-run", arguments->is_dry_run, "List the copies and their nodes, and erase nothing")
      .add("--confirm-data-loss", arguments->is_confirmed,
           "Accept that the writes that only these copies hold are erased")
      .add("--replaced-disks-are-lost", arguments->are_replaced_disks_lost,
           "Also erase the fragments and chunks that a node's earlier disk may need")
      .set_action(session.bind_action(discard_copies, arguments));
}

}  // namespace picket
