// Six scripted nodes in three racks, and the commands that several tests send to their monitors.
#pragma once

#include "base/test_hooks.h"
#include "monitor_harness.h"

namespace picket::test {

inline constexpr const char* kDestinationUrl = "http://west.example";

class CommandTest : public Harness {
 protected:
  ~CommandTest() override { test_hooks.weakened_rule.clear(); }

  void SetUp() override { start_cluster(make_racks(3, 2), 20); }

  Status create_bucket(const std::string& name) {
    proto::AdminRequest request;
    request.mutable_create_bucket()->set_name(name);
    return run_command(request).status();
  }

  proto::BucketMark mark_bucket(const std::string& name) {
    proto::AdminRequest request;
    request.mutable_mark_bucket()->set_name(name);
    return run_command(request)->bucket();
  }

  Status remove_bucket(const proto::BucketMark& mark) {
    proto::AdminRequest request;
    *request.mutable_remove_bucket() = mark;
    return run_command(request).status();
  }

  Status put_access_key(const std::string& id) {
    proto::AdminRequest request;
    request.mutable_put_access_key()->set_id(id);
    request.mutable_put_access_key()->set_secret("secret");
    request.mutable_put_access_key()->add_permissions()->set_bucket("*");
    return run_command(request).status();
  }

  Result<proto::AdminResult> list_access_keys(ClientProcess* client = nullptr) {
    proto::AdminRequest request;
    request.mutable_list_access_keys()->set_includes_suspended_keys(true);
    return run_command(request, client);
  }

  Status put_destination() {
    proto::AdminRequest request;
    proto::Destination& destination = *request.mutable_put_destination();
    destination.set_name("west");
    destination.set_url(kDestinationUrl);
    destination.set_secret("secret");
    destination.set_region("us-east-1");
    destination.add_buckets("*");
    return run_command(request).status();
  }

  proto::ReplicationState get_replication() {
    proto::AdminRequest request;
    request.set_get_replication(to_number(map.last_subscription_id));
    return run_command(request)->replication();
  }

  // Creates the bucket "replicated". Returns the state of its replication, whose sync has finished.
  proto::ReplicationState add_replication() {
    EXPECT_TRUE(create_bucket("replicated").ok());
    EXPECT_TRUE(put_destination().ok());
    proto::AdminRequest request;
    proto::SubscriptionChange& change = *request.mutable_change_subscriptions();
    change.set_bucket("replicated");
    change.set_kind(proto::SUBSCRIPTION_REPLICATION);
    proto::Subscription& subscription = *change.add_puts();
    subscription.set_name("west/archive");
    subscription.set_destination("west");
    subscription.set_remote_bucket("archive");
    EXPECT_TRUE(run_command(request).ok());
    proto::ReplicationState& state = *request.mutable_change_replication();
    state.set_subscription(to_number(map.last_subscription_id));
    state.set_phase(proto::SYNC_FINISHED);
    state.set_checked_url(kDestinationUrl);
    EXPECT_TRUE(run_command(request).ok());
    state.set_revision(1);
    return state;
  }

  bool is_ok_to_stop(const std::vector<uint32_t>& ids) {
    proto::AdminRequest request;
    request.mutable_check_stop()->mutable_nodes()->Add(ids.begin(), ids.end());
    return run_command(request)->stop_check().ok();
  }
};

}  // namespace picket::test
