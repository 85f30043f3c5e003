// `picket replication`. The gateways do the work; these commands start it and show its state.
#include "monitor/commands/replication_commands.h"

#include <fmt/format.h>

#include <map>
#include <thread>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/unsent_changes.h"
#include "client/feed/pending_page_wait.h"
#include "config/config_file.h"
#include "gateway/replication/bucket_sync.h"
#include "group/group_settings.h"
#include "monitor_client/destination_rules.h"

namespace picket {
namespace {

constexpr double kCheckTimeoutS = 60;
constexpr double kAbortTimeoutS = 120;
constexpr std::chrono::milliseconds kPollInterval{250};

struct ReplicationArguments {
  std::string bucket;
  std::string target;
  std::string remote_config_path;
  std::string failover_path;
  std::string failover_time;
  bool copies_missing_objects = false;
  bool overwrite = false;
  bool confirms_data_loss = false;
  bool force = false;
  bool wait = false;
  double timeout_s = 0;
};

// Runs `call(core, done)` on the client's thread, and returns what it passes to `done`.
template <class Outcome, class Call>
Outcome call_client(Session& session, Call call) {
  return wait_for_result<Outcome>([&](auto done) {
    session.get_threaded_client().post([&call, done](ClientCore& core) { call(core, done); });
  });
}

proto::Subscription parse_target(const std::string& target) {
  const size_t slash = target.find('/');
  if (slash == 0 || slash == std::string::npos) {
    throw_error(StatusCode::kInvalidArgument, "{:?} is not NAME/REMOTE_BUCKET", target);
  }
  proto::Subscription subscription;
  subscription.set_kind(proto::SUBSCRIPTION_REPLICATION);
  subscription.set_name(target);
  subscription.set_destination(target.substr(0, slash));
  subscription.set_remote_bucket(target.substr(slash + 1));
  throw_if_failed(check_bucket_name(subscription.remote_bucket()));
  return subscription;
}

std::optional<SubscriptionId> find_replication_id(Session& session,
                                                  const ReplicationArguments& arguments) {
  parse_target(arguments.target);
  for (const auto& [id, subscription] : list_subscriptions(session.fetch_map())) {
    if (subscription.is_replication() && subscription.bucket_name == arguments.bucket &&
        subscription.name == arguments.target) {
      return id;
    }
  }
  return std::nullopt;
}

SubscriptionId find_replication(Session& session, const ReplicationArguments& arguments) {
  if (const auto id = find_replication_id(session, arguments)) return *id;
  throw_error(StatusCode::kNotFound, "bucket {:?} has no replication to {:?}", arguments.bucket,
              arguments.target);
}

// Even kNone returns only once every primary has the session's map.
enum class SubscriptionAction : uint8_t { kNone, kPut, kRemove };

void change_subscription(Session& session, const ReplicationArguments& arguments,
                         SubscriptionAction action) {
  proto::SubscriptionChange change;
  change.set_bucket(arguments.bucket);
  change.set_kind(proto::SUBSCRIPTION_REPLICATION);
  if (action == SubscriptionAction::kRemove) change.add_removed_names(arguments.target);
  if (action == SubscriptionAction::kPut) *change.add_puts() = parse_target(arguments.target);
  throw_if_failed(call_client<Status>(
      session, [&](ClientCore& core, auto done) { change_subscriptions(core, change, done); }));
}

proto::AdminRequest make_state_query(SubscriptionId id) {
  proto::AdminRequest query;
  query.set_get_replication(to_number(id));
  return query;
}

Result<proto::FeedBacklog> fetch_backlog(Session& session, SubscriptionId id) {
  return call_client<Result<proto::FeedBacklog>>(
      session, [&](ClientCore& core, auto done) { read_backlog(core, id, done); });
}

// Returns the state of the last check, in SYNC_NONE.
proto::ReplicationState reset_state(const proto::ReplicationState& old) {
  proto::ReplicationState state;
  state.set_subscription(old.subscription());
  state.set_revision(old.revision());
  state.set_checked_url(old.checked_url());
  state.set_key_limits(old.key_limits());
  state.set_remote_cluster_id(old.remote_cluster_id());
  state.set_start_epoch(old.start_epoch());
  return state;
}

// Replaces the state with what `make_state` returns for the stored one.
void change_state(
    Session& session, SubscriptionId id,
    const std::function<proto::ReplicationState(const proto::ReplicationState&)>& make_state) {
  while (true) {
    proto::AdminRequest request;
    *request.mutable_change_replication() =
        make_state(session.run_command(make_state_query(id)).replication());
    const Status status = session.get_threaded_client().run_command(request).status();
    if (status.code() != StatusCode::kConditionFailed) return throw_if_failed(status);
  }
}

void require_no_removal(const proto::ReplicationState& state) {
  if (state.is_being_removed())
    throw StatusError({StatusCode::kIoError, state.incomplete_reason()});
}

// A running sync may have compared a key before its copy was damaged, so it starts again. Every
// primary must already have the subscription.
void start_sync(Session& session, SubscriptionId id, const ReplicationArguments& arguments) {
  const ClusterMap map = session.fetch_map();
  change_state(session, id, [&](const proto::ReplicationState& old) {
    require_no_removal(old);
    proto::ReplicationState state = reset_state(old);
    state.set_phase(proto::SYNC_CHECK);
    state.set_start_epoch(to_number(map.epoch));
    state.set_may_overwrite(arguments.overwrite);
    state.set_confirms_data_loss(arguments.confirms_data_loss);
    if (old.has_source_loss() && !arguments.confirms_data_loss &&
        map.feature_version < kProtectedSyncFeatureVersion) {
      throw_error(StatusCode::kConditionFailed,
                  "the source may have lost objects, and only feature version {} keeps their "
                  "copies in a sync: finish the upgrade",
                  kProtectedSyncFeatureVersion);
    }
    return state;
  });
}

struct ReplicationStatus {
  [[nodiscard]] std::string get_incomplete_reason() const {
    std::string reason = get_gap_reason();
    if (!reason.empty() || backlog->last_error().empty()) return reason;
    return "the destination has not accepted every event";
  }

