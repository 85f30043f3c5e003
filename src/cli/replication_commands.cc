// `picket replication`. The gateways do the work; these commands start it and show its state.
#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/unsent_deletes.h"
#include "client/feed/feed_calls.h"
#include "config/config_file.h"
#include "gateway/replication/remote_bucket.h"

namespace picket {
namespace {

constexpr double kCheckTimeoutS = 60;
constexpr std::chrono::milliseconds kPollInterval{250};

struct ReplicationArguments {
  std::string bucket;
  std::string target;
  std::string remote_config_path;
  std::string failover_time;
  bool overwrite = false;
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

SubscriptionId find_replication(Session& session, const ReplicationArguments& arguments) {
  parse_target(arguments.target);
  for (const auto& [id, subscription] : list_subscriptions(session.fetch_map())) {
    if (subscription.is_replication() && subscription.bucket_name == arguments.bucket &&
        subscription.name == arguments.target) {
      return id;
    }
  }
  throw_error(StatusCode::kNotFound, "bucket {:?} has no replication to {:?}", arguments.bucket,
              arguments.target);
}

void change_subscription(Session& session, const ReplicationArguments& arguments, bool is_removal) {
  proto::SubscriptionChange change;
  change.set_bucket(arguments.bucket);
  change.set_kind(proto::SUBSCRIPTION_REPLICATION);
  if (is_removal) {
    change.add_removed_names(arguments.target);
  } else {
    *change.add_puts() = parse_target(arguments.target);
  }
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

// A running sync may have compared a key before its copy was damaged, so it starts again. Every
// primary must already have the subscription.
void start_sync(Session& session, SubscriptionId id, bool overwrite) {
  while (true) {
    const Epoch epoch = session.fetch_map().epoch;
    const proto::ReplicationState old = session.run_command(make_state_query(id)).replication();
    if (old.has_source_loss() && !overwrite) {
      throw StatusError({StatusCode::kConditionFailed, old.incomplete_reason()});
    }
    proto::AdminRequest request;
    proto::ReplicationState& state = *request.mutable_change_replication();
    state.set_subscription(old.subscription());
    state.set_revision(old.revision());
    state.set_checked_url(old.checked_url());
    state.set_key_limits(old.key_limits());
    state.set_remote_cluster_id(old.remote_cluster_id());
    state.set_phase(proto::SYNC_CHECK);
    state.set_start_epoch(to_number(epoch));
    state.set_may_overwrite(overwrite);
    const Status status = session.get_threaded_client().run_command(request).status();
    if (status.code() != StatusCode::kConditionFailed) return throw_if_failed(status);
  }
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
    return backlog->has_gap() ? "its backlog reached feed_max_bytes, and events were dropped" : "";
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
                       {"sync_key_count", status.state.key_count()},
                       {"last_error", error}});
  }
  print_table(
      {{"State", reason.empty() ? "complete" : "incomplete: " + escape_text(reason)},
       {"Lag",
        has_lag ? format_duration(static_cast<double>(backlog->lag_ms()) / 1000) : "unknown"},
       {"Pending events", backlog.ok() ? fmt::to_string(backlog->pending_count()) : "unknown"},
       {"Keys of the last sync", fmt::to_string(status.state.key_count())},
       {"Last error", error.empty() ? "-" : escape_text(error)}});
}

void require_running_sync(const proto::ReplicationState& state) {
  if (!state.needs_sync()) return;
  const bool is_refused = state.phase() == proto::SYNC_NONE && !state.error().empty();
  throw StatusError({StatusCode::kIoError, is_refused ? state.error() : state.incomplete_reason()});
}

void create_replication(Session& session, const ReplicationArguments& arguments) {
  change_subscription(session, arguments, false);
  const SubscriptionId id = find_replication(session, arguments);
  const proto::AdminRequest query = make_state_query(id);
  if (session.run_command(query).replication().checked_url().empty()) {
    try {
      start_sync(session, id, arguments.overwrite);
      const proto::AdminResult result =
          session.wait_until(query, kCheckTimeoutS, "a gateway has checked the destination",
                             [](const proto::AdminResult& reply) {
                               return reply.replication().phase() != proto::SYNC_CHECK;
                             });
      require_running_sync(result.replication());
    } catch (const StatusError&) {
      change_subscription(session, arguments, true);
      throw;
    }
  }
  print_status(session, arguments, fetch_status(session, id));
}

void sync_replication(Session& session, const ReplicationArguments& arguments) {
  const SubscriptionId id = find_replication(session, arguments);
  // An interrupted `create` may not have reached every primary.
  if (session.run_command(make_state_query(id)).replication().revision() == 0) {
    change_subscription(session, arguments, false);
  }
  // A gap that is still in the backlog would end the sync.
  wait_for_status(session, id, arguments.timeout_s, [](const ReplicationStatus& status) {
    return status.backlog.ok() && !status.backlog->has_gap();
  });
  start_sync(session, id, arguments.overwrite);
  const auto is_complete = [](const ReplicationStatus& status) {
    require_running_sync(status.state);
    return status.get_incomplete_reason().empty();
  };
  print_status(session, arguments, wait_for_status(session, id, arguments.timeout_s, is_complete));
}

void show_status(Session& session, const ReplicationArguments& arguments) {
  const auto is_done = [&](const ReplicationStatus& status) {
    if (!arguments.wait) return true;
    require_running_sync(status.state);
    return status.get_incomplete_reason().empty() && status.backlog->pending_count() == 0;
  };
  const SubscriptionId id = find_replication(session, arguments);
  print_status(session, arguments, wait_for_status(session, id, arguments.timeout_s, is_done));
}

// A backlog may not fit in memory, so a key may repeat in later pages.
void visit_pending_keys(Session& session, SubscriptionId id,
                        const std::function<void(const std::string&)>& visit_key) {
  for (std::optional<std::string> cursor = ""; cursor;) {
    const PendingPage page =
        get_or_throw(call_client<Result<PendingPage>>(session, [&](ClientCore& core, auto done) {
          list_pending_events(core, id, *cursor, done);
        }));
    std::set<std::string> keys;
    for (const PendingEvent& pending : page.events) {
      const proto::FeedEvent& event = pending.event;
      if (!event.is_recheck() && event.type() != proto::FEED_GAP) keys.insert(event.key());
    }
    std::ranges::for_each(keys, visit_key);
    cursor = page.next_cursor;
  }
}

// Another cluster may have a bucket of the same name, whose objects are no copies.
BlockingClient connect_to_destination(Session& session, const std::string& config_path,
                                      uint64_t expected_id) {
  const std::shared_ptr<ThreadedClient> client = get_or_throw(ThreadedClient::start({config_path}));
  const uint64_t cluster_id = client->copy_map().cluster_id;
  if (cluster_id == expected_id) return BlockingClient(client);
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

void apply_deletes(Session& session, const ReplicationArguments& arguments) {
  const auto failover_time = parse_time("--failover-time", arguments.failover_time);
  if (failover_time > std::chrono::system_clock::now()) {
    throw_error(StatusCode::kInvalidArgument, "--failover-time {:?} is in the future",
                arguments.failover_time);
  }
  const SubscriptionId id = find_replication(session, arguments);
  const ReplicationStatus status = fetch_status(session, id);
  // An absent object may be a lost one.
  if (status.state.has_source_loss()) require_running_sync(status.state);
  SiteBucket source{session.get_client(), arguments.bucket};
  SiteBucket destination{connect_to_destination(session, arguments.remote_config_path,
                                                status.state.remote_cluster_id()),
                         parse_target(arguments.target).remote_bucket()};
  uint64_t delete_count = 0;
  visit_pending_keys(session, id, [&](const std::string& key) {
    if (apply_unsent_delete(source, destination, key, failover_time)) ++delete_count;
  });
  if (const std::string reason = fetch_status(session, id).get_gap_reason(); !reason.empty()) {
    throw_error(StatusCode::kIoError,
                "applied {} deletes, but other keys may differ too, because {}", delete_count,
                reason);
  }
  if (session.is_json()) return print_json({{"delete_count", delete_count}});
  fmt::print("Applied {} deletes at the destination.\n", delete_count);
}

void list_pending_keys(Session& session, const ReplicationArguments& arguments) {
  const SubscriptionId id = find_replication(session, arguments);
  const char* separator = "";
  if (session.is_json()) fmt::print(R"({{"keys": [)");
  visit_pending_keys(session, id, [&](const std::string& key) {
    if (!session.is_json()) return fmt::print("{}\n", escape_text(key));
    fmt::print("{}{}", std::exchange(separator, ", "), Json(key).dump());
  });
  const std::string reason = fetch_status(session, id).get_gap_reason();
  if (session.is_json()) fmt::print("], \"is_complete\": {}}}\n", reason.empty());
  if (reason.empty()) return;
  fmt::print(stderr, "warning: other keys may differ too, because {}\n", escape_text(reason));
}

void remove_replication(Session& session, const ReplicationArguments& arguments) {
  find_replication(session, arguments);
  change_subscription(session, arguments, true);
  // F8: a request under one of its leases must not overtake those of a later replication.
  const std::string lease_text = session.fetch_map().settings["feed_lease_ms"];
  const std::chrono::milliseconds lease(parse_unsigned<uint32_t>(lease_text).value_or(UINT32_MAX));
  std::this_thread::sleep_for(std::min<Duration>(lease, gateway::kMaxReplicaWriteTime));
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
           "Also after a loss at the source, or with a new URL of the destination")
      .add("--timeout", arguments->timeout_s, "Seconds to wait (default: no limit)");
  add_command("status", "Show the lag, and whether the replication is complete", show_status)
      .add("--wait", arguments->wait, "Wait until it is complete, and no event is pending")
      .add("--timeout", arguments->timeout_s, kTimeoutHelp);
  add_command("pending", "List the keys whose changes the destination may lack", list_pending_keys);
  add_command("apply-deletes", "After a failover, apply the deletes that were never sent",
              apply_deletes)
      .add("--remote-config", arguments->remote_config_path,
           "The destination cluster's client.toml")
      .require_option()
      .add("--failover-time", arguments->failover_time, "Objects written there since then are kept")
      .require_option();
  add_command("remove", "Stop replicating, and discard the pending events", remove_replication);
}

}  // namespace picket
