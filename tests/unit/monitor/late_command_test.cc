// Attempts of a command that reach the leader after the command has timed out.
#include "command_fixture.h"
#include "monitor/monitor_state.h"

namespace picket::test {
namespace {

class LateCommandTest : public CommandTest {
 protected:
  // Lets only the first `delivered_count` attempts of `call` reach the monitors, and keeps the
  // rest.
  void delay_attempts(const std::function<Status()>& call, int delivered_count) {
    world.get_network().set_filter([&](const sim::MessageView& message) {
      if (!message.envelope.monitor().has_command_request() || delivered_count-- > 0) {
        return sim::Verdict::kDeliver;
      }
      attempts_.emplace_back(message.sender, message.envelope);
      return sim::Verdict::kDrop;
    });
    EXPECT_EQ(call().code(), StatusCode::kOutcomeUnknown);
    world.get_network().set_filter({});
  }

  void deliver_attempts() {
    const uint32_t leader = *find_leader();
    monitor_hosts[leader]->get_process()->defer([this, leader] {
      for (const auto& [sender, envelope] : std::exchange(attempts_, {})) {
        monitors[leader]->on_message(sender, envelope, {});
      }
    });
    world.run_for(2s);
  }

  Status revoke_access_key(const std::string& id) {
    proto::AdminRequest request;
    request.mutable_revoke_access_key()->set_id(id);
    return run_command(request).status();
  }

  // Makes the monitors remove every reply that they have.
  void replace_replies() {
    for (size_t index = 0; index < MonitorTables::kMaxReplyCount; ++index) {
      ASSERT_EQ(create_bucket("videos").ok(), index == 0);
    }
  }

