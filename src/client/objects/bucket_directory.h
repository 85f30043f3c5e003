// Resolves bucket names, and creates and deletes buckets.
//
// A name that the map has is used at once: if the bucket is gone, the nodes say so. A name counts
// as missing only after a map that the monitors confirmed since the call began lacks it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/command_author.h"
#include "client/records/dispatcher.h"

namespace picket {

inline StatusCode get_status_code(const Status& status) { return status.code(); }
template <class T>
StatusCode get_status_code(const Result<T>& result) {
  return result.ok() ? StatusCode::kOk : result.status().code();
}

class BucketDirectory {
 public:
  explicit BucketDirectory(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}

  // Fails `done` if `validation` failed. Otherwise calls `start(bucket_id, deadline, callback)`,
  // and passes the callback's outcome to `done`. If that is kNoBucket and the name has been given
  // to a new bucket, it calls `start` again.
  template <class Outcome, class Start>
  void run_in_bucket(std::string name, Status validation, std::function<void(Outcome)> done,
                     Start start) {
    if (!validation.ok()) return dispatcher_.defer_result(std::move(done), std::move(validation));
    const std::optional<BucketId> id = find_bucket(name);
    auto call = std::make_shared<Call<Outcome, Start>>(std::move(name), dispatcher_.make_deadline(),
                                                       std::move(done), std::move(start));
    id ? start_call(call, *id) : resolve_call(call, std::nullopt);
  }

  void create_bucket(const std::string& name, uint32_t partition_depth, const CommandAuthor& author,
                     StatusCallback done);
  void delete_bucket(const std::string& name, const CommandAuthor& author, StatusCallback done);
  void list_buckets(Callback<std::vector<BucketInfo>> done);
  void stat_bucket(const std::string& name, Callback<BucketInfo> done);

 private:
  template <class Outcome, class Start>
  struct Call {
    Call(std::string bucket_name, TimePoint call_deadline, std::function<void(Outcome)> callback,
         Start start_function)
        : name(std::move(bucket_name)),
          deadline(call_deadline),
          done(std::move(callback)),
          start(std::move(start_function)) {}

    std::string name;
    TimePoint deadline;
    std::function<void(Outcome)> done;
    Start start;
  };

  struct Waiter {
    TimePoint deadline;
    StatusCallback done;
  };

  template <class Outcome, class Start>
  void start_call(const std::shared_ptr<Call<Outcome, Start>>& call, BucketId id) {
    call->start(id, call->deadline, [this, call, id](Outcome outcome) {
      if (get_status_code(outcome) == StatusCode::kNoBucket) return resolve_call(call, id);
      call->done(std::move(outcome));
    });
  }

  template <class Outcome, class Start>
  void resolve_call(const std::shared_ptr<Call<Outcome, Start>>& call,
                    std::optional<BucketId> deleted_id) {
    resolve_bucket(call->name, call->deadline, [this, call, deleted_id](Result<BucketId> id) {
      if (!id.ok()) return call->done(id.status());
      if (*id == deleted_id) return call->done(make_no_bucket(call->name));
      start_call(call, *id);
    });
  }

  [[nodiscard]] Status make_no_bucket(const std::string& name) const;
  [[nodiscard]] std::optional<BucketId> find_bucket(const std::string& name) const;
  // Looks `name` up in a map that includes every command which ended before this call.
  void resolve_bucket(const std::string& name, TimePoint deadline, Callback<BucketId> done);
  void sync_map(TimePoint deadline, StatusCallback done);
  void send_sync();
  // Fails with kNotEmpty if the bucket has an object, any version, or a pending event.
  void check_empty(const std::string& name, BucketId id, StatusCallback done);
  void check_zero_usage(const std::string& name, BucketId id, StatusCallback done);
  // V8: fails with kNotEmpty if one of `subscriptions` still has pending events at `deadline`.
  void wait_for_events(const std::string& name, const std::vector<Subscription>& subscriptions,
                       TimePoint deadline, const StatusCallback& done);
  void mark_and_remove(const std::string& name, const CommandAuthor& author, StatusCallback done);
  void remove_marked(const std::string& name, const proto::BucketMark& mark,
                     const CommandAuthor& author, StatusCallback done);
  // Renews `mark` periodically while `*is_checking`.
  void schedule_mark_renewal(const proto::BucketMark& mark,
                             const std::shared_ptr<bool>& is_checking);

  Dispatcher& dispatcher_;
  std::vector<Waiter> waiters_;  // For the next sync_map command.
  bool is_syncing_ = false;
};

}  // namespace picket
