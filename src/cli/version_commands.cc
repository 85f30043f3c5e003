// The commands for a bucket's versions: bucket versioning, versions, restore and purge.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/restore.h"
#include "client/objects/validation.h"
#include "client/records/version_id.h"

namespace picket {
namespace {

using std::chrono::system_clock;

constexpr uint32_t kMaxConcurrency = 4096;

struct VersionArguments {
  std::string bucket;
  std::optional<std::string> action;
  std::string path;
  bool is_whole_key = false;
  std::string time;
  std::optional<std::string> until;
  bool deletes_newer = false;
  bool allows_gaps = false;
  bool is_dry_run = false;
  bool allows_whole_bucket = false;
  KeyJobOptions jobs;
};

Versioning fetch_versioning(Session& session, const std::string& bucket) {
  Client& client = session.get_threaded_client();
  return get_or_throw(wait_for_result<Result<BucketInfo>>(
                          [&](auto done) { client.stat_bucket(bucket, done); }))
      .versioning;
}

std::string_view format_versioning(Versioning versioning) {
  if (versioning == Versioning::kOff) return "off";
  return versioning == Versioning::kEnabled ? "enabled" : "suspended";
}

void configure_versioning(Session& session, const VersionArguments& arguments) {
  if (arguments.action) {
    if (arguments.action != "enable" && arguments.action != "suspend") {
      throw_error(StatusCode::kInvalidArgument, "ACTION must be enable or suspend, not {:?}",
                  *arguments.action);
    }
    const Versioning versioning =
        arguments.action == "enable" ? Versioning::kEnabled : Versioning::kSuspended;
    Client& client = session.get_threaded_client();
    throw_if_failed(wait_for_result<Status>(
        [&](auto done) { client.set_versioning(arguments.bucket, versioning, done); }));
  }
  const std::string_view state = format_versioning(fetch_versioning(session, arguments.bucket));
  if (session.is_json()) return print_json({{"name", arguments.bucket}, {"versioning", state}});
  fmt::print("{}\n", state);
}

KeyScope parse_scope(const VersionArguments& arguments) {
  if (arguments.jobs.concurrency < 1 || arguments.jobs.concurrency > kMaxConcurrency) {
    throw_error(StatusCode::kInvalidArgument, "--concurrency {} is outside 1 to {}",
                arguments.jobs.concurrency, kMaxConcurrency);
  }
  const ObjectPath path = arguments.is_whole_key ? parse_object_path(arguments.path)
                                                 : parse_prefix_path(arguments.path);
  return {path.bucket, path.key, arguments.is_whole_key};
}

// Prints each version as it arrives, so that memory does not grow with their number.
void list_versions(Session& session, const VersionArguments& arguments) {
  constexpr std::string_view kJsonStart = "{\"versions\":[";
  const KeyScope scope = parse_scope(arguments);
  bool is_first = true;
  const auto print_version = [&](const ObjectInfo& info) {
    if (!session.is_json()) {
      return fmt::print("{}  {:<32}  {:<6}  {:>14}  {}\n", format_exact_time(info.modified_time),
                        info.version_id, info.is_latest ? "latest" : "",
                        info.is_delete_marker ? "delete marker" : fmt::to_string(info.size),
                        escape_text(info.key));
    }
    Json version = convert_object_info(info);
    version.update({{"modified_time", format_exact_time(info.modified_time)},
                    {"is_latest", info.is_latest},
                    {"is_delete_marker", info.is_delete_marker}});
    fmt::print("{}{}", std::exchange(is_first, false) ? kJsonStart : ",", format_json(version));
  };
  VersionListOptions listing{.prefix = scope.prefix, .is_whole_key = scope.is_whole_key};
  for (bool has_more = true; has_more;) {
    const VersionPage page = get_or_throw(wait_for_result<Result<VersionPage>>([&](auto done) {
      session.get_threaded_client().list_versions(scope.bucket, listing, done);
    }));
    std::ranges::for_each(page.versions, print_version);
    has_more = page.truncated;
    listing.start_after_key = page.next_key;
    listing.start_after_version_id = page.next_version_id;
  }
  if (session.is_json()) fmt::print("{}]}}\n", is_first ? kJsonStart : "");
}

// Each name ends in "_count".
void print_counts(const Session& session, const VersionArguments& arguments, const Json& counts,
                  Json other_fields = Json::object()) {
  if (session.is_json()) {
    other_fields.update(counts);
    other_fields["is_dry_run"] = arguments.is_dry_run;
    return print_json(other_fields);
  }
  std::vector<TableRow> rows;
  for (const auto& [name, count] : counts.items()) {
    rows.push_back({name.substr(0, name.rfind('_')), count.dump()});
  }
  print_table(rows);
  if (arguments.is_dry_run) fmt::print("this was a dry run, which changed nothing\n");
}

void restore_versions(Session& session, const VersionArguments& arguments) {
  const KeyScope scope = parse_scope(arguments);
  const system_clock::time_point now = system_clock::now();
  const RestoreOptions options{
      .scope = scope,
      .time = parse_time("--time", arguments.time),
      .until = arguments.until ? parse_time("--until", *arguments.until) : now,
      .deletes_newer = arguments.deletes_newer,
      .allows_gaps = arguments.allows_gaps,
      .is_dry_run = arguments.is_dry_run,
      .jobs = arguments.jobs};
  const std::string until = format_exact_time(options.until);
  if (options.time > options.until) {
    throw_error(StatusCode::kInvalidArgument, "--time {} is later than {}, {}", arguments.time,
                arguments.until ? "--until" : "the present", until);
  }
  if (const Versioning versioning = fetch_versioning(session, scope.bucket);
      versioning != Versioning::kEnabled) {
    throw_error(StatusCode::kConditionFailed,
                "the versioning of bucket {:?} is {}; a restore needs it enabled, so that it "
                "destroys no object",
                scope.bucket, format_versioning(versioning));
  }
  if (!arguments.is_dry_run) {
    throw_if_failed(check_condition_support(session.fetch_map(), {.is_versioning_enabled = true}));
  }
  if (!arguments.until && !arguments.is_dry_run) {
    fmt::print(stderr, "to repeat this restore and keep later writes, add --until {}\n", until);
  }
  KeyJobPool pool(session.get_threaded_client(), options.jobs);
  const RestoreCounts counts = restore_objects(session, pool, options);
  print_counts(session, arguments,
               {{"undeleted_count", counts.undeleted_count},
                {"copied_count", counts.copied_count},
                {"deleted_count", counts.deleted_count},
                {"unchanged_count", counts.unchanged_count},
                {"newer_count", counts.newer_count},
                {"skipped_count", counts.skipped_count},
                {"failed_count", pool.get_failure_count()}},
               {{"until", until}});
  pool.throw_if_any_failed();
}

struct KeyVersions {
  std::string key;
  std::vector<std::string> version_ids;  // Newest first.
};

// Oldest first, so that no version becomes current again. A later attempt goes on with the rest.
gateway::Task<Status> remove_versions(ClientCore& core, const std::string& bucket,
                                      KeyVersions& versions, std::atomic<uint64_t>& removed_count) {
  for (; !versions.version_ids.empty(); versions.version_ids.pop_back()) {
    gateway::Completion<Result<WriteInfo>> removal;
    core.remove_version(bucket, versions.key, versions.version_ids.back(), {},
                        removal.get_callback());
    const Result<WriteInfo> write = co_await removal;
    if (!write.ok() && write.status().code() != StatusCode::kNotFound) co_return write.status();
    ++removed_count;
  }
  co_return Status();
}

void purge_versions(Session& session, const VersionArguments& arguments) {
  const KeyScope scope = parse_scope(arguments);
  if (scope.prefix.empty() && !arguments.allows_whole_bucket) {
    throw_error(StatusCode::kInvalidArgument,
                "{:?} has no prefix; add --all to destroy every version in the bucket",
                arguments.path);
  }
  std::atomic<uint64_t> key_count = 0;
  std::atomic<uint64_t> version_count = 0;
  KeyJobPool pool(session.get_threaded_client(), arguments.jobs);
  const auto purge_key = [&](const KeyVersions& versions) {
    if (versions.version_ids.empty()) return;
    ++key_count;
    if (arguments.is_dry_run) {
      version_count += versions.version_ids.size();
      return;
    }
    pool.start_job(versions.key, 0, [&, remaining = versions](ClientCore& core) mutable {
      return remove_versions(core, scope.bucket, remaining, version_count);
    });
  };
  scan_groups(session, scope, arguments.jobs, [&](const GroupScan& scan_versions) {
    KeyVersions versions;
    scan_versions([&](const ObjectInfo& info) {
      if (info.key != versions.key) purge_key(std::exchange(versions, {info.key}));
      // The id "null" could name a newer version by the time of its removal.
      versions.version_ids.push_back(format_version_id(info.version));
    });
    purge_key(versions);
  });
  pool.wait_for_jobs();
  print_counts(session, arguments,
               {{"key_count", key_count - pool.get_failure_count()},
                {"version_count", version_count.load()},
                {"failed_count", pool.get_failure_count()}});
  for (const auto& [id, subscription] : list_subscriptions(session.fetch_map())) {
    if (!subscription.is_replication() || subscription.bucket_name != scope.bucket) continue;
    fmt::print(stderr, "warning: {} keeps its noncurrent versions: purge them there too\n",
               escape_text(subscription.name));
  }
  pool.throw_if_any_failed();
}

void add_scope_arguments(Command& command, VersionArguments& arguments) {
  command.add("PREFIX", arguments.path, "BUCKET/PREFIX")
      .add("--exact", arguments.is_whole_key, "PREFIX is one whole key");
}

void add_job_options(Command& command, VersionArguments& arguments) {
  command.add("--dry-run", arguments.is_dry_run, "Only count what would change")
      .add("--concurrency", arguments.jobs.concurrency, "Keys in progress at once")
      .add("--retry-timeout", arguments.jobs.retry_timeout_s,
           "Seconds for which one key or one page is retried");
}

}  // namespace

void add_version_commands(Command& program, Command& bucket, Session& session) {
  const auto arguments = std::make_shared<VersionArguments>();
  const auto bind = [&](auto action) { return session.bind_action(action, arguments); };
  session.add_command(bucket, "versioning", "Show, enable or suspend a bucket's versioning")
      .add("BUCKET", arguments->bucket, "Its name")
      .add("ACTION", arguments->action, "enable or suspend")
      .set_action(bind(configure_versioning));

  Command listing =
      session.add_command(program, "versions", "List versions and delete markers, newest first");
  add_scope_arguments(listing, *arguments);
  listing.set_action(bind(list_versions));

  Command restore =
      session.add_command(program, "restore", "Undo the deletes and replacements since a time");
  add_scope_arguments(restore, *arguments);
  restore.add("--time", arguments->time, "The time to return to, such as 2027-01-09T12:00:00Z")
      .require_option()
      .add("--until", arguments->until, "Leave the keys that were written later (default: now)")
      .add("--delete-newer", arguments->deletes_newer,
           "Also delete the objects whose key had none at that time")
      .add("--allow-gaps", arguments->allows_gaps,
           "Also change a key whose state at that time a destroyed version may hide");
  add_job_options(restore, *arguments);
  restore.set_action(bind(restore_versions));

  Command purge =
      session.add_command(program, "purge", "Destroy every version of some keys, permanently");
  add_scope_arguments(purge, *arguments);
  purge.add("--all", arguments->allows_whole_bucket, "Allow an empty prefix");
  add_job_options(purge, *arguments);
  purge.set_action(bind(purge_versions));
}

}  // namespace picket