 private:
  std::vector<std::pair<Endpoint, proto::Envelope>> attempts_;
};

TEST_F(LateCommandTest, TakesEffectIfOnlyOtherSubjectsHaveChanged) {
  delay_attempts([&] { return create_bucket("photos"); }, 1);
  ASSERT_TRUE(create_bucket("videos").ok());
  deliver_attempts();
  EXPECT_TRUE(map.bucket_ids.contains("photos"));
}

TEST_F(LateCommandTest, IsNotExecutedAgainAfterItsReplyWasRemoved) {
  ClientProcess& client = add_client(true);
  ASSERT_TRUE(list_access_keys(&client).ok());
  std::optional<uint64_t> command_id;
  world.get_network().set_filter([&](const sim::MessageView& message) {
    const proto::MonitorMessage& monitor = message.envelope.monitor();
    if (!command_id && monitor.has_command_request()) {
      command_id = monitor.command_request().command_id();
    }
    const bool is_late_retry =
        map.bucket_ids.contains("videos") && monitor.command_request().command_id() == command_id;
    const bool is_result =
        monitor.command_reply().command_id() == command_id && monitor.command_reply().has_result();
    return is_late_retry || is_result ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
  });
  proto::AdminRequest request;
  request.mutable_create_bucket()->set_name("photos");
  std::optional<StatusCode> code;
  client.monitors->run_command(request, 1h, [&](const Result<proto::AdminResult>& result) {
    code = result.status().code();
  });
  ASSERT_TRUE(wait_until([&] { return map.bucket_ids.contains("photos"); }, 5s));
  ASSERT_TRUE(remove_bucket(mark_bucket("photos")).ok());
  replace_replies();
  world.get_network().set_filter({});
  ASSERT_TRUE(wait_until([&] { return code.has_value(); }, 5s));
  EXPECT_EQ(code, StatusCode::kOutcomeUnknown);
  EXPECT_FALSE(map.bucket_ids.contains("photos"));
}

TEST_F(LateCommandTest, DoesNotRecreateADeletedBucket) {
  for (const int delivered_count : {0, 1}) {
    delay_attempts([&] { return create_bucket("photos"); }, delivered_count);
    ASSERT_TRUE(create_bucket("photos").ok());
    ASSERT_TRUE(remove_bucket(mark_bucket("photos")).ok());
    deliver_attempts();
    ASSERT_TRUE(map.buckets.empty());
  }
}

TEST_F(LateCommandTest, DoesNotRestoreARevokedKey) {
  for (const int delivered_count : {0, 1}) {
    delay_attempts([&] { return put_access_key("KEY"); }, delivered_count);
    ASSERT_TRUE(put_access_key("KEY").ok());
    ASSERT_TRUE(revoke_access_key("KEY").ok());
    deliver_attempts();
    ASSERT_EQ(list_access_keys()->access_keys_size(), 0);
  }
}

TEST_F(LateCommandTest, RefusesACommandWithoutAFencingToken) {
  proto::Envelope envelope;
  proto::CommandRequest& command = *envelope.mutable_monitor()->mutable_command_request();
  command.mutable_request()->mutable_create_bucket()->set_name("photos");
  proto::CommandReply reply;
  world.get_network().set_filter([&](const sim::MessageView& message) {
    if (message.envelope.monitor().has_command_reply())
      reply = message.envelope.monitor().command_reply();
    return sim::Verdict::kDeliver;
  });
  sim::Process& client = world.add_host("old").start_process({Role::kClient, 0, true});
  const Endpoint leader = make_monitor_endpoint(*find_leader());
  client.set_address(leader, monitor_addresses[leader.id]);
  client.defer([&] { client.send(leader, Lane::kControl, envelope, {}); });
  world.run_for(2s);
  EXPECT_EQ(reply.status_code(), to_number(StatusCode::kInvalidArgument));
  EXPECT_THAT(reply.result().message(), testing::HasSubstr("older than release 0.4.0"));
  EXPECT_TRUE(map.buckets.empty());
}

TEST_F(LateCommandTest, DoesNotFollowAFailedCommandAtANewLeader) {
  delay_attempts([&] { return put_access_key("KEY"); }, 1);
  ASSERT_EQ(revoke_access_key("KEY").code(), StatusCode::kNotFound);
  monitor_hosts[*find_leader()]->cut_power();
  ASSERT_TRUE(list_access_keys().ok());
  deliver_attempts();
  EXPECT_EQ(list_access_keys()->access_keys_size(), 0);
}

TEST_F(LateCommandTest, DoesNotUndoALaterChangeOfANode) {
  for (const int delivered_count : {0, 1}) {
    delay_attempts([&] { return change_node(0, proto::NODE_MARK_OUT); }, delivered_count);
    ASSERT_TRUE(change_node(0, proto::NODE_MARK_IN).ok());
    deliver_attempts();
    ASSERT_TRUE(get_status().nodes(0).in());
  }
}

TEST_F(LateCommandTest, CreationOfAMarkedBucketEndsItsDeletion) {
  ASSERT_TRUE(create_bucket("photos").ok());
  const proto::BucketMark mark = mark_bucket("photos");
  EXPECT_EQ(create_bucket("photos").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(remove_bucket(mark).code(), StatusCode::kConditionFailed);
}

TEST_F(LateCommandTest, ConfigurationOfAMarkedBucketEndsItsDeletion) {
  ASSERT_TRUE(create_bucket("photos").ok());
  ASSERT_TRUE(put_destination().ok());
  std::array<proto::AdminRequest, 3> requests;
  proto::BucketDocument& document = *requests[0].mutable_change_document()->mutable_document();
  document.set_bucket_id(to_number(map.bucket_ids.at("photos")));
  document.set_text("rules");
  requests[1].mutable_change_subscriptions()->set_bucket("photos");
  proto::Subscription& webhook = *requests[1].mutable_change_subscriptions()->add_puts();
  webhook.set_name("events");
  webhook.set_destination("west");
  webhook.set_event_mask(1);
  requests[2].mutable_set_versioning()->set_name("photos");
  requests[2].mutable_set_versioning()->set_versioning(proto::VERSIONING_ENABLED);
  for (const proto::AdminRequest& request : requests) {
    proto::BucketMark mark = mark_bucket("photos");
    mark.set_has_checked_history(true);
    ASSERT_EQ(run_command(request).status().message(), "");
    ASSERT_EQ(remove_bucket(mark).code(), StatusCode::kConditionFailed) << request.command_case();
  }
}

}  // namespace
}  // namespace picket::test
