// A write that timed out precedes every later write of its key, whatever the clocks do (S6).
#include "simulation/scenarios/scenario.h"
#include "unit/client/simulated_calls.h"

namespace picket::sim {
namespace {

class WriteOrder : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    writer_ = &add_client({{"client_request_timeout_ms", "2000"}});
    put_object("key");
    writer_->get("key");
    // The monitors learn nothing of a node's silence, and no request takes another path.
    drop_messages({.condition = [](const MessageView& message) {
      return message.envelope.has_forward_request();
    }});
    drop_messages({.condition = [this](const MessageView& message) {
      return hides_reports_ && message.envelope.monitor().has_node_report();
    }});
  }

  [[nodiscard]] bool is_from_writer(const MessageView& message) const {
    return message.sender == writer_->get_process().get_identity();
  }

  void time_out_put_while_all_nodes_are_frozen() {
    time_out_write_while_all_nodes_are_frozen([this] { return writer_->put("key").code; });
  }

  // No node's clock shows that the write, which stays in the network, has timed out.
  void time_out_write_while_all_nodes_are_frozen(const auto& run_write) {
    hides_reports_ = true;
    hold_messages({.condition = [this](const MessageView& message) {
      return is_from_writer(message) && message.envelope.client_request().has_write();
    }});
    for (NodeServer* node : {p, b, c}) node->freeze();
    client->get_process().freeze();
    ASSERT_EQ(run_write(), StatusCode::kOutcomeUnknown);
    for (NodeServer* node : {p, b, c}) node->resume();
    client->get_process().resume();
  }

  void deliver_timed_out_put() {
    clear_message_rules();
    get_network().release_held_messages();
    run_for(5ms);
  }

  SimulatedClient* writer_ = nullptr;
  bool hides_reports_ = false;
};

TEST_F(WriteOrder, TimedOutPutDoesNotFollowADelete) {
  time_out_put_while_all_nodes_are_frozen();
  remove_object("key");
  deliver_timed_out_put();
  run_for(3s);
  EXPECT_EQ(read_value("key"), kAbsent);
}

// As a library before release 0.4.0 sends it.
TEST_F(WriteOrder, WriteWithoutAStampIsRefused) {
  proto::Envelope unstamped;
  drop_messages({.condition = [&](const MessageView& message) {
    const proto::WriteRequest& write = message.envelope.client_request().write();
    if (write.stamp_ns() != 0) unstamped = message.envelope;
    return write.stamp_ns() != 0;
  }});
  writer_->start_remove("key");
  run_for(5ms);
  const size_t& refusal_count = count_messages(
      {.from = p, .condition = [](const auto& message) {
         return message.envelope.client_reply().error().find("library") != std::string::npos;
       }});
  unstamped.mutable_client_request()->mutable_write()->set_stamp_ns(0);
  writer_->get_process().send(p->get_endpoint(), Lane::kData, unstamped, {});
  run_for(100ms);
  EXPECT_EQ(refusal_count, 1);
  EXPECT_NE(read_value("key"), kAbsent);
}

TEST_F(WriteOrder, TimedOutPutDoesNotFollowAFailedCondition) {
  const Value value = read_value("key");
  time_out_put_while_all_nodes_are_frozen();
  ASSERT_EQ(client->put("key", {.expected_value = kAbsent}).code, StatusCode::kConditionFailed);
  deliver_timed_out_put();
  run_for(3s);
  EXPECT_EQ(read_value("key"), value);
}

// An upload, and each writer of its parts, has a record with its own key.
class UploadOrder : public WriteOrder {
 protected:
  void SetUp() override {
    WriteOrder::SetUp();
    upload_.upload_id = run_call<Result<UploadInfo>>(cluster->get_world(), [&](auto done) {
                          client->get_core().create_upload(kBucket, "video", {}, done);
                        })->upload_id;
  }

  auto start_commit(SimulatedClient& sender) {
    const auto writer = sender.get_core().open_part_writer(upload_, 1);
    return start_call<Result<Version>>(cluster->get_world(),
                                       [&](auto done) { writer->commit({}, done); });
  }

  void expect_part_to_outlast_timed_out_write() {
    const Result<Version> version = finish_call(cluster->get_world(), start_commit(*client));
    ASSERT_TRUE(version.ok());
    deliver_timed_out_put();
    run_for(3s);
    const auto page = run_call<Result<PartPage>>(cluster->get_world(), [&](auto done) {
      client->get_core().list_parts(upload_, 0, 10, done);
    });
    ASSERT_TRUE(page.ok()) << page.status().message();
    EXPECT_EQ(page->parts.at(0).version, *version);
  }

  UploadRef upload_{kBucket, "video"};
};

TEST_F(UploadOrder, TimedOutPartDoesNotReplaceALaterOne) {
  hold_messages({.condition = [this](const MessageView& message) {
    return is_from_writer(message) && message.envelope.client_request().write().has_required();
  }});
  const auto commit = start_commit(*writer_);
  wait_until([&] { return get_network().get_held_count() > 0; });
  time_out_write_while_all_nodes_are_frozen(
      [&] { return finish_call(cluster->get_world(), commit).status().code(); });
  expect_part_to_outlast_timed_out_write();
}

TEST_F(UploadOrder, TimedOutAbortDoesNotFollowAPart) {
  hold_messages({.condition = [this](const MessageView& message) {
    return is_from_writer(message) && message.envelope.client_request().has_write();
  }});
  const auto call = start_call<Status>(
      cluster->get_world(), [&](auto done) { writer_->get_core().abort_upload(upload_, done); });
  wait_until([&] { return get_network().get_held_count() > 0; });
  time_out_write_while_all_nodes_are_frozen(
      [&] { return finish_call(cluster->get_world(), call).code(); });
  expect_part_to_outlast_timed_out_write();
}

TEST_F(WriteOrder, TimedOutPutDelaysTheNextWriteOnlyBriefly) {
  time_out_put_while_all_nodes_are_frozen();
  remove_object("key");
  deliver_timed_out_put();
  const Duration start_time = get_time();
  put_object("key");
  EXPECT_LT(get_time() - start_time, 30ms);
}

TEST_F(WriteOrder, DistantClientWritesAKeyThatAnotherReplacesContinuously) {
  get_network().set_delay(writer_->get_host(), p->get_host(), 100ms);
  get_network().set_delay(p->get_host(), writer_->get_host(), 100ms);
  const size_t& body_count = count_messages({.to = p, .condition = [this](const MessageView& view) {
                                               return is_from_writer(view) && !view.bodies.empty();
                                             }});
  const Call& put = writer_->start_put("key", {.size = 1'000'000});
  while (!put.is_finished()) put_object("key");
  EXPECT_TRUE(put.is_ok()) << describe_call(put);
  EXPECT_EQ(body_count, 1);
}

TEST_F(WriteOrder, ClientWithARoundTripOfSecondsWritesABusyKey) {
  SimulatedClient& distant = add_client({{"client_request_timeout_ms", "30000"}});
  distant.get("key");
  get_network().set_delay(p->get_host(), distant.get_host(), 2300ms);
  put_object("key");
  const Call& put = distant.start_put("key");
  while (!put.is_finished()) {
    put_object("key");
    run_for(1s);
  }
  EXPECT_TRUE(put.is_ok()) << describe_call(put);
}

}  // namespace
}  // namespace picket::sim