  // Empty if the pending events cover every difference.
  [[nodiscard]] std::string get_gap_reason() const {
    if (!state.incomplete_reason().empty()) return state.incomplete_reason();
    if (!backlog.ok()) return "a group cannot be read: " + backlog.status().message();
    return backlog->has_gap() ? std::string(gateway::kGapError) : "";
  }

  Result<proto::FeedBacklog> backlog;
  proto::ReplicationState state;
};

// A gap is recorded in the state before it leaves the backlog, so this order cannot miss it.
ReplicationStatus fetch_status(Session& session, SubscriptionId id) {
  Result<proto::FeedBacklog> backlog = fetch_backlog(session, id);
  const auto accept_any = [](const proto::AdminResult&) { return true; };
  return {
      std::move(backlog),
      session.wait_until(make_state_query(id), kCheckTimeoutS, "the monitors answer", accept_any)
          .replication()};
}

ReplicationStatus wait_for_status(Session& session, SubscriptionId id, double timeout_s,
                                  const std::function<bool(const ReplicationStatus&)>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::duration<double>(timeout_s);
  while (true) {
    ReplicationStatus status = fetch_status(session, id);
    if (is_done(status)) return status;
    if (timeout_s > 0 && std::chrono::steady_clock::now() >= deadline) {
      const std::string reason = status.get_incomplete_reason();
      throw_error(StatusCode::kUnavailable, "timed out after {} s: {}", timeout_s,
                  reason.empty() ? "events are pending" : escape_text(reason));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void print_status(const Session& session, const ReplicationArguments& arguments,
                  const ReplicationStatus& status) {
  const std::string reason = status.get_incomplete_reason();
  const Result<proto::FeedBacklog>& backlog = status.backlog;
  const bool has_lag = backlog.ok() && !backlog->is_lag_unknown();
  const std::string error = backlog.ok() ? backlog->last_error() : "";
  if (session.is_json()) {
    return print_json({{"bucket", arguments.bucket},
                       {"target", arguments.target},
                       {"is_complete", reason.empty()},
                       {"incomplete_reason", reason},
                       {"lag_ms", has_lag ? Json(backlog->lag_ms()) : Json()},
                       {"pending_count", backlog.ok() ? Json(backlog->pending_count()) : Json()},
                       {"recheck_count", backlog.ok() ? Json(backlog->recheck_count()) : Json()},
                       {"sync_key_count", status.state.key_count()},
                       {"last_error", error}});
  }
  print_table(
      {{"State", reason.empty() ? "complete" : "incomplete: " + escape_text(reason)},
       {"Lag",
        has_lag ? format_duration(static_cast<double>(backlog->lag_ms()) / 1000) : "unknown"},
       {"Pending events", backlog.ok() ? fmt::to_string(backlog->pending_count()) : "unknown"},
       {"Keys to compare again",
        backlog.ok() ? fmt::to_string(backlog->recheck_count()) : "unknown"},
       {"Keys of the last sync", fmt::to_string(status.state.key_count())},
       {"Last error", error.empty() ? "-" : escape_text(error)}});
}

void require_running_sync(const proto::ReplicationState& state) {
  if (!state.needs_sync()) return;
  const bool is_refused = state.phase() == proto::SYNC_NONE && !state.error().empty();
  throw StatusError({StatusCode::kIoError, is_refused ? state.error() : state.incomplete_reason()});
}

void create_replication(Session& session, const ReplicationArguments& arguments) {
  const bool is_new = !find_replication_id(session, arguments);
  change_subscription(session, arguments, SubscriptionAction::kPut);
  const SubscriptionId id = find_replication(session, arguments);
  const proto::AdminRequest query = make_state_query(id);
  const proto::ReplicationState state = session.run_command(query).replication();
  require_no_removal(state);
  if (state.checked_url().empty()) {
    try {
      start_sync(session, id, arguments);
      const proto::AdminResult result =
          session.wait_until(query, kCheckTimeoutS, "a gateway has checked the destination",
                             [](const proto::AdminResult& reply) {
                               return reply.replication().phase() != proto::SYNC_CHECK;
                             });
      require_running_sync(result.replication());
    } catch (const StatusError&) {
      if (is_new) change_subscription(session, arguments, SubscriptionAction::kRemove);
      throw;
    }
  }
  print_status(session, arguments, fetch_status(session, id));
}

void sync_replication(Session& session, const ReplicationArguments& arguments) {
  const SubscriptionId id = find_replication(session, arguments);
  // An interrupted `create` may not have reached every primary.
  if (session.run_command(make_state_query(id)).replication().revision() == 0) {
    change_subscription(session, arguments, SubscriptionAction::kPut);
  }
  // A gap that is still in the backlog would end the sync. It leaves only after enough deliveries,
  // which may need a check of the destination.
  const auto is_readable = [](const ReplicationStatus& status) { return status.backlog.ok(); };
  if (wait_for_status(session, id, arguments.timeout_s, is_readable).backlog->has_gap()) {
    start_sync(session, id, arguments);
    wait_for_status(session, id, arguments.timeout_s, [](const ReplicationStatus& status) {
      if (status.state.error() != gateway::kGapError) require_running_sync(status.state);
      return status.backlog.ok() && !status.backlog->has_gap();
    });
  }
  start_sync(session, id, arguments);
  const proto::ReplicationState state = session.run_command(make_state_query(id)).replication();
  if (state.protection_epoch() != 0) fmt::print(stderr, "{}\n", state.incomplete_reason());
  const auto is_complete = [](const ReplicationStatus& status) {
    require_running_sync(status.state);
    return status.get_incomplete_reason().empty();
  };
  print_status(session, arguments, wait_for_status(session, id, arguments.timeout_s, is_complete));
}

Result<PendingPage> fetch_pending_page(Session& session, SubscriptionId id,
                                       const std::string& cursor) {
  return call_client<Result<PendingPage>>(
      session, [&](ClientCore& core, auto done) { list_pending_events(core, id, cursor, done); });
}

// Waits for the events that are pending at its first poll, although newer ones keep arriving.
struct BacklogWait {
  // Advances past each page whose events are delivered.
  Status poll_pages(Session& session, SubscriptionId id) {
    while (cursor) {
      const Result<PendingPage> page = fetch_pending_page(session, id, *cursor);
      if (!page.ok() || !page_wait.is_delivered(*page)) return page.status();
      cursor = std::exchange(page_wait, {}).get_next_cursor();
    }
    return {};
  }

  std::optional<std::string> cursor = "";  // Absent once all are delivered.
  PendingPageWait page_wait;
};

void show_status(Session& session, const ReplicationArguments& arguments) {
  const SubscriptionId id = find_replication(session, arguments);
  BacklogWait wait;
  // The status that ends the wait follows the last page, so it shows any event that was dropped.
  const auto is_done = [&](const ReplicationStatus& status) {
    if (!arguments.wait) return true;
    require_running_sync(status.state);
    if (!status.get_incomplete_reason().empty()) return false;
    if (status.backlog->pending_count() == 0 || !wait.cursor) return true;
    std::ignore = wait.poll_pages(session, id);  // The next status reports an unreadable group.
    return false;
  };
  print_status(session, arguments, wait_for_status(session, id, arguments.timeout_s, is_done));
}

// A backlog may not fit in memory, so a key may repeat in later pages.
void visit_pending_keys(Session& session, SubscriptionId id,
                        const std::function<void(const std::vector<CandidateKey>&)>& visit_page) {
  for (std::optional<std::string> cursor = ""; cursor;) {
    const PendingPage page = get_or_throw(fetch_pending_page(session, id, *cursor));
    std::map<std::string, Version> first_events;
    for (const auto& [version, event] : page.events) {
      if (event.is_recheck() || event.type() == proto::FEED_GAP) continue;
      first_events.emplace(event.key(), version);
    }
    std::vector<CandidateKey> keys;
    keys.reserve(first_events.size());
    for (const auto& [key, version] : first_events) keys.push_back({key, version});
    visit_page(keys);
    cursor = page.next_cursor;
  }
}

// Otherwise a copy that was admitted before `access-key revoke` can commit until it expires (F8).
bool is_revocation_fenced(Session& session) {
  if (session.fetch_map().feature_version < kRevocationFenceFeatureVersion) return false;
  proto::AdminRequest request;
  request.mutable_get_status();
  return std::ranges::all_of(session.run_command(request).status().gateways(),
                             [](const auto& gateway) {
                               return gateway.feature_version() >= kRevocationFenceFeatureVersion;
                             });
}

void mark_failover(Session& session, const ReplicationArguments& arguments) {
  if (!is_revocation_fenced(session)) {
    fmt::print(stderr, "Waiting {} s for copies in flight, because the upgrade is not finished.\n",
               kMaxGrantedFeedLease / std::chrono::seconds(1));
    std::this_thread::sleep_for(kMaxGrantedFeedLease);
  }
  save_failover_point(fetch_failover_point(session, arguments.bucket), arguments.failover_path);
  if (session.is_json()) return print_json({{"path", arguments.failover_path}});
  fmt::print("Wrote {}. Keep it for the return.\n", escape_text(arguments.failover_path));
}

Failover parse_failover(const ReplicationArguments& arguments) {
  if (arguments.failover_path.empty() == arguments.failover_time.empty()) {
    throw_error(StatusCode::kInvalidArgument, "give either --failover-point or --failover-time");
  }
  if (!arguments.failover_path.empty()) return load_failover_point(arguments.failover_path);
  const auto time = parse_time("--failover-time", arguments.failover_time);
  if (time > std::chrono::system_clock::now()) {
    throw_error(StatusCode::kInvalidArgument, "--failover-time {:?} is in the future",
                arguments.failover_time);
  }
  return time;
}

// Another cluster may have a bucket of the same name, whose objects are no copies.
std::shared_ptr<ThreadedClient> connect_to_destination(Session& session,
                                                       const std::string& config_path,
                                                       uint64_t expected_id) {
  std::shared_ptr<ThreadedClient> client = get_or_throw(ThreadedClient::start({config_path}));
  const uint64_t cluster_id = client->copy_map().cluster_id;
  if (cluster_id == expected_id) return client;
  if (expected_id == 0) {
    throw_error(StatusCode::kInvalidArgument,
                "--remote-config {:?} cannot name the destination: that is not a Picket cluster, "
                "or no sync has checked it",
                config_path);
  }
  throw_error(
      StatusCode::kInvalidArgument,
      "--remote-config {:?} names {} cluster {:016x}, but the destination is cluster {:016x}",
      config_path, cluster_id == session.fetch_map().cluster_id ? "the source" : "another",
      cluster_id, expected_id);
}

bool may_source_lack_writes(const proto::ReplicationState& state) {
  return state.has_source_loss() || state.protection_epoch() != 0 || state.error() == kRebuildError;
}

void apply_deletes(Session& session, const ReplicationArguments& arguments) {
  Failover failover = parse_failover(arguments);
  const SubscriptionId id = find_replication(session, arguments);
  const proto::ReplicationState state = fetch_status(session, id).state;
  const std::shared_ptr<ThreadedClient> remote_client =
      connect_to_destination(session, arguments.remote_config_path, state.remote_cluster_id());
  const std::string remote_bucket = parse_target(arguments.target).remote_bucket();
  ReturnOptions options = fetch_return_options(*remote_client, remote_bucket, std::move(failover));
  options.source_expiry = fetch_expiry_history(
      session.get_threaded_client(), require_bucket_id(session.fetch_map(), arguments.bucket));
  options.copies_missing_objects = arguments.copies_missing_objects;
  options.may_source_lack_writes = may_source_lack_writes(state);
  UnsentChanges changes({session.get_threaded_client(), session.get_client(), arguments.bucket},
                        {*remote_client, BlockingClient(remote_client), remote_bucket},
                        std::move(options));
  visit_pending_keys(session, id, [&](const auto& keys) { changes.apply_to_keys(keys); });
  const ReplicationStatus status = fetch_status(session, id);
  throw_if_failed(status.backlog.status());
  // The replication in the other direction would delete what the destination has lost.
  const bool has_remote_loss = std::ranges::any_of(
      remote_client->copy_map().groups, [](const auto& group) { return !group.losses.empty(); });
  if (has_remote_loss || !status.get_gap_reason().empty()) {
    fmt::print(
        stderr, "Comparing every key, because {}.\n",
        has_remote_loss ? "the destination has had a loss" : "the replication is incomplete");
    changes.apply_to_all_keys();
  }
  const ReturnCounts counts = changes.get_counts();
  if (session.is_json()) {
    print_json({{"delete_count", counts.delete_count},
                {"copy_count", counts.copy_count},
                {"undecided_count", counts.undecided_count}});
  } else {
    fmt::print("Applied {} deletes and copied {} objects to the destination.\n",
               counts.delete_count, counts.copy_count);
  }
  if (counts.undecided_count == 0) return;
  throw_error(StatusCode::kIoError,
              "{} keys are undecided, and are named above: make each one equal at both sites, "
              "and repeat this command",
              counts.undecided_count);
}

void list_pending_keys(Session& session, const ReplicationArguments& arguments) {
  const SubscriptionId id = find_replication(session, arguments);
  const char* separator = "";
  if (session.is_json()) fmt::print(R"({{"keys": [)");
  const auto print_key = [&](const std::string& key) {
    if (!session.is_json()) return fmt::print("{}\n", escape_text(key));
    fmt::print("{}{}", std::exchange(separator, ", "), Json(key).dump());
  };
  visit_pending_keys(session, id, [&](const auto& keys) {
    std::ranges::for_each(keys, print_key, &CandidateKey::key);
  });
  const ReplicationStatus status = fetch_status(session, id);
  const std::string reason = status.get_gap_reason();
  if (session.is_json()) {
    fmt::print("], \"is_complete\": {}, \"has_source_loss\": {}}}\n", reason.empty(),
               may_source_lack_writes(status.state));
  }
  if (reason.empty()) return;
  fmt::print(stderr, "warning: other keys may differ too, because {}\n", escape_text(reason));
}

// Afterwards, no new lease writes to the destination.
void stop_copies(Session& session, SubscriptionId id, const ReplicationArguments& arguments) {
  change_state(session, id, [](const proto::ReplicationState& old) {
    proto::ReplicationState state = reset_state(old);
    state.set_is_being_removed(true);
    return state;
  });
  // After this, the gateway of each new lease knows the state.
  session.fetch_map();
  change_subscription(session, arguments, SubscriptionAction::kNone);
}

// F8: each write that can still take effect has an undelivered or a held row, unless that is lost.
bool may_have_open_writes(Session& session, SubscriptionId id) {
  if (session.fetch_map().feature_version < kProtectedSyncFeatureVersion) return true;
  const Result<proto::FeedBacklog> backlog = fetch_backlog(session, id);
  return !backlog.ok() || backlog->pending_count() > 0 || backlog->recheck_count() > 0;
}

// F8: another store accepts a late completion until its upload is aborted. The key of each such
// upload has a pending event, whose next delivery does that.
void abort_open_uploads(Session& session, SubscriptionId id,
                        const ReplicationArguments& arguments) {
  const double timeout_s = arguments.timeout_s > 0 ? arguments.timeout_s : kAbortTimeoutS;
  const std::chrono::duration<double> page_timeout(timeout_s);
  auto deadline = std::chrono::steady_clock::now() + page_timeout;
  for (BacklogWait wait;; std::this_thread::sleep_for(kPollInterval)) {
    const std::optional<std::string> cursor = wait.cursor;
    throw_if_failed(wait.poll_pages(session, id));
    if (!wait.cursor) return;
    if (wait.cursor != cursor) deadline = std::chrono::steady_clock::now() + page_timeout;
    if (std::chrono::steady_clock::now() < deadline) continue;
    throw_error(StatusCode::kUnavailable,
                "the replication has stopped, but no gateway could abort its open uploads in "
                "{} s, so one may still replace an object: see `picket replication status`, "
                "and repeat this command, with --force if the destination is gone",
                timeout_s);
  }
}

void remove_replication(Session& session, const ReplicationArguments& arguments) {
  const SubscriptionId id = find_replication(session, arguments);
  const proto::ReplicationState state = session.run_command(make_state_query(id)).replication();
  bool needs_delay = true;
  if (!arguments.force && !state.checked_url().empty()) {
    stop_copies(session, id, arguments);
    if (state.remote_cluster_id() == 0) abort_open_uploads(session, id, arguments);
    needs_delay = state.has_source_loss() || may_have_open_writes(session, id);
  }
  change_subscription(session, arguments, SubscriptionAction::kRemove);
  // F8: a request under one of its leases must not overtake those of a later replication.
  if (needs_delay) std::this_thread::sleep_for(kMaxGrantedFeedLease);
  if (session.is_json()) return print_json({{"bucket", arguments.bucket}, {"removed", true}});
  fmt::print("Removed the replication. The destination keeps its objects.\n");
}

}  // namespace

void add_replication_commands(Command& program, Session& session) {
  Command replication =
      program.add_command("replication", "Replicate a bucket to another cluster or S3 store");
  const auto arguments = std::make_shared<ReplicationArguments>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    Command command = session.add_command(replication, name, description);
    command.add("BUCKET", arguments->bucket, "The source")
        .add("NAME/REMOTE_BUCKET", arguments->target, "The destination's name, and its bucket")
        .set_action(session.bind_action(action, arguments));
    return command;
  };
  add_command("create", "Check the destination, and start the initial copy", create_replication)
      .add(
          "--overwrite", arguments->overwrite,
          "Accept a destination that has objects: REPLACE them, and DELETE those the source lacks");
  add_command("sync", "Compare every key, make the destination equal, and wait for the end",
              sync_replication)
      .add("--overwrite", arguments->overwrite,
           "Accept a destination that has objects under a new URL")
      .add("--confirm-data-loss", arguments->confirms_data_loss,
           "After a loss at the source, DELETE or REPLACE copies that may be the only ones")
      .add("--timeout", arguments->timeout_s, "Seconds to wait (default: no limit)");
  add_command("status", "Show the lag, and whether the replication is complete", show_status)
      .add("--wait", arguments->wait, "Wait until it is complete, and every earlier write is sent")
      .add("--timeout", arguments->timeout_s, kTimeoutHelp);
  add_command("pending", "List the keys whose changes the destination may lack", list_pending_keys);
  session.add_command(replication, "mark-failover", "At the destination, record a failover's point")
      .add("BUCKET", arguments->bucket, "The bucket that the application is about to use")
      .add("FILE", arguments->failover_path, "A new file, for `apply-deletes --failover-point`")
      .set_action(session.bind_action(mark_failover, arguments));
  add_command("apply-deletes", "After a failover, apply the deletes and uploads that were not sent",
              apply_deletes)
      .add("--remote-config", arguments->remote_config_path,
           "The destination cluster's client.toml")
      .require_option()
      .add("--failover-point", arguments->failover_path, "The file of `mark-failover`")
      .add("--failover-time", arguments->failover_time,
           "Without that file. Keys written there within 15 minutes of this time stay undecided")
      .add("--copy-missing", arguments->copies_missing_objects,
           "Also copy the objects that the destination may have deleted without a marker");
  add_command("remove", "Stop replicating, and discard the pending events", remove_replication)
      .add("--force", arguments->force, "Do not abort the open uploads at another store")
      .add("--timeout", arguments->timeout_s, "Seconds to wait for those aborts (default: 120)");
}

}  // namespace picket
